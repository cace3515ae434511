// Package history records what clients sent and received, and checks each key's record for linearizability.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// checkTimeout bounds the check of one key. An undecided history fails.
const checkTimeout = 2 * time.Minute

// ErrViolation matches every error that shows a broken promise.
var ErrViolation = errors.New("promise violated")

// Value identifies the contents of a key. No two writes of one key have the same Value.
type Value int64

// Absent is the Value of a key that does not exist.
const Absent Value = -1

// Outcome is what a client learned about a change.
type Outcome int

// The outcomes. A change that was refused with a promise of no effect is not recorded, so its value may never be read.
const (
	Succeeded Outcome = iota
	// Mismatched means that the condition did not hold.
	Mismatched
	// Unknown means that the change may take effect later, or never. It may not follow a successful change that began after its return.
	Unknown
)

// Condition restricts a change to some states.
type Condition int

// The conditions.
const (
	Always Condition = iota
	IfEqual
	IfPresent
)

// Event is one operation on one key: a read that returned Value, or a change to Value.
type Event struct {
	IsChange  bool
	Value     Value
	Condition Condition
	// Expected is the operand of IfEqual.
	Expected Value
	Outcome  Outcome
	// Label names the request, for diagnosis.
	Label string
	// readCount is, in a reduced history, the number of reads that return the value of this change.
	readCount int
	// callTime is set for a successful change, and giveUpTime for one with an unknown outcome; see addChangeTimes.
	callTime, giveUpTime int64
}

// History is safe for concurrent use.
type History struct {
	startTime time.Time
	mutex     sync.Mutex
	keys      map[string][]porcupine.Operation
}

// New returns an empty History, in which every key is absent.
func New() *History { return &History{startTime: time.Now(), keys: map[string][]porcupine.Operation{}} }

// Record adds an operation that began at callTime and has just returned.
func (h *History) Record(key string, clientIndex int, callTime time.Time, event Event) {
	operation := porcupine.Operation{ClientId: clientIndex, Input: event, Call: int64(callTime.Sub(h.startTime)), Return: int64(time.Since(h.startTime))}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.keys[key] = append(h.keys[key], operation)
}

// ListKeys returns every key with an operation, in order.
func (h *History) ListKeys() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Sorted(maps.Keys(h.keys))
}

// Check returns ErrViolation if the history of a key is not linearizable without a late change, and draws that history in directory.
// No Record may run concurrently.
func (h *History) Check(directory string) error {
	for _, key := range h.ListKeys() {
		operations := reduceOperations(addChangeTimes(h.keys[key]))
		switch porcupine.CheckOperationsTimeout(model, operations, checkTimeout) {
		case porcupine.Unknown:
			return fmt.Errorf("the check of key %s, with %d operations, did not end within %s", key, len(operations), checkTimeout)
		case porcupine.Illegal:
			path := filepath.Join(directory, strings.ReplaceAll(key, "/", "-")+".html")
			_, info := porcupine.CheckOperationsVerbose(model, operations, checkTimeout)
			violation := fmt.Errorf("%w: the history of key %s is not linearizable; see %s\n%s", ErrViolation, key, path, h.describeFailure(operations, info))
			return errors.Join(violation, porcupine.VisualizePath(model, info, path))
		}
	}
	return nil
}

// describeFailure lists the end of the longest legal order and the first operations that do not fit after it.
func (h *History) describeFailure(operations []porcupine.Operation, info porcupine.LinearizationInfo) string {
	const contextCount = 6
	var longest []porcupine.Operation
	for _, order := range info.PartialLinearizationsOperations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(operations), func(operation porcupine.Operation) bool {
		return slices.ContainsFunc(longest, func(other porcupine.Operation) bool { return other.Call == operation.Call })
	})
	slices.SortFunc(remaining, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) })
	var text strings.Builder
	describe := func(role string, operations []porcupine.Operation) {
		for _, operation := range operations {
			callTime := h.startTime.Add(time.Duration(operation.Call)).Format("15:04:05.000")
			fmt.Fprintf(&text, "%s: client %d at %s for %s: %+v\n", role, operation.ClientId, callTime, time.Duration(operation.Return-operation.Call), operation.Input)
		}
	}
	describe("legal", longest[max(0, len(longest)-contextCount):])
	describe("unexplained", remaining[:min(contextCount, len(remaining))])
	return text.String()
}
