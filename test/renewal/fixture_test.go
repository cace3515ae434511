package renewal

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/renewal"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/vfsfile"
)

var (
	isLong = flag.Bool("long", false, "inject each fault at every step, into renewals of rows and of key blocks")
	isFull = flag.Bool("full", false, "use the default code, not a small one")
)

func skipUnlessLong(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
}

const waitTimeout = 10 * time.Minute

// fixture is a cluster with small files and an extent. With 5 groups it has one placement.
type fixture struct {
	*clustertest.Cluster
	t       *testing.T
	config  *topology.Config
	client  *coset.Client
	objects map[string][]byte
	tap     *atomic.Pointer[transport.Tap]
	ids     []segment.ID
	// request is that of every round.
	request keyrenewal.RoundRequest

	// mutex guards stores, which has the store of each server's latest start.
	mutex  sync.Mutex
	stores map[topology.ServerID]*store.Store
}

var (
	keysOnly = keyrenewal.RoundRequest{}
	allRows  = keyrenewal.RoundRequest{RenewsRows: true}
)

// runBothKinds runs test with the renewal of all rows, and with -long also with that of only the key blocks.
func runBothKinds(t *testing.T, options clustertest.Options, test func(f *fixture)) {
	t.Parallel()
	t.Run("rows", func(t *testing.T) { runFixture(t, options, allRows, test) })
	if *isLong {
		t.Run("keys", func(t *testing.T) { runFixture(t, options, keysOnly, test) })
	}
}

func runFixture(t *testing.T, options clustertest.Options, request keyrenewal.RoundRequest, test func(f *fixture)) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	t.Parallel()
	tap := new(atomic.Pointer[transport.Tap])
	if options.ConfigureCluster == nil && !*isFull {
		options.ConfigureCluster = repairtest.SelectSmallCode
	}
	// The jitter spreads each step over the members, so that a fault finds them in different states.
	options.Network = memnet.Options{Seed: 1, LocalDelay: time.Millisecond, ZoneDelay: time.Millisecond, Jitter: 4 * time.Millisecond}
	options.Timing = topology.Timing{GracePeriod: time.Minute, Retention: 20 * time.Second}.Override(options.Timing)
	options.ConfigureServer = func(_ topology.ServerID, _ *config.Server, options *server.Options) {
		options.Tap = func(event transport.TapEvent) {
			if current := tap.Load(); current != nil {
				(*current)(event)
			}
		}
	}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fixture{Cluster: cluster, t: t, config: cluster.GetConfig(), tap: tap, request: request, stores: map[topology.ServerID]*store.Store{}}
		f.client = clienttest.Open(t, cluster, coset.Options{})
		f.objects = clienttest.PutObjects(t, f.client, "small", 3, 3000)
		// With 140,000 rows in each part, the extent spans two runs.
		rowCount := 10_000
		if strings.HasPrefix(t.Name(), "TestRenewalErasesOldShares") {
			rowCount = 140_000
		}
		f.putParts("extent", 2, rowCount*(f.config.Dimension-f.config.RandomCount))
		f.WaitUntilHealthy()
		f.waitUntilSettled()
		test(f)
	})
}

func (f *fixture) putParts(key string, partCount, partSize int) {
	upload, err := f.client.CreateUpload(f.t.Context(), clustertest.Bucket, key, nil)
	require.NoError(f.t, err)
	f.objects[key] = clienttest.GenerateData(key, partCount*partSize)
	var parts []coset.PartInfo
	for data := range slices.Chunk(f.objects[key], partSize) {
		part, err := f.client.PutPart(f.t.Context(), upload, len(parts)+1, bytes.NewReader(data), coset.PartOptions{})
		require.NoError(f.t, err)
		parts = append(parts, part)
	}
	_, err = f.client.CompleteUpload(f.t.Context(), upload, parts, coset.CompleteOptions{})
	require.NoError(f.t, err)
}

// waitUntilSettled lets the upload's metadata segment die, and records the segments that remain.
func (f *fixture) waitUntilSettled() {
	f.WaitUntil(waitTimeout, "only the files' segments are left", func() bool {
		f.ids = nil
		for _, placed := range f.listEntries() {
			for _, entry := range placed {
				f.ids = append(f.ids, entry.ID)
			}
		}
		return len(f.ids) == len(f.objects)+1
	})
}

