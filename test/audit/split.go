package audit

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// lane is a run of consecutive stripes that a job blinds with one pad, or its key blocks. Column i of every vector of
// the lane's width belongs to stripe i of each lane.
type lane struct {
	kind secretKind
	// shares is indexed by share index.
	shares [][]uint64
}

// sentVector is a part of a repair message's body.
type sentVector struct {
	sender, receiver topology.ServerID
	symbols          []uint64
	// form is set by recoverForms.
	form linearForm
	// isLane is set for data symbols under the pads of lanes, of which the adversary must not see all.
	isLane bool
	// isKeyPad is set for the symbols of a message of repair.KindKeyPad.
	isKeyPad bool
}

// transcript is the part of a recording whose vectors have one width. The audit assumes only how
// bodies are cut into vectors. If that is wrong, no linear map fits and the audit fails.
type transcript struct {
	width   int
	lanes   []lane
	vectors []*sentVector
	// draws holds each server's entropy, cut into vectors.
	draws map[topology.ServerID][]drawnVector
}

type drawnVector struct {
	symbols []uint64
	// user points to the transcript whose messages depend on the read that held the vector.
	user **transcript
}

// bodyPart is a number of symbols in a body, and the transcript to which they belong.
type bodyPart struct {
	transcript *transcript
	length     int
	isLane     bool
}

// bodyLayout holds the parts from which a job's bodies are put together. Each has at most one, apart from lanes.
type bodyLayout struct {
	plan       *repair.Plan
	key, lanes []bodyPart
}

// countLanes is right for a plan with targets. The linear forms do not fit unless the participants used the same count.
func countLanes(plan *repair.Plan) int {
	if plan.IsLocal() {
		return len(plan.Processors)
	}
	return len(plan.Collectors)
}

// listParts returns the parts that a body of kind consists of, or repeats for each target.
func (l *bodyLayout) listParts(kind repair.Kind, m *message) []bodyPart {
	oneLane := l.lanes[:min(1, len(l.lanes))]
	laneServer := m.sender
	if kind == repair.KindBlindedShare {
		laneServer = m.receiver
	}
	switch {
	case kind == repair.KindKeyPad:
		return l.key
	case kind == repair.KindDataPad:
		return oneLane
	case slices.Index(slices.Concat(l.plan.Processors, l.plan.Collectors), laneServer)%countLanes(l.plan) == 0:
		return slices.Concat(l.key, oneLane)
	default:
		return oneLane
	}
}

// splitter cuts the repair messages of a recording into transcripts.
type splitter struct {
	config      *topology.Config
	segments    map[segment.ID]*writtenSegment
	transcripts map[int]*transcript
	layouts     map[repair.JobID]*bodyLayout
}

// listJobs returns the jobs that were prepared in messages, with their items.
func listJobs(messages []message) ([]*repair.Job, error) {
	var jobs []*repair.Job
	var previousHeader []byte
	seen := map[repair.JobID]bool{}
	for _, m := range messages {
		if m.method != repair.PrepareEndpoint.Method || m.isResponse || bytes.Equal(m.header, previousHeader) {
			continue
		}
		previousHeader = m.header
		job, err := repair.PrepareEndpoint.DecodeRequest(m.header)
		if err != nil {
			return nil, err
		}
		if id := job.Plan.ComputeID(); len(job.Items) > 0 && !seen[id] {
			seen[id] = true
			jobs = append(jobs, job)
		}
	}
	return jobs, nil
}

// splitRecording returns the transcripts of r by width. It fails if a repair message has a body that
// belongs to none.
func splitRecording(config *topology.Config, segments map[segment.ID]*writtenSegment, r *recording) (map[int]*transcript, error) {
	s := &splitter{config, segments, map[int]*transcript{}, map[repair.JobID]*bodyLayout{}}
	jobs, err := listJobs(r.messages)
	if err != nil {
		return nil, err
	}
	for _, job := range jobs {
		if err := s.addJob(job); err != nil {
			return nil, err
		}
	}
	// sentWidths maps the first symbol of each sent vector to its transcript's width.
	sentWidths := map[uint64]int{}
	for _, m := range r.messages {
		if m.isRepair() && len(m.body) > 0 && !s.addVectors(&m, sentWidths) {
			return nil, fmt.Errorf("%s sent a repair body of %d bytes that fits no job", m.sender, len(m.body))
		}
	}
	for server, draws := range r.draws {
		for _, draw := range draws {
			s.addDraw(server, decodeSymbols(draw), sentWidths)
		}
	}
	return s.transcripts, nil
}

