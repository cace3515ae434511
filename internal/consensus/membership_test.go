package consensus

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/consensus/lineagestore"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func (c *testCluster) replace(oldIndex, newIndex int) {
	c.runOnLeader("replace a voter", func(ctx context.Context, host *Host) error {
		if slices.Contains(quorum.ListServers(host.GetStatus().Membership.Voters), c.servers[newIndex].id) {
			return nil
		}
		return host.ChangeVoters(ctx, []topology.ServerID{c.servers[oldIndex].id}, []topology.ServerID{c.servers[newIndex].id})
	})
}

func TestReplacedVotersDropTheirState(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newClusterOfGroups(t, "", 10)
		c.startAll()
		largeValue := strings.Repeat("v", storage.ChunkSize*2/3)
		for index := range 3 {
			c.write(fmt.Sprint("large", index), largeValue)
		}
		dead, leader := c.listFollowers()[0], c.waitForLeader()
		c.crash(dead)
		c.replace(dead, 10)
		c.replace(leader, 11)
		c.start(dead)
		c.waitUntilHealthy()
		for _, index := range []int{dead, leader} {
			c.waitUntil("the database is deleted", func() bool {
				names, err := c.servers[index].disk.List(testDataDirectory)
				return err == nil && !slices.ContainsFunc(names, func(name string) bool { return name != lineagestore.FileName })
			})
		}
		c.requireLocalValue(11, "large2", largeValue)
		err := c.getHost(c.waitForLeader()).ChangeVoters(context.Background(), []topology.ServerID{c.servers[10].id},
			[]topology.ServerID{c.servers[11].id})
		require.ErrorIs(t, err, errcode.ErrPrecondition)
	})
}

func TestChangeThatLosesTheMarginIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		c.options.allowsUnsafeVoterChanges = false
		c.startAll()
		err := c.getHost(c.waitForLeader()).ChangeVoters(t.Context(), c.listServerIDs(1), c.listServerIDs(10))
		require.ErrorContains(t, err, "would not survive the loss of a group")
		c.replace(1, 11)
		c.waitUntilHealthy()
	})
}

// With allowsUnsafeVoterChanges, the leader gives group 0 a third voter, as an earlier release does.
func TestRemovedVoterKeepsItsStateUntilItsSuccessorsSurviveAGroupLoss(t *testing.T) {
	for name, successor := range map[string]int{"another server joins": 11, "the removed voter rejoins": 1} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				c := startCluster(t)
				member := c.getStatus(1).Member
				c.crash(1)
				c.replace(1, 10)
				c.start(1)
				time.Sleep(time.Minute)
				require.Equal(t, member, c.getStatus(1).Member)
				require.NoError(t, c.getHost(c.waitForLeader()).ChangeVoters(t.Context(), c.listServerIDs(10), c.listServerIDs(successor)))
				c.waitUntilHealthy()
			})
		})
	}
}

// blockSnapshots restarts a server with a disk that blocks each incoming snapshot until unblock is called.
func (c *testCluster) blockSnapshots(index int) (unblock func()) {
	unblocked := make(chan struct{})
	c.crash(index)
	require.NoError(c.test, c.openHost(index, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpMkdirAll && strings.Contains(operation.Path, storage.StagingDirectoryName) {
			<-unblocked
		}
		return nil
	})))
	return func() { close(unblocked) }
}

func TestNewLeaderRemovesALearnerThatNoChangeNeeds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		defer c.blockSnapshots(10)()
		leader := c.waitForLeader()
		host := c.getHost(leader)
		go func() { _ = host.ChangeVoters(t.Context(), c.listServerIDs(0), c.listServerIDs(10)) }()
		time.Sleep(time.Second)
		require.Len(t, host.GetStatus().Membership.Learners, 1)
		c.crash(leader)
		time.Sleep(35 * time.Second)
		require.Empty(t, c.getStatus(c.waitForLeader()).Membership.Learners)
	})
}

func TestLearnerWithABlockedDiskEndsTheChange(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		defer c.blockSnapshots(10)()
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		err := c.getHost(c.waitForLeader()).ChangeVoters(ctx, c.listServerIDs(0), c.listServerIDs(10))
		require.ErrorContains(t, err, "has made no progress")
	})
}

// delayDatabaseCreation restarts a server with an empty disk on which each catalog database takes delay to open.
func (c *testCluster) delayDatabaseCreation(index int, delay time.Duration) {
	c.crash(index)
	c.wipe(index)
	require.NoError(c.test, c.openHost(index, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLock {
			time.Sleep(delay / 2) // One open makes two such calls.
		}
		return nil
	})))
}

