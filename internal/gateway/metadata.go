package gateway

import (
	"encoding/xml"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/metadata"
)

// The gateway stores each entry of sealed metadata under the lower-case name of its header.
const (
	userMetadataPrefix  = "x-amz-meta-"
	defaultContentType  = "binary/octet-stream"
	contentMD5Name      = metadata.ContentMD5Name
	rcloneMD5Name       = userMetadataPrefix + "md5chksum"
	s3cmdAttributeName  = userMetadataPrefix + "s3cmd-attrs"
	fileAttributePrefix = metadata.FileAttributePrefix
	fileModeName        = metadata.ModeName
	// uploadEntryPrefix starts the names under which CreateMultipartUpload describes its request. S3 clients do not see them.
	uploadEntryPrefix = "coset-upload-"

	// maxMetadataSize bounds the names and values of user metadata and content headers together, in bytes.
	maxMetadataSize = 16 << 10
)

// contentHeaderNames are the standard headers that are stored with an object.
var contentHeaderNames = []string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}

// parseMetadata returns the content headers and user metadata of a request.
func parseMetadata(header http.Header) (coset.Metadata, error) {
	metadata := coset.Metadata{}
	size := 0
	for name, values := range header {
		name, value := strings.ToLower(name), strings.Join(values, ",")
		if name == "content-encoding" {
			value = removeChunkedEncoding(value)
		}
		if !strings.HasPrefix(name, userMetadataPrefix) && (value == "" || !slices.Contains(contentHeaderNames, name)) {
			continue
		}
		if !utf8.ValidString(value) || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, s3error.InvalidArgument.Errorf("Metadata must be UTF-8 and valid in an HTTP header.")
		}
		if strings.HasPrefix(name, userMetadataPrefix) {
			value = decodeMetadataValue(value)
		}
		metadata[name] = value
		size += len(name) + len(value)
	}
	if size > maxMetadataSize {
		return nil, s3error.MetadataTooLarge.Errorf("The metadata has %d bytes; the limit is %d.", size, maxMetadataSize)
	}
	return metadata, nil
}

// encodeMetadataValue encodes a value that is not printable ASCII by RFC 2047, as S3 does.
func encodeMetadataValue(value string) string { return mime.BEncoding.Encode("UTF-8", value) }

// decodeMetadataValue is the inverse of encodeMetadataValue. It keeps any other encoding, so that a client reads back what it sent.
func decodeMetadataValue(text string) string {
	if value, err := new(mime.WordDecoder).DecodeHeader(text); err == nil && encodeMetadataValue(value) == text {
		return value
	}
	return text
}

// removeChunkedEncoding removes aws-chunked, which describes the request and not the object, from a Content-Encoding.
func removeChunkedEncoding(value string) string {
	encodings := slices.DeleteFunc(strings.Split(value, ","), func(encoding string) bool {
		return strings.TrimSpace(encoding) == "aws-chunked"
	})
	return strings.TrimSpace(strings.Join(encodings, ","))
}

// selectVisibleMetadata returns the content headers and user metadata that S3 clients see, without a default content type.
// Entries that the Go library stored under other names appear as user metadata.
func selectVisibleMetadata(metadata coset.Metadata) coset.Metadata {
	visible := coset.Metadata{}
	for name, value := range metadata {
		switch name = strings.ToLower(name); {
		case isHiddenName(name), name == "content-type" && value == defaultContentType:
		case slices.Contains(contentHeaderNames, name), name == "":
			visible[name] = value
		default:
			visible[userMetadataPrefix+strings.TrimPrefix(name, userMetadataPrefix)] = value
		}
	}
	return visible
}

// setMetadataHeaders returns the content headers and user metadata of an object to the client.
func (r *request) setMetadataHeaders(metadata coset.Metadata) {
	r.setHeader("Content-Type", defaultContentType)
	// A browser would serve ranges of an old version from its cache. S3 tools would store this header with a copy.
	if strings.HasPrefix(r.UserAgent(), "Mozilla/") || r.Header.Get("X-Amz-Signature") != "" {
		r.setHeader("Cache-Control", "no-store")
	}
	missingCount := 0
	visible := selectVisibleMetadata(metadata)
	r.replaceClientMD5(visible, findMD5(metadata))
	for name, value := range visible {
		switch {
		case slices.Contains(contentHeaderNames, name):
			r.setHeader(http.CanonicalHeaderKey(name), value)
		case httpguts.ValidHeaderFieldName(name):
			r.setHeader(name, encodeMetadataValue(value))
		default:
			missingCount++
			r.setHeader("x-amz-missing-meta", strconv.Itoa(missingCount))
		}
	}
	for _, name := range contentHeaderNames {
		if value := r.query.Get("response-" + name); value != "" {
			r.setHeader(http.CanonicalHeaderKey(name), value)
		}
	}
}

// isHiddenName reports whether an entry is neither a content header nor user metadata.
func isHiddenName(name string) bool {
	return isChecksumName(name) || strings.HasPrefix(name, fileAttributePrefix) || strings.HasPrefix(name, uploadEntryPrefix)
}

func isChecksumName(name string) bool {
	return name == contentMD5Name || strings.HasPrefix(name, checksum.HeaderPrefix)
}

// collectChecksums returns metadata with the checksums that reader has computed for algorithms.
func collectChecksums(reader *checksum.Reader, algorithms ...*checksum.Algorithm) coset.Metadata {
	metadata := coset.Metadata{}
	for _, algorithm := range algorithms {
		if algorithm != nil {
			metadata[algorithm.GetHeaderName()] = reader.GetValue(algorithm).Text
		}
	}
	return metadata
}

// findChecksum returns the checksum in the metadata of an object, which has at most one.
func findChecksum(metadata coset.Metadata) checksum.Value {
	for name, text := range metadata {
		if suffix, ok := strings.CutPrefix(name, checksum.HeaderPrefix); ok {
			if algorithm, err := checksum.ParseAlgorithm(suffix); err == nil {
				return checksum.Value{Algorithm: algorithm, Text: text}
			}
		}
	}
	return checksum.Value{}
}

func (r *request) setChecksumHeader(value checksum.Value) {
	if value.Algorithm != nil {
		r.setHeader(value.Algorithm.GetHeaderName(), value.Text)
	}
}

// xmlElement is an element whose name is not fixed, such as ChecksumCRC32.
type xmlElement struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

const checksumElementPrefix = "Checksum"

// formatPartChecksum returns the XML element of a checksum, or none for the zero Value.
func formatPartChecksum(value checksum.Value) []xmlElement {
	if value.Algorithm == nil || value.Text == "" {
		return nil
	}
	return []xmlElement{{xml.Name{Local: checksumElementPrefix + value.Algorithm.Name}, value.Text}}
}

// formatObjectChecksum is formatPartChecksum followed by the checksum's type.
func formatObjectChecksum(value checksum.Value) []xmlElement {
	if value.Algorithm == nil {
		return nil
	}
	return append(formatPartChecksum(value), xmlElement{xml.Name{Local: "ChecksumType"}, value.GetType()})
}
