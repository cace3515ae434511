package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/test/faults/history"
	"github.com/tinmoor/coset/test/faults/versions"
)

const (
	clientCount   = 3
	clientTimeout = 10 * time.Second
	// hotKeyCount is the number of keys that the clients overwrite. Archive keys are written once.
	hotKeyCount = 3
	// permitCount is the number of goroutines that hold permits: each client and its observer.
	permitCount = 2 * clientCount
)

// workload runs the clients and records their history.
type workload struct {
	simulation *simulation
	history    *history.History
	labs       []*clustertest.Lab
	clients    []*coset.Client
	lastValue  atomic.Int64
	// operationCount counts the operations in history.
	operationCount atomic.Int64
	// generation is part of each hot key. A restore of the catalog starts a new one.
	generation atomic.Int64
	// A client holds one unit of writePermits during a change, and one of operationPermits during any operation.
	writePermits, operationPermits *semaphore.Weighted
	// archiveKeys holds the archive keys whose writes were acknowledged. The slice is replaced, never modified.
	archiveKeys atomic.Pointer[[]string]
	// versions belongs to the last client, or to whoever holds all operationPermits.
	versions *versions.Workload
}

func newWorkload(s *simulation) *workload {
	w := &workload{
		simulation: s, history: history.New(),
		writePermits: semaphore.NewWeighted(permitCount), operationPermits: semaphore.NewWeighted(permitCount),
	}
	w.archiveKeys.Store(new([]string))
	for index := range clientCount {
		// The first client is outside all zones, so that a lost or partitioned zone never takes it along.
		var zone *int
		if index > 0 {
			zone = new(s.random.IntN(s.config.Shape.ZoneCount))
		}
		w.labs = append(w.labs, s.NewLab(clustertest.LabOptions{Zone: zone}))
		w.clients = append(w.clients, clienttest.OpenOnLab(s.test, w.labs[index], coset.Options{Timeout: clientTimeout}))
	}
	w.startVersions()
	return w
}

// suspend waits until no client holds one of permits, and keeps them until resume is called.
func suspend(permits *semaphore.Weighted) (resume func()) {
	_ = permits.Acquire(context.Background(), permitCount) // The context never ends.
	return func() { permits.Release(permitCount) }
}

// runClient performs random operations until ctx ends.
func (w *workload) runClient(ctx context.Context, clientIndex int) {
	random := rand.New(rand.NewPCG(w.simulation.scenario.seed, uint64(100+clientIndex)))
	for w.simulation.sleepBetweenOperations(ctx, drawDuration(random, 20*time.Millisecond, 3*time.Second), 30*time.Second) {
		if w.operationPermits.Acquire(ctx, 1) != nil {
			return
		}
		w.runOperation(clientIndex, random)
		if clientIndex == clientCount-1 {
			w.runVersionOperation()
		}
		w.operationPermits.Release(1)
	}
}

// runObserver reads from the catalog alone until ctx ends. It continues while the other operation of its client waits for a timeout.
func (w *workload) runObserver(ctx context.Context, clientIndex int) {
	random := rand.New(rand.NewPCG(w.simulation.scenario.seed, uint64(300+clientIndex)))
	for w.simulation.sleepBetweenOperations(ctx, drawDuration(random, 20*time.Millisecond, 500*time.Millisecond), 3*time.Second) {
		if w.operationPermits.Acquire(ctx, 1) != nil {
			return
		}
		if key := w.drawKey(random); random.IntN(4) == 0 {
			w.listObject(clientIndex, key)
		} else {
			w.statObject(w.clients[clientIndex], clientIndex, key)
		}
		w.operationPermits.Release(1)
	}
}

func (w *workload) drawHotKey(random *rand.Rand) string {
	return fmt.Sprintf("hot/%d/%d", w.generation.Load(), random.IntN(hotKeyCount))
}

func (w *workload) drawKey(random *rand.Rand) string {
	if keys := *w.archiveKeys.Load(); random.IntN(2) == 0 && len(keys) > 0 {
		// The newest writes are the ones that a fault is most likely to lose.
		return keys[len(keys)-1-random.IntN(1+random.IntN(len(keys)))]
	}
	return w.drawHotKey(random)
}

func (w *workload) runOperation(clientIndex int, random *rand.Rand) {
	percent, mayWrite := random.IntN(100), len(w.simulation.config.Groups) < largeGroupCount || random.IntN(8) == 0
	switch {
	case percent < 35 && mayWrite && w.writePermits.TryAcquire(1):
		defer w.writePermits.Release(1)
		switch key := w.drawHotKey(random); {
		case percent < 4:
			w.deleteObject(clientIndex, key)
		case percent < 8:
			w.rewriteObject(clientIndex, key)
		default:
			_ = w.putObject(clientIndex, key, percent < 12) // The history has the outcome.
		}
	case percent < 75:
		_ = w.readObject(clientIndex, w.drawKey(random))
	case percent < 97:
		w.readRange(clientIndex, w.drawKey(random), random)
	default:
		w.statWithNewClient(clientIndex, w.drawKey(random))
	}
}

// putArchiveObject writes a new key through the first client.
func (w *workload) putArchiveObject() error {
	key := fmt.Sprintf("archive/%05d", w.lastValue.Add(1))
	err := w.putObject(0, key, false)
	if err == nil {
		w.archiveKeys.Store(new(append(slices.Clone(*w.archiveKeys.Load()), key)))
	}
	return err
}

// largeGroupCount is the cluster size from which the clients write less. Each placement that holds data costs a
// rebuild thousands of connections, and with all 64 placements of 40 groups that takes over 6 GB.
const largeGroupCount = 40

// getBatchSize returns the number of archive objects that are written in a row.
func (s *simulation) getBatchSize() int {
	if len(s.config.Groups) >= largeGroupCount {
		return 5
	}
	return 10
}

// writeArchive writes up to objectCount new keys, and stops at the first refusal.
func (s *simulation) writeArchive(objectCount int) {
	s.recordStep("write %d archive objects", objectCount)
	for index := 0; index < objectCount && s.workload.putArchiveObject() == nil; index++ {
	}
}

// readArchive returns the first error of a read of every archive key.
func (w *workload) readArchive() error {
	for _, key := range *w.archiveKeys.Load() {
		if err := w.readObject(0, key); errors.Is(err, coset.ErrNotFound) {
			w.simulation.reportViolation(safety, "the acknowledged write of %s is lost", key)
		} else if err != nil {
			return fmt.Errorf("get %s: %w", key, err)
		}
	}
	return nil
}
