// Package s3xml decodes the XML bodies of S3 requests strictly, and encodes the keys in responses without loss.
package s3xml

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// encoding/xml skips unknown elements, lets the last of a repeated one win, and turns a carriage return into a line feed.
// Each of these would make a mutation act on something else than its document says.

var (
	// childElementNames lists the permitted children of the elements whose decoder does not collect unknown ones.
	childElementNames = map[string][]string{
		"Delete":                         {"Object", "Quiet"},
		"Object":                         {"Key", "VersionId", "ETag", "Size", "LastModifiedTime"},
		"CompleteMultipartUpload":        {"Part"},
		"VersioningConfiguration":        {"Status", "MfaDelete"},
		"LifecycleConfiguration":         {"Rule"},
		"AbortIncompleteMultipartUpload": {"DaysAfterInitiation"},
		"CORSConfiguration":              {"CORSRule"},
		"CORSRule":                       {"ID", "AllowedOrigin", "AllowedMethod", "AllowedHeader", "ExposeHeader", "MaxAgeSeconds"},
		"CreateBucketConfiguration":      {"LocationConstraint", "Tags"},

		"Key": nil, "VersionId": nil, "ETag": nil, "Size": nil, "LastModifiedTime": nil, "Prefix": nil, "PartNumber": nil,
	}
	repeatableElementNames = []string{"Object", "Part", "Rule", "CORSRule", "AllowedOrigin", "AllowedMethod", "AllowedHeader", "ExposeHeader",
		"Tag", "Transition", "NoncurrentVersionTransition"}
)

// maxChildNameCount bounds the search for a repeated element.
const maxChildNameCount = 64

// openElement is an element whose end checkXMLElements has not reached.
type openElement struct {
	name       string
	childNames []string
	hasText    bool
}

// checkXMLElements takes a well-formed document.
func checkXMLElements(document []byte) error {
	decoder, path := xml.NewDecoder(bytes.NewReader(document)), []openElement{{}}
	for {
		offset, element := decoder.InputOffset(), &path[len(path)-1]
		token, _ := decoder.Token()
		switch token := token.(type) {
		case nil:
			return nil
		case xml.StartElement:
			if err := element.addChild(token.Name.Local); err != nil {
				return err
			}
			path = append(path, openElement{name: token.Name.Local})
		case xml.CharData:
			element.hasText = element.hasText || len(token) > 0
			if element.name == "Key" && bytes.ContainsRune(document[offset:decoder.InputOffset()], '\r') {
				return s3error.MalformedXML.Errorf("A Key has a carriage return, which XML reads as a line feed. Write it as &#xD;, or use DeleteObject.")
			}
		case xml.EndElement:
			if path = path[:len(path)-1]; path[len(path)-1].name == "Object" && !element.hasText {
				return s3error.MalformedXML.Errorf("The element %s of an Object is empty.", element.name)
			}
		}
	}
}

func (e *openElement) addChild(name string) error {
	permittedNames, isListed := childElementNames[e.name]
	if isListed && !slices.Contains(permittedNames, name) || slices.Contains(e.childNames, name) || len(e.childNames) == maxChildNameCount {
		return s3error.MalformedXML.Errorf("The element %.80s is unknown or repeated in %.80s.", name, e.name)
	}
	if !slices.Contains(repeatableElementNames, name) {
		e.childNames = append(e.childNames, name)
	}
	return nil
}

// Parse decodes document, which must be exactly one well-formed element, into target.
func Parse(document []byte, target any) error {
	// The decoder's own messages quote the input, which may hold checksums.
	malformed := s3error.MalformedXML.Errorf("The XML body is not well-formed, or does not match the schema of the operation.")
	decoder := xml.NewDecoder(bytes.NewReader(document))
	if decoder.Decode(target) != nil || len(bytes.TrimSpace(document[decoder.InputOffset():])) > 0 {
		return malformed
	}
	return checkXMLElements(document)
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
