package audit

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// secretKind distinguishes the two kinds of stripe.
type secretKind int

const (
	payloadSecret secretKind = iota
	keySecret
	secretKindCount
)

// writtenSegment is a segment as its writer sent it.
type writtenSegment struct {
	id         segment.ID
	descriptor segment.Descriptor
	// shares is indexed by share index. Those that were never sent are completed from the others.
	shares [][]byte
	// partialBlocks holds the offsets of the blocks that an abandoned attempt sent to a set of rank below k.
	partialBlocks map[int]bool
	// groups holds, by zone, the groups that received shares.
	groups map[int]topology.GroupID
}

// collectSegments assembles the segments that clients wrote, adds them to byID, and returns those that
// are new. It fails unless every write carries symbols of one codeword at the receiver's own index,
// with fingerprints that are functions of their own block and public values.
func collectSegments(config *topology.Config, byID map[segment.ID]*writtenSegment, messages []message) ([]*writtenSegment, error) {
	type shareRange struct {
		id     segment.ID
		index  int
		offset int64
		data   []byte
	}
	var segments []*writtenSegment
	var ranges []shareRange
	isNew := map[segment.ID]bool{}
	for _, m := range messages {
		if !m.isWrite() {
			continue
		}
		request, err := m.decodeWrite()
		if err != nil {
			return nil, err
		}
		id := request.Descriptor.ComputeID()
		if byID[id] == nil {
			byID[id] = &writtenSegment{
				id: id, descriptor: request.Descriptor, shares: make([][]byte, config.CountShares()), groups: map[int]topology.GroupID{},
			}
			segments, isNew[id] = append(segments, byID[id]), true
		}
		index, _ := config.GetShareIndex(m.receiver)
		if ranges = append(ranges, shareRange{id, index, request.Offset, m.body}); !isNew[id] {
			continue
		}
		s, end := byID[id], int(request.Offset)+len(m.body)
		s.groups[config.Shape.GetZone(index)] = m.receiver.Group
		s.shares[index] = append(s.shares[index], make([]byte, max(0, end-len(s.shares[index])))...)
		copy(s.shares[index][request.Offset:], m.body)
	}
	for _, s := range segments {
		if err := s.completeShares(config); err != nil {
			return nil, err
		}
	}
	for _, r := range ranges {
		s := byID[r.id]
		code, _ := config.GetCode(s.descriptor.Dimension) // completeShares has checked the dimension.
		if !bytes.HasPrefix(s.shares[r.index][r.offset:], r.data) || segment.VerifyBlocks(code, r.id, r.index, r.offset, r.data) != nil {
			return nil, fmt.Errorf("a write of segment %s at index %d: %w", r.id, r.index, errUnexplained)
		}
	}
	return segments, nil
}

// completeShares recomputes each block of all shares from k that arrived.
func (s *writtenSegment) completeShares(config *topology.Config) error {
	code, err := config.GetCode(s.descriptor.Dimension)
	if err != nil {
		return err
	}
	received, matrices := s.shares, map[mrlrc.ShareSet]*gf64.Matrix{}
	length := len(slices.MaxFunc(received, func(a, b []byte) int { return len(a) - len(b) }))
	s.shares, s.partialBlocks = allocateBuffers(len(received), length), map[int]bool{}
	for start, end := 0, min(segment.KeyBlockSize, length); start < length; start, end = end, min(end+segment.BlockSize, length) {
		var arrived []int
		outputs := make([][]byte, len(received))
		for index, share := range received {
			outputs[index] = s.shares[index][start:end]
			if len(share) >= end && segment.VerifyBlocks(code, s.id, index, int64(start), share[start:end]) == nil {
				arrived = append(arrived, index)
				copy(outputs[index], share[start:])
			}
		}
		helpers := config.Shape.SelectIndependent(arrived, code.GetDimension())
		var inputs [][]byte
		for index := range helpers.All() {
			inputs = append(inputs, received[index][start:end])
		}
		if len(inputs) < code.GetDimension() {
			s.partialBlocks[start] = true
			continue
		}
		if matrices[helpers] == nil {
			if matrices[helpers], err = code.GetRepairMatrix(helpers, config.Shape.GetAllShares()); err != nil {
				return fmt.Errorf("segment %s: %w", s.id, err)
			}
		}
		matrices[helpers].Apply(outputs, inputs)
	}
	return nil
}

func allocateBuffers(count, length int) [][]byte {
	buffers := make([][]byte, count)
	for i := range buffers {
		buffers[i] = make([]byte, length)
	}
	return buffers
}

