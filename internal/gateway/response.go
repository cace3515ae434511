package gateway

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/httpserver"
)

const (
	xmlNamespace       = "http://s3.amazonaws.com/doc/2006-03-01/"
	versionIDHeader    = "x-amz-version-id"
	deleteMarkerHeader = "x-amz-delete-marker"
	storageClass       = "STANDARD"
	region             = "us-east-1"

	// writeTimeout is how long a client may leave a response unread. It is long because htslib
	// keeps a response open while its own output is blocked, and never retries.
	writeTimeout = 30 * time.Minute
)

// errClientGone marks a failure to write the response.
var errClientGone = errors.New("the client stopped reading the response")

// setHeader sets a response header with exactly the given spelling. Header.Set would send "Etag",
// which htslib does not recognize, and would capitalize the names of user metadata.
func (r *request) setHeader(name, value string) { r.writer.Header()[name] = []string{value} }

func (r *request) writeStatus(status int) {
	r.status = status
	r.writer.WriteHeader(status)
}

func (r *request) writeBody(data []byte) error {
	_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
	count, err := r.writer.Write(data)
	if r.sentBytes += int64(count); err != nil {
		return fmt.Errorf("%w: %w", errClientGone, err)
	}
	return nil
}

// writeResult sends document as the element rootName with the status 200.
func (r *request) writeResult(rootName string, document any) error {
	return r.writeXML(http.StatusOK, rootName, document, xml.Attr{Name: xml.Name{Local: "xmlns"}, Value: xmlNamespace})
}

func (r *request) writeXML(status int, rootName string, document any, attributes ...xml.Attr) error {
	body := bytes.NewBufferString(xml.Header)
	if err := xml.NewEncoder(body).EncodeElement(document, xml.StartElement{Name: xml.Name{Local: rootName}, Attr: attributes}); err != nil {
		return err
	}
	if r.isKeptAlive {
		r.status = status
		err := r.flushBodyText(body.String()[len(xml.Header):])
		httpserver.SetResetOnClose(r.getConnection(), err != nil)
		return err
	}
	if status >= http.StatusBadRequest && r.getProgram() == arrowProgram && r.Header.Get("Range") != "" {
		// Arrow receives the error into the range's uninitialized buffer, and parses that up to the first NUL byte.
		body.WriteByte(0)
	}
	r.setHeader("Content-Type", "application/xml")
	r.setHeader("Content-Length", strconv.Itoa(body.Len()))
	r.writeStatus(status)
	return r.writeBody(body.Bytes())
}

// setEncryptionHint tells SDKs not to compare the ETag with an MD5. No key management service is involved.
func (r *request) setEncryptionHint() { r.setHeader("x-amz-server-side-encryption", "aws:kms") }

// formatTime returns the XML form of a time. It has whole seconds, like Last-Modified.
func formatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05") + ".000Z" }

// setVersionID omits the null version's ID unless the request has named it, as S3 does in a bucket without versioning.
func (r *request) setVersionID(info coset.ObjectInfo) {
	if info.Versioned || info.DeleteMarker || r.version == coset.NullVersion {
		r.setHeader(versionIDHeader, s3id.FormatVersionID(info))
	}
}

func (r *request) setChecksumHeader(value checksum.Value) {
	if value.Algorithm != nil {
		r.setHeader(value.Algorithm.GetHeaderName(), value.Text)
	}
}