// addVectors cuts the body of m, and reports whether it fits its job.
func (s *splitter) addVectors(m *message, sentWidths map[uint64]int) bool {
	delivery, err := repair.DeliverEndpoint.DecodeRequest(m.header)
	if m.method != repair.DeliverEndpoint.Method || m.isResponse || err != nil || s.layouts[delivery.Job] == nil || len(m.body)%gf64.SymbolSize != 0 {
		return false
	}
	parts, symbols := s.layouts[delivery.Job].listParts(delivery.Kind, m), decodeSymbols(m.body)
	for position := 0; len(symbols) > 0; position++ {
		if len(parts) == 0 || len(symbols) < parts[position%len(parts)].length {
			return false
		}
		part := parts[position%len(parts)]
		part.transcript.vectors = append(part.transcript.vectors, &sentVector{sender: m.sender, receiver: m.receiver, symbols: symbols[:part.length], isLane: part.isLane, isKeyPad: delivery.Kind == repair.KindKeyPad})
		sentWidths[symbols[0]], symbols = part.transcript.width, symbols[part.length:]
	}
	return true
}

// collectJobShares returns the symbols of a job's ranges, by kind and share index.
func collectJobShares(config *topology.Config, segments map[segment.ID]*writtenSegment, job *repair.Job) (shares [secretKindCount][][]uint64, err error) {
	for kind := range shares {
		shares[kind] = make([][]uint64, config.CountShares())
	}
	for _, item := range job.Items {
		if segments[item.ID] == nil {
			return shares, fmt.Errorf("a job repairs segment %s, which is not under audit", item.ID)
		}
		dataOffset := max(item.Offset, segment.KeyBlockSize)
		for index, share := range segments[item.ID].shares {
			shares[keySecret][index] = append(shares[keySecret][index], decodeSymbols(share[item.Offset:dataOffset])...)
			shares[payloadSecret][index] = append(shares[payloadSecret][index], decodeSymbols(share[dataOffset:item.Offset+item.Length])...)
		}
	}
	return shares, nil
}

func (s *splitter) addJob(job *repair.Job) error {
	shares, err := collectJobShares(s.config, s.segments, job)
	if err != nil || len(job.Plan.Targets) == 0 {
		return err
	}
	s.layouts[job.Plan.ComputeID()] = &bodyLayout{
		plan: &job.Plan, key: s.addLanes(keySecret, shares[keySecret], 1, false),
		lanes: s.addLanes(payloadSecret, shares[payloadSecret], countLanes(&job.Plan), true),
	}
	return nil
}

// addLanes cuts shares into laneCount lanes, and returns their parts of a body. With isPadded, zeros fill the last one.
func (s *splitter) addLanes(kind secretKind, shares [][]uint64, laneCount int, isPadded bool) (parts []bodyPart) {
	length := len(shares[0])
	for start := 0; start < length; {
		width := (length + laneCount - 1) / laneCount
		if s.transcripts[width] == nil {
			s.transcripts[width] = &transcript{width: width, draws: map[topology.ServerID][]drawnVector{}}
		}
		t, added, end := s.transcripts[width], lane{kind: kind}, min(start+width, length)
		for _, share := range shares {
			symbols := share[start:end]
			if isPadded && len(symbols) < width {
				symbols = slices.Concat(symbols, make([]uint64, width-len(symbols)))
			}
			added.shares = append(added.shares, symbols)
		}
		t.lanes, parts = append(t.lanes, added), append(parts, bodyPart{t, len(added.shares[0]), isPadded})
		start = end
	}
	return parts
}

// addDraw offers one read of an entropy source to the transcript in which its vectors were sent or,
// if there is none, to every transcript whose width divides it.
func (s *splitter) addDraw(server topology.ServerID, symbols []uint64, sentWidths map[uint64]int) {
	var candidates []*transcript
	for width, t := range s.transcripts {
		if len(symbols)%width != 0 {
			continue
		}
		isSent := false
		for vector := range slices.Chunk(symbols, width) {
			isSent = isSent || sentWidths[vector[0]] == width
		}
		if isSent {
			candidates = []*transcript{t}
			break
		}
		candidates = append(candidates, t)
	}
	user := new(*transcript)
	for _, t := range candidates {
		for vector := range slices.Chunk(symbols, t.width) {
			t.draws[server] = append(t.draws[server], drawnVector{vector, user})
		}
	}
}
