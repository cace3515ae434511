//go:build unix

package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/renewal"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/faults/history"
	"github.com/tinmoor/coset/test/faults/versions"
)

const (
	// Six workers use the library in each of the five zones, and six use S3.
	workerCount = 36
	// finalReaderCount is the number of concurrent reads in readAllKeys.
	finalReaderCount = 16
	// clientTimeout is shorter than many faults, so that refusals and unknown outcomes occur.
	clientTimeout = 3 * time.Second
)

// campaign is one run: a cluster under the load of workerCount clients.
type campaign struct {
	*faultCluster
	*workload
	test    testing.TB
	gateway atomic.Pointer[gatewaytest.Process]
	// inspector is the client of the test's own goroutine.
	inspector   *worker
	versioned   *versions.Workload
	stopWorkers func()
	faultCounts map[string]int
}

func startCampaign(test testing.TB, built executables, variant variant, seed uint64) *campaign {
	c := &campaign{
		faultCluster: startCluster(test, built, variant, seed), workload: &workload{test: test, history: history.New()},
		test: test, faultCounts: map[string]int{},
	}
	c.logEvent("seed %d: %+v", seed, variant)
	c.startGateway()
	killGateway := func() { c.gateway.Load().Kill() }
	test.Cleanup(killGateway)
	runOnInterrupt(test, killGateway)
	newWorker := func(index int, client objectClient) *worker {
		return &worker{c.workload, index, client, rand.New(rand.NewPCG(seed, uint64(1+index)))}
	}
	c.inspector = newWorker(workerCount, c.openClient(0, 0))
	if !c.HasHooks {
		c.inspector.putValue(test.Context(), "once/large", shareFileObjectSize, plainPutKind)
		require.EqualValues(test, 1, c.acknowledgedCount.Load(), "the large object must be stored")
	}
	var clients []objectClient
	for zone := range c.config.Shape.ZoneCount {
		clients = append(clients, c.openClient(zone, clientTimeout))
	}
	clients = append(clients, s3Client{&c.gateway})
	c.createVersionedBucket(seed)
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	workers.Go(func() { c.runVersionWorker(ctx) })
	if *renewalsFlag {
		workers.Go(func() { c.runRenewalWorker(ctx) })
	}
	for index := range workerCount {
		workers.Go(func() { newWorker(index, clients[index%len(clients)]).run(ctx) })
	}
	c.stopWorkers = func() { cancel(); workers.Wait() }
	test.Cleanup(c.stopWorkers)
	c.waitForAcknowledgement()
	return c
}

// runRenewalWorker renews the key blocks and the rows in turn. A round that times out continues beside the next one.
func (c *campaign) runRenewalWorker(ctx context.Context) {
	for renewsRows := false; wait.Sleep(ctx, 3*time.Second) == nil; renewsRows = !renewsRows {
		err := renewal.RenewAll(ctx, c.session.Catalog, keyrenewal.RoundRequest{RenewsRows: renewsRows}, 20*time.Second, func(int64) {})
		c.logEvent("a renewal has ended: rows %t, error %v", renewsRows, err)
	}
}

