//go:build unix

package faults

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/faults/history"
)

// The clients work on one generation of keys at a time, a few of them hot. Earlier generations are only read, so
// they must outlast every later fault. The size of an object identifies its write, and determines its bytes.
const (
	keysPerGeneration   = 24
	writesPerGeneration = 512
	// operationInterval is the mean pause of a client between two operations.
	operationInterval = 60 * time.Millisecond
	plainPutKind      = 3
	// shareFileObjectSize gives the production binary shares that are too long for the log.
	shareFileObjectSize = 90_000_000
)

func getPrefix(generation int64) string { return fmt.Sprintf("g%04d/", generation) }

func getKey(generation int64, index int) string {
	return fmt.Sprintf("%sk%02d", getPrefix(generation), index)
}

func getContent(key string, size int64) bench.Content {
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, key, size) // A hash never fails.
	return bench.Content{Seed: hash.Sum64(), Size: size}
}

func makeBytes(key string, size int64) []byte {
	data := make([]byte, size)
	_, _ = io.ReadFull(getContent(key, size).NewReader(), data) // The content has exactly this size.
	return data
}

// workload is the state that all clients share.
type workload struct {
	test                    testing.TB
	history                 *history.History
	writeCount              atomic.Int64
	expectsPermissionErrors atomic.Bool
	// putSuspensionTime, if set, is the time from which the clients skip their puts.
	putSuspensionTime atomic.Pointer[time.Time]

	// checkedCount counts the operations with a definite answer. The others are counted separately.
	checkedCount, acknowledgedCount, unknownCount, refusedCount, verifiedBytes atomic.Int64

	// versions maps each version ID seen to its object, and latest maps each key to the last object seen.
	versions, latest sync.Map
}

func (w *workload) reportViolation(format string, arguments ...any) {
	w.test.Errorf("%v: %s", history.ErrViolation, fmt.Sprintf(format, arguments...))
}

// worker is one sequential client.
type worker struct {
	*workload
	index  int
	client objectClient
	random *rand.Rand
}

// run performs operations until stop ends. An operation in progress is never cancelled.
func (w *worker) run(stop context.Context) {
	ctx := context.WithoutCancel(stop)
	for wait.Sleep(stop, time.Duration(w.random.ExpFloat64()*float64(operationInterval))) == nil {
		generation := w.writeCount.Load() / writesPerGeneration
		key := w.selectKey(generation)
		if w.random.IntN(5) == 0 {
			generation = w.random.Int64N(generation + 1)
			key = getKey(generation, w.random.IntN(keysPerGeneration))
		}
		switch percent := w.random.IntN(100); {
		case percent < 13:
			if limit := w.putSuspensionTime.Load(); limit == nil || time.Now().Before(*limit) {
				w.writeObject(ctx)
			}
		case percent < 15:
			w.deleteObject(ctx, w.selectKey(w.writeCount.Load()/writesPerGeneration))
		case percent < 37:
			_ = w.readObject(ctx, key, 0, -1) // A refusal is counted.
		case percent < 45:
			_ = w.readObject(ctx, key, w.random.Int64N(8<<10), 1+w.random.Int64N(64<<10))
		case percent < 92:
			callTime := time.Now()
			info, err := w.client.statObject(ctx, key)
			_ = w.recordRead(key, "stat", callTime, info, err)
		default:
			w.listObjects(ctx, generation)
		}
	}
}

func (w *worker) selectKey(generation int64) string {
	return getKey(generation, int(rand.NewZipf(w.random, 1.2, 1, keysPerGeneration-1).Uint64()))
}

// planWrite returns a key and a size that no other write of that key has.
func (w *worker) planWrite() (key string, size int64) {
	number := w.writeCount.Add(1) - 1
	maxSize := int64(40 << 10)
	switch permille := w.random.IntN(1000); {
	case permille < 2:
		maxSize = 24 << 20 // From 3 MB on, half of the shares on faultnode are files.
	case permille < 20:
		maxSize = 1 << 20
	case permille < 100:
		maxSize = writesPerGeneration
	}
	// The loss of a write to a hot key would go unnoticed once the key is overwritten, so some keys are written once.
	if key = w.selectKey(number / writesPerGeneration); w.random.IntN(4) == 0 {
		key = fmt.Sprintf("once/%07d", number)
	}
	return key, w.random.Int64N(maxSize/writesPerGeneration)*writesPerGeneration + number%writesPerGeneration
}

func (w *worker) writeObject(ctx context.Context) {
	key, size := w.planWrite()
	w.putValue(ctx, key, size, w.random.IntN(10))
}

// putValue writes with a condition if kind is below plainPutKind, and in parts if it is 9.
func (w *worker) putValue(ctx context.Context, key string, size int64, kind int) {
	data := makeBytes(key, size)
	event := history.Event{IsChange: true, Value: history.Value(size), Label: "put"}
	var conditions coset.Conditions
	if latest, isKnown := w.latest.Load(key); kind < 2 && isKnown {
		info := latest.(coset.ObjectInfo)
		event.Condition, event.Expected, conditions.IfMatch = history.IfEqual, history.Value(info.Size), info.Version
	} else if kind < 3 {
		event.Condition, event.Expected, conditions.IfNoneMatch = history.IfEqual, history.Absent, true
	}
	var info coset.ObjectInfo
	var err error
	callTime := time.Now()
	if kind == 9 {
		event.Label = "multipart"
		info, err = w.client.putParts(ctx, key, [][]byte{data[:size/3], data[size/3:]})
	} else {
		info, err = w.client.putObject(ctx, key, data, conditions)
	}
	if err == nil {
		w.checkVersion(key, info)
	}
	w.recordChange(key, callTime, event, err)
}

