package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

// The parts of a version are cut into pages, which are the leaves of a hash tree. The writer seals the tree's hash in
// the head's trailer, so a reader verifies one page without the others. With n pages, page i is node n + i, and node j
// is the parent of 2j and 2j+1.
const (
	// PartsPerPage is the number of parts in each page but the last.
	PartsPerPage = 16
	// MaxPageCount is the most pages in one response.
	MaxPageCount = 64
)

// PartHash is a node of the tree of pages.
type PartHash = [sha256.Size]byte

// PartPagesEndpoint returns pages of a version, also of a superseded one.
var PartPagesEndpoint = newEndpoint[PartPagesRequest, []PartPage](0x220, transport.Interactive)

// ByteRange is a range of a version's file bytes. In a lookup, a negative Offset counts from the end, and the range is cut to the
// version. It always covers at least one page.
type ByteRange struct {
	_              struct{} `cbor:",toarray"`
	Offset, Length int64
}

// GetStart returns the first byte of the range in a version of size bytes, or -1 if that is empty.
func (r ByteRange) GetStart(size int64) int64 {
	if r.Offset < 0 {
		return min(max(0, r.Offset+size), size-1)
	}
	return min(r.Offset, size-1)
}

// PartSelection limits the parts in the answer to a lookup. The zero value selects all of them.
type PartSelection struct {
	_ struct{} `cbor:",toarray"`
	// Range selects the pages that hold it, up to MaxPageCount, if the version has pages.
	Range ByteRange
	// IsPartial permits pages in place of all parts.
	IsPartial bool
	// KnownVersion names a version of which the caller has the parts that it needs. The answer for it has none.
	KnownVersion *Tag
}

// PartPagesRequest selects the pages that hold Range, up to MaxPageCount. Only a lookup, which is audited, discloses Head.
type PartPagesRequest struct {
	_     struct{} `cbor:",toarray"`
	Head  segment.ID
	Range ByteRange
}

// PartPage is the parts from position Index*PartsPerPage of a version on.
type PartPage struct {
	_     struct{} `cbor:",toarray"`
	Index int
	// Offset is the position of the first part's bytes in the file.
	Offset int64
	Parts  []SegmentRecord
	// Path holds the siblings from the page's leaf up to the root.
	Path []PartHash
}

// PartSummary is what the tree of pages covers of a part.
type PartSummary struct {
	ID         segment.ID
	Number     int
	DataLength int64
}

// SummarizeParts returns the summary of each of parts.
func SummarizeParts(parts []SegmentRecord) []PartSummary {
	summaries := make([]PartSummary, len(parts))
	for index, part := range parts {
		summaries[index] = PartSummary{part.Descriptor.ComputeID(), part.PartNumber, part.DataLength}
	}
	return summaries
}

// HasPages reports whether the version of head and partCount parts has a tree of pages. A head of format 1 seals only the whole list.
func HasPages(head segment.Descriptor, partCount int) bool {
	return head.IsSigned && partCount > PartsPerPage
}

// PartTree is the tree of all pages of a version.
type PartTree struct {
	// Offsets holds the offset of each page, and then the size of the file.
	Offsets []int64
	// Hash covers the root, the number of parts and the size.
	Hash  PartHash
	nodes []PartHash
}

// NewPartTree returns the tree of parts, which must not be empty.
func NewPartTree(parts []PartSummary) *PartTree {
	pageCount := countPages(len(parts))
	tree := &PartTree{Offsets: []int64{0}, nodes: make([]PartHash, pageCount, 2*pageCount)}
	for page := range slices.Chunk(parts, PartsPerPage) {
		offset := tree.Offsets[len(tree.Offsets)-1]
		tree.nodes = append(tree.nodes, hashPage(offset, page))
		for _, part := range page {
			offset += part.DataLength
		}
		tree.Offsets = append(tree.Offsets, offset)
	}
	for number := pageCount - 1; number >= 1; number-- {
		tree.nodes[number] = hashPagePair(tree.nodes[2*number], tree.nodes[2*number+1])
	}
	tree.Hash = hashPartTree(tree.nodes[1], len(parts), tree.Offsets[pageCount])
	return tree
}

// GetPath returns the Path of the page with the given index.
func (t *PartTree) GetPath(index int) (path []PartHash) {
	for number := len(t.nodes)/2 + index; number > 1; number /= 2 {
		path = append(path, t.nodes[number^1])
	}
	return path
}

// ComputeTreeHash returns the PartTree.Hash of a version of partCount parts and size bytes, if p is one of its pages.
func (p *PartPage) ComputeTreeHash(partCount int, size int64) (PartHash, error) {
	pageCount := countPages(partCount)
	number := pageCount + p.Index
	if p.Index < 0 || p.Index >= pageCount || len(p.Parts) != min(PartsPerPage, partCount-p.Index*PartsPerPage) ||
		len(p.Path) != bits.Len(uint(number))-1 {
		return PartHash{}, errcode.New(errcode.Corrupt, "the catalog returned page %d with %d parts and %d hashes for a version of %d parts",
			p.Index, len(p.Parts), len(p.Path), partCount)
	}
	node := hashPage(p.Offset, SummarizeParts(p.Parts))
	for _, sibling := range p.Path {
		if number%2 == 0 {
			node = hashPagePair(node, sibling)
		} else {
			node = hashPagePair(sibling, node)
		}
		number /= 2
	}
	return hashPartTree(node, partCount, size), nil
}

func countPages(partCount int) int { return (partCount + PartsPerPage - 1) / PartsPerPage }

func hashPage(offset int64, parts []PartSummary) PartHash {
	input := binary.LittleEndian.AppendUint64([]byte{0}, uint64(offset))
	for _, part := range parts {
		input = binary.LittleEndian.AppendUint64(append(input, part.ID[:]...), uint64(part.Number))
		input = binary.LittleEndian.AppendUint64(input, uint64(part.DataLength))
	}
	return sha256.Sum256(input)
}

func hashPagePair(left, right PartHash) PartHash {
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func hashPartTree(root PartHash, partCount int, size int64) PartHash {
	input := binary.LittleEndian.AppendUint64(append([]byte("coset part tree v1"), root[:]...), uint64(partCount))
	return sha256.Sum256(binary.LittleEndian.AppendUint64(input, uint64(size)))
}
