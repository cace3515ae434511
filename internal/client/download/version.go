package download

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// These estimate the memory of a piece, of a source, and of a piece that is open, with its decoder.
const (
	pieceBytes       = 130
	sourceBytes      = 400
	openSegmentBytes = 3000
)

// Version reads one version. It is safe for concurrent use.
//
// The catalog's record is not trusted. Tags and signatures bind each segment to its bucket, key, role, upload
// and part number, and the head's trailer fixes the size and the list of pieces. No byte and no end of
// file reaches a caller before that trailer is verified.
type Version struct {
	downloader *Downloader
	// head has the trailer. It holds the file bytes unless hasPieces is set.
	head      *openSegment
	binding   segment.Binding
	size      int64
	partCount int
	hasPieces bool
	// With hasManifest, the pieces come from the head. Otherwise they are the catalog's parts, and the trailer must seal partsHash if
	// the version was opened with all of them, or partTreeHash if with pages.
	hasManifest             bool
	partsHash, partTreeHash []byte
	// hint and hintedSources are the catalog's claims about the manifest.
	hint          []byte
	hintedSources []*source
	// hasFailed is set after a failed read. The catalog's record may be the cause, so no later lookup reuses it.
	hasFailed atomic.Bool
	// manifestSlot admits one load of the manifest's pages at a time.
	manifestSlot chan struct{}

	mutex       sync.Mutex
	trailerLoad *trailerLoad // nil unless in progress or successful
	sources     map[segment.ID]*source
	// pages holds the known pieces, in order.
	pages                      []*piecePage
	pieceCount, openPieceCount int
}

type trailerLoad struct {
	done    chan struct{}
	trailer transfer.Trailer
	err     error
}

// OpenSegment returns a Version that consists of one segment. It does no I/O.
func (d *Downloader) OpenSegment(bucket string, binding segment.Binding, record catalog.SegmentRecord) (*Version, error) {
	piece := manifest.NewSegmentPiece(&record, 0)
	head, err := d.newSource(&record, piece.Source.ID, bucket, binding.Key)
	if err == nil {
		err = head.checkPiece(&piece)
	}
	if err != nil {
		return nil, err
	}
	head.isUploadMetadata = binding.Role == segment.RoleUploadMetadata
	return &Version{downloader: d, head: head.openPiece(&piece, binding.ComputeDigest(head.id)), binding: binding, size: record.DataLength}, nil
}

// OpenVersion checks the catalog's answer to a lookup of bucket and key. It does no I/O.
func (d *Downloader) OpenVersion(bucket, key string, record *catalog.Version) (*Version, error) {
	v, err := d.OpenSegment(bucket, segment.Binding{Key: key, Upload: record.Head.Upload, Role: segment.RoleObject}, record.Head)
	if err != nil {
		return nil, err
	}
	if record.PartCount < 0 || record.PartCount > catalog.MaxPartCount {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned a version of %d parts", record.PartCount)
	}
	if v.partCount = record.PartCount; record.Sources != nil {
		err = v.setHint(record)
	} else {
		err = v.setParts(record)
	}
	if err != nil {
		return nil, err
	}
	if record.Size != v.size || v.size < 0 || record.ID != v.GetID() {
		return nil, errcode.New(errcode.Corrupt, "the catalog's size or ID of the version differs from its segments")
	}
	return v, nil
}

// mergeRecord reports whether record, the answer to a later lookup, names v and asks for no part that v cannot take.
// It then takes the record's placements and pages.
func (v *Version) mergeRecord(record *catalog.Version) bool {
	if record.ID != v.GetID() || record.Size != v.size || record.PartCount != v.partCount || (record.Sources != nil) != v.hasManifest ||
		len(record.Parts) > 0 && !v.HasAllParts() {
		return false
	}
	v.head.holders.SetPlacement(record.Head.Placement)
	if v.hasManifest {
		v.updatePlacements(record.Sources.Records)
		return true
	}
	v.updatePlacements(record.Parts)
	return v.addPartPages(record.Pages) == nil
}

// Reopen returns the same version without anything that reads have cached. Its reads of format 1 wait, instead of delivering unverified
// bytes. HasAllParts must hold.
func (v *Version) Reopen() (*Version, error) {
	record := &catalog.Version{VersionSummary: catalog.VersionSummary{ID: v.GetID(), Size: v.size, PartCount: v.partCount}, Head: v.head.getRecord()}
	if v.hasManifest {
		record.Sources = new(catalog.VersionSources)
	} else if v.hasPieces {
		for _, part := range v.groupParts(v.listCatalogPieces()) {
			record.Parts = append(record.Parts, part.Segment)
		}
	}
	reopened, err := v.downloader.OpenVersion(record.Head.Descriptor.Bucket, v.binding.Key, record)
	if err != nil {
		return nil, err
	}
	reopened.head.requiresVerification = true
	for _, source := range reopened.sources {
		source.requiresVerification = true
	}
	return reopened, nil
}

