package renewal

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/keytable"
)

// A dealer's message is its symbols of a word of C(k-1) for each key symbol, then of the subcode mask, and then of the parent mask.
// A member's projections are those of the added words and of the parents, each under its mask.
const (
	keyBytes = segment.KeyBlockSize - segment.FingerprintSize
	// weightVectorCount is the number of independent projections. A wrong word passes each with probability 2^-64.
	weightVectorCount = 2
	maskBytes         = weightVectorCount * gf64.SymbolSize
	projectionBytes   = 2 * maskBytes
)

// run is one member's state of one run. It performs no I/O, and is not safe for concurrent use.
type run struct {
	*validPlan
	shareIndex int
	nextPhase  Phase
	nonce      Hash
	// commitments and id are set by Bind.
	commitments []Hash
	id          Hash
	// parents holds the key symbols of each segment, and sum the sum of the dealers' messages. Neither changes after Reveal.
	parents, sum []byte
	// projections is indexed by share index.
	projections [][]byte
	senders     [phaseCount]mrlrc.ShareSet
}

// newRun takes the ownership of parents.
func newRun(plan *validPlan, shareIndex int, parents []byte) *run {
	r := &run{
		validPlan: plan, shareIndex: shareIndex, parents: parents, sum: make([]byte, len(parents)+projectionBytes),
		projections: make([][]byte, len(plan.servers)),
	}
	rand.Read(r.nonce[:])
	return r
}

// bindCommitments requires this member's own among them, so that its nonce makes the run ID new and the challenge unpredictable.
func (r *run) bindCommitments(commitments []Hash) error {
	position := slices.Index(r.Members.ListIndexes(), r.shareIndex)
	if len(commitments) != r.Members.Count() || commitments[position] != r.computeCommitment(r.shareIndex, r.nonce) {
		return errcode.New(errcode.Invalid, "the %d commitments are not %d, or lack that of share index %d", len(commitments), r.Members.Count(), r.shareIndex)
	}
	r.commitments, r.id = commitments, computeHash("coset renewal run v1", r.job, commitments)
	return nil
}

// dealWords returns this member's message for each share index, or nil where it sends none (rules 3 and 5).
func (r *run) dealWords(source entropy.Source) (messages [][]byte, err error) {
	messages = make([][]byte, len(r.servers))
	position := slices.Index(r.Dealers, r.shareIndex)
	if position < 0 {
		return messages, nil
	}
	subcodeWords, codeWords := make([][]byte, len(messages)), make([][]byte, len(messages))
	for index := range r.Members.All() {
		messages[index] = make([]byte, len(r.sum))
		subcodeWords[index], codeWords[index] = messages[index][:len(r.sum)-maskBytes], messages[index][len(r.sum)-maskBytes:]
	}
	// All dealers but the first are an information set of the subcode.
	if err = r.drawWords(r.subcode, subcodeWords, r.Dealers[1:], position, source); err == nil {
		err = r.drawWords(r.code, codeWords, r.Dealers, position+1, source)
	}
	for _, later := range r.Dealers[position+1:] {
		messages[later] = nil
	}
	return messages, err
}

// drawWords fills words, which are zeros, with uniform words of code that are zero at all but the first freeCount indexes of basis.
func (r *run) drawWords(code *mrlrc.Code, words [][]byte, basis []int, freeCount int, source entropy.Source) error {
	selectWords := func(indexes []int) (selected [][]byte) {
		for _, index := range indexes {
			selected = append(selected, words[index])
		}
		return selected
	}
	basisSet := mrlrc.NewShareSet(basis...)
	dependent := r.Members.Subtract(basisSet)
	matrix, err := code.GetRepairMatrix(basisSet, dependent)
	if err == nil {
		err = entropy.FillBuffers(source, selectWords(basis[:freeCount]))
	}
	if err == nil {
		matrix.Apply(selectWords(dependent.ListIndexes()), selectWords(basisSet.ListIndexes()))
	}
	return err
}

