//go:build !purego

package entropy

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/cpuid/v2"
)

const (
	blockSize = 64
	// groupSize is the length of 16 blocks, which AVX-512 computes at once.
	groupSize = 16 * blockSize
	// maxCallSize bounds one call of the assembly, which the Go scheduler cannot preempt.
	maxCallSize = 64 * groupSize
	// counterOffset is that of the block counter in ChaCha20's state.
	counterOffset = 48
)

func listStreams() []streamFunc {
	if cpuid.CPU.Supports(cpuid.AVX512F) {
		return []streamFunc{fillStreamAVX512, fillSealedStream}
	}
	return []streamFunc{fillSealedStream}
}

// generateGroupsAVX512 fills the whole groups of output with the ChaCha20 blocks from the counter in state on. A group holds
// word 0 of each of its blocks, then word 1, and so on. It erases the registers.
//
//go:noescape
func generateGroupsAVX512(output []byte, state *[blockSize]byte)

// fillStreamAVX512 is a streamFunc that is about three times as fast as fillSealedStream, which also computes an unused tag.
func fillStreamAVX512(p []byte, kernel Source) error {
	state := new([blockSize]byte)
	defer clear(state[:])
	if err := kernel.Fill(state[copy(state[:], "expand 32-byte k"):counterOffset]); err != nil {
		return err
	}
	wholeLength, blockCount := len(p)/groupSize*groupSize, 0
	for part := range slices.Chunk(p[:wholeLength], maxCallSize) {
		generateGroupsAVX512(part, state)
		blockCount += len(part) / blockSize
		binary.LittleEndian.PutUint32(state[counterOffset:], uint32(blockCount))
	}
	if wholeLength < len(p) {
		var last [groupSize]byte
		defer clear(last[:])
		generateGroupsAVX512(last[:], state)
		copy(p[wholeLength:], last[:])
	}
	return nil
}
