package bench

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/tinmoor/coset/internal/buffer"
)

const (
	wordSize = 8
	// wordStep is 2^64 divided by the golden ratio, rounded to an odd number.
	wordStep       = 0x9e3779b97f4a7c15
	mixMultiplier  = 0xd6e8feb86659fd93
	comparisonSize = 16 << 10
)

// ErrMismatch matches a read that returned wrong bytes, a wrong length, a superseded version or no object.
var ErrMismatch = errors.New("wrong answer")

// Content is an incompressible byte sequence that is computed on demand.
type Content struct {
	Seed uint64
	Size int64
}

// mixBits is a permutation of the 64-bit words.
func mixBits(word uint64) uint64 {
	word = (word ^ word>>32) * mixMultiplier
	return word ^ word>>29
}

// NewReader returns a reader of the whole content.
func (c Content) NewReader() *io.SectionReader { return io.NewSectionReader(c, 0, c.Size) }

// ReadAt implements io.ReaderAt.
func (c Content) ReadAt(data []byte, offset int64) (int, error) {
	size := int(min(int64(len(data)), max(c.Size-offset, 0)))
	c.fillBytes(data[:size], offset)
	if size < len(data) {
		return size, io.EOF
	}
	return size, nil
}

func (c Content) fillBytes(data []byte, offset int64) {
	state := c.Seed + uint64(offset/wordSize)*wordStep
	var word [wordSize]byte
	binary.LittleEndian.PutUint64(word[:], mixBits(state))
	data = data[copy(data, word[offset%wordSize:]):]
	for state += wordStep; len(data) >= wordSize; state += wordStep {
		binary.LittleEndian.PutUint64(data, mixBits(state))
		data = data[wordSize:]
	}
	binary.LittleEndian.PutUint64(word[:], mixBits(state))
	copy(data, word[:])
}

// CheckRange returns ErrMismatch unless data is the content at offset.
func (c Content) CheckRange(data []byte, offset int64) error {
	if offset+int64(len(data)) > c.Size {
		return fmt.Errorf("%w: more than the expected %d bytes", ErrMismatch, c.Size)
	}
	expected := buffer.GetPlaintext(min(len(data), comparisonSize))
	defer expected.Release()
	for len(data) > 0 {
		size := min(len(data), comparisonSize)
		c.fillBytes(expected.Bytes[:size], offset)
		if !bytes.Equal(data[:size], expected.Bytes[:size]) {
			return fmt.Errorf("%w: the %d bytes at offset %d differ", ErrMismatch, size, offset)
		}
		data, offset = data[size:], offset+int64(size)
	}
	return nil
}

// CheckReader returns ErrMismatch unless reader yields exactly the content from offset to its end.
func (c Content) CheckReader(reader io.Reader, offset int64) error {
	scratch := buffer.GetPlaintext(int(min(c.Size-offset+1, 256<<10)))
	defer scratch.Release()
	size, err := io.CopyBuffer(&contentChecker{c, offset}, reader, scratch.Bytes)
	if err == nil && offset+size != c.Size {
		return fmt.Errorf("%w: %d bytes; expected %d", ErrMismatch, offset+size, c.Size)
	}
	return err
}

type contentChecker struct {
	content Content
	offset  int64
}

func (c *contentChecker) Write(data []byte) (int, error) {
	if err := c.content.CheckRange(data, c.offset); err != nil {
		return 0, err
	}
	c.offset += int64(len(data))
	return len(data), nil
}
