package histories

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tinmoor/coset"
)

// checkTimeout bounds the check of one pair of keys. An undecided history fails.
const checkTimeout = 2 * time.Minute

type action string

const (
	putObject     action = "put"
	deleteKey     action = "delete"
	deleteVersion action = "delete-version"
	undelete      action = "undelete"
	copyObject    action = "copy"
	moveObject    action = "move"
	setTag        action = "set-tag"
	setHold       action = "set-hold"
	purgeKey      action = "purge"
	readObject    action = "read"
	listKeys      action = "list"
	listVersions  action = "list-versions"
)

type outcome string

const (
	succeeded  outcome = "succeeded"
	notFound   outcome = "not-found"
	mismatched outcome = "mismatched"
	locked     outcome = "locked"
	// unknown means that a change may take effect later, or never.
	unknown outcome = "unknown"
	// An operation that is denied or refused is not recorded, so an effect of it makes the history illegal.
	denied  outcome = "denied"
	refused outcome = "refused"
)

// markerSize is the size of a delete marker.
const markerSize = -1

// entry is a version or a delete marker. No two puts of a pair have the same size, which determines the bytes.
type entry struct {
	// id is zero until a response has named it.
	id      coset.VersionID
	size    int64
	tag     string
	hasHold bool
}

// operation is one request and its response.
type operation struct {
	action action
	// variant names the kind of request and its client, for the counts and for diagnosis.
	variant string
	// keyIndex selects a key of the pair. The source of a copy or move is the other key.
	keyIndex int
	// version selects an entry, or the source of a copy or move. Zero selects the current version.
	version, ifMatch            coset.VersionID
	ifNoneMatch, marksAbsentKey bool
	// isByName means that the client sees no version IDs. Its move takes whichever version is current.
	isByName bool
	// entry is what a change writes or a read returns. A read's tag and hasHold count only with hasAttributes.
	entry         entry
	hasAttributes bool
	// listed is the result of a listing of both keys, the latest entry first, without tags.
	listed [2][]entry

	outcome outcome
	// The times are the values of one counter.
	callTime, returnTime int64
}

// pairState is the sequential specification of two keys, between which copies and moves run.
type pairState struct {
	isVersioned bool
	// entries has the latest entry of each key first. It omits aliases.
	entries [2][]entry
	// lastCallTimes has the latest callTime of each key's successful puts and deletes.
	lastCallTimes [2]int64
}

// findEntry returns the index of the entry with id, or of the current version if id is zero, or -1.
func (s *pairState) findEntry(keyIndex int, id coset.VersionID) int {
	entries := s.entries[keyIndex]
	if id != (coset.VersionID{}) {
		return slices.IndexFunc(entries, func(e entry) bool { return e.id == id })
	}
	if len(entries) > 0 && entries[0].size != markerSize {
		return 0
	}
	return -1
}

func (s *pairState) hasCurrentVersion(keyIndex int) bool {
	return s.findEntry(keyIndex, coset.VersionID{}) == 0
}

func (s *pairState) addEntry(keyIndex int, added entry) {
	switch {
	case s.isVersioned:
		s.entries[keyIndex] = slices.Insert(s.entries[keyIndex], 0, added)
	case added.size == markerSize:
		s.entries[keyIndex] = nil
	default:
		s.entries[keyIndex] = []entry{added}
	}
}

func (s *pairState) checkConditions(o *operation) outcome {
	hasIfMatch, exists := o.ifMatch != coset.VersionID{}, s.hasCurrentVersion(o.keyIndex)
	switch {
	case !exists && hasIfMatch:
		return notFound
	case exists && (o.ifNoneMatch || hasIfMatch && s.entries[o.keyIndex][0].id != o.ifMatch):
		return mismatched
	}
	return succeeded
}

// matchObservation compares e with a response, from which it takes an ID that was unknown.
func (e *entry) matchObservation(observed entry) bool {
	if e.id == (coset.VersionID{}) {
		e.id = observed.id
	}
	return e.id == observed.id && e.size == observed.size
}

// applyOperation changes s, and reports whether the response of o is possible in s.
func (s *pairState) applyOperation(o *operation) bool {
	switch o.action {
	case readObject:
		return s.matchRead(o)
	case listKeys, listVersions:
		return s.matchListing(o, 0) && s.matchListing(o, 1)
	case putObject, deleteKey, copyObject, moveObject:
		if o.outcome == unknown && o.returnTime < s.lastCallTimes[o.keyIndex] {
			// It may not take effect after a change that began after its return.
			return true
		}
		if o.outcome == succeeded && (o.action == putObject || o.action == deleteKey) {
			s.lastCallTimes[o.keyIndex] = max(s.lastCallTimes[o.keyIndex], o.callTime)
		}
	default:
	}
	return slices.Contains(s.applyChange(o), o.outcome) || o.outcome == unknown
}

func (s *pairState) matchRead(o *operation) bool {
	index := s.findEntry(o.keyIndex, o.version)
	if index < 0 || s.entries[o.keyIndex][index].size == markerSize {
		return o.outcome == notFound
	}
	found := &s.entries[o.keyIndex][index]
	if o.isByName {
		return o.outcome == succeeded && found.size == o.entry.size
	}
	return o.outcome == succeeded && found.matchObservation(o.entry) && (!o.hasAttributes || *found == o.entry)
}

func (s *pairState) matchListing(o *operation, keyIndex int) bool {
	expected := s.entries[keyIndex]
	if o.action == listKeys {
		expected = expected[:s.findEntry(keyIndex, coset.VersionID{})+1]
	}
	if len(expected) != len(o.listed[keyIndex]) {
		return false
	}
	for index, observed := range o.listed[keyIndex] {
		if !expected[index].matchObservation(observed) || o.action == listVersions && expected[index].hasHold != observed.hasHold {
			return false
		}
	}
	return true
}

