package download

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/errcode"
)

// A head without a manifest seals only hashes of its parts, which the catalog lists. Each such part becomes one piece.

// setParts takes the parts or pages of the lookup that opens v.
func (v *Version) setParts(record *catalog.Version) error {
	isPaged := len(record.Pages) > 0 && len(record.Parts) == 0
	if v.hasPieces = v.partCount > 0; isPaged && !v.hasPieces || !isPaged && len(record.Parts) != v.partCount || v.hasPieces && v.size != 0 {
		return errcode.New(errcode.Corrupt, "the catalog returned %d parts and a head of %d bytes for a version of %d parts", len(record.Parts), v.size, v.partCount)
	}
	if isPaged {
		v.size = record.Size
		return v.addPartPages(record.Pages)
	}
	if !v.hasPieces {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.addPartsLocked(0, 0, record.Parts); err != nil {
		return err
	}
	v.size, v.partsHash = v.pages[0].getEnd(), catalog.HashParts(record.Parts...)
	return nil
}

func (v *Version) addPartsLocked(pageIndex int, offset int64, records []catalog.SegmentRecord) error {
	pieces := make([]manifest.Piece, len(records))
	for index := range records {
		pieces[index] = manifest.NewSegmentPiece(&records[index], offset)
		if _, err := v.addSourceLocked(&records[index], pieces[index].Source.ID); err != nil {
			return err
		}
		offset = pieces[index].GetFileEnd()
	}
	return v.addPageLocked(pageIndex, pieces)
}

// addPartPages stores those of pages that are new, if they belong to the tree of the earlier ones, which the trailer must seal.
func (v *Version) addPartPages(pages []catalog.PartPage) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, page := range pages {
		if _, isKnown := v.findPageIndexLocked(page.Index); isKnown || v.partsHash != nil {
			v.updatePlacementsLocked(page.Parts)
			continue
		}
		hash, err := page.ComputeTreeHash(v.partCount, v.size)
		if err != nil {
			return err
		}
		if len(v.pages) == 0 {
			v.partTreeHash = hash[:]
		} else if !slices.Equal(v.partTreeHash, hash[:]) {
			return errcode.New(errcode.Corrupt, "page %d of the catalog's list of parts contradicts the others", page.Index)
		}
		if err := v.addPartsLocked(page.Index, page.Offset, page.Parts); err != nil {
			return err
		}
	}
	return nil
}

// loadPartPages is loadPages with one request to the catalog.
func (v *Version) loadPartPages(ctx context.Context, offset, end int64) error {
	ctx, cancel := context.WithTimeoutCause(ctx, v.downloader.Timeout, transfer.ErrTimeout)
	defer cancel()
	request := catalog.PartPagesRequest{Head: v.head.id, Range: catalog.ByteRange{Offset: offset, Length: end - offset}}
	pages, err := v.downloader.catalog.GetPartPages(ctx, request)
	if err != nil {
		return err
	}
	if len(pages) == 0 {
		return errVersionExpired
	}
	if err := v.addPartPages(pages); err != nil {
		return err
	}
	if v.findMissingOffset(offset, offset+1) == offset {
		return errcode.New(errcode.Corrupt, "the catalog returned no page of parts for offset %d", offset)
	}
	return nil
}

// HasAllParts reports whether ListParts needs no further lookup.
func (v *Version) HasAllParts() bool { return v.partCount == 0 || v.partsHash != nil || v.hasManifest }

// listCatalogPieces returns the pieces of a version that was opened with all its parts, and otherwise none.
func (v *Version) listCatalogPieces() []manifest.Piece {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.partsHash == nil {
		return nil
	}
	return v.pages[0].pieces
}
