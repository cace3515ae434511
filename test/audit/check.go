package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// A codeword check has two symbols per message, too few for a regression. So the audit takes each message's linear form from
// docs/secrecy.md, computes the symbols that the form yields from the recorded draws and the client's shares, and fails unless
// they were sent. A wrong form passes with probability 2^-128.

const (
	// maskWidth is the number of symbols in a mask, and in the projections of one kind of secret.
	maskWidth = 2
	maskBytes = maskWidth * gf64.SymbolSize
	// weightRowWidth is the number of symbols that share a row factor of the weights.
	weightRowWidth = 512
)

var (
	errUnexplainedMask       = errors.New("a mask is not the symbol of a fresh word at its receiver's index")
	errUnexplainedProjection = errors.New("projections are not those of their sender's share plus its masks")
)

func computeCommitment(job repair.JobID, member topology.ServerID, nonce repair.Nonce) repair.Commitment {
	server := append(binary.LittleEndian.AppendUint32(nil, uint32(member.Group)), member.Slot)
	return sha256.Sum256(slices.Concat([]byte("coset check commitment v1"), job[:], server, nonce[:]))
}

func computeChallenge(request *repair.CheckRequest) [sha256.Size]byte {
	input := slices.Concat([]byte("coset check challenge v1"), request.Job[:])
	for _, nonce := range request.Nonces {
		input = append(input, nonce[:]...)
	}
	return sha256.Sum256(input)
}

// projectSymbols returns the projections of symbols under the weights of challenge.
func projectSymbols(challenge [sha256.Size]byte, symbols []uint64) []uint64 {
	columnCount, rowCount := min(len(symbols), weightRowWidth), (len(symbols)+weightRowWidth-1)/weightRowWidth
	factors := gf64.DeriveConstants("coset check weights v1 "+hex.EncodeToString(challenge[:]), maskWidth*(columnCount+rowCount))
	projections := make([]uint64, maskWidth)
	for vector := range projections {
		columns := factors[vector*(columnCount+rowCount):]
		for position, symbol := range symbols {
			projections[vector] ^= gf64.Mul(symbol, gf64.Mul(columns[position%weightRowWidth], columns[columnCount+position/weightRowWidth]))
		}
	}
	return projections
}

// getSymbols returns the body of a message with symbols, without the marks of unverified shares that follow projections.
func (m *message) getSymbols() []byte {
	isProjection := m.method == repair.CheckEndpoint.Method
	if m.method == repair.DeliverEndpoint.Method && !m.isResponse {
		delivery, err := repair.DeliverEndpoint.DecodeRequest(m.header)
		isProjection = err == nil && delivery.Kind == repair.KindProjection
	}
	if isProjection {
		return m.body[:min(len(m.body), 2*maskBytes)]
	}
	return m.body
}

// checkPart is the check of one job for one kind of secret.
type checkPart struct {
	config *topology.Config
	code   *mrlrc.Code
	job    *repair.Job
	kind   secretKind
	// shares holds the symbols of the job's ranges by share index.
	shares [][]uint64
	// challenges holds the challenge that each member was sent. Each distinct one is a lane of transcript.
	challenges map[topology.ServerID][sha256.Size]byte
	lanes      [][sha256.Size]byte
	transcript *transcript
	words      map[topology.ServerID]*maskWord
	// masks holds the dealers whose masks each member has.
	masks map[topology.ServerID][]topology.ServerID
}

// maskWord is a dealer's word: its draws, and the coefficients with which they yield the symbol at each share index.
type maskWord struct {
	draws        []uint64
	coefficients [][]uint64
}

func (w *maskWord) getSymbols(index int) []uint64 {
	symbols := make([]uint64, maskWidth)
	for position, coefficient := range w.coefficients[index] {
		gf64.MulAdd(symbols, w.draws[position*maskWidth:][:maskWidth], coefficient)
	}
	return symbols
}

// checkSplitter takes the messages of codeword checks out of a recording.
type checkSplitter struct {
	*recording
	parts map[repair.JobID][secretKindCount]*checkPart
	// usedDraws holds the first byte of each draw that has served a mask.
	usedDraws map[*byte]bool
}

// splitChecks returns r with whole messages and without the symbols of codeword checks, and the transcripts of those with their forms.
func splitChecks(config *topology.Config, segments map[segment.ID]*writtenSegment, r *recording) (*recording, []*transcript, error) {
	s := &checkSplitter{r, map[repair.JobID][secretKindCount]*checkPart{}, map[*byte]bool{}}
	jobs, err := listJobs(r.messages)
	for _, job := range jobs {
		if err == nil && !job.Plan.IsLocal() {
			err = s.addJob(config, segments, job)
		}
	}
	for _, m := range r.messages {
		if err == nil && m.method == repair.CheckEndpoint.Method && !m.isResponse {
			err = s.addChallenge(m)
		}
	}
	remaining := *r
	remaining.messages = nil
	for _, m := range joinFragments(r.messages) {
		if err == nil {
			m.body, err = s.takeSymbols(m)
		}
		remaining.messages = append(remaining.messages, m)
	}
	var transcripts []*transcript
	for _, parts := range s.parts {
		for _, part := range parts {
			if len(part.transcript.vectors) > 0 {
				transcripts = append(transcripts, part.transcript)
			}
		}
	}
	return &remaining, transcripts, err
}

