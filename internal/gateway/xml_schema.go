package gateway

import (
	"bytes"
	"encoding/xml"
	"slices"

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
