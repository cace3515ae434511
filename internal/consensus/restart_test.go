package consensus

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestFirstBootNeedsSevenBootstrapFiles(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		c.start(0, 1, 2, 3, 4, 5, 10, 11, 12, 13)
		c.requireNoService()
		require.False(t, c.getStatus(0).IsGateOpen)
		require.Zero(t, c.getStatus(10).Member)
		c.start(6)
		c.write("key", "value")
		c.start(7, 8, 9)
		c.waitUntilHealthy()
		c.requireLocalValue(9, "key", "value")
		hasFile, err := c.getHost(9).hasFile(BootstrapFileName)
		require.NoError(t, err)
		require.False(t, hasFile)
	})
}

// With one voter per group, a zone plus 2 servers may be down. Only two of the six voters that start hold the write.
func TestColdStartWithSixVotersInDifferentGroups(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newClusterOfGroups(t, "", 10)
		c.startAll()
		followers := c.listFollowers()
		c.crash(followers[:4]...)
		c.write("key", "on six voters")
		c.crash(listIndexes(0, voterCount-1)...)
		c.start(followers[:6]...)
		c.requireValue("key", "on six voters")
		c.write("key", "later")
	})
}

// Four voters miss a write, and the two voters of another group lose it. These six must not serve until a seventh starts.
func TestColdStartWithOneGroupRolledBack(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		lagging, rolledBack, holders := []int{1, 6, 3, 8}, []int{2, 7}, []int{0, 5, 4, 9}
		oldDisks := []vfs.FS{c.copyDisk(2), c.copyDisk(7)}
		c.crash(lagging...)
		c.write("key", "new")
		termOfWrite := c.getStatus(c.waitForLeader()).Term
		c.crash(listIndexes(0, voterCount-1)...)
		c.servers[2].disk, c.servers[7].disk = oldDisks[0], oldDisks[1]
		c.start(slices.Concat(lagging, rolledBack)...)
		c.requireNoService()
		c.start(holders[0])
		c.requireValue("key", "new")
		require.Greater(t, c.getStatus(c.waitForLeader()).Term, termOfWrite)
		c.start(holders[1:]...)
		c.waitUntilHealthy()
		c.requireLocalValue(2, "key", "new")
	})
}

func TestOneOfSixVotersRestarts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		followers := c.listFollowers()
		c.crash(followers[:5]...)
		c.start(followers[4])
		c.write("key", "value")
		c.requireValue("key", "value")
	})
}

func TestEmptyDisksNeverBootstrap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.crash(listIndexes(0, voterCount-1)...)
		c.wipe(0, 1, 2, 3, 4, 5)
		c.start(listIndexes(0, voterCount-1)...)
		c.requireNoService()
	})
}

func TestWipedVotersRejoinUnderNewIDs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		before := c.getStatus(0).Membership
		wiped := append(c.listFollowers()[:3], c.waitForLeader())
		c.crash(wiped...)
		c.wipe(wiped...)
		c.start(wiped...)
		c.waitUntilHealthy()
		for _, index := range wiped {
			require.False(t, before.HasMember(c.getStatus(index).Member))
			c.requireLocalValue(index, "first", "1")
		}
	})
}

// The leader's heartbeat carries a commit index past the rolled-back log, on which the library panics.
func TestVoterRolledBackUnderOneLeaderRejoins(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		c.options.TickInterval = 5 * testTickInterval // A change of leader would make the rejoin unnecessary.
		c.start(listIndexes(0, voterCount-1)...)
		c.write("key", "old")
		c.waitUntilHealthy()
		follower := c.listFollowers()[0]
		oldDisk, oldMember := c.copyDisk(follower), c.getStatus(follower).Member
		c.write("key", "new")
		var leader Status
		c.waitUntil("the leader counts on the follower's log", func() bool {
			leader = c.getStatus(c.waitForLeader())
			return !slices.ContainsFunc(leader.Progress, func(progress Progress) bool { return progress.MatchIndex < leader.AppliedIndex })
		})
		c.crash(follower)
		c.servers[follower].disk = oldDisk
		c.start(follower)
		c.waitUntilHealthy()
		if status := c.getStatus(follower); status.Term == leader.Term && leader.Member != oldMember {
			require.NotEqual(t, oldMember, status.Member)
		}
		c.requireLocalValue(follower, "key", "new")
	})
}

