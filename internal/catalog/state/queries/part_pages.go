package queries

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// selectVersionParts adds the parts of object that selection asks for to version.
func (v *View) selectVersionParts(version *catalog.Version, object *schema.ObjectRecord, selection catalog.PartSelection) {
	switch isKnown := selection.KnownVersion != nil && *selection.KnownVersion == version.ID; {
	case object.HasManifest && isKnown:
		version.Sources = new(catalog.VersionSources)
	case object.HasManifest:
		version.Sources = &catalog.VersionSources{Records: v.listVersionParts(object.PartList, 1, catalog.MaxLookupSourceCount), Hint: object.Hint}
	case object.PartList == 0 || isKnown:
	case selection.IsPartial && catalog.HasPages(version.Head.Descriptor, object.PartCount):
		version.Pages = v.ListPages(object.Head, selection.Range.GetStart(object.Size), selection.Range.Length)
	default:
		version.Parts = v.listVersionParts(object.PartList, 1, object.PartCount)
	}
}

// GetPartPages returns the requested pages. It returns none if the head is dead, or if isVisible rejects its bucket.
func (v *View) GetPartPages(request *catalog.PartPagesRequest, isVisible func(id segment.ID, bucket string) bool) []catalog.PartPage {
	if head := v.FindSegment(request.Head); head == nil || !isVisible(request.Head, head.Record.Descriptor.Bucket) {
		return []catalog.PartPage{}
	}
	return v.ListPages(request.Head, max(0, request.Range.Offset), request.Range.Length)
}

// ListPages returns the first page that ends after offset, which may be -1, and the later ones that start within length of it.
func (v *View) ListPages(head segment.ID, offset, length int64) []catalog.PartPage {
	pages := []catalog.PartPage{}
	for key, page := range ScanRecords[schema.PageRecord](v, schema.MakePageKey(head, offset+1, 0), schema.MakePrefixEnd(schema.MakePagePrefix(head))) {
		if len(pages) == catalog.MaxPageCount || len(pages) > 0 && page.Offset-offset >= length {
			break
		}
		pages = append(pages, catalog.PartPage{
			Index: int(schema.GetLastNumber(key)), Offset: page.Offset, Path: page.Path,
			Parts: v.listVersionParts(page.PartList, page.FirstNumber, catalog.PartsPerPage),
		})
	}
	return pages
}

// listVersionParts returns up to maxCount parts from firstNumber on.
func (v *View) listVersionParts(partList uint64, firstNumber, maxCount int) []catalog.SegmentRecord {
	parts := []catalog.SegmentRecord{}
	for _, part := range ScanAfter[schema.PartRecord](v, schema.TablePart, partList, uint64(firstNumber-1)) {
		if parts = append(parts, v.RequireSegment(part.ID).Record); len(parts) == maxCount {
			break
		}
	}
	return parts
}
