package s3metadata

import (
	"encoding/xml"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// TaggingHeader has the tags of a new object, as a URL's query.
const TaggingHeader = "X-Amz-Tagging"

// Tagging is the document of S3's tagging calls.
type Tagging struct {
	XMLName xml.Name `xml:"Tagging"`
	TagSet  *TagSet
}

// TagSet lists tags.
type TagSet struct{ Tag []Tag }

// Tag is one element of a TagSet.
type Tag struct{ Key, Value string }

// NewTagSet lists tags in order of name.
func NewTagSet(tags coset.Tags) *TagSet {
	set := new(TagSet)
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		set.Tag = append(set.Tag, Tag{name, tags[name]})
	}
	return set
}

// ToTags returns valid tags, which are not nil. set is nil for a document without one.
func (set *TagSet) ToTags() (coset.Tags, error) {
	if set == nil {
		return nil, s3error.MalformedXML.Errorf("The document has no TagSet.")
	}
	tags := coset.Tags{}
	for _, tag := range set.Tag {
		tags[tag.Key] = tag.Value
	}
	if len(tags) < len(set.Tag) {
		return nil, s3error.InvalidTag.Errorf("Two tags have the same key.")
	}
	if err := tags.Validate(); err != nil {
		return nil, s3error.InvalidTag.Errorf("%v", err)
	}
	return tags, nil
}

// ParseTags returns the tags in TaggingHeader. They are empty without it, but not nil.
func ParseTags(header http.Header) (coset.Tags, error) {
	pairs, err := url.ParseQuery(header.Get(TaggingHeader))
	if err != nil || len(header[TaggingHeader]) > 1 {
		return nil, s3error.InvalidArgument.Errorf("x-amz-tagging must be one list of percent-encoded pairs, such as a=1&b=2.")
	}
	set := new(TagSet)
	for name, values := range pairs {
		for _, value := range values {
			set.Tag = append(set.Tag, Tag{name, value})
		}
	}
	return set.ToTags()
}

// FormatTags is the inverse of ParseTags.
func FormatTags(tags coset.Tags) string {
	pairs := url.Values{}
	for name, value := range tags {
		pairs.Set(name, value)
	}
	return pairs.Encode()
}