// GetID returns the ID of the version.
func (v *Version) GetID() catalog.Tag { return catalog.GetTag(v.head.id) }

// GetSize returns the number of file bytes.
func (v *Version) GetSize() int64 { return v.size }

func (v *Version) estimateMemory() int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.head.record.TrailerLength + int64(v.pieceCount*pieceBytes+len(v.sources)*sourceBytes+(1+v.openPieceCount)*openSegmentBytes)
}

// recordFailure takes the result of a read. The end of a caller's context is no failure.
func (v *Version) recordFailure(err error) {
	if err != nil && !isContextError(err) {
		v.hasFailed.Store(true)
	}
}

// isContextError reports whether the context of a read has ended it, which says nothing of other reads.
func isContextError(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, transfer.ErrRefused)
}

// claimTrailer returns the load of the trailer. If isOwner is set, the caller must call readWithTrailer.
func (v *Version) claimTrailer() (load *trailerLoad, isOwner bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if isOwner = v.trailerLoad == nil; isOwner {
		v.trailerLoad = &trailerLoad{done: make(chan struct{})}
	}
	return v.trailerLoad, isOwner
}

// ReadTrailer returns the verified trailer. It fetches it once, or shares the first fetch of a Reader.
func (v *Version) ReadTrailer(ctx context.Context) (transfer.Trailer, error) {
	for {
		load, isOwner := v.claimTrailer()
		if isOwner {
			_ = v.readWithTrailer(ctx, load, nil)
		}
		select {
		case <-load.done:
		case <-ctx.Done():
			return transfer.Trailer{}, ctx.Err()
		}
		// The end of another caller's context is not this caller's failure.
		if isOwner || !isContextError(load.err) {
			return load.trailer, load.err
		}
	}
}

// readWithTrailer completes load. If data is not nil, it also reads that span of the head, in the same
// round trip; the span may then grow to the end of the payload.
func (v *Version) readWithTrailer(ctx context.Context, load *trailerLoad, data *rowSpan) error {
	head := v.head
	var last rowSpan
	last.firstRow, last.rowCount = head.layout.GetRows(head.piece.DataLength, head.piece.TrailerLength)
	spans := []rowSpan{last}
	if data != nil && data.firstRow+data.rowCount >= last.firstRow {
		spans[0] = *data
		spans[0].rowCount = head.layout.GetRowCount() - data.firstRow
	} else if data != nil {
		spans = []rowSpan{*data, last}
	}
	load.err = head.readSpans(ctx, spans)
	last = spans[len(spans)-1]
	if load.err == nil {
		load.trailer, load.err = v.verifyTrailer(last.plaintext.Bytes[len(last.plaintext.Bytes)-int(head.piece.TrailerLength):])
	}
	if data != nil {
		*data, spans = spans[0], spans[1:]
	}
	for _, span := range spans {
		span.plaintext.Release()
	}
	if load.err != nil {
		v.recordFailure(load.err)
		v.mutex.Lock()
		v.trailerLoad = nil
		v.mutex.Unlock()
	}
	close(load.done)
	return load.err
}

func (v *Version) verifyTrailer(encoded []byte) (transfer.Trailer, error) {
	trailer, err := transfer.DecodeTrailer(encoded)
	switch {
	case err != nil:
		return transfer.Trailer{}, err
	case trailer.IsTruncated:
		return transfer.Trailer{}, errcode.New(errcode.Corrupt, "the catalog returned a segment that its writer abandoned")
	case (trailer.Manifest != nil) != v.hasManifest:
		return transfer.Trailer{}, errcode.New(errcode.Corrupt, "the catalog and the sealed trailer disagree on whether the version has a manifest")
	case v.hasManifest:
		if err := v.verifyManifestRoot(trailer.Manifest); err != nil {
			return transfer.Trailer{}, err
		}
	case v.HasAllParts() && !bytes.Equal(trailer.PartsHash, v.partsHash),
		!v.HasAllParts() && !bytes.Equal(trailer.PartTreeHash, v.partTreeHash):
		return transfer.Trailer{}, errcode.New(errcode.Corrupt, "the catalog's list of parts differs from the one that the writer sealed")
	}
	return trailer, nil
}