func (f *fixture) setTap(tap transport.Tap) {
	if tap == nil {
		f.tap.Store(nil)
	} else {
		f.tap.Store(&tap)
	}
}

func (f *fixture) fetchMap() *topology.Map {
	clusterMap, err := f.Session.Catalog.RefreshMap(f.t.Context())
	require.NoError(f.t, err)
	return clusterMap
}

func (f *fixture) listEntries() map[*topology.Placement][]catalog.IndexEntry {
	entries := map[*topology.Placement][]catalog.IndexEntry{}
	for _, placement := range f.fetchMap().Placements {
		page, err := f.Session.Catalog.ListPlacementSegments(f.t.Context(), placement.ID, 0, 0)
		require.NoError(f.t, err)
		entries[&placement] = page.Entries
	}
	return entries
}

func (f *fixture) requestRenewal() {
	require.NoError(f.t, f.Session.Catalog.RequestRenewal(f.t.Context(), f.request))
}

func (f *fixture) renewAll() {
	require.NoError(f.t, renewal.RenewAll(f.t.Context(), f.Session.Catalog, f.request, waitTimeout, func(int64) {}))
}

func (f *fixture) waitForRound() {
	f.WaitUntil(waitTimeout, "the round has ended", func() bool {
		status, err := f.Session.Catalog.GetStatus(f.t.Context())
		return err == nil && !status.Renewal.Round.IsRunning
	})
}

// requireReadable reads every file with a client that has no key in its cache.
func (f *fixture) requireReadable() {
	client := clienttest.Open(f.t, f.Cluster, coset.Options{})
	clienttest.RequireObjects(f.t, client, f.objects)
	require.Zero(f.t, client.GetStatistics().RecoveryCount, "a read has decoded shares of two generations together")
	require.NoError(f.t, client.Close())
}

// listGenerations returns the verified and the other generations that a store has of a segment.
func listGenerations(shares *store.Store, id segment.ID) (verified, unverified []segment.Generation) {
	for _, held := range generation.NewStore(shares).ListGenerations(id).Held {
		if held.Length > 0 && held.VerifiedLength == held.Length {
			verified = append(verified, held.Generation)
		} else {
			unverified = append(unverified, held.Generation)
		}
	}
	return verified, unverified
}

// readShares returns the shares of each segment in its decided generation, by share index. Those that are missing are nil.
func (f *fixture) readShares() map[segment.ID][][]byte {
	shares := map[segment.ID][][]byte{}
	for placement, entries := range f.listEntries() {
		for _, entry := range entries {
			shares[entry.ID] = make([][]byte, f.config.CountShares())
			for index, holder := range placement.ListServers(f.config) {
				share := make([]byte, entry.ShareLength)
				reads := []store.BatchRead{{ID: entry.ID, KeyBlock: share[:segment.KeyBlockSize], Offset: segment.KeyBlockSize, Data: share[segment.KeyBlockSize:]}}
				if generation.NewStore(f.GetServer(holder).Store).ReadBatch(f.t.Context(), 0, reads, []segment.Decision{entry.Decision}); reads[0].Err == nil {
					shares[entry.ID][index] = share
				}
			}
		}
	}
	return shares
}

// requireOneGeneration requires that every server has exactly the decided generation of each segment, which is from the last round.
func (f *fixture) requireOneGeneration() {
	round, shares := f.fetchMap().RenewalRound, f.readShares()
	for placement, entries := range f.listEntries() {
		for _, entry := range entries {
			require.Greater(f.t, entry.Decision.Generation.Number, round)
			for _, holder := range placement.ListServers(f.config) {
				verified, unverified := listGenerations(f.GetServer(holder).Store, entry.ID)
				require.Equal(f.t, []segment.Generation{entry.Decision.Generation}, slices.Concat(verified, unverified), "%s of %s", holder, entry.ID)
				require.Empty(f.t, f.GetServer(holder).Store.GetRowFiles().ListFiles(entry.ID))
			}
			code, err := f.config.GetCode(entry.Descriptor.Dimension)
			require.NoError(f.t, err)
			require.True(f.t, segment.IsCodeword(code, shares[entry.ID], f.config.Shape.GetAllShares(), nil, mrlrc.ShareSet{}))
		}
	}
}

