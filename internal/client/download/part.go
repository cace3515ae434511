package download

import (
	"context"
	"io"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// Part is a part of a version.
type Part struct {
	// Part has no ModifiedAt.
	catalog.Part
	version *Version
	pieces  []manifest.Piece
}

// ListParts returns the parts of a version for which HasAllParts holds. It reads the manifest, if the version has one and has parts.
func (v *Version) ListParts(ctx context.Context) ([]Part, error) {
	if v.partCount == 0 {
		return nil, nil
	}
	pieces, err := v.listPieces(ctx)
	if v.recordFailure(err); err != nil {
		return nil, err
	}
	return v.groupParts(pieces), nil
}

func (v *Version) groupParts(pieces []manifest.Piece) (parts []Part) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	start := 0
	for index, last := range pieces {
		if !last.IsLast {
			continue
		}
		part := Part{version: v, pieces: pieces[start : index+1]}
		if start = index + 1; last.IsInExtent() {
			part.Appended = manifest.NewAppendedPart(part.pieces)
		} else {
			part.Segment = v.sources[last.Source.ID].getRecord()
			part.Segment.PartNumber, part.Segment.DataLength, part.Segment.TrailerLength = last.PartNumber, last.DataLength, last.TrailerLength
		}
		parts = append(parts, part)
	}
	return parts
}

// ListDimensions returns the dimension of each segment of a version for which HasAllParts holds.
func (v *Version) ListDimensions(ctx context.Context) ([]int, error) {
	if _, err := v.listPieces(ctx); err != nil {
		return nil, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	dimensions := []int{v.head.code.GetDimension()}
	for _, source := range v.sources {
		dimensions = append(dimensions, source.code.GetDimension())
	}
	return dimensions, nil
}

// Open returns a Version with the bytes and the trailer of the part. It does no I/O.
func (p *Part) Open() (*Version, error) {
	opened := &Version{downloader: p.version.downloader, binding: p.version.binding, sources: map[segment.ID]*source{}}
	p.version.mutex.Lock()
	for _, piece := range p.pieces {
		opened.sources[piece.Source.ID] = p.version.sources[piece.Source.ID]
	}
	p.version.mutex.Unlock()
	return opened, opened.setPartPieces(p.pieces)
}

// OpenPart is Part.Open for a part of an upload. It asks the catalog for the extents of an appended part.
func (d *Downloader) OpenPart(ctx context.Context, upload catalog.UploadReference, part catalog.Part) (*Version, error) {
	if part.Appended == nil {
		binding := segment.Binding{Key: upload.Key, Upload: upload.ID, PartNumber: part.GetNumber(), Role: segment.RolePart}
		return d.OpenSegment(upload.Bucket, binding, part.Segment)
	}
	opened, err := d.openExtents(ctx, upload, part)
	if err != nil {
		return nil, err
	}
	return opened, opened.setPartPieces(manifest.ListPieces([]catalog.Part{part}))
}

// ReadStream returns the bytes of a stream that is not committed yet. part lists its pieces.
func (d *Downloader) ReadStream(ctx context.Context, upload catalog.UploadReference, part catalog.Part) (io.ReadCloser, error) {
	opened, err := d.openExtents(ctx, upload, part)
	if err != nil {
		return nil, err
	}
	if err := opened.setPieces(manifest.ListPieces([]catalog.Part{part})); err != nil {
		return nil, err
	}
	// A stream has no trailer. Its writer knows its size, and every row authenticates its own offset.
	load, _ := opened.claimTrailer()
	close(load.done)
	return opened.NewReader(ctx, 0, opened.GetSize(), true), nil
}

// openExtents returns a Version that has the sources of an appended part, and no pieces yet.
func (d *Downloader) openExtents(ctx context.Context, upload catalog.UploadReference, part catalog.Part) (*Version, error) {
	binding := segment.Binding{Key: upload.Key, Upload: upload.ID, PartNumber: part.GetNumber(), Role: segment.RolePart}
	opened := &Version{downloader: d, binding: binding, sources: map[segment.ID]*source{}}
	ids := slices.Compact(part.ListSources())
	records, err := d.getSources(ctx, ids)
	for index := 0; err == nil && index < len(records); index++ {
		opened.sources[ids[index]], err = d.newSource(&records[index], ids[index], upload.Bucket, upload.Key)
	}
	return opened, err
}

// setPartPieces is setPieces for a part, which ends with a trailer.
func (v *Version) setPartPieces(pieces []manifest.Piece) error {
	if len(pieces) == 0 || pieces[len(pieces)-1].TrailerLength < transfer.TrailerAlignment {
		return errcode.New(errcode.Corrupt, "the part has no trailer")
	}
	return v.setPieces(pieces)
}

// setPieces makes the last of pieces, whose sources must be known, the head.
func (v *Version) setPieces(pieces []manifest.Piece) error {
	pieces = slices.Clone(pieces)
	for index := range pieces {
		pieces[index].FileOffset = pieces[index].Offset
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.addPageLocked(0, pieces); err != nil {
		return err
	}
	v.head, v.size, v.hasPieces = v.openPieceLocked(&pieces[len(pieces)-1]), v.pages[0].getEnd(), true
	v.pages[0].segments[len(pieces)-1] = v.head
	return nil
}