// listBlocks returns the complete blocks of one kind, each as the symbols of every share without the fingerprint.
func (s *writtenSegment) listBlocks(kind secretKind) [][][]byte {
	start, end, blockSize := segment.KeyBlockSize, len(s.shares[0]), segment.BlockSize
	if kind == keySecret {
		start, end = 0, segment.KeyBlockSize
	}
	var blocks [][][]byte
	for ; start < end; start += blockSize {
		if s.partialBlocks[start] {
			continue
		}
		var block [][]byte
		for _, share := range s.shares {
			block = append(block, share[start:min(start+blockSize, end)-segment.FingerprintSize])
		}
		blocks = append(blocks, block)
	}
	return blocks
}

// decodeSecret returns the data buffers of a block: the pieces of a sealed chunk, or the key.
func decodeSecret(code *mrlrc.Code, kind secretKind, block [][]byte) [][]byte {
	if kind == keySecret {
		code = code.GetKeyCode()
	}
	// All shares have full rank, so NewDecoder cannot fail.
	decoder, _ := code.NewDecoder(code.GetShape().GetAllShares())
	data := allocateBuffers(code.GetDataCount(), len(block[0]))
	decoder.Decode(data, block)
	return data
}

// stripeForms holds each share's symbol as a linear form in the writer's random symbols and then the secret ones.
type stripeForms struct {
	randomCount int
	forms       [][]uint64
}

// measureLeakage returns the rank of the given linear combinations of shares, and that rank minus the
// rank of their randomness columns, which is the number of secret dimensions that they reveal.
func (f *stripeForms) measureLeakage(combinations [][]uint64) (learnedRank, leakedRank int) {
	width := len(f.forms[0])
	view := make([][]uint64, len(combinations))
	for i, combination := range combinations {
		view[i] = make([]uint64, width)
		for index, coefficient := range combination {
			if coefficient != 0 {
				gf64.MulAdd(view[i], f.forms[index], coefficient)
			}
		}
	}
	learnedRank = computeRank(view, width)
	return learnedRank, learnedRank - computeRank(view, f.randomCount)
}

// drawnSymbols is the set of symbols that a writer drew and that no stripe has used yet.
type drawnSymbols map[uint64]bool

// claimSymbols reports whether vector consists of unused drawn symbols, and marks those as used.
func (d drawnSymbols) claimSymbols(vector []uint64) bool {
	isDrawn := true
	for _, symbol := range vector {
		isDrawn = isDrawn && d[symbol]
		delete(d, symbol)
	}
	return isDrawn
}

// recoverStripeForms recovers, for each kind of secret, the one linear map that made all stripes of
// segments. A symbol counts as random only if the writer drew it, and only in one stripe.
func recoverStripeForms(code *mrlrc.Code, segments []*writtenSegment, draws [][]byte) (result [secretKindCount]*stripeForms, err error) {
	drawn := drawnSymbols{}
	for _, symbol := range decodeSymbols(slices.Concat(draws...)) {
		drawn[symbol] = true
	}
	for kind := range secretKindCount {
		shares, secrets := concatenateStripes(code, kind, segments)
		if kind == keySecret && !drawn.claimSymbols(secrets[0]) {
			return result, errors.New("a segment key was not drawn from the entropy source, or was used twice")
		}
		fit := newRegression(len(shares[0]), len(shares[0]), len(shares)+len(secrets))
		result[kind] = &stripeForms{}
		for _, share := range shares {
			if drawn.claimSymbols(share) && fit.addInput(share) {
				result[kind].randomCount++
			}
		}
		for _, secret := range secrets {
			fit.addInput(secret)
		}
		for index, share := range shares {
			form, err := fit.solve(share)
			if err != nil {
				return result, fmt.Errorf("share index %d: %w", index, err)
			}
			result[kind].forms = append(result[kind].forms, form)
		}
	}
	return result, nil
}

// concatenateStripes returns one vector per share index and one per secret symbol of a stripe.
func concatenateStripes(code *mrlrc.Code, kind secretKind, segments []*writtenSegment) (shares, secrets [][]uint64) {
	appendBuffers := func(vectors [][]uint64, buffers [][]byte) [][]uint64 {
		vectors = append(vectors, make([][]uint64, len(buffers)-len(vectors))...)
		for i, buffer := range buffers {
			vectors[i] = append(vectors[i], decodeSymbols(buffer)...)
		}
		return vectors
	}
	for _, s := range segments {
		for _, block := range s.listBlocks(kind) {
			shares, secrets = appendBuffers(shares, block), appendBuffers(secrets, decodeSecret(code, kind, block))
		}
	}
	return shares, secrets
}
