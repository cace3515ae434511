package service_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/identity"
)

func TestOneLyingFollowerCannotWriteABackup(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		copyBackup := func(client *catalogclient.Client) ([]byte, error) {
			session, err := client.StartBackup(c.ctx)
			require.NoError(t, err)
			var stream bytes.Buffer
			err = client.CopyBackup(c.ctx, session, &stream, time.Minute)
			return stream.Bytes(), err
		}
		outdated, err := copyBackup(c.admin)
		require.NoError(t, err)
		outdatedIndex, err := backupfile.Verify(bytes.NewReader(outdated))
		require.NoError(t, err)
		mock := c.startFalseFollower()
		catalog.StartBackupEndpoint.Handle(mock, func(context.Context, *identity.Peer, *catalog.BackupRequest) (*catalog.Reply[catalog.BackupSession], error) {
			return &catalog.Reply[catalog.BackupSession]{Value: new(catalog.BackupSession)}, nil
		})
		catalog.BackupChunkEndpoint.Handle(mock, func(context.Context, *identity.Peer, *uint64) (*catalog.Reply[catalog.BackupChunk], error) {
			return &catalog.Reply[catalog.BackupChunk]{Value: &catalog.BackupChunk{Data: outdated, IsLast: true}}, nil
		})
		// Each client asks the liar with a probability of 1/5.
		connections := c.newTransport(c.identities.NewAdministratorCredentials(), nil)
		for range 300 {
			stream, err := copyBackup(catalogclient.NewClient(connections, c.identities.NewAdministratorCredentials()))
			if err != nil {
				require.ErrorContains(t, err, "sent different backups")
				return
			}
			index, err := backupfile.Verify(bytes.NewReader(stream))
			require.NoError(t, err)
			require.Greater(t, index, outdatedIndex)
		}
		require.Fail(t, "no client asked the liar")
	})
}