// applyChange returns the outcomes that the specification allows.
func (s *pairState) applyChange(o *operation) []outcome {
	if o.action == moveObject && o.isByName {
		return s.applyRename(o)
	}
	if o.action == copyObject || o.action == moveObject {
		return s.applyCopy(o)
	}
	if result := s.checkConditions(o); result != succeeded {
		return []outcome{result}
	}
	entries, index := s.entries[o.keyIndex], s.findEntry(o.keyIndex, o.version)
	switch {
	case o.action == putObject:
		s.addEntry(o.keyIndex, o.entry)
	case o.action == purgeKey && len(entries) == 0:
		// A purge also removes the superseded versions and the uploads, which the model omits.
		return []outcome{succeeded, notFound}
	case o.action == purgeKey:
		s.entries[o.keyIndex] = nil
	case o.action == deleteKey && (index == 0 || o.marksAbsentKey):
		s.addEntry(o.keyIndex, entry{size: markerSize})
	case index < 0 || entries[index].size == markerSize && o.action != deleteVersion:
		return []outcome{notFound}
	case o.action == deleteVersion && entries[index].hasHold:
		return []outcome{locked}
	case o.action == deleteVersion:
		s.entries[o.keyIndex] = slices.Delete(entries, index, index+1)
	case o.action == undelete:
		restored := entries[index]
		s.entries[o.keyIndex] = slices.Insert(slices.Delete(entries, index, index+1), 0, restored)
	case o.action == setTag:
		entries[index].tag = o.entry.tag
	case o.action == setHold:
		entries[index].hasHold = o.entry.hasHold
	}
	return []outcome{succeeded}
}

func (s *pairState) applyCopy(o *operation) []outcome {
	sourceKeyIndex, sourceFailure := 1-o.keyIndex, succeeded
	switch index := s.findEntry(sourceKeyIndex, o.version); {
	case o.action == moveObject && (index != 0 || s.entries[sourceKeyIndex][0].tag != o.entry.tag):
		sourceFailure = mismatched
	case index < 0:
		sourceFailure = notFound
	}
	result := s.checkConditions(o)
	switch {
	case result != succeeded && sourceFailure != succeeded:
		return []outcome{result, sourceFailure}
	case result != succeeded:
		return []outcome{result}
	case sourceFailure != succeeded:
		return []outcome{sourceFailure}
	}
	if s.addEntry(o.keyIndex, o.entry); o.action == moveObject {
		s.addEntry(sourceKeyIndex, entry{size: markerSize})
	}
	return []outcome{succeeded}
}

func (s *pairState) applyRename(o *operation) []outcome {
	sourceKeyIndex := 1 - o.keyIndex
	if !s.hasCurrentVersion(sourceKeyIndex) {
		return []outcome{notFound}
	}
	source := s.entries[sourceKeyIndex][0]
	s.addEntry(o.keyIndex, entry{size: source.size, tag: source.tag})
	s.addEntry(sourceKeyIndex, entry{size: markerSize})
	return []outcome{succeeded}
}

// checkPair returns an error unless operations are linearizable.
func checkPair(isVersioned bool, operations []*operation) error {
	model := porcupine.Model{
		Init: func() any { return pairState{isVersioned: isVersioned} },
		Step: func(state, input, _ any) (bool, any) {
			next := state.(pairState)
			next.entries = [2][]entry{slices.Clone(next.entries[0]), slices.Clone(next.entries[1])}
			isLegal := next.applyOperation(input.(*operation))
			return isLegal, next
		},
		Equal: func(first, second any) bool {
			a, b := first.(pairState), second.(pairState)
			return a.lastCallTimes == b.lastCallTimes && slices.Equal(a.entries[0], b.entries[0]) && slices.Equal(a.entries[1], b.entries[1])
		},
	}
	history := make([]porcupine.Operation, len(operations))
	for index, o := range operations {
		if history[index] = (porcupine.Operation{Input: o, Call: o.callTime, Return: o.returnTime}); o.outcome == unknown {
			history[index].Return = math.MaxInt64
		}
	}
	switch result, info := porcupine.CheckOperationsVerbose(model, history, checkTimeout); result {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return fmt.Errorf("the check of %d operations did not end within %s", len(operations), checkTimeout)
	default:
		longest := slices.MaxFunc(append(info.PartialLinearizations()[0], nil), func(a, b []int) int { return len(a) - len(b) })
		return fmt.Errorf("the history is not linearizable:\n%s", describeOrder(operations, longest))
	}
}

// describeOrder lists the operations at the indexes of order, and then the others.
func describeOrder(operations []*operation, order []int) string {
	var text strings.Builder
	for _, index := range order {
		fmt.Fprintln(&text, "legal:", operations[index])
	}
	for index, o := range operations {
		if !slices.Contains(order, index) {
			fmt.Fprintln(&text, "unexplained:", o)
		}
	}
	return text.String()
}

func (e entry) String() string {
	return fmt.Sprintf("{%.6s size=%d tag=%q hold=%t}", e.id, e.size, e.tag, e.hasHold)
}

func (o *operation) String() string {
	return fmt.Sprintf("[%d, %d] %s (%s) of key %d, version=%.6s if_match=%.6s if_none_match=%t: %s %s %s",
		o.callTime, o.returnTime, o.action, o.variant, o.keyIndex, o.version, o.ifMatch, o.ifNoneMatch, o.outcome, o.entry, o.listed)
}
