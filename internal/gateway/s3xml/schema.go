// Package s3xml decodes the XML bodies of S3 requests strictly, and encodes the keys in responses without loss.
package s3xml

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"reflect"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// Parse decodes document, which must be exactly one well-formed element, into target. It refuses whatever target has no field for.
func Parse(document []byte, target any) error {
	// The decoder's own messages quote the input, which may hold checksums.
	malformed := s3error.MalformedXML.Errorf("The XML body is not well-formed, or does not match the schema of the operation.")
	decoder := xml.NewDecoder(bytes.NewReader(document))
	if decoder.Decode(target) != nil || len(bytes.TrimSpace(document[decoder.InputOffset():])) > 0 {
		return malformed
	}
	return checkElements(document, reflect.TypeOf(target))
}

// Text is user text in a response. encoding/xml would replace the characters that XML 1.0 lacks,
// and so name another key; like S3, Text sends them as character references.
type Text string

// MarshalXML implements xml.Marshaler.
func (text Text) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for _, character := range text {
		switch {
		case character == '&':
			escaped.WriteString("&amp;")
		case character == '<':
			escaped.WriteString("&lt;")
		case character == '>':
			escaped.WriteString("&gt;")
		case character < ' ' || character == 0xFFFE || character == 0xFFFF:
			fmt.Fprintf(&escaped, "&#x%X;", character)
		default:
			escaped.WriteRune(character)
		}
	}
	return encoder.EncodeElement(struct {
		Content string `xml:",innerxml"`
	}{escaped.String()}, start)
}

// Element is an element whose name is not fixed, such as ChecksumCRC32.
type Element struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}
