package disks

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

// spaceFixture is a cluster of the small code, whose disks keep spaceFixtureReserve bytes free.
type spaceFixture struct {
	*clustertest.Cluster
	t      *testing.T
	client *coset.Client
}

const spaceFixtureReserve = 10_000_000

func runSpaceFixture(t *testing.T, groupCount int, test func(f *spaceFixture)) {
	runConfiguredSpaceFixture(t, groupCount, repairtest.SelectSmallCode, test)
}

func runConfiguredSpaceFixture(t *testing.T, groupCount int, configureCluster func(*topology.Config), test func(f *spaceFixture)) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{
		GroupCount: groupCount, ConfigureCluster: configureCluster, Timing: topology.Timing{GracePeriod: 30 * time.Second},
		ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
			settings.ReservedSpace = spaceFixtureReserve
		},
	}, func(t *testing.T, cluster *clustertest.Cluster) {
		test(&spaceFixture{cluster, t, clienttest.Open(t, cluster, coset.Options{})})
	})
}

func (f *spaceFixture) fetchMap() *topology.Map {
	clusterMap, err := f.Session.Catalog.RefreshMap(f.t.Context())
	require.NoError(f.t, err)
	return clusterMap
}

func (f *spaceFixture) setGroupState(group topology.GroupID, state topology.GroupState) {
	require.NoError(f.t, f.Session.Catalog.SetGroupState(f.t.Context(), group, state))
}

func (f *spaceFixture) waitForUse(group topology.GroupID, isUsed bool) {
	f.WaitUntil(3*time.Minute, "the placements of "+group.String()+" change", func() bool {
		return isUsed == slices.ContainsFunc(f.fetchMap().Placements, func(placement topology.Placement) bool { return placement.HasGroup(group) })
	})
}

func (f *spaceFixture) drainGroup(group topology.GroupID) {
	f.setGroupState(group, topology.GroupDraining)
	f.waitForUse(group, false)
}

func TestRebuildLeavesTargetWithRoomForPartOfAShare(t *testing.T) {
	runSpaceFixture(t, 11, func(f *spaceFixture) {
		f.drainGroup(5)
		f.drainGroup(10)
		objects := clienttest.PutObjects(f.t, f.client, "key", 1, 5_000_000)
		// Without a job the target refuses nothing, as between two attempts.
		require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{Paused: true}))
		f.setGroupState(5, topology.GroupActive)
		f.Kill("g00")
		f.waitForUse(5, true)
		// A voter's database would fill the disk completely.
		time.Sleep(2 * time.Minute)
		voters := f.fetchMap().Voters
		others := slices.DeleteFunc(f.ResolveTargets("g05"), func(id topology.ServerID) bool { return slices.Contains(voters, id) })
		f.SetFreeBytes(spaceFixtureReserve+300_000, clustertest.FormatTargets(others[:2]...)...)
		f.setGroupState(10, topology.GroupActive)
		f.waitForUse(10, true)
		require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{}))
		f.waitForUse(0, false)
		clienttest.RequireObjects(f.t, f.client, objects)
	})
}

func TestRebalanceSkipsGroupWithoutRoom(t *testing.T) {
	runSpaceFixture(t, 6, func(f *spaceFixture) {
		f.drainGroup(5)
		clienttest.PutObjects(f.t, f.client, "key", 60, 500_000)
		f.SetFreeBytes(spaceFixtureReserve+300_000, "g05s01", "g05s02")
		time.Sleep(5 * time.Second)
		lastID := f.fetchMap().LastPlacementID
		f.setGroupState(5, topology.GroupActive)
		time.Sleep(2 * time.Minute)
		require.Equal(f.t, lastID, f.fetchMap().LastPlacementID)
		var output strings.Builder
		require.NoError(f.t, (&fleet.Operator{Session: f.Session, Timeout: time.Minute, Output: &output, Progress: io.Discard}).WaitForBalance(f.t.Context()))
		require.Contains(f.t, output.String(), "lack the disk space")
		f.SetFreeBytes(1e9, "g05")
		f.waitForUse(5, true)
	})
}

func TestRebalanceSkipsGroupWithOneSmallDisk(t *testing.T) {
	runSpaceFixture(t, 6, func(f *spaceFixture) {
		f.drainGroup(5)
		clienttest.PutObjects(f.t, f.client, "key", 60, 500_000)
		f.SetFreeBytes(spaceFixtureReserve+300_000, "g05s01")
		time.Sleep(5 * time.Second)
		initial := f.fetchMap().Placements
		f.setGroupState(5, topology.GroupActive)
		time.Sleep(2 * time.Minute)
		require.Subset(f.t, f.fetchMap().Placements, initial)
	})
}

