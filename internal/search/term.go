package search

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
)

// userMetadataPrefix is what S3 clients put before a name, and coset put does not.
const userMetadataPrefix = "x-amz-meta-"

// Term requires an entry with Name and, unless Value is nil, with that value.
type Term struct {
	Name  string
	Value *string
}

// ParseTerm parses NAME=VALUE or NAME.
func ParseTerm(text string) Term {
	if name, value, hasValue := strings.Cut(text, "="); hasValue {
		return Term{name, &value}
	}
	return Term{Name: text}
}

// termHasher replaces names and values by keyed hashes, so that an index holds neither. A query of 10 terms matches one of 10 million
// other objects by chance with a probability below 1e-9.
type termHasher struct {
	key []byte
	// isMetadata ignores the letter case of names, and userMetadataPrefix.
	isMetadata bool
}

func (h termHasher) hashTerm(term Term) uint64 {
	if h.isMetadata {
		term.Name = strings.TrimPrefix(strings.ToLower(term.Name), userMetadataPrefix)
	}
	input := append(binary.AppendUvarint(nil, uint64(len(term.Name))), term.Name...)
	if term.Value != nil {
		input = append(append(input, '='), *term.Value...)
	}
	mac := hmac.New(sha256.New, h.key)
	mac.Write(input)
	return binary.LittleEndian.Uint64(mac.Sum(nil))
}

func (h termHasher) hashTerms(terms []Term) (hashes []uint64) {
	for _, term := range terms {
		hashes = append(hashes, h.hashTerm(term))
	}
	return hashes
}

// hashEntries returns the hash of every term that entries satisfy.
func (h termHasher) hashEntries(entries map[string]string) termSet {
	set := termSet{IsKnown: true, Hashes: make([]uint64, 0, 2*len(entries))}
	for name, value := range entries {
		set.Hashes = append(set.Hashes, h.hashTerm(Term{Name: name}), h.hashTerm(Term{name, &value}))
	}
	return set
}

// termSet stands for the tags or the metadata of a version.
type termSet struct {
	// IsKnown is false until a query has needed them.
	IsKnown bool
	Hashes  []uint64
}

func (s termSet) containsAll(hashes []uint64) bool {
	return !slices.ContainsFunc(hashes, func(hash uint64) bool { return !slices.Contains(s.Hashes, hash) })
}
