package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

var (
	modelKeys = []string{"a", "a/", "a//b", "a/b", "a/c/d", "a\x00", "a\x00b", "ab", "/a", "../x", "é", "é/1", "z", "\U0010ffff"}
	modelLabs = []string{"lab1", "lab2"}
)

// model is the catalog as plain maps. Each step picks a random command, predicts its result, applies it
// to the Machine and compares.
type model struct {
	*harness
	random *rand.Rand
	clock  time.Duration

	versions map[string][]catalog.SegmentRecord // head, then parts
	uploads  []*modelUpload
	quotas   map[string]int64
	// retainedUntil holds the superseded segments, and written every segment that a command has named.
	retainedUntil map[segment.ID]time.Duration
	written       []catalog.SegmentRecord
	sent          []sentCommand

	deadLogCursors map[topology.GroupID]uint64
	declaredDead   map[segment.ID]bool
	codeCounts     map[errcode.Code]int
}

type modelUpload struct {
	reference catalog.UploadReference
	metadata  catalog.SegmentRecord
	parts     map[int]catalog.SegmentRecord
	expiresAt time.Duration
}

type sentCommand struct {
	command *commands.Command
	result  catalog.MutationResult
}

func pickItem[Item any](m *model, items []Item) Item { return items[m.random.IntN(len(items))] }

func runModel(t testing.TB, seed uint64, stepCount int) *model {
	m := &model{
		harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 0)), versions: map[string][]catalog.SegmentRecord{}, quotas: map[string]int64{},
		retainedUntil: map[segment.ID]time.Duration{}, deadLogCursors: map[topology.GroupID]uint64{}, declaredDead: map[segment.ID]bool{},
		codeCounts: map[errcode.Code]int{},
	}
	steps := []func(){
		m.stepCommit, m.stepCommit, m.stepCommit, m.stepDelete, m.stepCreateUpload, m.stepPart, m.stepPart, m.stepPart, m.stepComplete,
		m.stepAbort, m.stepQuota, m.stepTick, m.stepReplay, m.stepReplay, m.stepReplacePlacement, m.stepMove,
	}
	for step := range stepCount {
		pickItem(m, steps)()
		if step%10 == 0 {
			m.checkState()
		}
	}
	m.checkReplica()
	m.checkEverythingIsFreed()
	return m
}

func TestMachineMatchesModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := runModel(t, seed, 700)
			for _, code := range []errcode.Code{errcode.OK, errcode.NotFound, errcode.Precondition, errcode.Quota, errcode.Stale} {
				require.Positive(t, m.codeCounts[code], "no command ended with code %d", code)
			}
		})
	}
}

func FuzzMachineMatchesModel(f *testing.F) {
	f.Add(uint64(100))
	f.Fuzz(func(t *testing.T, seed uint64) { runModel(t, seed, 200) })
}

// sendMutation requires the expected code, and reports whether it is OK.
func (m *model) sendMutation(expected errcode.Code, mutation catalog.Mutation) bool {
	command := m.newCommand(mutation)
	result := m.applyCommand(command)
	require.Equal(m, expected, result.Code, result.Message)
	m.sent = append(m.sent, sentCommand{command, result.MutationResult})
	m.codeCounts[expected]++
	if written := mutation.GetWrittenSegment(); written != nil {
		m.written = append(m.written, written.Record)
	}
	return expected == errcode.OK
}

// drawSegment returns a segment at any placement, and the code with which its registration ends.
func (m *model) drawSegment(maxDataLength int64) (catalog.WrittenSegment, errcode.Code) {
	placement := pickItem(m, m.getMap().Placements)
	written := m.newSegmentAt(&placement, pickItem(m, modelLabs), m.random.Int64N(maxDataLength+1))
	if placement.Successor != 0 {
		return written, errcode.Stale
	}
	return written, errcode.OK
}

func (m *model) retireSegments(segments ...catalog.SegmentRecord) {
	for _, record := range segments {
		m.retainedUntil[record.Descriptor.ComputeID()] = m.clock + testRetention
	}
}

func sumLabBytes(lab string, segments ...catalog.SegmentRecord) (total int64) {
	for _, record := range segments {
		if record.Descriptor.Writer == lab {
			total += record.DataLength
		}
	}
	return total
}

func (m *model) exceedsQuota(added catalog.SegmentRecord, released ...catalog.SegmentRecord) bool {
	lab := added.Descriptor.Writer
	growth := added.DataLength - sumLabBytes(lab, released...)
	return m.quotas[lab] > 0 && growth > 0 && sumLabBytes(lab, m.listLiveSegments()...)+growth > m.quotas[lab]
}

func (m *model) stepCommit() {
	key := pickItem(m, modelKeys)
	head, expected := m.drawSegment(100)
	mutation, previous := makeCommit(key, head), m.versions[key]
	if m.exceedsQuota(head.Record, previous...) {
		expected = errcode.Quota
	}
	switch condition := &mutation.Commit.Condition; m.random.IntN(6) {
	case 0:
		if condition.IfNoneMatch = true; previous != nil {
			expected = errcode.Precondition
		}
	case 1:
		if condition.IfMatch = new(m.newNonce()); previous == nil {
			expected = errcode.NotFound
		} else if m.random.IntN(2) == 0 {
			expected = errcode.Precondition
		} else {
			*condition.IfMatch = catalog.GetTag(previous[0].Descriptor.ComputeID())
		}
	}
	if m.sendMutation(expected, mutation) {
		m.retireSegments(previous...)
		m.versions[key] = []catalog.SegmentRecord{head.Record}
	}
}