// receiveMessage takes one message of each expected sender, under this member's own run ID.
func (r *run) receiveMessage(sender int, delivery *Delivery, body []byte) error {
	expectedLength := projectionBytes
	if delivery.Phase == Deal {
		expectedLength = len(r.sum)
	}
	if r.nextPhase == Bind || delivery.Run != r.id || delivery.Phase != Deal && delivery.Phase != Project || len(body) != expectedLength ||
		!r.listSenders(r.shareIndex, delivery.Phase).Has(sender) || r.senders[delivery.Phase].Has(sender) {
		return errcode.New(errcode.Invalid, "a message of %d bytes in phase %d from share index %d is repeated, or not part of the run", len(body), delivery.Phase, sender)
	}
	if r.senders[delivery.Phase].Add(sender); delivery.Phase == Deal {
		gf64.Add(r.sum, body)
	} else {
		r.projections[sender] = slices.Clone(body)
	}
	return nil
}

func (r *run) checkSenders(phase Phase) error {
	if missing := r.listSenders(r.shareIndex, phase).Subtract(r.senders[phase]); !missing.IsEmpty() {
		return errcode.New(errcode.Unavailable, "the messages of phase %d from the share indexes %v are missing", phase, missing)
	}
	return nil
}

// revealNonce fails until all symbols are fixed: a dealer that knew the challenge could choose a mask that cancels an error (rule 7).
func (r *run) revealNonce() (Hash, error) {
	if err := r.checkSenders(Deal); err != nil {
		return Hash{}, err
	}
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
	challenge, symbolCount := computeHash("coset renewal challenge v1", r.id, nonces), len(r.parents)/gf64.SymbolSize
	weights := gf64.DeriveConstants("coset renewal weights v1 "+hex.EncodeToString(challenge[:]), weightVectorCount*symbolCount)
	projections := make([]byte, 0, projectionBytes)
	for _, symbols := range [][]byte{r.sum[:len(r.parents)], r.parents} {
		for vector := range slices.Chunk(weights, symbolCount) {
			projections = binary.LittleEndian.AppendUint64(projections, gf64.Dot(vector, symbols))
		}
	}
	gf64.Add(projections, r.sum[len(r.parents):])
	return projections, nil
}

// computeChildren returns the sums of the parents and the added words, if the projections of all members show that the added words are
// in C(k-1) and the parents in C(k). Otherwise it returns errcode.ErrCorrupt.
func (r *run) computeChildren() ([]keytable.Block, error) {
	if err := r.checkSenders(Project); err != nil {
		return nil, err
	}
	for part, code := range []*mrlrc.Code{r.subcode, r.code} {
		word := make([][]byte, len(r.projections))
		for index := range r.Members.All() {
			word[index] = r.projections[index][part*maskBytes:][:maskBytes]
		}
		if !segment.IsCodeword(code, word, r.Members, nil, mrlrc.ShareSet{}) {
			return nil, errcode.New(errcode.Corrupt, "the members' projections are not a word of C(%d)", code.GetDimension())
		}
	}
	children := make([]keytable.Block, len(r.batch.Parents))
	for position, parent := range r.batch.Parents {
		child := &children[position]
		child.Generation = segment.Generation{Number: r.batch.Number, KeyHash: r.id, RowHash: parent.Decision.Generation.RowHash}
		copy(child.Bytes[:keyBytes], r.parents[position*keyBytes:])
		gf64.Add(child.Bytes[:keyBytes], r.sum[position*keyBytes:][:keyBytes])
		if err := segment.WriteFingerprints(r.code, parent.ID, r.shareIndex, 0, child.Bytes[:]); err != nil {
			return nil, err
		}
	}
	return children, nil
}

// clearSecrets ends the run.
func (r *run) clearSecrets() {
	clear(r.parents)
	clear(r.sum)
	r.nextPhase, r.senders = phaseCount, [phaseCount]mrlrc.ShareSet{Deal: r.Members, Project: r.Members}
}
