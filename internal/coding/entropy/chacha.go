package entropy

import (
	"fmt"
	"reflect"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// maxDrawSize is the most bytes that one key generates.
	maxDrawSize = 1 << 20
	// minDrawSize is the length below which the kernel's own output is cheaper than setting up a key.
	minDrawSize = 256
)

// zeros is the plaintext and the nonce of every draw. It is never written, so the kernel backs it with one page, which stays in the cache.
var zeros [maxDrawSize]byte

// chachaSource is the ChaCha20 key stream under a new key from the kernel for every draw. The kernel's
// generator is ChaCha20 too, so this adds no assumption to it. The health tests run on the kernel's output.
type chachaSource struct {
	kernel     Source
	fillStream streamFunc
}

// streamFunc fills p, of minDrawSize to maxDrawSize bytes, with a key stream under a new key from kernel.
// listStreams returns those that the CPU supports, fastest first.
type streamFunc func(p []byte, kernel Source) error

func (s chachaSource) Fill(p []byte) error {
	for draw := range slices.Chunk(p, maxDrawSize) {
		if err := s.fillDraw(draw); err != nil {
			clear(p)
			return err
		}
	}
	return nil
}

func (s chachaSource) fillDraw(p []byte) error {
	if len(p) < minDrawSize {
		return s.kernel.Fill(p)
	}
	return s.fillStream(p, s.kernel)
}

// fillSealedStream seals zeros, because x/crypto vectorizes ChaCha20 on amd64 only inside its AEAD. The tag is a
// function of the key stream, so bytes from the kernel replace it.
func fillSealedStream(p []byte, kernel Source) error {
	fromKernel := make([]byte, chacha20poly1305.KeySize+chacha20poly1305.Overhead)
	defer clear(fromKernel)
	if err := kernel.Fill(fromKernel); err != nil {
		return err
	}
	cipher, err := chacha20poly1305.New(fromKernel[:chacha20poly1305.KeySize])
	if err != nil {
		return fmt.Errorf("create the ChaCha20 generator: %w", err)
	}
	// The cipher holds a copy of the key, and has no method that erases it.
	defer reflect.ValueOf(cipher).Elem().SetZero()
	stream := p[:len(p)-chacha20poly1305.Overhead]
	cipher.Seal(stream[:0], zeros[:chacha20poly1305.NonceSize], zeros[:len(stream)], nil)
	copy(p[len(stream):], fromKernel[chacha20poly1305.KeySize:])
	return nil
}

// discardedLength covers the first sample of a read, which healthMonitor keeps in memory.
const discardedLength = sampleSize + 8

// prefixDiscardingSource discards the start of each read of a testedSource, so that no part of a key outlives its use.
type prefixDiscardingSource struct{ tested *testedSource }

func (s prefixDiscardingSource) Fill(p []byte) error {
	output := make([]byte, discardedLength+len(p))
	defer clear(output)
	err := s.tested.Fill(output)
	copy(p, output[discardedLength:])
	return err
}
