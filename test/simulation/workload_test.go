package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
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
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/test/faults/history"
	"github.com/tinmoor/coset/test/faults/versions"
)

const (
	clientCount   = 3
	clientTimeout = 10 * time.Second
	// hotKeyCount is the number of keys that the clients overwrite. Archive keys are written once.
	hotKeyCount = 3
	// headerSize is the size of the write's history.Value, with which every object starts.
	headerSize = 8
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
		writePermits: semaphore.NewWeighted(clientCount), operationPermits: semaphore.NewWeighted(clientCount),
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
	_ = permits.Acquire(context.Background(), clientCount) // The context never ends.
	return func() { permits.Release(clientCount) }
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

func (w *workload) runOperation(clientIndex int, random *rand.Rand) {
	key, percent := fmt.Sprintf("hot/%d/%d", w.generation.Load(), random.IntN(hotKeyCount)), random.IntN(100)
	mayWrite := len(w.simulation.config.Groups) < largeGroupCount || random.IntN(8) == 0
	if percent < 30 && mayWrite && w.writePermits.TryAcquire(1) {
		defer w.writePermits.Release(1)
		if percent < 4 {
			w.deleteObject(clientIndex, key)
		} else {
			_ = w.putObject(clientIndex, key, percent < 8) // The history has the outcome.
		}
		return
	}
	if keys := *w.archiveKeys.Load(); percent >= 65 && len(keys) > 0 {
		// The newest writes are the ones that a fault is most likely to lose.
		key = keys[len(keys)-1-random.IntN(1+random.IntN(len(keys)))]
	}
	if random.IntN(4) == 0 {
		w.listObject(clientIndex, key)
	} else {
		_ = w.readObject(clientIndex, key)
	}
}

// generateContents returns the bytes of a write. One in 16 has many rows.
func generateContents(value history.Value) []byte {
	size := int(value) * 7919 % 50_000
	if value%16 == 0 {
		size += 200_000 << (value / 16 % 4)
	}
	// The size modulo 1,000 is the value's, so that a listing identifies the write.
	size += 2000 - size%1000 + int(value)%1000
	return append(binary.BigEndian.AppendUint64(nil, uint64(value)), clienttest.GenerateData(fmt.Sprint(value), size-headerSize)...)
}

func (w *workload) putObject(clientIndex int, key string, requiresAbsence bool) error {
	event := history.Event{IsChange: true, Value: history.Value(w.lastValue.Add(1)), Label: "put"}
	if requiresAbsence {
		event.Condition, event.Expected = history.IfEqual, history.Absent
	}
	callTime, options := time.Now(), coset.PutOptions{Conditions: coset.Conditions{IfNoneMatch: requiresAbsence}}
	contents := bytes.NewReader(generateContents(event.Value))
	_, err := w.clients[clientIndex].Put(context.Background(), clustertest.Bucket, key, contents, options)
	w.recordChange(clientIndex, key, callTime, event, err)
	return err
}

func (w *workload) deleteObject(clientIndex int, key string) {
	event, callTime := history.Event{IsChange: true, Value: history.Absent, Condition: history.IfPresent, Label: "delete"}, time.Now()
	w.recordChange(clientIndex, key, callTime, event, w.clients[clientIndex].Delete(context.Background(), clustertest.Bucket, key))
}

func (w *workload) recordChange(clientIndex int, key string, callTime time.Time, event history.Event, err error) {
	switch errcode.GetCode(err) {
	case errcode.OK:
	case errcode.Precondition, errcode.NotFound:
		event.Outcome = history.Mismatched
	case errcode.OutcomeUnknown:
		event.Outcome = history.Unknown
	default:
		w.checkRefusal(event.Label, key, err)
		return
	}
	w.recordEvent(clientIndex, key, callTime, event)
}

func (w *workload) recordEvent(clientIndex int, key string, callTime time.Time, event history.Event) {
	w.simulation.logger.Info("operation", "client", clientIndex, "key", key, "duration", time.Since(callTime), "event", event)
	w.operationCount.Add(1)
	w.history.Record(key, clientIndex, callTime, event)
}

// readObject verifies every byte that arrives, also those before an error.
func (w *workload) readObject(clientIndex int, key string) error {
	event, callTime := history.Event{Value: history.Absent, Label: "get"}, time.Now()
	data, err := clienttest.ReadData(context.Background(), w.clients[clientIndex], key)
	if len(data) >= headerSize {
		event.Value = history.Value(binary.BigEndian.Uint64(data))
	}
	if err == nil || len(data) >= headerSize {
		isWritten := event.Value > 0 && int64(event.Value) <= w.lastValue.Load()
		if !isWritten || !bytes.HasPrefix(generateContents(event.Value), data) || err == nil && len(data) != len(generateContents(event.Value)) {
			w.simulation.reportViolation(safety, "a get of %s returned %d bytes that no client wrote", key, len(data))
		}
	}
	if err == nil || errors.Is(err, coset.ErrNotFound) {
		w.recordEvent(clientIndex, key, callTime, event)
	} else {
		w.checkRefusal("get", key, err)
	}
	return err
}

// listObject reads key through a listing, which takes another path through the catalog than a lookup.
func (w *workload) listObject(clientIndex int, key string) {
	event, callTime := history.Event{Value: history.Absent, Label: "list"}, time.Now()
	page, err := w.clients[clientIndex].List(context.Background(), clustertest.Bucket, coset.ListOptions{Prefix: key})
	if err != nil {
		w.checkRefusal("list", key, err)
		return
	}
	if len(page.Objects) > 0 && page.Objects[0].Key == key {
		// A size that no write has leaves a value that no write has, which the check of the history reports.
		size := page.Objects[0].Size
		for event.Value = history.Value(size % 1000); int64(event.Value) <= w.lastValue.Load(); event.Value += 1000 {
			if int64(len(generateContents(event.Value))) == size {
				break
			}
		}
	}
	w.recordEvent(clientIndex, key, callTime, event)
}

// checkRefusal reports an error that the faults cannot explain.
func (w *workload) checkRefusal(label, key string, err error) {
	w.simulation.logger.Info("refusal", "operation", label, "key", key, "error", err)
	expectedCodes := []errcode.Code{errcode.Unavailable, errcode.VersionExpired, errcode.Overloaded, errcode.NoSpace}
	if !slices.Contains(expectedCodes, errcode.GetCode(err)) {
		w.simulation.reportViolation(safety, "a %s of %s failed with the wrong kind of error: %v", label, key, err)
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