func (s *checkSplitter) addJob(config *topology.Config, segments map[segment.ID]*writtenSegment, job *repair.Job) error {
	shares, err := collectJobShares(config, segments, job)
	code, codeErr := config.GetCode(job.Plan.Dimension)
	var parts [secretKindCount]*checkPart
	for kind := range parts {
		parts[kind] = &checkPart{
			config: config, code: code, job: job, kind: secretKind(kind), shares: shares[kind],
			challenges: map[topology.ServerID][sha256.Size]byte{}, words: map[topology.ServerID]*maskWord{},
			masks:      map[topology.ServerID][]topology.ServerID{},
			transcript: &transcript{width: maskWidth, draws: map[topology.ServerID][]drawnVector{}},
		}
	}
	s.parts[job.Plan.ComputeID()] = parts
	return errors.Join(err, codeErr)
}

func (s *checkSplitter) addChallenge(m message) error {
	request, err := repair.CheckEndpoint.DecodeRequest(m.header)
	if err != nil {
		return err
	}
	challenge := computeChallenge(request)
	for _, part := range s.parts[request.Job] {
		if part.challenges[m.receiver] = challenge; !slices.Contains(part.lanes, challenge) {
			part.lanes, part.transcript.lanes = append(part.lanes, challenge), append(part.transcript.lanes, lane{kind: part.kind})
		}
	}
	return nil
}

// takeSymbols explains the masks and projections in m, and returns the rest of its body.
func (s *checkSplitter) takeSymbols(m message) ([]byte, error) {
	if m.method == repair.CheckEndpoint.Method && m.isResponse && len(m.body) > 0 {
		return nil, s.addReply(m)
	}
	if m.method != repair.DeliverEndpoint.Method || m.isResponse {
		return m.body, nil
	}
	delivery, err := repair.DeliverEndpoint.DecodeRequest(m.header)
	if err != nil {
		return nil, err
	}
	parts, isChecked := s.parts[delivery.Job]
	if !isChecked {
		return m.body, nil
	}
	part, padBytes := parts[payloadSecret], 0
	switch plan := &part.job.Plan; delivery.Kind {
	case repair.KindProjection:
		return nil, addProjections(parts, m, m.body)
	case repair.KindKeyMask:
		part = parts[keySecret]
	case repair.KindKeyPad:
		part, padBytes = parts[keySecret], plan.KeyBytes
	case repair.KindDataMask:
	case repair.KindDataPad:
		laneCount := countLanes(plan)
		padBytes = (plan.DataBytes/gf64.SymbolSize + laneCount - 1) / laneCount * gf64.SymbolSize
	default:
		return m.body, nil
	}
	if len(m.body) != padBytes+maskBytes {
		return m.body, nil
	}
	return m.body[:padBytes], s.addMask(part, m, decodeSymbols(m.body[padBytes:]))
}

// addMask checks symbols against the sender's word at the receiver's index or, from a relay to its own index, against the sum
// of all the words that the relay has.
func (s *checkSplitter) addMask(part *checkPart, m message, symbols []uint64) error {
	index, _ := part.config.GetShareIndex(m.receiver)
	senderIndex, _ := part.config.GetShareIndex(m.sender)
	listDealers := func() []topology.ServerID {
		if part.kind == keySecret && senderIndex == index && slices.Contains(part.job.Plan.Relays, m.sender) {
			return part.masks[m.sender]
		}
		if part.words[m.sender] == nil {
			return nil
		}
		return []topology.ServerID{m.sender}
	}
	if part.words[m.sender] == nil {
		remainder := &sentVector{symbols: slices.Clone(symbols), form: linearForm{}}
		part.addWords(remainder, listDealers(), index)
		if err := s.findWord(part, m.sender, index, remainder.symbols); err != nil {
			return err
		}
	}
	expected := &sentVector{sender: m.sender, receiver: m.receiver, symbols: make([]uint64, maskWidth), form: linearForm{}}
	if part.addWords(expected, listDealers(), index); len(expected.form) == 0 || !slices.Equal(expected.symbols, symbols) {
		return fmt.Errorf("from %s to %s: %w", m.sender, m.receiver, errUnexplainedMask)
	}
	part.masks[m.receiver] = append(part.masks[m.receiver], listDealers()...)
	part.transcript.vectors = append(part.transcript.vectors, expected)
	return nil
}

