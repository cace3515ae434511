package download

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// partRun is consecutive parts of a version: one page, or all its parts. Version.mutex guards the placements of
// records, and segments.
type partRun struct {
	// firstPosition is that of records[0] in the version, and offset that of its bytes.
	firstPosition int
	offset        int64
	records       []catalog.SegmentRecord
	codes         []*mrlrc.Code
	endOffsets    []int64
	// segments holds those of records that have been read.
	segments []*openSegment
}

func (v *Version) newPartRun(firstPosition int, offset int64, records []catalog.SegmentRecord) (*partRun, error) {
	run := &partRun{firstPosition: firstPosition, offset: offset, records: slices.Clone(records), segments: make([]*openSegment, len(records))}
	for index := range records {
		code, err := v.downloader.checkRecord(&records[index], v.head.record.Descriptor.Bucket)
		if err != nil {
			return nil, err
		}
		offset += records[index].DataLength
		run.codes, run.endOffsets = append(run.codes, code), append(run.endOffsets, offset)
	}
	return run, nil
}

func (r *partRun) getEnd() int64 { return r.endOffsets[len(r.endOffsets)-1] }

// addPages stores those of pages that are new, if they belong to the tree of the earlier ones, which the trailer must seal.
func (v *Version) addPages(pages []catalog.PartPage) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, page := range pages {
		if page.Index >= 0 && page.Index < v.partCount && v.updatePlacementsLocked(page.Index*catalog.PartsPerPage, page.Parts) {
			continue
		}
		hash, err := page.ComputeTreeHash(v.partCount, v.size)
		if err != nil {
			return err
		}
		if len(v.runs) == 0 {
			v.partTreeHash = hash[:]
		} else if !slices.Equal(v.partTreeHash, hash[:]) {
			return errcode.New(errcode.Corrupt, "page %d of the catalog's list of parts contradicts the others", page.Index)
		}
		run, err := v.newPartRun(page.Index*catalog.PartsPerPage, page.Offset, page.Parts)
		if err != nil {
			return err
		}
		v.runs = slices.Insert(v.runs, v.countRunsUpToLocked(run.firstPosition), run)
		v.knownPartCount += len(run.records)
	}
	return nil
}

func (v *Version) countRunsUpToLocked(position int) int {
	return sort.Search(len(v.runs), func(index int) bool { return v.runs[index].firstPosition > position })
}

// updatePlacementsLocked takes the placements of the parts from position on, and reports whether the version has them.
// A placement is not trusted, so the records need no verification.
func (v *Version) updatePlacementsLocked(position int, records []catalog.SegmentRecord) bool {
	runCount := v.countRunsUpToLocked(position)
	if runCount == 0 {
		return false
	}
	run := v.runs[runCount-1]
	first := position - run.firstPosition
	if first >= len(run.records) || first+len(records) > len(run.records) {
		return false
	}
	for index, record := range records {
		run.records[first+index].Placement = record.Placement
		if s := run.segments[first+index]; s != nil {
			s.holders.SetPlacement(record.Placement)
		}
	}
	return true
}

func (v *Version) findRunLocked(offset int64) *partRun {
	runCount := sort.Search(len(v.runs), func(index int) bool { return v.runs[index].offset > offset })
	if runCount == 0 || v.runs[runCount-1].getEnd() <= offset {
		return nil
	}
	return v.runs[runCount-1]
}

// findPartLocked returns the run and the index of the part that holds offset, or a nil run.
func (v *Version) findPartLocked(offset int64) (run *partRun, index int) {
	if run = v.findRunLocked(offset); run != nil {
		index = sort.Search(len(run.endOffsets), func(index int) bool { return run.endOffsets[index] > offset })
	}
	return run, index
}

