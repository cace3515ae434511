package renewal

import (
	"crypto/rand"
	"slices"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/topology"
)

// A dealer's message is its symbols of words of the subcode, then of the subcode mask, and then of the parent mask.
// A member's projections are those of the added words and of the parents, each under its mask.
const (
	keyBytes        = segment.KeyBlockSize - segment.FingerprintSize
	maskBytes       = repair.MaskBytes
	projectionBytes = 2 * maskBytes
	// maxFragmentGapCount limits the disjoint ranges of a message that is still incomplete.
	maxFragmentGapCount = 64
)

// message is what a member has received from one sender in one phase.
type message struct {
	bytes    []byte
	received []byterange.Range
}

// run is one participant's state of one run. It performs no I/O, and is not safe for concurrent use.
type run struct {
	*validPlan
	self topology.ServerID
	// shareIndex is -1 for a dealer that is no member.
	shareIndex int
	nextPhase  Phase
	nonce      Hash
	// commitments and id are set by Bind.
	commitments []Hash
	id          Hash
	// parents holds the key symbols of each segment, or the range of rows.
	parents []byte
	// inboxes has a message for each sender that this member expects in Deal and in Project.
	inboxes [phaseCount]map[topology.ServerID]*message
	// added and masks are set by Reveal, and never change.
	added []byte
	masks [projectionBytes]byte
}

// newRun returns a run whose parents the caller fills.
func newRun(plan *validPlan, self topology.ServerID) *run {
	r := &run{validPlan: plan, self: self, shareIndex: slices.Index(plan.servers, self)}
	if !plan.Members.Has(r.shareIndex) {
		r.shareIndex = -1
		return r
	}
	rand.Read(r.nonce[:])
	r.parents, r.inboxes[Deal], r.inboxes[Project] = make([]byte, plan.parentBytes), map[topology.ServerID]*message{}, map[topology.ServerID]*message{}
	for position, dealer := range plan.Dealers {
		if plan.isReceiver(position, r.shareIndex) {
			r.inboxes[Deal][dealer] = &message{bytes: make([]byte, plan.wordBytes+projectionBytes)}
		}
	}
	for _, member := range plan.listServers(plan.Members) {
		r.inboxes[Project][member] = &message{bytes: make([]byte, projectionBytes)}
	}
	return r
}

func (r *run) isMember() bool { return r.shareIndex >= 0 }

// bindCommitments requires a member's own among them, so that its nonce makes the run ID new and the challenge unpredictable.
func (r *run) bindCommitments(commitments []Hash) error {
	if len(commitments) != r.Members.Count() ||
		r.isMember() && commitments[slices.Index(r.Members.ListIndexes(), r.shareIndex)] != r.computeCommitment(r.shareIndex, r.nonce) {
		return errcode.New(errcode.Invalid, "the %d commitments are not %d, or lack that of %s", len(commitments), r.Members.Count(), r.self)
	}
	r.commitments, r.id = commitments, r.computeRunID(commitments)
	return nil
}

// dealWords returns this participant's message for each share index, or nil where it sends none (rules 3 to 5). It uses only the plan.
func (r *run) dealWords(source entropy.Source) (messages [][]byte, err error) {
	messages = make([][]byte, len(r.servers))
	position := slices.Index(r.Dealers, r.self)
	if position < 0 {
		return messages, nil
	}
	subcodeWords, codeWords := make([][]byte, len(messages)), make([][]byte, len(messages))
	for index := range r.Members.All() {
		messages[index] = make([]byte, r.wordBytes+projectionBytes)
		subcodeWords[index], codeWords[index] = messages[index][:r.wordBytes+maskBytes], messages[index][r.wordBytes+maskBytes:]
	}
	// All dealers of key blocks but the first are an information set of the subcode.
	if r.isForRows() {
		if err = r.subcode.NewSampler(r.Members).Sample(selectWords(subcodeWords, r.Members.ListIndexes()), source); err == nil {
			err = r.code.NewSampler(r.Members).Sample(selectWords(codeWords, r.Members.ListIndexes()), source)
		}
	} else if err = r.drawKeyWords(r.subcode, subcodeWords, r.dealerIndexes[1:], position, source); err == nil {
		err = r.drawKeyWords(r.code, codeWords, r.dealerIndexes, position+1, source)
	}
	for index := range messages {
		if !r.isReceiver(position, index) {
			messages[index] = nil
		}
	}
	return messages, err
}

func selectWords(words [][]byte, indexes []int) (selected [][]byte) {
	for _, index := range indexes {
		selected = append(selected, words[index])
	}
	return selected
}

// drawKeyWords fills words, which are zeros, with uniform words of code that are zero at all but the first freeCount indexes of basis.
func (r *run) drawKeyWords(code *mrlrc.Code, words [][]byte, basis []int, freeCount int, source entropy.Source) error {
	basisSet := mrlrc.NewShareSet(basis...)
	dependent := r.Members.Subtract(basisSet)
	matrix, err := code.GetRepairMatrix(basisSet, dependent)
	if err == nil {
		err = entropy.FillBuffers(source, selectWords(words, basis[:freeCount]))
	}
	if err == nil {
		matrix.Apply(selectWords(words, dependent.ListIndexes()), selectWords(words, basisSet.ListIndexes()))
	}
	return err
}

