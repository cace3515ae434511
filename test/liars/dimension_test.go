package liars

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// With one group per zone, every placement has the liar's group.
func TestLyingCoordinatorCannotLowerDimension(t *testing.T) {
	for name, lie := range map[string]struct {
		field    string
		reported bool
	}{"members are down": {"Up", false}, "members are full": {"Full", true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			liar := getServer(2, 0)
			encodeField := func(value bool) []byte { return append(codec.Marshal(lie.field), codec.Marshal(value)...) }
			changeReport := func(event transport.TapEvent) {
				if !event.IsOutgoing && event.Method == catalog.ReportGroupEndpoint.Method && !event.IsResponse && event.Peer.Server == liar {
					copy(event.Header, bytes.ReplaceAll(event.Header, encodeField(!lie.reported), encodeField(lie.reported)))
				}
			}
			var isLying atomic.Bool
			clustertest.Run(t, clustertest.Options{
				ConfigureCluster: selectCode,
				ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) {
					options.Tap = func(event transport.TapEvent) {
						if isLying.Load() {
							changeReport(event)
						}
					}
				},
			}, func(t *testing.T, cluster *clustertest.Cluster) {
				client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Grants: clustertest.Bucket + ":read+write"}), coset.Options{})
				writeAndGetDimension := func(key string) int {
					// The map shows the change.
					time.Sleep(20 * time.Second)
					clienttest.PutData(t, client, key, clienttest.GenerateData(key, 3000))
					report, err := filecheck.CheckFile(t.Context(), cluster.Session, clustertest.Bucket, key, time.Minute)
					require.NoError(t, err)
					return report.Segments[0].Dimension
				}
				isLying.Store(true)
				dimensions := cluster.GetConfig().ListDimensions()
				require.Equal(t, dimensions[0], writeAndGetDimension("false report"))
				clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
				require.NoError(t, err)
				accepting, _ := clusterMap.ClassifyServers(cluster.GetConfig().ListGroupServers(liar.Group))
				require.Zero(t, accepting.Count(), "the catalog has not believed the liar")

				cluster.Stop("g02")
				require.Equal(t, dimensions[1], writeAndGetDimension("real outage"))
			})
		})
	}
}