// Six voters lack a committed write: four missed it and two of different groups were rolled back, which exceeds what
// the answers of six can reveal. The two have heard of the write's application, and so must keep the six from serving.
func TestGateHoldsBackAQuorumOfOldLogs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newClusterOfGroups(t, "", 10)
		c.startAll()
		followers := c.listFollowers()
		rolledBack, holder := followers[4:6], followers[6]
		oldDisks := []vfs.FS{c.copyDisk(rolledBack[0]), c.copyDisk(rolledBack[1])}
		c.crash(followers[:4]...)
		c.write("key", "new")
		appliedIndex := c.getStatus(c.waitForLeader()).AppliedIndex
		c.waitUntil("the holder has applied the write", func() bool { return c.getStatus(holder).AppliedIndex >= appliedIndex })
		c.crash(slices.DeleteFunc(listIndexes(0, voterCount-1), func(index int) bool { return index == holder })...)
		for position, index := range rolledBack {
			c.servers[index].disk = oldDisks[position]
			c.start(index)
			c.waitUntil("the voter has heard from the holder", func() bool {
				answers := gateAnswers{}
				return c.getHost(index).current.Load().probeMembers(answers, false) == nil && answers[c.getStatus(holder).Member].Member != 0
			})
		}
		c.crash(holder)
		c.start(followers[:4]...)
		c.requireNoService()
		c.requireNoService() // Outlasts a renewal of the minimum position.
		c.start(holder)
		c.requireValue("key", "new")
	})
}

func TestVoterRolledBackToItsBootstrapFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		firstDisk := c.copyDisk(0)
		c.start(listIndexes(0, voterCount-1)...)
		c.write("key", "value")
		c.crash(listIndexes(0, voterCount-1)...)
		c.servers[0].disk = firstDisk
		c.start(0)
		c.requireNoService()
		c.start(listIndexes(1, voterCount-1)...)
		c.requireValue("key", "value")
		c.waitUntilHealthy()
	})
}

// A minimum position that came from a voter that died must not block elections permanently.
func TestMinimumPositionOfADeadVoterIsRenewed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		followers, leader := c.listFollowers(), c.waitForLeader()
		c.crash(followers...)
		_, err := c.getHost(leader).Propose(context.Background(), []byte("key=uncommitted"))
		require.Error(t, err)
		c.servers[leader].client.Close() // It answers probes, and cannot campaign.
		c.start(followers...)
		c.waitUntil("the voters have their minimum positions", func() bool {
			return !slices.ContainsFunc(followers, func(index int) bool { return c.getGatePhase(index) == gate.Probing })
		})
		c.crash(leader)
		c.requireValue("key", "")
	})
}

func TestDamagedDatabaseIsSetAside(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.crash(3)
		names, err := c.servers[3].disk.List(testDataDirectory + "/catalog")
		require.NoError(t, err)
		for _, name := range names {
			if strings.HasPrefix(name, "MANIFEST") || strings.HasSuffix(name, ".sst") {
				c.writeFile(3, "catalog/"+name, []byte("not what Pebble wrote"))
			}
		}
		c.start(3)
		c.waitUntilHealthy()
		c.requireLocalValue(3, "first", "1")
		hasFile, err := c.getHost(3).hasFile(damagedDirectoryName)
		require.NoError(t, err)
		require.True(t, hasFile)
	})
}

// The manifest loses its last flush, while the newest write-ahead log still has the newest applied index.
func TestTruncatedManifestMakesTheVoterRejoin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		database, disk := c.getHost(3).current.Load().database, c.servers[3].disk.(*vfs.MemFS)
		names, err := disk.List(testDataDirectory + "/catalog")
		require.NoError(t, err)
		slices.Sort(names)
		manifestNames := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })
		manifestName := "catalog/" + manifestNames[len(manifestNames)-1]
		manifest, err := disk.UnsafeGetFileDataBuffer(testDataDirectory + "/" + manifestName)
		require.NoError(t, err)
		manifest = slices.Clone(manifest)
		c.write("flushed", "value")
		c.waitUntilHealthy()
		require.NoError(t, database.Flush())
		c.write("later", "1")
		c.waitUntilHealthy()
		c.write("later", "2")
		c.waitUntilHealthy()
		c.crash(3)
		c.writeFile(3, manifestName, manifest)
		// Pebble would recycle the flushed log sooner or later.
		names, err = c.servers[3].disk.List(testDataDirectory + "/catalog")
		require.NoError(t, err)
		logNames := slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return !strings.HasSuffix(name, ".log") })
		for _, name := range logNames[:len(logNames)-1] {
			require.NoError(t, c.servers[3].disk.Remove(testDataDirectory+"/catalog/"+name))
		}
		c.start(3)
		c.waitUntilHealthy()
		c.requireLocalValue(3, "flushed", "value")
	})
}

func TestBitFlipInATableMakesTheVoterRejoin(t *testing.T) {
	t.Run("found by scrubbing", func(t *testing.T) { checkBitFlipInTable(t, "large") })
	t.Run("found at the start", func(t *testing.T) { checkBitFlipInTable(t, "loaded") })
}

func TestDamagedVoterRejoinsDespiteALeakedTableReference(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector, Pebble's finalizers end a process that leaks a reference")
	}
	defer func() {
		// The leak keeps Pebble from ending the goroutines of its file cache, which synctest reports with a panic.
		if value := recover(); value != nil {
			require.Contains(t, fmt.Sprint(value), "blocked goroutines remain")
		}
	}()
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.write("key", "value")
		c.waitUntilHealthy()
		oldMember, damaged := c.getStatus(3).Member, c.getHost(3).current.Load()
		require.NoError(t, damaged.database.Flush())
		leaked, err := damaged.database.NewIter(nil)
		require.NoError(t, err)
		require.True(t, leaked.First())
		damaged.stop(errcode.New(errcode.Corrupt, "a table is damaged"))
		c.waitUntil("the voter rejoins", func() bool { return c.getStatus(3).IsGateOpen && c.getStatus(3).Member != oldMember })
		c.requireLocalValue(3, "key", "value")
	})
}

