package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sort"
	"sync"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
)

// Version reads one version. It is safe for concurrent use.
//
// The catalog's record is not trusted. The GCM tags bind each segment to its bucket, key, role, upload
// and part number, and the head's trailer fixes the size and the list of parts. No byte and no end of
// file reaches a caller before that trailer is verified.
type Version struct {
	engine *Engine
	head   *openSegment
	// segments holds the file bytes in order: the head, or the parts. endOffsets has the end of each.
	segments   []*openSegment
	endOffsets []int64
	partsHash  []byte // nil without parts

	mutex       sync.Mutex
	trailerLoad *trailerLoad // nil unless in progress or successful
}

type trailerLoad struct {
	done    chan struct{}
	trailer Trailer
	err     error
}

// HashParts returns the hash of the IDs, numbers and lengths of parts, in order.
func HashParts(parts ...catalog.SegmentRecord) []byte {
	encoded := []byte("coset part list v1")
	for _, part := range parts {
		id := part.Descriptor.ComputeID()
		encoded = append(encoded, id[:]...)
		for _, value := range []int64{int64(part.PartNumber), part.DataLength, part.TrailerLength} {
			encoded = binary.LittleEndian.AppendUint64(encoded, uint64(value))
		}
	}
	hash := sha256.Sum256(encoded)
	return hash[:]
}

// OpenSegment returns a Version that consists of one segment. It does no I/O.
func (e *Engine) OpenSegment(bucket string, binding segment.Binding, record catalog.SegmentRecord) (*Version, error) {
	code, err := e.checkRecord(&record, bucket)
	if err != nil {
		return nil, err
	}
	head := e.newOpenSegment(record, code, binding)
	return &Version{engine: e, head: head, segments: []*openSegment{head}, endOffsets: []int64{record.DataLength}}, nil
}

// OpenVersion checks the catalog's answer to a lookup of bucket and key. It does no I/O.
func (e *Engine) OpenVersion(bucket, key string, record *catalog.Version) (*Version, error) {
	binding := segment.Binding{Key: key, Upload: record.Head.Upload, Role: segment.RoleObject}
	v, err := e.OpenSegment(bucket, binding, record.Head)
	if err != nil {
		return nil, err
	}
	if len(record.Parts) > catalog.MaxPartCount || len(record.Parts) != record.PartCount {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned %d parts for a version of %d", len(record.Parts), record.PartCount)
	}
	binding.Role = segment.RolePart
	for _, part := range record.Parts {
		code, err := e.checkRecord(&part, bucket)
		if err != nil {
			return nil, err
		}
		binding.PartNumber = part.PartNumber
		v.segments = append(v.segments, e.newOpenSegment(part, code, binding))
		v.endOffsets = append(v.endOffsets, v.GetSize()+part.DataLength)
	}
	if len(record.Parts) > 0 {
		v.partsHash = HashParts(record.Parts...)
	}
	if record.Size != v.GetSize() || record.ID != catalog.GetTag(v.head.id) {
		return nil, errcode.New(errcode.Corrupt, "the catalog's size or ID of the version differs from its segments")
	}
	return v, nil
}

// GetSize returns the number of file bytes.
func (v *Version) GetSize() int64 { return v.endOffsets[len(v.endOffsets)-1] }

// locateOffset returns the segment that holds the file byte at offset, and the offset within it.
func (v *Version) locateOffset(offset int64) (*openSegment, int64) {
	index := sort.Search(len(v.endOffsets), func(i int) bool { return v.endOffsets[i] > offset })
	s := v.segments[index]
	return s, offset - (v.endOffsets[index] - s.record.DataLength)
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
func (v *Version) ReadTrailer(ctx context.Context) (Trailer, error) {
	for {
		load, isOwner := v.claimTrailer()
		if isOwner {
			_ = v.readWithTrailer(ctx, load, nil)
		}
		select {
		case <-load.done:
		case <-ctx.Done():
			return Trailer{}, ctx.Err()
		}
		// The end of another caller's context is not this caller's failure.
		if isOwner || !errors.Is(load.err, context.Canceled) && !errors.Is(load.err, context.DeadlineExceeded) {
			return load.trailer, load.err
		}
	}
}

// readWithTrailer completes load. If data is not nil, it also reads that span of the head, in the same
// round trip; the span may then grow to the end of the payload.
func (v *Version) readWithTrailer(ctx context.Context, load *trailerLoad, data *rowSpan) error {
	head := v.head
	var last rowSpan
	last.firstRow, last.rowCount = head.layout.GetRows(head.record.DataLength, head.record.TrailerLength)
	spans := []rowSpan{last}
	if data != nil && data.firstRow+data.rowCount >= last.firstRow {
		spans[0] = rowSpan{firstRow: data.firstRow, rowCount: head.layout.GetRowCount() - data.firstRow}
	} else if data != nil {
		spans = []rowSpan{*data, last}
	}
	load.err = head.readSpans(ctx, spans)
	last = spans[len(spans)-1]
	if load.err == nil {
		load.trailer, load.err = v.verifyTrailer(last.plaintext.Bytes[len(last.plaintext.Bytes)-int(head.record.TrailerLength):])
	}
	if data != nil {
		*data, spans = spans[0], spans[1:]
	}
	for _, span := range spans {
		span.plaintext.Release()
	}
	if load.err != nil {
		v.mutex.Lock()
		v.trailerLoad = nil
		v.mutex.Unlock()
	}
	close(load.done)
	return load.err
}

func (v *Version) verifyTrailer(encoded []byte) (Trailer, error) {
	trailer, err := decodeTrailer(encoded)
	switch {
	case err != nil:
		return Trailer{}, err
	case trailer.IsTruncated && !v.head.isUnregistered:
		return Trailer{}, errcode.New(errcode.Corrupt, "the catalog returned a segment that its writer abandoned")
	case !bytes.Equal(trailer.PartsHash, v.partsHash):
		return Trailer{}, errcode.New(errcode.Corrupt, "the catalog's list of parts differs from the one that the writer sealed")
	}
	return trailer, nil
}