// locateOffset returns the segment that holds the file byte at offset, and the offset within it. It returns nil if
// the page of that segment is not loaded.
func (v *Version) locateOffset(offset int64) (*openSegment, int64) {
	if v.partCount == 0 {
		return v.head, offset
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	run, index := v.findPartLocked(offset)
	if run == nil {
		return nil, 0
	}
	return v.openPartLocked(run, index), offset - (run.endOffsets[index] - run.records[index].DataLength)
}

func (v *Version) openPartLocked(run *partRun, index int) *openSegment {
	if run.segments[index] == nil {
		record := run.records[index]
		binding := segment.Binding{Key: v.head.binding.Key, Upload: v.head.binding.Upload, PartNumber: record.PartNumber, Role: segment.RolePart}
		run.segments[index] = v.downloader.newOpenSegment(record, run.codes[index], binding)
		run.segments[index].requiresVerification = v.head.requiresVerification
		v.openPartCount++
	}
	return run.segments[index]
}

// findMissingOffset returns the first offset from start on whose page is not loaded, or end if there is none before end.
func (v *Version) findMissingOffset(start, end int64) int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.knownPartCount == v.partCount {
		return end
	}
	for start < end {
		run := v.findRunLocked(start)
		if run == nil {
			return start
		}
		start = run.getEnd()
	}
	return end
}

// loadPages makes one request for the pages from offset to end, and returns nil once that of offset is loaded.
func (v *Version) loadPages(ctx context.Context, offset, end int64) error {
	ctx, cancel := context.WithTimeoutCause(ctx, v.downloader.Timeout, transfer.ErrTimeout)
	defer cancel()
	request := catalog.PartPagesRequest{Head: v.head.id, Range: catalog.ByteRange{Offset: offset, Length: end - offset}}
	pages, err := v.downloader.catalog.GetPartPages(ctx, request)
	if err != nil {
		return err
	}
	if len(pages) == 0 {
		return fmt.Errorf("%w; read the key again", errcode.ErrVersionExpired)
	}
	if err := v.addPages(pages); err != nil {
		return err
	}
	if v.findMissingOffset(offset, offset+1) == offset {
		return errcode.New(errcode.Corrupt, "the catalog returned no page of parts for offset %d", offset)
	}
	return nil
}

// hasScatteredPages reports whether pages are missing between loaded ones.
func (v *Version) hasScatteredPages() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return len(v.runs) > 1 && v.runs[len(v.runs)-1].firstPosition-v.runs[0].firstPosition >= len(v.runs)*catalog.PartsPerPage
}

// HasCurrentParts reports whether a lookup could add nothing to the selected parts: they are loaded, and the map shows
// none of them moving.
func (v *Version) HasCurrentParts(selection catalog.PartSelection) bool {
	start, end := int64(0), v.size
	if selection.IsPartial {
		start = max(0, selection.Range.GetStart(v.size))
		end = start + min(max(1, selection.Range.Length), v.size-start)
	}
	clusterMap := v.downloader.catalog.GetCachedMap()
	if clusterMap == nil || !selection.IsPartial && !v.HasAllParts() {
		return false
	}
	// A lookup would return all these parts. A read finds the new placement of those that it needs.
	if v.partCount > catalog.PartsPerPage && !v.head.record.Descriptor.IsSigned {
		return true
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for offset := start; offset < end && v.partCount > 0; {
		run, index := v.findPartLocked(offset)
		if run == nil {
			return false
		}
		if placement := clusterMap.FindPlacement(run.records[index].Placement); placement == nil || placement.Successor != 0 {
			return false
		}
		offset = run.endOffsets[index]
	}
	return true
}

// HasAllParts reports whether the version has no parts, or was opened with all of them.
func (v *Version) HasAllParts() bool { return v.partCount == 0 || v.partsHash != nil }

// ListParts returns the parts of a version for which HasAllParts holds.
func (v *Version) ListParts() []catalog.SegmentRecord {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.partsHash == nil {
		return nil
	}
	return slices.Clone(v.runs[0].records)
}