func checkBitFlipInTable(t *testing.T, key string) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		value := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value) // Never fails.
		c.write(key, string(value))
		c.waitUntilHealthy()
		oldMember := c.getStatus(3).Member
		require.NoError(t, c.getHost(3).current.Load().database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		c.crash(3)
		disk := c.servers[3].disk.(*vfs.MemFS)
		names, err := disk.List(testDataDirectory + "/catalog")
		require.NoError(t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
			content, err := disk.UnsafeGetFileDataBuffer(testDataDirectory + "/catalog/" + name)
			require.NoError(t, err)
			if offset := bytes.LastIndex(content, value[:64]); offset >= 0 {
				content[offset] ^= 1
			}
		}
		c.start(3)
		c.waitUntil("the voter rejoins", func() bool { return c.getStatus(3).IsGateOpen && c.getStatus(3).Member != oldMember })
		c.requireLocalValue(3, key, string(value))
	})
}

// Each round cuts the power at a later disk operation of a voter that installs a snapshot and then appends entries.
func TestPowerLossAtEachOperationOfASnapshotInstall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		c.options.RetainedEntryCount = 10
		c.start(listIndexes(0, voterCount-1)...)
		c.write("key", "0")
		c.waitUntilHealthy()
		index := c.listFollowers()[0]
		member := c.getStatus(index).Member
		c.crash(index)
		for sequence := range 30 {
			c.write("key", fmt.Sprint(sequence))
		}
		disk := c.servers[index].disk.(*vfs.MemFS)
		var mutex sync.Mutex
		var survivors []*vfs.MemFS
		random := rand.New(rand.NewPCG(1, 1))
		require.NoError(t, c.openHost(index, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				mutex.Lock()
				defer mutex.Unlock()
				for _, percent := range []int{0, 50, 50, 50, 100} {
					survivors = append(survivors, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
				}
			}
			return nil
		})))
		c.write("key", "last")
		c.waitUntilHealthy()
		c.crash(listIndexes(0, voterCount-1)...)
		values := map[string]bool{}
		for number, survivor := range survivors {
			c.servers[index].disk = survivor
			c.start(index)
			require.Equal(t, member, c.getStatus(index).Member, "power loss %d", number)
			var value string
			require.NoError(t, c.getHost(index).ReadLocal(newValueReader("key", &value)))
			values[value] = true
			c.crash(index)
		}
		require.GreaterOrEqual(t, len(values), 2, "the power losses must span the installation")
	})
}

func TestFailingFsyncStopsTheMember(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		followers := c.listFollowers()
		c.crash(followers[:4]...)
		failing := c.servers[followers[4]]
		failing.failsSyncs.Store(true)
		_, err := c.getHost(c.waitForLeader()).Propose(context.Background(), []byte("key=on five disks"))
		require.Error(t, err)
		c.waitUntil("the failure is reported", func() bool { return failing.failure.Load() != nil })
		require.ErrorIs(t, *failing.failure.Load(), syscall.EIO)
		failing.failsSyncs.Store(false)
		require.ErrorIs(t, failing.host.Load().ReadLocal(newValueReader("key", new(string))), errcode.ErrUnavailable)
		c.crash(followers[4])
		c.start(followers[:5]...)
		c.waitUntilHealthy()
	})
}

// Each round cuts the power at a later disk operation of a voter's first start.
func TestPowerLossAtEachOperationOfTheFirstStart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		server := c.servers[0]
		firstDisk := c.copyDisk(0).(*vfs.MemFS)
		for crashIndex := int64(1); ; crashIndex++ {
			disk := firstDisk.CrashClone(vfs.CrashCloneCfg{})
			server.disk = disk
			var operationCount atomic.Int64
			var survivor atomic.Pointer[vfs.MemFS]
			require.NoError(t, c.openHost(0, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operationCount.Add(1) == crashIndex {
					survivor.Store(disk.CrashClone(vfs.CrashCloneCfg{}))
				}
				return nil
			})))
			expected := c.getStatus(0)
			c.crash(0)
			if survivor.Load() == nil {
				require.Greater(t, crashIndex, int64(20))
				return
			}
			server.disk = survivor.Load()
			c.start(0)
			require.Equal(t, expected, c.getStatus(0), "power loss before operation %d", crashIndex)
			c.crash(0)
		}
	})
}

func TestDatabaseOfAnotherServerIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		c.start(0)
		c.crash(0)
		c.servers[1].disk = c.copyDisk(0)
		require.ErrorIs(t, c.openHost(1, errorfs.Any()), errcode.ErrConfig)
	})
}