// receiveFragment takes each byte of each expected message once, under this member's own run ID.
func (r *run) receiveFragment(sender topology.ServerID, delivery *Delivery, body []byte) error {
	var target *message
	if r.nextPhase != Bind && delivery.Run == r.id && delivery.Phase < phaseCount {
		target = r.inboxes[delivery.Phase][sender]
	}
	added := byterange.New(int64(delivery.Offset), int64(delivery.Offset)+int64(len(body)))
	if target == nil || added.Start < 0 || added.IsEmpty() || added.End > int64(len(target.bytes)) || len(target.received) >= maxFragmentGapCount ||
		byterange.FindFirstGap(target.received, added) != added {
		return errcode.New(errcode.Invalid, "%d bytes at offset %d in phase %d from %s are repeated, or not part of the run", len(body), delivery.Offset, delivery.Phase, sender)
	}
	copy(target.bytes[added.Start:], body)
	target.received = byterange.Add(target.received, added)
	return nil
}

func (r *run) checkInbox(phase Phase) error {
	if !r.isMember() {
		return errcode.New(errcode.Invalid, "server %s is no member of the run", r.self)
	}
	for sender, expected := range r.inboxes[phase] {
		if byterange.GetPrefixLength(expected.received) < int64(len(expected.bytes)) {
			return errcode.New(errcode.Unavailable, "the message of phase %d from %s is missing", phase, sender)
		}
	}
	return nil
}

// revealNonce first fixes the added words and the masks: a dealer that knew the challenge could choose a mask that cancels an error (rule 7).
func (r *run) revealNonce() (Hash, error) {
	if err := r.checkInbox(Deal); err != nil {
		return Hash{}, err
	}
	words, zeros := make([][]byte, len(r.Dealers)), make([]byte, r.wordBytes)
	for position, dealer := range r.Dealers {
		words[position] = zeros
		if dealt := r.inboxes[Deal][dealer]; dealt != nil {
			words[position] = dealt.bytes[:r.wordBytes]
			gf64.Add(r.masks[:], dealt.bytes[r.wordBytes:])
		}
	}
	r.added = make([]byte, r.extractor.GetRowCount()*r.wordBytes)
	r.extractor.Apply(slices.Collect(slices.Chunk(r.added, r.wordBytes)), words)
	r.clearInbox(Deal)
	return r.nonce, nil
}

// computeProjections answers the only challenge that opens the commitments (rule 6).
func (r *run) computeProjections(nonces []Hash) ([]byte, error) {
	if len(nonces) != len(r.commitments) {
		return nil, errcode.New(errcode.Invalid, "%d nonces for %d commitments", len(nonces), len(r.commitments))
	}
	for position, index := range r.Members.ListIndexes() {
		if r.computeCommitment(index, nonces[position]) != r.commitments[position] {
			return nil, errcode.New(errcode.Invalid, "the nonce of share index %d does not match its commitment", index)
		}
	}
	challenge, projections := computeHash("coset renewal challenge v1", r.id, nonces), slices.Clone(r.masks[:])
	repair.AddProjections(challenge, projections[:maskBytes], r.added[:len(r.parents)])
	repair.AddProjections(challenge, projections[maskBytes:], r.parents)
	return projections, nil
}

// takeChildren returns the sums of the parents and the added words, if the projections of all members show that the added words are
// in the subcode and the parents in C(k). Otherwise it returns errcode.ErrCorrupt. The caller clears the result, and sets its fingerprints.
func (r *run) takeChildren() (children []byte, err error) {
	if err := r.checkInbox(Project); err != nil {
		return nil, err
	}
	for part, code := range []*mrlrc.Code{r.subcode, r.code} {
		word := make([][]byte, len(r.servers))
		for index := range r.Members.All() {
			word[index] = r.inboxes[Project][r.servers[index]].bytes[part*maskBytes:][:maskBytes]
		}
		if !segment.IsCodeword(code, word, r.Members, nil, mrlrc.ShareSet{}) {
			return nil, errcode.New(errcode.Corrupt, "the members' projections are not a word of C(%d)", code.GetDimension())
		}
	}
	children, r.parents = r.parents, nil
	gf64.Add(children, r.added[:len(children)])
	return children, nil
}

func (r *run) clearInbox(phase Phase) {
	for _, received := range r.inboxes[phase] {
		clear(received.bytes)
	}
	r.inboxes[phase] = nil
}

// clearSecrets ends the run.
func (r *run) clearSecrets() {
	clear(r.parents)
	clear(r.added)
	clear(r.masks[:])
	r.clearInbox(Deal)
	r.clearInbox(Project)
	r.nextPhase = phaseCount
}
