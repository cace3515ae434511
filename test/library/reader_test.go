package library

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/topology"
)

// closedDestination accepts no byte, and returns err.
type closedDestination struct{ err error }

func (d closedDestination) Write([]byte) (int, error)          { return 0, d.err }
func (d closedDestination) WriteAt([]byte, int64) (int, error) { return 0, d.err }

func TestFailedDestinationIsNotTheEndOfTheRange(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		putData(t, client, "key", generateData(1000, 1))
		for _, destination := range []closedDestination{{io.EOF}, {fmt.Errorf("channel: %w", io.EOF)}, {nil}} {
			for _, isParallel := range []bool{false, true} {
				reader, err := client.Get(t.Context(), bucket, "key")
				require.NoError(t, err)
				if isParallel {
					err = reader.WriteToAt(destination)
				} else {
					_, err = reader.WriteTo(destination)
				}
				assert.Error(t, err)
				_, err = io.ReadAll(reader)
				assert.Error(t, err)
				assert.NotErrorIs(t, err, io.EOF)
				require.NoError(t, reader.Close())
			}
		}
	})
}

func TestOpenVersionSurvivesAShorterRetention(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{Timing: topology.Timing{Retention: 45 * time.Second}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		client, idleClient := openClient(t, cluster, coset.Options{}), openClient(t, cluster, coset.Options{})
		checkOpenVersion := func(reader *coset.Client, duration time.Duration, afterOpen func()) {
			object, err := reader.OpenObject(t.Context(), bucket, "key")
			require.NoError(t, err)
			defer object.Close()
			afterOpen()
			putData(t, openClient(t, cluster, coset.Options{}), "key", []byte("newer"))
			time.Sleep(duration)
			_, err = object.ReadAt(make([]byte, 1), 0)
			assert.NoError(t, err, "after %s", duration)
		}
		putData(t, idleClient, "key", []byte("older"))
		checkOpenVersion(client, 50*time.Second, func() {
			signed := cluster.Identity.UpdateConfig(func(config *topology.Config) { config.Timing.Retention = 4 * time.Second })
			require.NoError(t, cluster.Session.Catalog.ApplyConfig(t.Context(), signed))
		})
		// This client learns of the change only after its lookup.
		checkOpenVersion(idleClient, 14*time.Second, func() {})
	})
}
