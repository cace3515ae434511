package checksum

import (
	"hash"
	"io"
	"net/http"
	"sync"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	// pieceSize is the most bytes that one read of the source returns. A piece stays in the CPU cache until it is hashed.
	pieceSize = 128 << 10
	// pieceQueueLength is the number of pieces by which the source may be ahead of a hash goroutine.
	pieceQueueLength = 64
)

// Reader computes checksums of a stream. It returns io.EOF only if the stream had the declared
// length and every expected checksum, and otherwise an error.
//
// A large Read fills its buffer piece by piece, while one goroutine per slow algorithm hashes the
// pieces in place. So the stream moves at the speed of the slowest algorithm, without a copy.
type Reader struct {
	source         io.Reader
	declaredLength int64
	length         int64
	hashes         map[*Algorithm]hash.Hash
	expectations   []expectation
	err            error

	trailer           http.Header
	trailerAlgorithms []*Algorithm
}

type expectation struct {
	Value
	mismatchCode s3error.Code
}

// NewReader returns a Reader of source, which must have declaredLength bytes unless that is negative.
// Algorithms and expectations must be added before the first Read.
func NewReader(source io.Reader, declaredLength int64) *Reader {
	return &Reader{source: source, declaredLength: declaredLength, hashes: map[*Algorithm]hash.Hash{}}
}

// AddAlgorithm makes the reader compute a checksum. A nil algorithm is ignored.
func (r *Reader) AddAlgorithm(algorithm *Algorithm) {
	if algorithm != nil && r.hashes[algorithm] == nil {
		r.hashes[algorithm] = algorithm.newHash()
	}
}

func (r *Reader) expectValue(value Value, mismatchCode s3error.Code) {
	r.AddAlgorithm(value.Algorithm)
	r.expectations = append(r.expectations, expectation{value, mismatchCode})
}

// GetDeclaredLength returns the length that NewReader was given.
func (r *Reader) GetDeclaredLength() int64 { return r.declaredLength }

// GetValue returns the checksum of the bytes read so far, or the zero Value if algorithm was not added.
func (r *Reader) GetValue(algorithm *Algorithm) Value {
	if r.hashes[algorithm] == nil {
		return Value{}
	}
	return Value{algorithm, encodeDigest(r.hashes[algorithm].Sum(nil))}
}

// Read fills p unless the stream ends or fails. An error never comes together with data, because
// io.ReadFull would discard it.
func (r *Reader) Read(p []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	n, err := r.fillBuffer(p)
	r.length += int64(n)
	switch {
	case r.declaredLength >= 0 && r.length > r.declaredLength:
		r.err = s3error.InvalidRequest.Errorf("The body is longer than the declared %d bytes.", r.declaredLength)
	case err == io.EOF: //nolint:errorlint // an error that wraps io.EOF is a failure of the source
		r.err = r.verifyStream()
	default:
		r.err = err
	}
	if n > 0 {
		return n, nil
	}
	return 0, r.err
}

func (r *Reader) fillBuffer(p []byte) (n int, err error) {
	isLarge := len(p) > pieceSize && (r.declaredLength < 0 || r.declaredLength-r.length > pieceSize)
	var inlineHashes []hash.Hash
	var queues []chan []byte
	var workers sync.WaitGroup
	for algorithm, state := range r.hashes {
		if !isLarge || algorithm.IsCRC() {
			inlineHashes = append(inlineHashes, state)
			continue
		}
		queue := make(chan []byte, pieceQueueLength)
		queues = append(queues, queue)
		workers.Go(func() {
			for piece := range queue {
				state.Write(piece)
			}
		})
	}
	for n < len(p) && err == nil {
		var pieceLength int
		pieceLength, err = r.source.Read(p[n:min(len(p), n+pieceSize)])
		piece := p[n : n+pieceLength]
		n += pieceLength
		for _, queue := range queues {
			queue <- piece
		}
		for _, state := range inlineHashes {
			state.Write(piece)
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	workers.Wait()
	return n, err
}

// verifyStream returns io.EOF if the complete stream is as declared.
func (r *Reader) verifyStream() error {
	if r.length < r.declaredLength {
		return s3error.IncompleteBody.Errorf("The body has %d of the declared %d bytes.", r.length, r.declaredLength)
	}
	if err := r.expectTrailer(); err != nil {
		return err
	}
	for _, expected := range r.expectations {
		if r.GetValue(expected.Algorithm) != expected.Value {
			return expected.mismatchCode.Errorf("The %s checksum of the body differs from the one in the request.", expected.Algorithm.Name)
		}
	}
	return io.EOF
}
