package history

import (
	"fmt"
	"slices"

	"github.com/anishathalye/porcupine"
)

// unobserved stands for any value that no read returned.
const unobserved Value = -2

// registerState is the state of one key. A search over every subset of the changes with unknown outcomes would not end,
// so those that no read identifies are only counted. Each takes effect at most once, when an operation needs it to.
// Their conditions are ignored, which can excuse a mismatch but never a read of a value.
type registerState struct {
	value                               Value
	pendingPutCount, pendingDeleteCount int
	// remainingReadCount counts the reads of value that are still to be ordered. A value never returns, so it must not be
	// replaced before they are. That ends a wrong order at once.
	remainingReadCount int
	// lastCallTime is the latest callTime of the ordered changes. The pending puts expire once it passes the latest of their
	// giveUpTime values, putGiveUpTime, and the pending deletes likewise.
	lastCallTime, putGiveUpTime, deleteGiveUpTime int64
}

// addChangeTimes returns operations with the times by which the model rejects a late change.
func addChangeTimes(operations []porcupine.Operation) []porcupine.Operation {
	operations = slices.Clone(operations)
	for index, operation := range operations {
		event := operation.Input.(Event)
		if event.Outcome == Unknown {
			event.giveUpTime = operation.Return
		} else if event.IsChange && event.Outcome == Succeeded {
			event.callTime = operation.Call
		}
		operations[index].Input = event
	}
	return operations
}

func (s *registerState) expirePendingChanges(callTime int64) {
	if s.lastCallTime = max(s.lastCallTime, callTime); s.putGiveUpTime < s.lastCallTime {
		s.pendingPutCount = 0
	}
	if s.deleteGiveUpTime < s.lastCallTime {
		s.pendingDeleteCount = 0
	}
}

// applyTo returns the states in which e can leave state.
func (e Event) applyTo(state registerState) []any {
	switch {
	case e.Outcome == Unknown && e.Value == Absent:
		state.pendingDeleteCount, state.deleteGiveUpTime = state.pendingDeleteCount+1, max(state.deleteGiveUpTime, e.giveUpTime)
		return []any{state}
	case e.Outcome == Unknown:
		state.pendingPutCount, state.putGiveUpTime = state.pendingPutCount+1, max(state.putGiveUpTime, e.giveUpTime)
		return []any{state}
	case e.giveUpTime != 0 && e.giveUpTime < state.lastCallTime:
		return nil
	}
	if next := e.applyDefinite(state); next != nil {
		return next
	}
	if state.remainingReadCount > 0 {
		return nil
	}
	var next []any
	if state.pendingPutCount > 0 {
		written := state
		written.value, written.pendingPutCount = unobserved, state.pendingPutCount-1
		next = e.applyDefinite(written)
	}
	if state.pendingDeleteCount > 0 {
		deleted := state
		deleted.value, deleted.pendingDeleteCount = Absent, state.pendingDeleteCount-1
		next = append(next, e.applyDefinite(deleted)...)
	}
	return next
}

func (e Event) applyDefinite(state registerState) []any {
	isMismatch := e.Condition == IfEqual && state.value != e.Expected || e.Condition == IfPresent && state.value == Absent
	if !e.IsChange && state.value != e.Value || isMismatch != (e.Outcome == Mismatched) {
		return nil
	}
	switch {
	case isMismatch:
	case !e.IsChange:
		state.remainingReadCount = max(state.remainingReadCount-1, 0)
	case state.remainingReadCount > 0:
		return nil
	default:
		state.value, state.remainingReadCount = e.Value, e.readCount
		state.expirePendingChanges(e.callTime)
	}
	return []any{state}
}

var model = (&porcupine.NondeterministicModel{
	Init:              func() []any { return []any{registerState{value: Absent}} },
	Step:              func(state, input, _ any) []any { return input.(Event).applyTo(state.(registerState)) },
	DescribeOperation: func(input, _ any) string { return fmt.Sprintf("%+v", input) },
}).ToModel()

// reduceOperations returns an equivalent history with fewer concurrent operations.
//
//   - A value other than Absent is current during one interval. If its earliest-returning and its latest-called read
//     overlap that interval, so do all of its other reads.
//   - A read of Absent that spans another one can take effect together with it.
//   - A write with an unknown outcome whose value was read succeeded before the first such read returned.
//   - The values that no read returns and no condition names are interchangeable.
//   - Any other change with an unknown outcome becomes pending at its call.
func reduceOperations(operations []porcupine.Operation) (reduced []porcupine.Operation) {
	firstReads, lastReads := map[Value]porcupine.Operation{}, map[Value]porcupine.Operation{}
	var absentReads []porcupine.Operation
	isExpected := map[Value]bool{Absent: true}
	for _, operation := range operations {
		event := operation.Input.(Event)
		switch {
		case event.IsChange:
			reduced = append(reduced, operation)
			isExpected[event.Expected] = isExpected[event.Expected] || event.Condition == IfEqual
		case event.Value == Absent:
			absentReads = append(absentReads, operation)
		default:
			if first, isKnown := firstReads[event.Value]; !isKnown || operation.Return < first.Return {
				firstReads[event.Value] = operation
			}
			if last, isKnown := lastReads[event.Value]; !isKnown || operation.Call > last.Call {
				lastReads[event.Value] = operation
			}
		}
	}
	readCounts := map[Value]int{}
	var reads []porcupine.Operation
	for value, first := range firstReads {
		kept := slices.Compact([]porcupine.Operation{first, lastReads[value]})
		reads, readCounts[value] = append(reads, kept...), len(kept)
	}
	for index, operation := range reduced {
		event := operation.Input.(Event)
		event.readCount = readCounts[event.Value]
		if event.Outcome == Unknown && event.readCount > 0 {
			event.Outcome, reduced[index].Return = Succeeded, max(operation.Call, firstReads[event.Value].Return)
		} else if event.Outcome == Unknown {
			reduced[index].Return = operation.Call
		}
		if event.readCount == 0 && !isExpected[event.Value] {
			event.Value = unobserved
		}
		reduced[index].Input = event
	}
	reduced = append(reduced, reads...)
	for _, read := range absentReads {
		if !slices.ContainsFunc(absentReads, func(inner porcupine.Operation) bool { return inner.Call > read.Call && inner.Return < read.Return }) {
			reduced = append(reduced, read)
		}
	}
	return reduced
}