func TestDrainRefusesPlacementThatFitsOnNoSingleGroup(t *testing.T) {
	runSpaceFixture(t, 11, func(f *spaceFixture) {
		f.drainGroup(5)
		f.drainGroup(10)
		clienttest.PutObjects(f.t, f.client, "key", 1, 20_000_000)
		time.Sleep(5 * time.Second)
		shareBytes := f.GetServer(topology.ServerID{}).Store.GetUsage().ShareBytes
		f.SetFreeBytes(spaceFixtureReserve+shareBytes*4/5, "g05", "g10")
		time.Sleep(5 * time.Second)
		f.setGroupState(5, topology.GroupActive)
		f.setGroupState(10, topology.GroupActive)
		operator := &fleet.Operator{Session: f.Session, Timeout: time.Minute, Output: io.Discard, Progress: io.Discard}
		require.ErrorContains(f.t, operator.BeginDrain(f.t.Context(), 0), "a placement moves whole")
	})
}

func TestMoveSplitsPlacementBetweenTwoGroups(t *testing.T) {
	for name, isLost := range map[string]bool{"loss": true, "drain": false} {
		t.Run(name, func(t *testing.T) {
			runSpaceFixture(t, 11, func(f *spaceFixture) { f.requireSplitMove(isLost) })
		})
	}
}

// requireSplitMove moves one placement from g00 to g05 and g10, each of which has room for 7/8 of it.
func (f *spaceFixture) requireSplitMove(isLost bool) {
	// A voter's database would fill the disk completely.
	limitSpace := func(availableBytes int64, groups ...string) {
		voters := f.fetchMap().Voters
		for _, id := range f.ResolveTargets(groups...) {
			if disk := f.GetDisk(id); !slices.Contains(voters, id) {
				disk.SetCapacity(disk.CountFileBytes() + spaceFixtureReserve + availableBytes)
			}
		}
		time.Sleep(15 * time.Second)
	}
	spareGroups := []string{"g05", "g06", "g07", "g08", "g09", "g10"}
	limitSpace(300_000, spareGroups...)
	objects := clienttest.PutObjects(f.t, clienttest.Open(f.t, f.Cluster, coset.Options{}), "key", 10, 3_000_000)
	for _, id := range f.ResolveTargets(spareGroups...) {
		f.GetDisk(id).SetCapacity(memdisk.DefaultCapacity)
	}
	f.drainGroup(5)
	f.drainGroup(10)
	shareBytes := f.GetServer(topology.ServerID{}).Store.GetUsage().ShareBytes

	require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{Paused: true}))
	if isLost {
		f.Kill("g00")
		f.WaitForLeader()
	}
	f.setGroupState(5, topology.GroupActive)
	f.setGroupState(10, topology.GroupActive)
	if !isLost {
		f.setGroupState(0, topology.GroupDraining)
	}
	time.Sleep(time.Minute)
	limitSpace(shareBytes*7/8, "g05", "g10")
	if !isLost {
		var output strings.Builder
		operator := &fleet.Operator{Session: f.Session, Timeout: time.Minute, Output: &output, Progress: io.Discard}
		require.NoError(f.t, operator.BeginDrain(f.t.Context(), 0), "a drain that has begun is not refused")
		require.Contains(f.t, output.String(), "[g05 g10]")
	}
	require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{}))
	f.waitForUse(0, false)
	if !isLost {
		f.Kill("g00")
	}
	holderCounts := map[segment.ID]int{}
	for _, holder := range f.ResolveTargets("g05", "g10") {
		for _, id := range f.GetServer(holder).Store.ListIDs() {
			holderCounts[id]++
		}
	}
	for _, id := range f.GetServer(topology.ServerID{Group: 1}).Store.ListIDs() {
		require.GreaterOrEqual(f.t, holderCounts[id], f.GetConfig().Shape.GroupSize-1)
	}
	clienttest.RequireObjects(f.t, f.client, objects)
}

