package checksum

import (
	"crypto/md5"
	"encoding/base64"
	"net/http"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// optionHeaderSuffixes are the x-amz-checksum-* headers that carry no checksum.
var optionHeaderSuffixes = []string{"algorithm", "type", "mode"}

// SDKAlgorithmHeader announces a checksum in a header or in the trailer.
const SDKAlgorithmHeader = "X-Amz-Sdk-Checksum-Algorithm"

// IsOfEmptyBody reports whether name is that of a checksum header, and text its value for no bytes.
func IsOfEmptyBody(name, text string) bool {
	suffix, isChecksum := strings.CutPrefix(strings.ToLower(name), HeaderPrefix)
	algorithm, err := ParseAlgorithm(suffix)
	return isChecksum && err == nil && text == encodeDigest(algorithm.newHash().Sum(nil))
}

// ParseHeaders returns the checksums in the x-amz-checksum-* headers, ordered by algorithm name.
// A checksum of an unknown algorithm is an error, because it cannot be verified.
func ParseHeaders(header http.Header) ([]Value, error) {
	var values []Value
	for name, texts := range header {
		suffix, ok := strings.CutPrefix(strings.ToLower(name), HeaderPrefix)
		if !ok || slices.Contains(optionHeaderSuffixes, suffix) {
			continue
		}
		algorithm, err := ParseAlgorithm(suffix)
		if err != nil {
			return nil, err
		}
		for _, text := range texts {
			values = append(values, Value{algorithm, text})
		}
	}
	slices.SortFunc(values, func(left, right Value) int { return strings.Compare(left.Algorithm.Name, right.Algorithm.Name) })
	return values, nil
}

// ExpectContentMD5 makes the reader verify the Content-MD5 header, if there is one.
func (r *Reader) ExpectContentMD5(header http.Header) error {
	for _, text := range header.Values("Content-Md5") {
		digest, err := base64.StdEncoding.DecodeString(text)
		if err != nil || len(digest) != md5.Size {
			return s3error.InvalidDigest.Errorf("Content-MD5 must be %d bytes in base64.", md5.Size)
		}
		r.expectValue(Value{MD5, encodeDigest(digest)}, s3error.BadDigest)
	}
	return nil
}

// ExpectPayloadSHA256 makes the reader verify the digest from x-amz-content-sha256, unless it is nil.
func (r *Reader) ExpectPayloadSHA256(digest []byte) {
	if digest != nil {
		r.expectValue(Value{SHA256, encodeDigest(digest)}, s3error.ContentSHA256Mismatch)
	}
}

// ExpectHeaders makes the reader verify the x-amz-checksum-* headers and the trailing headers that
// x-amz-trailer declares. trailer is nil if the body cannot have one, and is otherwise complete when
// the source returns io.EOF. The result is the algorithm that the client chose, or nil.
func (r *Reader) ExpectHeaders(header, trailer http.Header) (*Algorithm, error) {
	values, err := ParseHeaders(header)
	if err != nil {
		return nil, err
	}
	var chosen *Algorithm
	for _, value := range values {
		r.expectValue(value, s3error.BadDigest)
		chosen = value.Algorithm
	}
	r.trailer = trailer
	for name := range strings.FieldsFuncSeq(header.Get("X-Amz-Trailer"), func(c rune) bool { return c == ',' || c == ' ' }) {
		suffix, ok := strings.CutPrefix(strings.ToLower(name), HeaderPrefix)
		if !ok || trailer == nil {
			return nil, s3error.InvalidRequest.Errorf("x-amz-trailer must name a checksum, and needs an aws-chunked body with a trailer.")
		}
		if chosen, err = ParseAlgorithm(suffix); err != nil {
			return nil, err
		}
		r.AddAlgorithm(chosen)
		r.trailerAlgorithms = append(r.trailerAlgorithms, chosen)
	}
	if header.Get(SDKAlgorithmHeader) != "" && chosen == nil {
		return nil, s3error.InvalidRequest.Errorf("x-amz-sdk-checksum-algorithm is set, but no x-amz-checksum-* or x-amz-trailer header gives the checksum.")
	}
	return chosen, nil
}

// expectTrailer adds the expectations of the complete trailer, which must hold exactly the declared checksums.
func (r *Reader) expectTrailer() error {
	isComplete := len(r.trailer) == len(r.trailerAlgorithms)
	for _, algorithm := range r.trailerAlgorithms {
		texts := r.trailer.Values(algorithm.GetHeaderName())
		isComplete = isComplete && len(texts) > 0
		for _, text := range texts {
			r.expectValue(Value{algorithm, text}, s3error.BadDigest)
		}
	}
	if !isComplete {
		return s3error.MalformedTrailer.Errorf("The trailing headers differ from those that x-amz-trailer declares.")
	}
	return nil
}
