package liars

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

var isFull = flag.Bool("full", false, "use the default code, not a small one")

const waitTimeout = 10 * time.Minute

// fixture is a cluster of 7 groups whose files are all on groups 0 to 4. Groups 0 and 1 can be drained to 5 and 6.
type fixture struct {
	*clustertest.Cluster
	t       *testing.T
	config  *topology.Config
	liars   *repairtest.Liars
	client  *coset.Client
	objects map[string][]byte
	entries []catalog.IndexEntry
	// shares holds the client's shares of each of entries, by share index.
	shares [][][]byte
	// ignored holds the servers, other than those of liars, of whose shares nothing is required.
	ignored []topology.ServerID
	// outvoted holds the honest servers that get wrong, verified shares because more holders lie than a check tolerates.
	outvoted      []topology.ServerID
	findingDelays *findingDelayHandler
}

// selectCode selects groups of 5 and dimension 14, except in the full form. In both codes four zones have rank k + 2.
func selectCode(c *topology.Config) {
	if !*isFull {
		repairtest.SelectSmallCode(c)
	}
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("takes CPU-minutes under the race detector")
	}
}

func runFixture(t *testing.T, configureCluster func(*topology.Config), test func(f *fixture)) {
	runFixtureWithFiles(t, configureCluster, true, test)
}

// runDefaultCodeFixture has only small files, except in the full form.
func runDefaultCodeFixture(t *testing.T, test func(f *fixture)) {
	skipIfShort(t)
	runFixtureWithFiles(t, nil, *isFull, test)
}

func runFixtureWithFiles(t *testing.T, configureCluster func(*topology.Config), hasLargeFile bool, test func(f *fixture)) {
	runFixtureWithGroups(t, 7, configureCluster, hasLargeFile, test)
}

func runFixtureWithGroups(t *testing.T, groupCount int, configureCluster func(*topology.Config), hasLargeFile bool, test func(f *fixture)) {
	t.Parallel()
	liars, findingDelays := &repairtest.Liars{}, &findingDelayHandler{}
	clustertest.Run(t, clustertest.Options{
		GroupCount: groupCount, ConfigureCluster: configureCluster, Timing: topology.Timing{GracePeriod: time.Minute, Retention: 20 * time.Second},
		ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) {
			options.Tap = liars.ChangeMessage
			options.Logger = slog.New(slog.NewMultiHandler(options.Logger.Handler(), findingDelays))
		},
	}, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fixture{Cluster: cluster, t: t, config: cluster.GetConfig(), liars: liars, findingDelays: findingDelays}
		f.drainSpareGroups()
		// Servers would drop the wrong shares that an administrator reports.
		f.client = clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Grants: clustertest.Bucket + ":read+write"}), coset.Options{})
		f.objects = clienttest.PutObjects(t, f.client, "small", 5, 3000)
		if hasLargeFile {
			// The shares of this file span several jobs.
			f.objects["large"] = clienttest.GenerateData("large", 150_000*(f.config.Dimension-f.config.RandomCount))
			clienttest.PutData(t, f.client, "large", f.objects["large"])
		}
		f.WaitUntilHealthy()
		f.recordShares()
		// A share that missed its write has been repaired locally.
		f.requireIntactAfterScrub()
		test(f)
	})
}

func getServer(group topology.GroupID, slot uint8) topology.ServerID {
	return topology.ServerID{Group: group, Slot: slot}
}

func (f *fixture) fetchMap() *topology.Map {
	clusterMap, err := f.Session.Catalog.RefreshMap(f.t.Context())
	require.NoError(f.t, err)
	return clusterMap
}

// getPlacement returns the placement with the lowest ID. All have the same groups, apart from the successors during a move.
func (f *fixture) getPlacement() topology.Placement { return f.fetchMap().Placements[0] }

func (f *fixture) setGroupState(group topology.GroupID, state topology.GroupState) {
	require.NoError(f.t, f.Session.Catalog.SetGroupState(f.t.Context(), group, state))
}

func (f *fixture) setRepairPaused(isPaused bool) {
	require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{Paused: isPaused}))
	time.Sleep(5 * time.Second)
}

func (f *fixture) drainSpareGroups() {
	spares := f.config.Groups[f.config.Shape.ZoneCount:]
	for _, group := range spares {
		f.setGroupState(group.ID, topology.GroupDraining)
	}
	for _, group := range spares {
		f.waitUntilUnused(group.ID)
	}
}

func (f *fixture) waitUntilUnused(group topology.GroupID) {
	f.WaitUntil(waitTimeout, "no placement has "+group.String(), func() bool {
		return !slices.ContainsFunc(f.fetchMap().Placements, func(placement topology.Placement) bool { return placement.HasGroup(group) })
	})
}

// startDrain starts the move of group to the next group of its zone.
func (f *fixture) startDrain(group topology.GroupID) {
	f.setGroupState(group+5, topology.GroupActive)
	f.setGroupState(group, topology.GroupDraining)
}

func (f *fixture) waitForSuccessors(group topology.GroupID) {
	f.WaitUntil(waitTimeout, "the moves have begun", func() bool {
		return !slices.ContainsFunc(f.fetchMap().Placements, func(p topology.Placement) bool { return p.HasGroup(group) && p.Successor == 0 })
	})
}