func (c *campaign) startGateway() {
	log, err := os.OpenFile(filepath.Join(c.GetDirectory(), "gateway.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(c.test, err)
	defer log.Close()
	process, err := gatewaytest.StartProcess(c.production, c.GetClientConfigPath(), log, "--timeout", clientTimeout.String())
	require.NoError(c.test, err)
	c.gateway.Store(process)
}

// logEvent writes to the test's log and to events.log, beside the servers' logs.
func (c *campaign) logEvent(format string, arguments ...any) {
	line := fmt.Sprintf("%s [%d checked, %d refused] %s", time.Now().Format("15:04:05.000"), c.checkedCount.Load(), c.refusedCount.Load(), fmt.Sprintf(format, arguments...))
	fmt.Fprintln(c.test.Output(), line)
	file, err := os.OpenFile(filepath.Join(c.GetDirectory(), "events.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(c.test, err)
	defer file.Close()
	fmt.Fprintln(file, line)
}

// waitBeforeDataLoss requires every segment that exists now to get all its shares under the whole load. On a saturated
// machine the newest segments always lack a share, so the wait for those suspends the puts after a while.
func (c *campaign) waitBeforeDataLoss() {
	c.logEvent("wait for full redundancy")
	existing := map[segment.ID]bool{}
	c.waitUntil("the segments are listed", func(ctx context.Context) error {
		return c.visitSegments(ctx, func(_ *topology.Placement, entries []catalog.IndexEntry) error {
			for _, entry := range entries {
				existing[entry.ID] = true
			}
			return nil
		})
	})
	c.waitUntil("the segments have all their shares", func(ctx context.Context) error {
		err := c.visitSegments(ctx, func(placement *topology.Placement, entries []catalog.IndexEntry) error {
			entries = slices.DeleteFunc(entries, func(entry catalog.IndexEntry) bool { return !existing[entry.ID] })
			return c.probeSegments(ctx, placement, survey.NewRequest(0, survey.ListPointers(entries)))
		})
		if err != nil {
			time.Sleep(500 * time.Millisecond)
		}
		return err
	})
	c.putSuspensionTime.Store(new(time.Now().Add(2 * time.Second)))
	defer c.putSuspensionTime.Store(nil)
	c.waitForFullRedundancy()
}

// runFault injects one fault. The next one may follow before the cluster has recovered.
func (c *campaign) runFault(f fault) {
	if f.needsRedundancy {
		c.waitBeforeDataLoss()
	}
	targets := f.scope.selectTargets(c.faultCluster)
	c.logEvent("%s %v", f.name, targets)
	f.inject(c, targets)
	c.faultCounts[f.name]++
	c.sleepBetween(0, time.Second)
	if c.random.IntN(4) > 0 {
		c.waitForAcknowledgement()
	}
	require.Empty(c.test, c.listStoppedServers(c.config.ListServers()), "servers have exited by themselves")
}

func (c *campaign) runNamedFaults(names ...string) {
	faults := append(c.listFaults(), listAccessFaults()...)
	for _, name := range names {
		index := slices.IndexFunc(faults, func(f fault) bool { return f.name == name })
		require.GreaterOrEqual(c.test, index, 0, "fault %q does not exist in a cluster of %+v", name, c.variant)
		c.runFault(faults[index])
	}
}

// runRandomFaults injects every fault once, in random order, and again in other orders until isDone.
func (c *campaign) runRandomFaults(isDone func() bool) {
	for faults := c.listFaults(); ; {
		for _, index := range c.random.Perm(len(faults)) {
			if isDone() || c.test.Failed() {
				return
			}
			c.runFault(faults[index])
		}
	}
}

func (c *campaign) countFaults() (count int) {
	for _, faultCount := range c.faultCounts {
		count += faultCount
	}
	return count
}

// finish stops the load and checks that the history is linearizable, that every key is readable, and that the cluster
// returns to full redundancy by itself.
func (c *campaign) finish() {
	c.stopWorkers()
	c.logEvent("check the history")
	require.NoError(c.test, c.history.Check(c.GetDirectory()))
	c.logEvent("read every key")
	c.fetchStatus()
	if err := c.readAllKeys(); err != nil {
		c.reportViolation("%v", err)
		c.test.FailNow()
	}
	require.NoError(c.test, c.history.Check(c.GetDirectory()))
	c.checkKeptVersions()
	c.waitForFullRedundancy()
	c.waitUntil("every share passes verification", c.verifyAllShares)
}

// readAllKeys returns an error if a key of the history is unreadable.
func (c *campaign) readAllKeys() error {
	var readers errgroup.Group
	keys := c.history.ListKeys()
	for readerIndex := range finalReaderCount {
		reader := &worker{workload: c.workload, index: workerCount + readerIndex, client: c.inspector.client}
		readers.Go(func() error {
			for index := readerIndex; index < len(keys); index += finalReaderCount {
				if err := reader.readObject(c.test.Context(), keys[index], 0, -1); err != nil {
					return fmt.Errorf("%s is unreadable after the faults have ended: %w", keys[index], err)
				}
			}
			return nil
		})
	}
	return readers.Wait()
}

// verifyAllShares makes every server check every live share. A damaged share fails the test at once, because
// scrubbing should have found it; a missing one is retried, because placements may still be rebalanced.
func (c *campaign) verifyAllShares(ctx context.Context) error {
	return c.visitSegments(ctx, func(placement *topology.Placement, entries []catalog.IndexEntry) error {
		damageCount, request := c.countDamage(ctx), survey.NewRequest(0, survey.ListPointers(entries))
		request.Verify = true
		err := c.probeSegments(ctx, placement, request)
		require.Equal(c.test, damageCount, c.countDamage(ctx), "verification found damage that scrubbing had missed")
		return err
	})
}

// visitSegments passes each page of each placement's index to visit.
func (c *campaign) visitSegments(ctx context.Context, visit func(*topology.Placement, []catalog.IndexEntry) error) error {
	status, err := c.session.Catalog.GetStatus(ctx)
	for index := 0; err == nil && index < len(status.Map.Placements); index++ {
		placement := &status.Map.Placements[index]
		err = health.VisitIndexPages(ctx, c.session, placement.ID, func(entries []catalog.IndexEntry, _ *shareapi.ProbeRequest) error {
			return visit(placement, entries)
		})
	}
	return err
}

// probeSegments returns an error unless every segment of request has all its shares.
func (c *campaign) probeSegments(ctx context.Context, placement *topology.Placement, request *shareapi.ProbeRequest) error {
	result := survey.ProbeServers(ctx, c.session.Transport, c.config, placement.ListServers(c.config), request, 10*time.Second)
	for index, holders := range result.Holders {
		if holders.Count() < c.config.CountShares() {
			return fmt.Errorf("segment %s of placement %d has %d shares, and %d probes failed; is the check past its timeout: %t",
				request.Segments[index], placement.ID, holders.Count(), len(result.Failures), ctx.Err() != nil)
		}
	}
	return nil
}

func (c *campaign) countDamage(ctx context.Context) (count uint64) {
	report, err := health.FetchReport(context.WithoutCancel(ctx), c.session)
	require.NoError(c.test, err)
	for _, group := range report.Groups {
		for _, server := range group.Servers {
			count += server.DamageCount
		}
	}
	return count
}

// checkGarbageCollection deletes every key and waits until no server holds a share: not of an overwritten version, an
// abandoned write or upload, a finished move or a rolled-back disk.
func (c *campaign) checkGarbageCollection() {
	client, startTime := c.inspector.client.(libraryClient), time.Now()
	for keys := range slices.Chunk(c.history.ListKeys(), coset.MaxPageSize) {
		var deletions []coset.Deletion
		for _, key := range keys {
			deletions = append(deletions, coset.Deletion{Key: key})
		}
		_, err := client.DeleteObjects(c.test.Context(), bucket, deletions)
		require.NoError(c.test, err)
	}
	c.purgeVersionedBucket()
	c.waitUntil("all shares are deleted", func(ctx context.Context) error {
		time.Sleep(500 * time.Millisecond)
		report, err := health.FetchReport(ctx, c.session)
		if err == nil && (report.StoredBytes != 0 || report.ServersUp != c.config.CountServers()) {
			err = fmt.Errorf("%d servers hold %d bytes", report.ServersUp, report.StoredBytes)
		}
		return err
	})
	c.logEvent("all shares were deleted after %s", time.Since(startTime).Round(time.Second))
}
