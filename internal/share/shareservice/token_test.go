package shareservice_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// The attacker has the writer's certificate, and the tokens of the servers that cooperate with it.
func TestWriterCertificateCannotAddShareWithoutToken(t *testing.T) {
	clustertest.Run(t, clustertest.Options{GroupCount: 6}, func(t *testing.T, cluster *clustertest.Cluster) {
		config := cluster.Session.Credentials.GetConfig()
		clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
		require.NoError(t, err)
		code, err := config.GetCode(config.Dimension)
		require.NoError(t, err)
		unsigned := segment.Descriptor{
			Writer: cluster.Session.Credentials.GetSelf().Name, Bucket: clustertest.Bucket,
			Dimension: config.Dimension, UploadEpoch: clusterMap.UploadEpoch,
		}
		servers := config.ListServers()[:config.CountShares()]
		outsider := topology.ServerID{Group: config.ListZoneGroups(0)[1]}

		// Each form reaches the store through another of the transport's handlers.
		for name, form := range map[string]struct {
			priority            transport.Priority
			length, shareLength int64
		}{
			"small share": {transport.Interactive, segment.GetRowOffset(1), segment.GetRowOffset(1)},
			"long share":  {transport.Bulk, segment.GetRowOffset(100), segment.GetRowOffset(100)},
			"first range": {transport.Bulk, segment.GetRowOffset(100), shareapi.UnknownLength},
		} {
			writeZeros := func(server topology.ServerID, descriptor segment.Descriptor, token []byte) error {
				request := shareapi.WriteRequest{Descriptor: descriptor, ShareLength: form.shareLength, Token: token}
				message := shareapi.Write.NewMessage(&request, make([]byte, form.length))
				message.Priority = form.priority
				shareIndex, _ := config.GetShareIndex(server)
				require.NoError(t, segment.WriteFingerprints(code, descriptor.ComputeID(), shareIndex, 0, message.Body))
				_, err := cluster.Session.Transport.Call(t.Context(), server, message)
				_, isStored := cluster.GetServer(server).Store.Stat(descriptor.ComputeID())
				require.Equal(t, err == nil && form.shareLength > 0, isStored, name)
				return err
			}
			key, otherKey := segment.NewWriteKey(unsigned, servers), segment.NewWriteKey(unsigned, servers)
			descriptor := key.GetDescriptor()
			relabelled := descriptor
			relabelled.IsSigned = false
			for attack, err := range map[string]error{
				"no token":                    writeZeros(servers[0], descriptor, nil),
				"token of a neighbour":        writeZeros(servers[0], descriptor, key.GetWriteToken(1)),
				"token of another segment":    writeZeros(servers[0], descriptor, otherKey.GetWriteToken(0)),
				"outside the placement":       writeZeros(outsider, descriptor, key.GetWriteToken(0)),
				"format 1":                    writeZeros(servers[0], unsigned, nil),
				"format 1 with a valid token": writeZeros(servers[0], relabelled, key.GetWriteToken(0)),
			} {
				require.ErrorIs(t, err, errcode.ErrPermission, "%s, %s", name, attack)
			}
			require.NoError(t, writeZeros(servers[0], descriptor, key.GetWriteToken(0)), name)
		}
	})
}
