package checksum

import (
	"cmp"
	"hash"
	"io"
	"net/http"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// Reader computes checksums of a stream. It returns io.EOF only if the stream had the declared
// length and every expected checksum, and otherwise an error.
type Reader struct {
	source         io.Reader
	declaredLength int64
	length         int64
	hashes         map[*Algorithm]hash.Hash
	expectations   []expectation
	// externalHashes are written by the consumer of the stream.
	externalHashes map[*Algorithm]hash.Hash
	err            error

	isConcurrent, isStarted bool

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
	if algorithm == nil || r.hashes[algorithm] != nil {
		return
	}
	r.hashes[algorithm] = algorithm.newHash()
}

// MarkConcurrent says that the client sends other streams beside this one. They then provide the overlap for which a short stream
// would copy its bytes to a background hash. It must precede the first Read.
func (r *Reader) MarkConcurrent() { r.isConcurrent = true }

func (r *Reader) startBackgroundHashes() {
	if r.declaredLength >= 0 && (r.declaredLength < minBackgroundLength || r.isConcurrent && r.declaredLength <= maxConcurrentInlineLength) {
		return
	}
	for algorithm, state := range r.hashes {
		// A CRC is about as fast as the copy.
		if !algorithm.IsCRC() {
			r.hashes[algorithm] = newBackgroundHash(state)
		}
	}
}

// AddExternalAlgorithm is AddAlgorithm for a consumer that hashes its own buffers. It must write the stream to the result before
// GetValue. The result is nil if the reader computes that checksum itself.
func (r *Reader) AddExternalAlgorithm(algorithm *Algorithm) io.Writer {
	if r.hashes[algorithm] != nil {
		return nil
	}
	r.externalHashes = map[*Algorithm]hash.Hash{algorithm: algorithm.newHash()}
	return r.externalHashes[algorithm]
}

func (r *Reader) expectValue(value Value, mismatchCode s3error.Code) {
	r.AddAlgorithm(value.Algorithm)
	r.expectations = append(r.expectations, expectation{value, mismatchCode})
}

// GetDeclaredLength returns the length that NewReader was given.
func (r *Reader) GetDeclaredLength() int64 { return r.declaredLength }

// GetValue returns the checksum of the bytes read so far, or the zero Value if algorithm was not added.
func (r *Reader) GetValue(algorithm *Algorithm) Value {
	state := cmp.Or(r.hashes[algorithm], r.externalHashes[algorithm])
	if state == nil {
		return Value{}
	}
	return Value{algorithm, encodeDigest(state.Sum(nil))}
}

// Read implements io.Reader. An error never comes together with data, because io.ReadFull would discard it.
func (r *Reader) Read(p []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	if !r.isStarted {
		r.isStarted = true
		r.startBackgroundHashes()
	}
	n, err := r.source.Read(p)
	for _, state := range r.hashes {
		state.Write(p[:n])
	}
	r.length += int64(n)
	switch {
	case r.declaredLength >= 0 && r.length > r.declaredLength:
		r.err = s3error.InvalidRequest.Errorf("The body is longer than the declared %d bytes.", r.declaredLength)
	case err == io.EOF: // an error that wraps io.EOF is a failure of the source
		r.err = r.verifyStream()
	default:
		r.err = err
	}
	if n > 0 {
		return n, nil
	}
	return 0, r.err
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