func TestRepairOntoFullDiskSendsLessThanOneRebuild(t *testing.T) {
	runSpaceFixture(t, 5, func(f *spaceFixture) {
		clienttest.PutObjects(f.t, f.client, "key", 16, 2_000_000)
		voters := f.fetchMap().Voters
		others := slices.DeleteFunc(f.ResolveTargets("g00"), func(id topology.ServerID) bool { return slices.Contains(voters, id) })
		target := others[len(others)-1].String()
		require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{Paused: true}))
		f.Kill(target)
		f.Wipe(target)
		f.Start(target)
		f.SetFreeBytes(spaceFixtureReserve+50_000, target)
		f.WaitUntil(5*time.Second, "the target has measured its free space", func() bool {
			return f.GetServer(others[len(others)-1]).Store.GetMonitor().GetSpace().FreeBytes <= spaceFixtureReserve+50_000
		})
		require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{}))
		time.Sleep(20 * time.Second)
		initialBytes := f.FetchReport().Repair.SentBytes
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		require.ErrorContains(f.t, health.WaitUntilHealthy(ctx, f.Session, 30*time.Second, func(*health.Report) {}), "repair made no progress")
		require.NoError(f.t, ctx.Err())
		stalledBytes := f.FetchReport().Repair.SentBytes
		f.SetFreeBytes(1e9, target)
		f.WaitUntilHealthy()
		rebuildBytes := f.FetchReport().Repair.SentBytes - stalledBytes
		f.t.Logf("%d bytes sent while full, %d for the rebuild", stalledBytes-initialBytes, rebuildBytes)
		require.Less(f.t, stalledBytes-initialBytes, rebuildBytes)
	})
}

func TestStreamsAvoidNearlyFullGroupsWhileOthersHaveRoom(t *testing.T) {
	runSpaceFixture(t, 10, func(f *spaceFixture) {
		f.SetFreeBytes(spaceFixtureReserve+300_000, "g00", "g01", "g02", "g03", "g04")
		time.Sleep(time.Minute)
		for range 4 {
			client := clienttest.Open(f.t, f.Cluster, coset.Options{})
			_, err := client.Put(f.t.Context(), clustertest.Bucket, "key", io.MultiReader(bytes.NewReader(make([]byte, 10_000_000))), coset.PutOptions{})
			require.NoError(f.t, err)
			require.Zero(f.t, client.GetStatistics().RetryCount)
			time.Sleep(15 * time.Second)
		}
		// Once no placement has room for an ordinary file, small ones use what is left.
		f.SetFreeBytes(spaceFixtureReserve/2, "g05")
		time.Sleep(15 * time.Second)
		clienttest.PutData(f.t, f.client, "small", []byte("data"))
		require.Zero(f.t, f.client.GetStatistics().DegradedCount)
	})
}

// The disks are small, so they are not nearly full with room for only a part of a share.
func TestPutOfFileLeavesPlacementWithoutRoom(t *testing.T) {
	runSpaceFixture(t, 10, func(f *spaceFixture) {
		roomy := f.fetchMap().Placements[0]
		for _, id := range f.GetConfig().ListServers() {
			if disk := f.GetDisk(id); !roomy.HasGroup(id.Group) {
				disk.SetCapacity(disk.CountFileBytes() + spaceFixtureReserve + 1_200_000)
			}
		}
		for range 6 {
			time.Sleep(15 * time.Second)
			clienttest.PutData(f.t, clienttest.Open(f.t, f.Cluster, coset.Options{}), "key", make([]byte, 25_000_000))
		}
	})
}

func TestLongStreamLeavesAPlacementThatFills(t *testing.T) {
	runSpaceFixture(t, 10, func(f *spaceFixture) {
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() {
			_, _ = writer.Write(make([]byte, 20_000_000))
			time.Sleep(time.Second)
			for _, id := range f.GetConfig().ListServers() {
				if f.GetServer(id).Store.GetUsage().IncompleteCount > 0 {
					f.GetDisk(id).SetFreeBytes(spaceFixtureReserve)
				}
			}
			time.Sleep(time.Minute)
			_, err := writer.Write(make([]byte, 20_000_000))
			writer.CloseWithError(err)
		}()
		_, err := f.client.Put(f.t.Context(), clustertest.Bucket, "stream", reader, coset.PutOptions{})
		require.NoError(f.t, err)
		require.Positive(f.t, f.client.GetStatistics().RetryCount)
		clienttest.RequireData(f.t, f.client, "stream", make([]byte, 40_000_000))
		clienttest.PutData(f.t, f.client, "file", make([]byte, 40_000_000))
	})
}