// requireRecovery lets the round and repair end.
func (f *fixture) requireRecovery() {
	f.requireReadable()
	f.waitForRound()
	f.WaitUntilHealthy()
	f.requireReadable()
}

// requireCleanRound is requireRecovery, followed by a round in which every server takes part.
func (f *fixture) requireCleanRound() {
	f.requireRecovery()
	// A share from a local repair takes part only once it is verified.
	if f.FetchReport().Scrub.UnverifiedShareCount > 0 {
		f.requireCleanScrub()
	}
	f.renewAll()
	f.requireOneGeneration()
	f.requireReadable()
}

// requireToleranceOfLosses reads the files without a group and 2 more servers, and before any repair.
func (f *fixture) requireToleranceOfLosses(lost ...string) {
	f.Stop(lost...)
	f.requireReadable()
	f.Start(lost...)
}

// listRenewedParts returns the start of the key block and, if the rounds renew the rows, those of the first and the last row.
func (f *fixture) listRenewedParts(share []byte) [][]byte {
	if !f.request.RenewsRows {
		return [][]byte{share[:16]}
	}
	return [][]byte{share[:16], share[segment.KeyBlockSize:][:16], share[len(share)-24:][:16]}
}

// countCopies returns of how many of shares the servers' disks have a part that the rounds renew.
func (f *fixture) countCopies(shares map[segment.ID][][]byte, servers ...topology.ServerID) (count int) {
	for _, holder := range servers {
		index, _ := f.config.GetShareIndex(holder)
		contents := readTree(f.t, f.GetDisk(holder).GetFiles(), clustertest.DataDirectory)
		for _, byIndex := range shares {
			if slices.ContainsFunc(f.listRenewedParts(byIndex[index]), func(part []byte) bool { return bytes.Contains(contents, part) }) {
				count++
			}
		}
	}
	return count
}

// readTree concatenates the files below path. It skips those that their server removes meanwhile.
func readTree(t *testing.T, files vfs.FS, path string) (contents []byte) {
	for _, filePath := range listFilePaths(t, files, path) {
		fileContents, _ := vfsfile.Read(files, filePath)
		contents = append(contents, fileContents...)
	}
	return contents
}

func listFilePaths(t *testing.T, files vfs.FS, path string) (paths []string) {
	if info, err := files.Stat(path); err != nil || !info.IsDir() {
		return []string{path}
	}
	names, err := files.List(path)
	require.NoError(t, err)
	for _, name := range names {
		paths = append(paths, listFilePaths(t, files, files.PathJoin(path, name))...)
	}
	return paths
}

// recordStores makes monitorMargin follow the servers that run now. A stopped one counts with what it had at its end.
func (f *fixture) recordStores() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, id := range f.config.ListServers() {
		if running := f.GetServer(id); running != nil {
			f.stores[id] = running.Store
		}
	}
}

// monitorMargin fails the test if, at any message of renewal, some segment has no generation that satisfies the write rule.
// It returns a tap that then calls next.
func (f *fixture) monitorMargin(next transport.Tap) transport.Tap {
	f.recordStores()
	var hasFailed atomic.Bool
	return func(event transport.TapEvent) {
		if event.Method == renewal.EraseEndpoint.Method && event.IsResponse && event.IsOutgoing {
			if err := f.checkMargin(); err != nil && !hasFailed.Swap(true) {
				assert.NoError(f.t, err)
			}
		}
		if next != nil {
			next(event)
		}
	}
}

func (f *fixture) checkMargin() (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, id := range f.ids {
		holders, hasQuorum := map[segment.Generation]mrlrc.ShareSet{}, false
		for holder, shares := range f.stores {
			index, _ := f.config.GetShareIndex(holder)
			verified, _ := listGenerations(shares, id)
			for _, held := range verified {
				holders[held] = holders[held].Union(mrlrc.NewShareSet(index))
				hasQuorum = hasQuorum || f.config.SatisfiesWriteRule(holders[held], f.config.Dimension)
			}
		}
		if !hasQuorum {
			err = errors.Join(err, fmt.Errorf("no generation of segment %s satisfies the write rule: %v", id, holders))
		}
	}
	return err
}

// step recognizes the requests of one step of a batch.
type step struct {
	name    string
	matches func(transport.TapEvent) bool
}