func TestEmptyVotersRejoinDespiteSlowDatabaseCreation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		for position, follower := range c.listFollowers()[:3] {
			c.delayDatabaseCreation(follower, time.Duration(7+2*position)*time.Second)
		}
		time.Sleep(60 * time.Second)
		c.waitUntilHealthy()
	})
}

func TestVoterIsReplacedDespiteSlowDatabaseCreation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		host, removed := c.getHost(c.waitForLeader()), c.listServerIDs(c.listFollowers()[0])
		c.delayDatabaseCreation(10, 7*time.Second)
		require.ErrorIs(t, host.ChangeVoters(t.Context(), removed, c.listServerIDs(10)), context.DeadlineExceeded)
		time.Sleep(3 * time.Second)
		require.NoError(t, host.ChangeVoters(t.Context(), removed, c.listServerIDs(10)))
	})
}

func TestLaggingVoterCatchesUpAfterTruncation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newClusterOfGroups(t, "", 10)
		c.options.RetainedEntryCount = 10
		c.start(listIndexes(0, len(c.servers)-1)...)
		c.write("key", "old")
		c.waitUntilHealthy()
		followers := c.listFollowers()
		member := c.getStatus(followers[0]).Member
		c.crash(followers[0])
		c.replace(followers[1], 10)
		for index := range 50 {
			c.write("key", fmt.Sprint(index))
		}
		n := c.getHost(c.waitForLeader()).current.Load()
		require.NoError(t, n.withLock(func() error {
			require.LessOrEqual(t, n.log.Last.Index-n.log.Truncated.Index, uint64(15))
			return nil
		}))
		c.start(followers[0])
		c.waitUntilHealthy()
		c.crash(followers[0])
		c.start(followers[0])
		require.Equal(t, member, c.getStatus(followers[0]).Member)
		c.requireLocalValue(followers[0], "key", "49")
	})
}

func TestInvitationDoesNotEraseAVoter(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		liar := c.servers[10]
		before := c.getStatus(0)
		forged := quorum.Membership{Index: 1 << 40, Voters: []quorum.MemberID{quorum.NewMemberID(liar.id, 7)}}
		_, err := joinEndpoint.Call(context.Background(), liar.client, c.servers[0].id, &joinRequest{before.ClusterID, forged})
		require.ErrorContains(t, err, "not confirmed as a voter")
		forged.Voters[0] = quorum.NewMemberID(c.servers[1].id, 7)
		_, err = joinEndpoint.Call(context.Background(), c.servers[1].client, c.servers[0].id, &joinRequest{before.ClusterID, forged})
		require.ErrorContains(t, err, "still holds the state")
		c.write("key", "value")
		c.waitUntilHealthy()
		require.Equal(t, before.Member, c.getStatus(0).Member)
	})
}

func TestRestoreAfterTheLossOfEveryVoter(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.write("key", "in the backup")
		var backup, restoreFile bytes.Buffer
		c.runOnLeader("backup", func(ctx context.Context, host *Host) error {
			backup.Reset()
			return host.Backup(ctx, &backup)
		})
		c.write("key", "after the backup")
		all, newVoters := listIndexes(0, len(c.servers)-1), listIndexes(4, 13)
		c.crash(all...)
		var voters []topology.ServerID
		for _, index := range newVoters {
			voters = append(voters, c.servers[index].id)
		}
		require.NoError(t, backupfile.WriteRestoreFile(&restoreFile, bytes.NewReader(backup.Bytes()), voters, c.newAdministratorTracker()))

		c.writeFile(4, RestoreFileName, restoreFile.Bytes())
		require.ErrorIs(t, c.openHost(4, errorfs.Any()), errcode.ErrConfig, "an existing database must not be overwritten")
		c.wipe(newVoters...)
		c.writeFile(4, RestoreFileName, restoreFile.Bytes()[:restoreFile.Len()-1])
		require.ErrorIs(t, c.openHost(4, errorfs.Any()), errcode.ErrInvalid)
		for _, index := range newVoters {
			c.writeFile(index, RestoreFileName, restoreFile.Bytes())
		}
		c.start(all...) // Four voters of the old cluster return too.
		c.requireValue("key", "in the backup")
		c.write("key", "restored")
		require.NotEqual(t, c.getStatus(0).ClusterID, c.getStatus(4).ClusterID)
		require.False(t, c.getStatus(0).IsGateOpen)

		for offset := range backup.Len() {
			damaged := slices.Clone(backup.Bytes())
			damaged[offset] ^= 1
			_, err := backupfile.Verify(bytes.NewReader(damaged))
			require.ErrorIs(t, err, errcode.ErrInvalid, "bit flip at offset %d", offset)
		}
	})
}