func (w *worker) deleteObject(ctx context.Context, key string) {
	event, callTime := history.Event{IsChange: true, Value: history.Absent, Label: "delete"}, time.Now()
	requiresKey, err := w.client.deleteObject(ctx, key)
	if requiresKey {
		event.Condition = history.IfPresent
	}
	w.recordChange(key, callTime, event, err)
}

func (w *worker) recordChange(key string, callTime time.Time, event history.Event, err error) {
	switch errcode.GetCode(err) {
	case errcode.OK:
		w.acknowledgedCount.Add(1)
		w.checkedCount.Add(1)
	case errcode.Precondition, errcode.NotFound:
		event.Outcome = history.Mismatched
		w.checkedCount.Add(1)
	case errcode.OutcomeUnknown:
		event.Outcome = history.Unknown
		w.unknownCount.Add(1)
	default:
		w.recordRefusal(event.Label, key, err)
		return
	}
	w.history.Record(key, w.index, callTime, event)
}

// recordRefusal fails the test if err is not one that the faults can explain.
func (w *worker) recordRefusal(label, key string, err error) {
	w.refusedCount.Add(1)
	expectedCodes := []errcode.Code{errcode.Unavailable, errcode.Overloaded, errcode.OutcomeUnknown, errcode.NoSpace, errcode.Corrupt, errcode.UploadNotFound}
	if w.expectsPermissionErrors.Load() {
		expectedCodes = append(expectedCodes, errcode.Permission)
	}
	if !slices.Contains(expectedCodes, errcode.GetCode(err)) {
		w.reportViolation("client %d: %s of %s failed with the wrong kind of error (code %d): %v", w.index, label, key, errcode.GetCode(err), err)
	}
}

// readObject verifies every byte that arrives, also those before an error. It returns the error of a refused read.
func (w *worker) readObject(ctx context.Context, key string, offset, length int64) error {
	label, callTime := "get", time.Now()
	info, data, err := w.client.readObject(ctx, key, offset, length)
	expectedLength := info.Size
	if length >= 0 {
		label, expectedLength = "range", min(length, max(info.Size-offset, 0))
	}
	if length >= 0 && errors.Is(err, coset.ErrInvalid) {
		return nil // The range starts past the end of a small object, whose identity the error does not give.
	}
	if len(data) > 0 {
		if err := getContent(key, info.Size).CheckRange(data, offset); err != nil {
			w.reportViolation("client %d: %s of %s, version %s of %d bytes: %v", w.index, label, key, info.Version, info.Size, err)
		}
		w.verifiedBytes.Add(int64(len(data)))
	}
	if err == nil && int64(len(data)) != expectedLength {
		w.reportViolation("client %d: %s of %s returned %d bytes; expected %d", w.index, label, key, len(data), expectedLength)
	}
	return w.recordRead(key, label, callTime, info, err)
}

func (w *worker) recordRead(key, label string, callTime time.Time, info coset.ObjectInfo, err error) error {
	event := history.Event{Value: history.Absent, Label: label}
	if err == nil {
		event.Value = history.Value(info.Size)
		w.checkVersion(key, info)
	} else if errcode.GetCode(err) != errcode.NotFound {
		w.recordRefusal(label, key, err)
		return err
	}
	w.checkedCount.Add(1)
	w.history.Record(key, w.index, callTime, event)
	return nil
}

// listObjects counts as one operation, and as a read of every key of the generation.
func (w *worker) listObjects(ctx context.Context, generation int64) {
	callTime := time.Now()
	objects, err := w.client.listObjects(ctx, getPrefix(generation))
	if err != nil {
		w.recordRefusal("list", getPrefix(generation), err)
		return
	}
	w.checkedCount.Add(1)
	for index := range keysPerGeneration {
		key, event := getKey(generation, index), history.Event{Value: history.Absent, Label: "list"}
		if len(objects) > 0 && objects[0].Key == key {
			w.checkVersion(key, objects[0])
			event.Value, objects = history.Value(objects[0].Size), objects[1:]
		}
		w.history.Record(key, w.index, callTime, event)
	}
	if len(objects) > 0 {
		w.reportViolation("client %d: the listing has the unknown or misplaced key %q", w.index, objects[0].Key)
	}
}

// checkVersion verifies that a version ID always names the same write.
func (w *workload) checkVersion(key string, info coset.ObjectInfo) {
	seen := coset.ObjectInfo{Key: key, Size: info.Size, Version: info.Version}
	if first, _ := w.versions.LoadOrStore(info.Version, seen); first != seen {
		w.reportViolation("version %s is both %+v and %+v", info.Version, first, seen)
	}
	w.latest.Store(key, seen)
}
