package consensus

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
)

func TestExpiredAdministratorCannotReplaceTheCatalog(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.write("key", "old")
		var backup, restoreFile bytes.Buffer
		c.runOnLeader("backup", func(ctx context.Context, host *Host) error {
			backup.Reset()
			return host.Backup(ctx, &backup)
		})
		c.write("key", "new")
		peer := identity.NewClientPeer("former", identity.Grants{identity.AllBuckets: identity.Admin})
		peer.NotAfter = time.Now().Add(5 * time.Second)
		signer, voters := lineage.NewTracker(c.identities.NewCredentials(peer)), []topology.ServerID{c.servers[10].id, c.servers[11].id}
		require.NoError(t, backupfile.WriteRestoreFile(&restoreFile, bytes.NewReader(backup.Bytes()), voters, signer))
		time.Sleep(6 * time.Second)

		c.crash(10, 11)
		for _, index := range []int{10, 11} {
			c.writeFile(index, RestoreFileName, restoreFile.Bytes())
			c.start(index)
			require.Zero(t, c.getStatus(index).Member, "server %d has accepted the restore file", index)
		}
		c.requireValue("key", "new")
		require.ErrorIs(t, backupfile.WriteRestoreFile(io.Discard, &backup, voters, signer), errcode.ErrPermission)
	})
}