func newMethodStep(name string, method transport.Method) step {
	return step{name, func(event transport.TapEvent) bool { return event.Method == method }}
}

func newPhaseStep(name string, phase renewal.Phase) step {
	return step{name, func(event transport.TapEvent) bool {
		if event.Method != renewal.StepEndpoint.Method {
			return false
		}
		request, err := renewal.StepEndpoint.DecodeRequest(event.Header)
		return err == nil && request.Phase == phase
	}}
}

var (
	// commitStep is that of the key blocks, which follows those of the rows.
	commitStep = newPhaseStep("commit", renewal.Commit)
	acceptStep = newMethodStep("accept", renewal.AcknowledgeEndpoint.Method)
	// eraseStep is when about half of the members have erased the parent.
	eraseStep = step{"erase", nil}
)

func listSteps() []step {
	if !*isLong {
		return []step{commitStep, eraseStep}
	}
	return []step{
		newMethodStep("prepare", renewal.PrepareEndpoint.Method), newPhaseStep("deal", renewal.Deal), newPhaseStep("project", renewal.Project),
		newPhaseStep("first commit", renewal.Commit), commitStep, acceptStep, newMethodStep("collect", renewal.EraseEndpoint.Method), eraseStep,
	}
}

// renewUntil starts a round, and returns when half of the members have reached a step. It returns the driver.
func (f *fixture) renewUntil(reached step) (driver topology.ServerID) {
	var count atomic.Int32
	var isForKeys atomic.Bool
	drivers := make(chan topology.ServerID, 1)
	f.setTap(f.monitorMargin(func(event transport.TapEvent) {
		if event.Method == renewal.PrepareEndpoint.Method && !event.IsResponse {
			plan, err := renewal.PrepareEndpoint.DecodeRequest(event.Header)
			isForKeys.Store(err == nil && plan.RowLength == 0)
		}
		if reached.name == commitStep.name && !isForKeys.Load() {
			return
		}
		isErased := reached.matches == nil && event.Method == renewal.EraseEndpoint.Method && event.IsResponse && event.IsOutgoing
		if (isErased || reached.matches != nil && !event.IsResponse && !event.IsOutgoing && reached.matches(event)) &&
			count.Add(1) == int32(f.config.CountShares()/2) {
			drivers <- event.Peer.Server
		}
	}))
	f.requestRenewal()
	select {
	case driver = <-drivers:
	case <-time.After(waitTimeout):
		require.FailNow(f.t, "the renewal has not reached the step "+reached.name)
	}
	return driver
}

func (f *fixture) backUpCatalog() []byte {
	var file, restoreFile bytes.Buffer
	_, err := backup.Write(f.t.Context(), f.Session, &file, time.Minute)
	require.NoError(f.t, err)
	_, err = backup.WriteRestoreFile(f.t.Context(), f.Session, &restoreFile, &file, f.config.InitialVoters)
	require.NoError(f.t, err)
	return restoreFile.Bytes()
}

// restoreCatalog is startRestoredCatalog, followed by the release of the lost shares.
func (f *fixture) restoreCatalog(restoreFile []byte) {
	f.startRestoredCatalog(restoreFile)
	require.NoError(f.t, f.Session.Catalog.ReleaseLostShares(f.t.Context()))
}

// startRestoredCatalog kills all servers, and starts them with the restore file in place of every catalog.
func (f *fixture) startRestoredCatalog(restoreFile []byte) {
	f.Kill(clustertest.AllServers)
	for _, id := range f.config.ListServers() {
		files := f.GetDisk(id).GetFiles()
		require.NoError(f.t, files.RemoveAll(files.PathJoin(clustertest.DataDirectory, consensus.DatabaseDirectoryName)))
		if slices.Contains(f.config.InitialVoters, id) {
			// Under the race detector, a write to a memory file system overwrites its argument.
			require.NoError(f.t, vfsfile.Replace(files, files.PathJoin(clustertest.DataDirectory, consensus.RestoreFileName), slices.Clone(restoreFile)))
		}
	}
	f.Launch(clustertest.AllServers)
	f.recordStores()
	f.Start(clustertest.AllServers)
	f.WaitUntil(waitTimeout, "the restored catalog answers", func() bool { return f.Session.Catalog.AcceptLostCommits(f.t.Context()) == nil })
}
