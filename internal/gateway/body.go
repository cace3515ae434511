package gateway

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

const (
	// bodyTimeout is how long a request body may make no progress.
	bodyTimeout = time.Minute
	maxBodySize = 5 << 40
	// maxXMLSize holds 1,000 keys of the greatest length, or 10,000 parts with their checksums.
	maxXMLSize = 4 << 20
	// xmlExpansionFactor is the memory that decoding may need per byte of a document of many empty elements.
	xmlExpansionFactor = 16
)

// bodyReader applies bodyTimeout to a request body and converts its errors to S3's.
type bodyReader struct {
	body       io.Reader
	controller *http.ResponseController
}

func (r *request) newBodyReader() bodyReader {
	return bodyReader{r.Body, http.NewResponseController(r.writer)}
}

func (r bodyReader) Read(p []byte) (int, error) {
	_ = r.controller.SetReadDeadline(time.Now().Add(bodyTimeout))
	n, err := r.body.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return n, s3error.RequestTimeout.Errorf("The body made no progress for %v.", bodyTimeout)
	}
	// After the body, a deadline would also end net/http's wait for a disconnect, and cancel the request.
	if err == io.EOF {
		_ = r.controller.SetReadDeadline(time.Time{})
	}
	if err != nil && err != io.EOF {
		return n, s3error.IncompleteBody.Errorf("The body is shorter than declared, or its transfer encoding is malformed.")
	}
	return n, err
}

// openBody returns a reader that verifies the body's length, signatures and the checksums in
// checksumHeader, and the checksum algorithm that the client chose, if any.
func (r *request) openBody(checksumHeader http.Header) (*checksum.Reader, *checksum.Algorithm, error) {
	payload, err := r.verified.OpenPayload(r.Request, r.newBodyReader())
	if err != nil {
		return nil, nil, err
	}
	if payload.Length > maxBodySize {
		return nil, nil, s3error.EntityTooLarge.Errorf("The body has %d bytes; the limit is %d.", payload.Length, int64(maxBodySize))
	}
	reader := checksum.NewReader(payload, payload.Length)
	reader.ExpectPayloadSHA256(payload.SHA256)
	if err := reader.ExpectContentMD5(r.Header); err != nil {
		return nil, nil, err
	}
	algorithm, err := reader.ExpectHeaders(checksumHeader, payload.Trailer)
	return reader, algorithm, err
}

// openData is openBody for the contents of an object or part.
func (r *request) openData() (*checksum.Reader, *checksum.Algorithm, error) {
	if r.Header.Get("Content-Length") == "" && len(r.TransferEncoding) == 0 {
		return nil, nil, s3error.MissingContentLength.Errorf("The request needs Content-Length or a chunked transfer encoding.")
	}
	return r.openBody(r.Header)
}

// readDocument returns the verified body of a request that carries XML.
func (r *request) readDocument(checksumHeader http.Header) ([]byte, error) {
	reader, _, err := r.openBody(checksumHeader)
	if err != nil {
		return nil, err
	}
	length := reader.GetDeclaredLength()
	if length < 0 {
		length = maxXMLSize
	}
	if length <= maxXMLSize {
		if err := r.reserveMemory(length * xmlExpansionFactor); err != nil {
			return nil, err
		}
		document, err := io.ReadAll(io.LimitReader(reader, maxXMLSize+1))
		if err != nil || len(document) <= maxXMLSize {
			return document, err
		}
	}
	return nil, s3error.MaxMessageLengthExceeded.Errorf("The XML body is larger than %d bytes.", maxXMLSize)
}

// readXML parses the request's body into document.
func (r *request) readXML(document any) error {
	body, err := r.readDocument(r.Header)
	if err != nil {
		return err
	}
	return s3xml.Parse(body, document)
}
