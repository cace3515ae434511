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

// lane is a run of consecutive stripes that a job blinds with one pad. Column i of every vector of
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
	// isLocal is set in a local job, which has no blinded values.
	isLocal bool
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
	isLocal    bool
}

// splitter cuts the repair messages of a recording into transcripts.
type splitter struct {
	config      *topology.Config
	segments    map[segment.ID]*writtenSegment
	transcripts map[int]*transcript
	// bodyParts maps the symbol count of a body to its parts.
	bodyParts map[int][]bodyPart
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
	s := &splitter{config, segments, map[int]*transcript{}, map[int][]bodyPart{}}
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
		if !m.isRepair() || len(m.body) == 0 {
			continue
		}
		symbols := decodeSymbols(m.body)
		if s.bodyParts[len(symbols)] == nil || len(m.body)%gf64.SymbolSize != 0 {
			return nil, fmt.Errorf("%s sent a repair body of %d bytes that fits no job", m.sender, len(m.body))
		}
		for _, part := range s.bodyParts[len(symbols)] {
			part.transcript.vectors = append(part.transcript.vectors, &sentVector{sender: m.sender, receiver: m.receiver, symbols: symbols[:part.length], isLocal: part.isLocal})
			sentWidths[symbols[0]], symbols = part.transcript.width, symbols[part.length:]
		}
	}
	for server, draws := range r.draws {
		for _, draw := range draws {
			s.addDraw(server, decodeSymbols(draw), sentWidths)
		}
	}
	return s.transcripts, nil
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
	if job.Plan.IsLocal() {
		return s.addLocalJob(job, shares)
	}
	keyParts := s.addLanes(keySecret, shares[keySecret], 1)
	// A job without data blocks has no dealers. The linear forms do not fit unless the participants used the same count.
	padCount, _ := repair.GetPadCount(s.config, &job.Plan)
	dataParts := s.addLanes(payloadSecret, shares[payloadSecret], padCount)
	return s.addBodies(keyParts, dataParts[:min(1, len(dataParts))], slices.Concat(keyParts, dataParts))
}

// addLocalJob cuts shares into the lanes of docs/secrecy.md. A message has one lane's width of each part.
func (s *splitter) addLocalJob(job *repair.Job, shares [secretKindCount][][]uint64) error {
	groupSize, standard := s.config.Shape.GroupSize, shares[payloadSecret]
	var reduced [][]uint64
	if job.Plan.Threshold < s.config.RandomCount {
		standard, reduced = splitReducedSymbols(job, standard, groupSize-job.Plan.Threshold)
	}
	var body []bodyPart
	for _, lanes := range [][]bodyPart{
		s.addLanes(keySecret, shares[keySecret], 2), s.addLanes(payloadSecret, standard, groupSize-s.config.RandomCount),
	} {
		body = append(body, lanes[:min(1, len(lanes))]...)
	}
	if len(reduced) > 0 && len(reduced[0]) > 0 {
		body = append(body, s.addLanes(payloadSecret, reduced, groupSize-job.Plan.Threshold)[0])
	}
	for position := range body {
		body[position].isLocal = true
	}
	return s.addBodies(body)
}

// splitReducedSymbols returns the symbols of data that keep the standard threshold, and the others lane by lane.
func splitReducedSymbols(job *repair.Job, data [][]uint64, laneCount int) (standard, reduced [][]uint64) {
	const blockWidth = segment.BlockSize / gf64.SymbolSize
	runWidth := (blockWidth - 2) / laneCount
	for _, symbols := range data {
		var rest []uint64
		lanes := make([][]uint64, laneCount)
		for _, item := range job.Items {
			width := int(item.Offset+item.Length-max(item.Offset, segment.KeyBlockSize)) / gf64.SymbolSize
			for block := range slices.Chunk(symbols[:width], blockWidth) {
				for lane := 0; lane < laneCount && len(block)+lane*runWidth == blockWidth; lane++ {
					lanes[lane], block = append(lanes[lane], block[:runWidth]...), block[runWidth:]
				}
				rest = append(rest, block...)
			}
			symbols = symbols[width:]
		}
		standard, reduced = append(standard, rest), append(reduced, slices.Concat(lanes...))
	}
	return standard, reduced
}

// addBodies records the parts of each of a job's kinds of body.
func (s *splitter) addBodies(bodies ...[]bodyPart) error {
	for _, parts := range bodies {
		length := 0
		for _, part := range parts {
			length += part.length
		}
		if existing := s.bodyParts[length]; existing != nil && !slices.Equal(existing, parts) {
			return fmt.Errorf("a body of %d symbols is ambiguous between two jobs", length)
		}
		s.bodyParts[length] = parts
	}
	return nil
}

// addLanes cuts shares into laneCount lanes, of which the last may be shorter, and returns their parts of a body.
func (s *splitter) addLanes(kind secretKind, shares [][]uint64, laneCount int) (parts []bodyPart) {
	length := len(shares[0])
	for start := 0; start < length; {
		width := (length + laneCount - 1) / laneCount
		if s.transcripts[width] == nil {
			s.transcripts[width] = &transcript{width: width, draws: map[topology.ServerID][]drawnVector{}}
		}
		t, added, end := s.transcripts[width], lane{kind: kind}, min(start+width, length)
		for _, share := range shares {
			added.shares = append(added.shares, share[start:end])
		}
		t.lanes, parts = append(t.lanes, added), append(parts, bodyPart{transcript: t, length: end - start})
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
