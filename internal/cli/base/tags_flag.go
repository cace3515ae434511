package base

import (
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

// TagsFlag is a flag value that takes one literal NAME=VALUE each time.
type TagsFlag coset.Tags

func (f *TagsFlag) String() string { return "" }

func (f *TagsFlag) Type() string { return "pair" }

func (f *TagsFlag) Set(text string) error {
	name, value, isPair := strings.Cut(text, "=")
	if _, isRepeated := (*f)[name]; !isPair || isRepeated {
		return errcode.New(errcode.Invalid, "the tag %.80q is not NAME=VALUE, or repeats a name", text)
	}
	if *f == nil {
		*f = TagsFlag{}
	}
	(*f)[name] = value
	return coset.Tags(*f).Validate()
}