func (f *fixture) listEntries(placement topology.PlacementID) []catalog.IndexEntry {
	page, err := f.Session.Catalog.ListPlacementSegments(f.t.Context(), placement, 0, catalog.MaxSegmentBatchSize)
	require.NoError(f.t, err)
	return page.Entries
}

func (f *fixture) recordShares() {
	placement := f.getPlacement()
	for _, each := range f.fetchMap().Placements {
		f.entries = append(f.entries, f.listEntries(each.ID)...)
	}
	require.Len(f.t, f.entries, len(f.objects))
	f.shares = make([][][]byte, len(f.entries))
	for position := range f.entries {
		for _, holder := range placement.ListServers(f.config) {
			share, _ := f.readShare(holder, position)
			require.NotNil(f.t, share)
			f.shares[position] = append(f.shares[position], share)
		}
	}
}

// readShare returns nil if holder is stopped or lacks its share of the entry at position.
func (f *fixture) readShare(holder topology.ServerID, position int) (share []byte, isVerified bool) {
	running := f.GetServer(holder)
	if running == nil {
		return nil, false
	}
	info, _ := running.Store.Stat(f.entries[position].ID)
	share = make([]byte, info.Length)
	if running.Store.ReadAt(f.entries[position].ID, share, 0) != nil {
		return nil, false
	}
	return share, info.UnverifiedSince.IsZero()
}

// shareCounts classifies the shares of all entries on some honest servers.
type shareCounts struct{ missing, unverified, wrongUnverified, wrongVerified int }

func (f *fixture) countShares(servers []topology.ServerID) (counts shareCounts) {
	ignored := append(f.liars.ListActiveLiars(), f.ignored...)
	for _, holder := range servers {
		index, _ := f.config.GetShareIndex(holder)
		for position := range f.entries {
			switch share, isVerified := f.readShare(holder, position); {
			case slices.Contains(ignored, holder):
			case share == nil:
				counts.missing++
			case !bytes.Equal(share, f.shares[position][index]) && isVerified:
				counts.wrongVerified++
			case !bytes.Equal(share, f.shares[position][index]):
				counts.wrongUnverified++
			case !isVerified:
				counts.unverified++
			}
		}
	}
	return counts
}

func (f *fixture) countGroupShares(group topology.GroupID) shareCounts {
	return f.countShares(f.config.ListGroupServers(group))
}

// waitUntilComplete waits until the honest servers of group store all shares. No verified share may be wrong meanwhile.
func (f *fixture) waitUntilComplete(group topology.GroupID) {
	f.WaitUntil(waitTimeout, group.String()+" has all its shares", func() bool {
		time.Sleep(time.Second)
		servers := f.config.ListGroupServers(group)
		require.Zero(f.t, f.countShares(slices.DeleteFunc(servers, func(id topology.ServerID) bool { return slices.Contains(f.outvoted, id) })).wrongVerified)
		return f.countGroupShares(group).missing == 0
	})
}

func (f *fixture) rebuildServers(targets ...string) {
	f.Wipe(targets...)
	f.Start(targets...)
}

// startScrub is coset admin scrub.
func (f *fixture) startScrub() {
	require.NoError(f.t, scrub.StartPasses(f.t.Context(), f.Session.Transport, f.fetchMap()))
}

// requireIntactAfterScrub fails unless a scrub leaves every honest server of the placement with right, verified shares.
func (f *fixture) requireIntactAfterScrub() {
	clienttest.RequireObjects(f.t, f.client, f.objects)
	placement := f.getPlacement()
	f.WaitUntil(waitTimeout, "all shares are right and verified", func() bool {
		if f.countShares(placement.ListServers(f.config)) == (shareCounts{}) {
			return true
		}
		f.startScrub()
		time.Sleep(20 * time.Second)
		return false
	})
	clienttest.RequireObjects(f.t, f.client, f.objects)
}

// checkReportedFiles is coset admin check --reported.
func (f *fixture) checkReportedFiles() (files []*filecheck.ReportedFile) {
	_, err := filecheck.CheckReportedFiles(f.t.Context(), f.Session, time.Minute, func(file *filecheck.ReportedFile) error {
		require.Empty(f.t, file.Error, file.Key)
		files = append(files, file)
		return nil
	})
	require.NoError(f.t, err)
	return files
}

func (f *fixture) waitForFindings(expectedCount int) {
	f.WaitUntil(waitTimeout, fmt.Sprintf("the status shows %d inconsistent segments", expectedCount), func() bool {
		time.Sleep(2 * time.Second)
		return f.FetchReport().Scrub.InconsistentSegmentCount == int64(expectedCount)
	})
}

// correctFindings acts as an operator after the alert, and requires that exactly expectedCount files are reported.
func (f *fixture) correctFindings(expectedCount int) {
	f.waitForFindings(expectedCount)
	require.Len(f.t, f.checkReportedFiles(), expectedCount)
	f.requireIntactAfterScrub()
	f.startScrub()
	f.waitForFindings(0)
}

func (f *fixture) plantWrongShares(holder topology.ServerID) {
	for _, entry := range f.entries {
		repairtest.PlantWrongShare(f.t, f.GetServer(holder).Store, entry.ID, 0)
	}
}