func (m *model) stepDelete() {
	keys := []string{pickItem(m, modelKeys), pickItem(m, modelKeys)}
	m.sendMutation(errcode.OK, makeDelete(keys...))
	for index, key := range keys {
		require.Equal(m, m.versions[key] != nil, m.sent[len(m.sent)-1].result.Deletes[index] == catalog.DeleteSucceeded)
		m.retireSegments(m.versions[key]...)
		delete(m.versions, key)
	}
}

func (m *model) stepCreateUpload() {
	key := pickItem(m, modelKeys)
	metadata, expected := m.drawSegment(0)
	metadata.Record.Upload = m.newNonce()
	if m.sendMutation(expected, catalog.Mutation{CreateUpload: &catalog.CreateUploadRequest{Key: key, Metadata: metadata}}) {
		m.uploads = append(m.uploads, &modelUpload{*queries.MakeUploadReference(key, &metadata.Record), metadata.Record, map[int]catalog.SegmentRecord{}, m.clock + testUploadExpiry})
	}
}

func (m *model) stepPart() {
	if len(m.uploads) == 0 {
		return
	}
	upload, number := pickItem(m, m.uploads), pickItem(m, []int{1, 2, 256, catalog.MaxPartCount})
	part, expected := m.drawSegment(100)
	if m.exceedsQuota(part.Record, upload.parts[number]) {
		expected = errcode.Quota
	}
	if m.sendMutation(expected, makeRegisterPart(upload.reference, number, &part)) {
		m.retireSegments(upload.parts[number])
		upload.parts[number] = part.Record
	}
}

func (m *model) removeUpload(upload *modelUpload) {
	m.retireSegments(append(slices.Collect(maps.Values(upload.parts)), upload.metadata)...)
	m.uploads = slices.DeleteFunc(m.uploads, func(other *modelUpload) bool { return other == upload })
}

func (m *model) stepComplete() {
	if len(m.uploads) == 0 {
		return
	}
	upload := pickItem(m, m.uploads)
	head, expected := m.drawSegment(0)
	request, version := &catalog.CompleteUploadRequest{Upload: upload.reference, Head: head}, []catalog.SegmentRecord{head.Record}
	for _, number := range slices.Sorted(maps.Keys(upload.parts)) {
		if m.random.IntN(4) > 0 {
			request.Parts, version = append(request.Parts, makePartReference(upload.parts[number])), append(version, upload.parts[number])
		}
	}
	if len(request.Parts) == 0 {
		request.Parts, expected = []catalog.PartReference{{Number: 1}}, errcode.InvalidPart
	}
	if m.sendMutation(expected, catalog.Mutation{CompleteUpload: request}) {
		for _, part := range request.Parts {
			delete(upload.parts, part.Number)
		}
		m.removeUpload(upload)
		m.retireSegments(m.versions[upload.reference.Key]...)
		m.versions[upload.reference.Key] = version
		m.sendMutation(errcode.UploadNotFound, catalog.Mutation{AbortUpload: &upload.reference})
	}
}

func (m *model) stepAbort() {
	if len(m.uploads) > 3 {
		upload := pickItem(m, m.uploads)
		m.sendMutation(errcode.OK, catalog.Mutation{AbortUpload: &upload.reference})
		m.removeUpload(upload)
		m.sendMutation(errcode.UploadNotFound, catalog.Mutation{CompleteUpload: &catalog.CompleteUploadRequest{Upload: upload.reference, Head: m.newSegment(0), Parts: []catalog.PartReference{{Number: 1}}}})
	}
}

func (m *model) stepQuota() {
	lab, quota := pickItem(m, modelLabs), pickItem(m, []int64{0, 0, 300, 600})
	m.sendMutation(errcode.OK, catalog.Mutation{SetQuota: &catalog.QuotaRequest{Lab: lab, QuotaBytes: quota}})
	m.quotas[lab] = quota
}

func (m *model) stepTick() {
	elapsed := pickItem(m, []time.Duration{time.Second, 2 * time.Minute, 2 * time.Minute, 4 * time.Hour})
	m.advanceClock(elapsed)
	m.clock += elapsed
	for _, upload := range slices.Clone(m.uploads) {
		if upload.expiresAt <= m.clock {
			m.removeUpload(upload)
		}
	}
	maps.DeleteFunc(m.retainedUntil, func(_ segment.ID, deadline time.Duration) bool { return deadline <= m.clock })
}

// stepReplay applies an earlier command again. The model does not change, so checkState finds any effect.
func (m *model) stepReplay() {
	if len(m.sent) == 0 {
		return
	}
	earlier := pickItem(m, m.sent)
	if result := m.applyCommand(earlier.command); result.IsProvisional {
		require.Equal(m, errcode.Stale, result.Code)
	} else {
		require.Equal(m, earlier.result, result.MutationResult)
	}
}

func (m *model) stepReplacePlacement() {
	if m.random.IntN(3) == 0 {
		m.replacePlacement(pickItem(m, m.listWritablePlacements()).ID)
	}
}

func (m *model) stepMove() {
	from := pickItem(m, m.getMap().Placements)
	if from.Successor == 0 {
		return
	}
	ids := []segment.ID{{}}
	for _, entry := range m.ListPlacementSegments(&catalog.IndexRequest{Placement: from.ID, Limit: 1 + m.random.IntN(20)}).Entries {
		ids = append(ids, entry.ID)
	}
	m.sendMutation(errcode.OK, m.makeMove(from.ID, m.getMap().FindPlacement(from.Successor), ids...))
	require.Equal(m, &catalog.MoveResponse{MovedCount: len(ids) - 1, AbsentCount: 1}, m.sent[len(m.sent)-1].result.Move)
}
