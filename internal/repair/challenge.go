package repair

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"sync"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// The members of a codeword check draw its challenge together, by commitment and disclosure, so that it is the same for
// all who share a mask, and unknown until the last honest member has fixed its ranges and masks. See docs/secrecy.md.

const (
	// weightVectorCount is the number of independent projections. A wrong word passes each with probability 2^-63.
	weightVectorCount = 2
	// maskBytes is the length of the projections, and so of the masks, for the key blocks or for the data blocks.
	maskBytes = weightVectorCount * gf64.SymbolSize
	// projectionBytes is the length of a member's projections: those of the key blocks, then those of the data blocks.
	projectionBytes = 2 * maskBytes
	// weightRowBytes is the length of the rows into which a projection cuts its input.
	weightRowBytes = 4096
)

// Nonce is a member's part of a challenge. It is secret until the member's Run returns.
type Nonce [32]byte

// Commitment binds a member to its Nonce.
type Commitment [sha256.Size]byte

// RunID is the hash of a JobID and all members' commitments. It determines the challenge.
type RunID [sha256.Size]byte

// The hashes below take their fixed-length inputs as they are. Every member computes all commitments, and encoding those
// as CBOR took 1% of a rebuild.

func computeCommitment(job JobID, member topology.ServerID, nonce Nonce) Commitment {
	input := append(append(make([]byte, 0, 128), "coset check commitment v1"...), job[:]...)
	input = append(binary.LittleEndian.AppendUint32(input, uint32(member.Group)), member.Slot)
	return sha256.Sum256(append(input, nonce[:]...))
}

func hashValues[Value ~[32]byte](label string, job JobID, values []Value) [sha256.Size]byte {
	input := append(append(make([]byte, 0, len(label)+len(job)*(1+len(values))), label...), job[:]...)
	for _, value := range values {
		input = append(input, value[:]...)
	}
	return sha256.Sum256(input)
}

// ComputeID returns the ID under which the participants of the run exchange their messages.
func (r *RunRequest) ComputeID() RunID {
	return hashValues("coset repair run v1", r.Job, r.Commitments)
}

// challenge is the seed of a check's weights.
type challenge [sha256.Size]byte

// openChallenge checks the nonce of each of members against its commitment in run.
func openChallenge(run *RunRequest, members []topology.ServerID, nonces []Nonce) (challenge, error) {
	if len(nonces) != len(members) {
		return challenge{}, errcode.New(errcode.Invalid, "%d nonces for the %d members of repair job %s", len(nonces), len(members), run.Job)
	}
	for position, member := range members {
		if computeCommitment(run.Job, member, nonces[position]) != run.Commitments[position] {
			return challenge{}, &participantError{member, errcode.New(errcode.Invalid, "the nonce does not match its commitment")}
		}
	}
	return hashValues("coset check challenge v1", run.Job, nonces), nil
}

// addProjections adds <w, symbols> to sums, which has maskBytes bytes, for each weight vector w.
//
// The weight of a symbol is the product of a random factor for its row and one for its column. So the weights cost little
// to derive, and a nonzero input projects to a nonzero polynomial of degree 2 in those factors.
func (c challenge) addProjections(sums, symbols []byte) {
	rowCount := (len(symbols) + weightRowBytes - 1) / weightRowBytes
	columnCount := min(len(symbols), weightRowBytes) / gf64.SymbolSize
	factors := gf64.DeriveConstants("coset check weights v1 "+hex.EncodeToString(c[:]), weightVectorCount*(columnCount+rowCount))
	var projections [weightVectorCount]uint64
	for rowIndex := range rowCount {
		row := symbols[rowIndex*weightRowBytes : min(len(symbols), (rowIndex+1)*weightRowBytes)]
		for vector := range projections {
			own := factors[vector*(columnCount+rowCount):]
			projections[vector] ^= gf64.Mul(own[columnCount+rowIndex], gf64.Dot(own[:len(row)/gf64.SymbolSize], row))
		}
	}
	for vector, projection := range projections {
		sum := sums[vector*gf64.SymbolSize:]
		binary.LittleEndian.PutUint64(sum, binary.LittleEndian.Uint64(sum)^projection)
	}
}

// MaskBytes is the length of the sums of AddProjections.
const MaskBytes = maskBytes

// AddProjections adds to sums the projections of symbols under the weights that seed gives.
func AddProjections(seed [sha256.Size]byte, sums, symbols []byte) {
	challenge(seed).addProjections(sums, symbols)
}

// runFilter admits only messages under the run ID of this server's own RunRequest, which they may precede.
type runFilter struct {
	mutex sync.Mutex
	own   *RunID
	// early holds the run ID of each sender whose messages came before own was known.
	early map[topology.ServerID]RunID
}

var errOtherRun = errcode.New(errcode.Invalid, "a repair message belongs to a run with other commitments")

func (f *runFilter) admitMessage(sender topology.ServerID, run RunID) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	expected, isKnown := f.early[sender]
	switch {
	case f.own != nil:
		expected = *f.own
	case !isKnown && f.early == nil:
		f.early, expected = map[topology.ServerID]RunID{sender: run}, run
	case !isKnown:
		f.early[sender], expected = run, run
	}
	if run != expected {
		return errOtherRun
	}
	return nil
}

// setRunID fails if an admitted message has another ID. The attempt must then end without using any message.
func (f *runFilter) setRunID(own RunID) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.own = &own
	for sender, run := range f.early {
		if run != own {
			return &participantError{sender, errOtherRun}
		}
	}
	return nil
}
