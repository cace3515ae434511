package s3xml

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"reflect"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// encoding/xml skips unknown elements, attributes and misplaced text, lets the last of a repeated element win, and turns a carriage
// return into a line feed. Each of these would make a mutation act on something else than its document says. So a document may
// contain only what the type of its target has a field for.

// openElement is an element whose end checkElements has not reached.
type openElement struct {
	name string
	// valueType is that of the element's field, without pointers and slices. It is nil in a field with the option "any",
	// whose owner decides on the contents.
	valueType reflect.Type
	// childNames has the children that must not be repeated.
	childNames []string
	hasText    bool
}

// checkElements takes a well-formed document that was decoded into a value of rootType.
func checkElements(document []byte, rootType reflect.Type) error {
	decoder := xml.NewDecoder(bytes.NewReader(document))
	var path []openElement
	for {
		offset := decoder.InputOffset()
		token, _ := decoder.Token()
		switch token := token.(type) {
		case nil:
			return nil
		case xml.StartElement:
			child := openElement{name: token.Name.Local, valueType: getValueType(rootType)}
			if len(path) > 0 {
				var err error
				if child.valueType, err = path[len(path)-1].addChild(child.name); err != nil {
					return err
				}
			}
			if slices.ContainsFunc(token.Attr, isDataAttribute) {
				return s3error.MalformedXML.Errorf("The element %.80s has an attribute; expected only namespace declarations.", child.name)
			}
			path = append(path, child)
		case xml.CharData:
			if len(path) == 0 {
				continue
			}
			if err := path[len(path)-1].addText(token, document[offset:decoder.InputOffset()]); err != nil {
				return err
			}
		case xml.EndElement:
			ended := path[len(path)-1]
			path = path[:len(path)-1]
			if len(path) > 0 && path[len(path)-1].name == "Object" && !ended.hasText {
				return s3error.MalformedXML.Errorf("The element %s of an Object is empty.", ended.name)
			}
		}
	}
}

func isDataAttribute(attribute xml.Attr) bool {
	return attribute.Name.Space != "xmlns" && attribute.Name != xml.Name{Local: "xmlns"}
}

func getValueType(fieldType reflect.Type) reflect.Type {
	for fieldType.Kind() == reflect.Pointer || fieldType.Kind() == reflect.Slice {
		fieldType = fieldType.Elem()
	}
	return fieldType
}

func (e *openElement) isContainer() bool {
	return e.valueType != nil && e.valueType.Kind() == reflect.Struct
}

// addText takes text as the decoder returns it, and encoded as the document has it.
func (e *openElement) addText(text, encoded []byte) error {
	e.hasText = e.hasText || len(text) > 0
	if e.isContainer() && len(bytes.TrimSpace(text)) > 0 {
		return s3error.MalformedXML.Errorf("The element %.80s has text; expected only child elements.", e.name)
	}
	if (e.name == "Key" || e.name == "Prefix") && bytes.ContainsRune(encoded, '\r') {
		return s3error.MalformedXML.Errorf("A %s has a carriage return, which XML reads as a line feed. Write it as &#xD;, or use DeleteObject.", e.name)
	}
	return nil
}

// addChild returns the valueType of the child element name.
func (e *openElement) addChild(name string) (reflect.Type, error) {
	if e.valueType == nil {
		return nil, nil
	}
	fieldType, acceptsAny := e.findField(name)
	switch {
	case fieldType == nil && acceptsAny:
		return nil, nil
	case fieldType == nil || slices.Contains(e.childNames, name):
		return nil, s3error.MalformedXML.Errorf("The element %.80s is unknown or repeated in %.80s.", name, e.name)
	case fieldType.Kind() != reflect.Slice:
		e.childNames = append(e.childNames, name)
	}
	return getValueType(fieldType), nil
}

// findField returns the type of the field for the child element name, or nil, and whether a field takes the unknown children.
func (e *openElement) findField(name string) (fieldType reflect.Type, acceptsAny bool) {
	if !e.isContainer() {
		return nil, false
	}
	for field := range e.valueType.Fields() {
		tagName, option, _ := strings.Cut(field.Tag.Get("xml"), ",")
		switch {
		case option == "any":
			acceptsAny = true
		case field.Name == "XMLName" || strings.HasPrefix(option, "attr"):
		case cmp.Or(tagName, field.Name) == name:
			fieldType = field.Type
		}
	}
	return fieldType, acceptsAny
}
