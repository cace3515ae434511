// Package s3metadata converts between S3's headers and the sealed metadata of an object.
package s3metadata

import (
	"encoding/xml"
	"mime"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
	"github.com/tinmoor/coset/internal/metadata"
)

// The gateway stores each entry of sealed metadata under the lower-case name of its header.
const (
	UserPrefix          = "x-amz-meta-"
	DefaultContentType  = "binary/octet-stream"
	ContentMD5Name      = metadata.ContentMD5Name
	RcloneMD5Name       = metadata.RcloneMD5Name
	S3cmdAttributeName  = metadata.S3cmdAttributeName
	fileAttributePrefix = metadata.FileAttributePrefix
	FileModeName        = metadata.ModeName
	// UploadEntryPrefix starts the names under which CreateMultipartUpload describes its request. S3 clients do not see them.
	UploadEntryPrefix = "coset-upload-"

	// maxMetadataSize bounds the names and values of user metadata and content headers together, in bytes.
	maxMetadataSize = 16 << 10
)

// ContentHeaderNames are the standard headers that are stored with an object.
var ContentHeaderNames = []string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}

// Parse returns the content headers and user metadata of a request.
func Parse(header http.Header) (coset.Metadata, error) {
	metadata := coset.Metadata{}
	size := 0
	for name, values := range header {
		name, value := strings.ToLower(name), strings.Join(values, ",")
		if name == "content-encoding" {
			value = removeChunkedEncoding(value)
		}
		if !strings.HasPrefix(name, UserPrefix) && (value == "" || !slices.Contains(ContentHeaderNames, name)) {
			continue
		}
		if !utf8.ValidString(value) || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, s3error.InvalidArgument.Errorf("Metadata must be UTF-8 and valid in an HTTP header.")
		}
		if strings.HasPrefix(name, UserPrefix) {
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

// EncodeValue encodes a value that is not printable ASCII by RFC 2047, as S3 does.
func EncodeValue(value string) string { return mime.BEncoding.Encode("UTF-8", value) }

// decodeMetadataValue is the inverse of EncodeValue. It keeps any other encoding, so that a client reads back what it sent.
func decodeMetadataValue(text string) string {
	if value, err := new(mime.WordDecoder).DecodeHeader(text); err == nil && EncodeValue(value) == text {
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

// SelectVisible returns the content headers and user metadata that S3 clients see, without a default content type.
// Entries that the Go library stored under other names appear as user metadata.
func SelectVisible(metadata coset.Metadata) coset.Metadata {
	visible := coset.Metadata{}
	for name, value := range metadata {
		switch name = strings.ToLower(name); {
		case IsHiddenName(name), name == "content-type" && value == DefaultContentType:
		case slices.Contains(ContentHeaderNames, name), name == "":
			visible[name] = value
		default:
			visible[UserPrefix+strings.TrimPrefix(name, UserPrefix)] = value
		}
	}
	return visible
}

// IsHiddenName reports whether an entry is neither a content header nor user metadata.
func IsHiddenName(name string) bool {
	return IsChecksumName(name) || strings.HasPrefix(name, fileAttributePrefix) || strings.HasPrefix(name, UploadEntryPrefix)
}

// IsChecksumName reports whether an entry is a checksum of the contents.
func IsChecksumName(name string) bool {
	return name == ContentMD5Name || strings.HasPrefix(name, checksum.HeaderPrefix)
}

// CollectChecksums returns metadata with the checksums that reader has computed for algorithms.
func CollectChecksums(reader *checksum.Reader, algorithms ...*checksum.Algorithm) coset.Metadata {
	metadata := coset.Metadata{}
	for _, algorithm := range algorithms {
		if algorithm != nil {
			metadata[algorithm.GetHeaderName()] = reader.GetValue(algorithm).Text
		}
	}
	return metadata
}

// FindChecksum returns the checksum in the metadata of an object, which has at most one.
func FindChecksum(metadata coset.Metadata) checksum.Value {
	for name, text := range metadata {
		if suffix, ok := strings.CutPrefix(name, checksum.HeaderPrefix); ok {
			if algorithm, err := checksum.ParseAlgorithm(suffix); err == nil {
				return checksum.Value{Algorithm: algorithm, Text: text}
			}
		}
	}
	return checksum.Value{}
}

// ChecksumElementPrefix starts the name of the XML element of a checksum.
const ChecksumElementPrefix = "Checksum"

// FormatPartChecksum returns the XML element of a checksum, or none for the zero Value.
func FormatPartChecksum(value checksum.Value) []s3xml.Element {
	if value.Algorithm == nil || value.Text == "" {
		return nil
	}
	return []s3xml.Element{{XMLName: xml.Name{Local: ChecksumElementPrefix + value.Algorithm.Name}, Text: value.Text}}
}

// FormatObjectChecksum is FormatPartChecksum followed by the checksum's type.
func FormatObjectChecksum(value checksum.Value) []s3xml.Element {
	if value.Algorithm == nil {
		return nil
	}
	return append(FormatPartChecksum(value), s3xml.Element{XMLName: xml.Name{Local: "ChecksumType"}, Text: value.GetType()})
}

// GetChecksum returns the checksum of algorithm in metadata, or the zero Value.
func GetChecksum(metadata coset.Metadata, algorithm *checksum.Algorithm) checksum.Value {
	if algorithm == nil || metadata[algorithm.GetHeaderName()] == "" {
		return checksum.Value{}
	}
	return checksum.Value{Algorithm: algorithm, Text: metadata[algorithm.GetHeaderName()]}
}
