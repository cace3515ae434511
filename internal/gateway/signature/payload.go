package signature

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// The values of x-amz-content-sha256 that are not a digest.
const (
	unsignedPayload           = "UNSIGNED-PAYLOAD"
	signedChunks              = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksWithTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	unsignedChunksWithTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// Payload is a request body without its aws-chunked framing.
//
// Reader returns the bytes of a chunk before it has checked the chunk's signature. The bytes are
// authentic only once it has returned io.EOF, and the caller has compared Length and SHA256.
type Payload struct {
	io.Reader
	// Length is the declared size in bytes, or -1 if the request declares none.
	Length int64
	// SHA256 is the declared digest, or nil.
	SHA256 []byte
	// Trailer holds the trailing headers once Reader has returned io.EOF. It is nil if the body cannot have any.
	Trailer http.Header
}

// OpenPayload returns the payload of body, which is the body of the verified request. It reads nothing.
func (v *Verified) OpenPayload(request *http.Request, body io.Reader) (Payload, error) {
	switch v.payloadHash {
	case signedChunks, signedChunksWithTrailer, unsignedChunksWithTrailer:
		return v.openChunkedPayload(request.Header, body)
	}
	isChunked := request.ContentLength != 0 && strings.Contains(request.Header.Get("Content-Encoding"), "aws-chunked")
	if isChunked || request.Header.Get("X-Amz-Decoded-Content-Length") != "" {
		return Payload{}, s3error.InvalidRequest.Errorf("An aws-chunked body needs a STREAMING value in x-amz-content-sha256.")
	}
	payload := Payload{Reader: body, Length: request.ContentLength}
	if v.payloadHash != unsignedPayload {
		digest, err := hex.DecodeString(v.payloadHash)
		if err != nil || len(digest) != sha256.Size {
			return Payload{}, s3error.InvalidArgument.Errorf("x-amz-content-sha256 must be a SHA-256 digest, %s, %s, %s or %s.",
				unsignedPayload, signedChunks, signedChunksWithTrailer, unsignedChunksWithTrailer)
		}
		payload.SHA256 = digest
	}
	return payload, nil
}

func (v *Verified) openChunkedPayload(header http.Header, body io.Reader) (Payload, error) {
	length, err := strconv.ParseUint(header.Get("X-Amz-Decoded-Content-Length"), 10, 63)
	if err != nil {
		return Payload{}, s3error.MissingContentLength.Errorf("An aws-chunked body needs a number in x-amz-decoded-content-length.")
	}
	reader := newChunkReader(v, body)
	return Payload{Reader: reader, Length: int64(length), Trailer: reader.trailer}, nil
}
