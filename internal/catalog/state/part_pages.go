package state

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// pageRecord locates one catalog.PartPage. It exists as long as the head segment of its version.
type pageRecord struct {
	_           struct{} `cbor:",toarray"`
	PartList    uint64
	FirstNumber int
	Offset      int64
	Path        []catalog.PartHash
}

func makePagePrefix(head segment.ID) []byte { return append(makeKey(tablePage), head[:]...) }

// makePageKey orders pages by the end of their bytes. Pages of empty parts share that, so the index follows.
func makePageKey(head segment.ID, endOffset int64, index int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(makePagePrefix(head), uint64(endOffset)), uint64(index))
}

// storePages indexes the parts of a new version.
func (t *transaction) storePages(object *objectRecord, parts []catalog.PartSummary) {
	tree := catalog.NewPartTree(parts)
	for index, endOffset := range tree.Offsets[1:] {
		t.storeRecord(makePageKey(object.Head, endOffset, index), &pageRecord{
			PartList: object.PartList, FirstNumber: parts[index*catalog.PartsPerPage].Number, Offset: tree.Offsets[index], Path: tree.GetPath(index),
		})
	}
}

func (t *transaction) deletePages(head segment.ID) {
	prefix := makePagePrefix(head)
	for key := range scanRecords[pageRecord](&t.View, prefix, makePrefixEnd(prefix)) {
		t.deleteRecord(key)
	}
}

// selectVersionParts adds the parts of object that selection asks for to version.
func (v *View) selectVersionParts(version *catalog.Version, object *objectRecord, selection catalog.PartSelection) {
	switch {
	case object.PartList == 0 || selection.KnownVersion != nil && *selection.KnownVersion == version.ID:
	case selection.IsPartial && catalog.HasPages(version.Head.Descriptor, object.PartCount):
		version.Pages = v.listPages(object.Head, selection.Range.GetStart(object.Size), selection.Range.Length)
	default:
		version.Parts = v.listVersionParts(object.PartList, 1, object.PartCount)
	}
}

// GetPartPages returns the requested pages. It returns none if the head is dead, or if isVisible rejects its bucket.
func (v *View) GetPartPages(request *catalog.PartPagesRequest, isVisible func(bucket string) bool) []catalog.PartPage {
	if head := v.findSegment(request.Head); head == nil || !isVisible(head.Record.Descriptor.Bucket) {
		return []catalog.PartPage{}
	}
	return v.listPages(request.Head, max(0, request.Range.Offset), request.Range.Length)
}

// listPages returns the first page that ends after offset, which may be -1, and the later ones that start within length of it.
func (v *View) listPages(head segment.ID, offset, length int64) []catalog.PartPage {
	pages := []catalog.PartPage{}
	for key, page := range scanRecords[pageRecord](v, makePageKey(head, offset+1, 0), makePrefixEnd(makePagePrefix(head))) {
		if len(pages) == catalog.MaxPageCount || len(pages) > 0 && page.Offset-offset >= length {
			break
		}
		pages = append(pages, catalog.PartPage{
			Index: int(getLastNumber(key)), Offset: page.Offset, Path: page.Path,
			Parts: v.listVersionParts(page.PartList, page.FirstNumber, catalog.PartsPerPage),
		})
	}
	return pages
}

// listVersionParts returns up to maxCount parts from firstNumber on.
func (v *View) listVersionParts(partList uint64, firstNumber, maxCount int) []catalog.SegmentRecord {
	parts := make([]catalog.SegmentRecord, 0, maxCount)
	for _, part := range scanAfter[partRecord](v, tablePart, partList, uint64(firstNumber-1)) {
		if parts = append(parts, v.requireSegment(part.ID).Record); len(parts) == maxCount {
			break
		}
	}
	return parts
}
