package signature

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	maxLineLength       = 1024
	maxTrailerLineCount = 16
)

var emptyDigest = hashText("")

// chunkReader decodes an aws-chunked body:
//
//	HEX_SIZE [;chunk-signature=SIGNATURE] CRLF DATA CRLF    once per chunk
//	0 [;chunk-signature=SIGNATURE] CRLF
//	NAME:VALUE CRLF                                         once per trailing header
//	[x-amz-trailer-signature:SIGNATURE CRLF]
//	CRLF
//
// Each signature covers the previous one, starting from the request's. No chunk is buffered, so a chunk may have any size.
type chunkReader struct {
	verified *Verified
	source   *bufio.Reader
	trailer  http.Header // nil if the body has no trailer
	digest   hash.Hash   // of the current chunk; nil if chunks are not signed

	previousSignature string
	chunkSignature    string
	remainingLength   int64 // of the current chunk
	err               error
}

func newChunkReader(verified *Verified, body io.Reader) *chunkReader {
	reader := &chunkReader{verified: verified, source: bufio.NewReaderSize(body, maxLineLength), previousSignature: verified.signature}
	if verified.payloadHash != unsignedChunksWithTrailer {
		reader.digest = sha256.New()
	}
	if verified.payloadHash != signedChunks {
		reader.trailer = http.Header{}
	}
	return reader
}

func (r *chunkReader) Read(p []byte) (int, error) {
	if r.err == nil && r.remainingLength == 0 {
		r.err = r.startChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	n, err := r.source.Read(p[:min(int64(len(p)), r.remainingLength)])
	r.remainingLength -= int64(n)
	if r.digest != nil {
		r.digest.Write(p[:n])
	}
	if err != nil {
		r.err = convertEOF(err)
	} else if r.remainingLength == 0 {
		r.err = r.finishChunk()
	}
	return n, r.err
}

// startChunk reads a chunk header. After the last chunk it reads the trailer and returns io.EOF.
func (r *chunkReader) startChunk() error {
	line, err := r.readLine()
	if err != nil {
		return convertEOF(err)
	}
	sizeText, signature, hasSignature := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil || hasSignature != (r.digest != nil) {
		return s3error.InvalidRequest.Errorf("A chunk header does not have the form that x-amz-content-sha256 declares.")
	}
	r.remainingLength, r.chunkSignature = int64(size), signature
	if size > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	if err := r.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (r *chunkReader) finishChunk() error {
	line, err := r.readLine()
	if err != nil {
		return convertEOF(err)
	}
	if line != "" {
		return s3error.InvalidRequest.Errorf("A chunk is longer than its header declares.")
	}
	return r.verifyChunk()
}

func (r *chunkReader) verifyChunk() error {
	if r.digest == nil {
		return nil
	}
	chunkDigest := hex.EncodeToString(r.digest.Sum(nil))
	if !r.verified.matchesSignature(r.chunkSignature, algorithm+"-PAYLOAD", r.previousSignature, emptyDigest, chunkDigest) {
		return s3error.SignatureDoesNotMatch.Errorf("The signature of a chunk does not match.")
	}
	r.previousSignature = r.chunkSignature
	r.digest.Reset()
	return nil
}

// readTrailer reads to the end of the body. It skips empty lines, which minio-go sends after the checksum.
func (r *chunkReader) readTrailer() error {
	var signedText, signature string
	for range maxTrailerLineCount {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) {
			return r.verifyTrailer(signedText, signature)
		} else if err != nil {
			return err
		} else if line == "" {
			continue
		}
		name, value, ok := strings.Cut(line, ":")
		if !ok || r.trailer == nil {
			return s3error.MalformedTrailer.Errorf("The body has unexpected bytes after its last chunk.")
		}
		name, value = strings.ToLower(name), strings.Trim(value, " \t")
		if name == "x-amz-trailer-signature" {
			signature = value
		} else {
			r.trailer.Add(name, value)
			signedText += name + ":" + value + "\n"
		}
	}
	return s3error.MalformedTrailer.Errorf("The trailer has %d lines or more.", maxTrailerLineCount)
}

func (r *chunkReader) verifyTrailer(signedText, signature string) error {
	if r.verified.payloadHash == signedChunksWithTrailer &&
		!r.verified.matchesSignature(signature, algorithm+"-TRAILER", r.previousSignature, hashText(signedText)) {
		return s3error.SignatureDoesNotMatch.Errorf("The signature of the trailer does not match.")
	}
	return nil
}

// readLine returns the next line without its terminator. It returns io.EOF only between lines.
func (r *chunkReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return "", s3error.InvalidRequest.Errorf("A line of the aws-chunked framing is longer than %d bytes.", maxLineLength)
	case err != nil && len(line) > 0:
		return "", convertEOF(err)
	case err != nil:
		return "", err
	default:
		return strings.TrimSuffix(string(line[:len(line)-1]), "\r"), nil
	}
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return s3error.IncompleteBody.Errorf("The aws-chunked body is truncated.")
	}
	return err
}