// findWord records the word of dealer, if one of its unused draws yields symbols at index.
func (s *checkSplitter) findWord(part *checkPart, dealer topology.ServerID, index int, symbols []uint64) error {
	coefficients, err := part.getWordCoefficients(dealer)
	if err != nil {
		return err
	}
	for _, draw := range s.draws[dealer] {
		if len(draw) == 0 || len(draw) != len(coefficients[index])*maskBytes || s.usedDraws[&draw[0]] {
			continue
		}
		if word := (&maskWord{decodeSymbols(draw), coefficients}); slices.Equal(word.getSymbols(index), symbols) {
			s.usedDraws[&draw[0]], part.words[dealer] = true, word
			part.transcript.draws[dealer] = make([]drawnVector, len(coefficients[index]))
			part.masks[dealer] = append(part.masks[dealer], dealer)
			break
		}
	}
	return nil
}

// addWords adds the words of dealers at index to the symbols and the form of vector.
func (p *checkPart) addWords(vector *sentVector, dealers []topology.ServerID, index int) {
	for _, dealer := range dealers {
		gf64.MulAdd(vector.symbols, p.words[dealer].getSymbols(index), 1)
		vector.form.addMultiple(linearForm{dealer: p.words[dealer].coefficients[index]}, 1)
	}
}

// getWordCoefficients returns maskWord.coefficients for dealer. A data word is free at the first independent indexes of the
// members. A key word is free at the helpers up to its dealer's index, and zero at the later ones.
func (p *checkPart) getWordCoefficients(dealer topology.ServerID) ([][]uint64, error) {
	plan := &p.job.Plan
	members := p.config.GetShareIndexes(plan.ListMembers())
	basis := p.config.Shape.SelectIndependent(members.ListIndexes(), plan.Dimension)
	free := basis.ListIndexes()
	if p.kind == keySecret {
		basis, free = p.config.GetShareIndexes(plan.Helpers), nil
		for _, helper := range plan.Helpers {
			index, _ := p.config.GetShareIndex(helper)
			free = append(free, index)
		}
		dealerIndex, _ := p.config.GetShareIndex(dealer)
		free = free[:slices.Index(free, dealerIndex)+1]
	}
	rows, err := p.code.GetRepairCoefficients(basis, members)
	if err != nil {
		return nil, err
	}
	coefficients, columns := make([][]uint64, p.config.CountShares()), basis.ListIndexes()
	for row, index := range members.ListIndexes() {
		for _, freeIndex := range free {
			coefficients[index] = append(coefficients[index], rows[row][slices.Index(columns, freeIndex)])
		}
	}
	return coefficients, nil
}

// addReply explains a member's reply to the coordinator, which does not name its job.
func (s *checkSplitter) addReply(m message) error {
	for _, parts := range s.parts {
		if addProjections(parts, m, m.body) == nil {
			return nil
		}
	}
	return fmt.Errorf("the reply of %s: %w", m.sender, errUnexplainedProjection)
}

// addProjections explains body: the projections of the key blocks, those of the data blocks, and the marks of unverified shares.
func addProjections(parts [secretKindCount]*checkPart, m message, body []byte) error {
	var vectors [secretKindCount]*sentVector
	var expected []uint64
	for _, kind := range []secretKind{keySecret, payloadSecret} {
		vectors[kind] = parts[kind].explainProjections(m)
		expected = append(expected, vectors[kind].symbols...)
	}
	markBytes := (len(parts[keySecret].job.Items) + 7) / 8
	if len(expected) != 2*maskWidth || len(body) != 2*maskBytes+markBytes || !slices.Equal(decodeSymbols(body[:2*maskBytes]), expected) {
		return fmt.Errorf("from %s to %s: %w", m.sender, m.receiver, errUnexplainedProjection)
	}
	for kind, part := range parts {
		if len(part.shares[0]) > 0 {
			part.transcript.vectors = append(part.transcript.vectors, vectors[kind])
		}
	}
	return nil
}

// explainProjections returns what the sender of m must send. It has no symbols if the sender got no challenge.
func (p *checkPart) explainProjections(m message) *sentVector {
	vector := &sentVector{sender: m.sender, receiver: m.receiver}
	challenge, hasChallenge := p.challenges[m.sender]
	if !hasChallenge {
		return vector
	}
	index, _ := p.config.GetShareIndex(m.sender)
	shareCount := p.config.CountShares()
	vector.symbols = projectSymbols(challenge, p.shares[index])
	vector.form = newVariable(clientID, slices.Index(p.lanes, challenge)*shareCount+index, len(p.lanes)*shareCount)
	p.addWords(vector, p.masks[m.sender], index)
	return vector
}

// recomputeRunValues returns the commitments and the run IDs that follow from a plan and from candidates for its members' nonces.
func recomputeRunValues(plan *repair.Plan, seen map[string]string, nonces []repair.Nonce) (values [][sha256.Size]byte) {
	run := repair.RunRequest{Job: plan.ComputeID()}
	values = append(values, run.ComputeID())
	for _, member := range plan.ListMembers() {
		for _, nonce := range nonces {
			if commitment := computeCommitment(run.Job, member, nonce); seen[string(commitment[:])] != "" {
				run.Commitments, values = append(run.Commitments, commitment), append(values, commitment)
			}
		}
	}
	return append(values, run.ComputeID())
}
