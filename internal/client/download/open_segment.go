package download

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download/recovery"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// openSegment reads rows of one segment. It is safe for concurrent use.
type openSegment struct {
	downloader *Downloader
	record     catalog.SegmentRecord
	binding    segment.Binding
	id         segment.ID
	code       *mrlrc.Code
	layout     segment.Layout
	// isUnregistered is set for a segment that the catalog does not know, and so cannot locate.
	isUnregistered bool
	// requiresVerification refuses the rows of format 1 that too few shares confirm.
	requiresVerification bool
	// decoder is set once a row has authenticated under its key. Until then, every fetch includes
	// the key block, so that no batch waits for another.
	decoder atomic.Pointer[segment.Decoder]
	// progressTime is when a batch last completed.
	progressTime atomic.Int64
	holders      recovery.Holders
}

// checkRecord verifies what can be verified of a catalog record before any share is read.
func (d *Downloader) checkRecord(record *catalog.SegmentRecord, bucket string) (*mrlrc.Code, error) {
	if record.Descriptor.Bucket != bucket {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned a segment of bucket %q for bucket %q", record.Descriptor.Bucket, bucket)
	}
	if record.TrailerLength < transfer.TrailerAlignment || record.TrailerLength > transfer.MaxTrailerLength ||
		record.DataLength < 0 || record.DataLength > segment.MaxPayloadLength-record.TrailerLength {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned a segment with data length %d and trailer length %d",
			record.DataLength, record.TrailerLength)
	}
	code, err := d.credentials.GetConfig().GetCode(record.Descriptor.Dimension)
	if err != nil {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned an invalid segment: %v", err)
	}
	return code, nil
}

// newOpenSegment takes a record that has passed checkRecord.
func (d *Downloader) newOpenSegment(record catalog.SegmentRecord, code *mrlrc.Code, binding segment.Binding) *openSegment {
	s := &openSegment{
		downloader: d, record: record, binding: binding, id: record.Descriptor.ComputeID(), code: code,
		layout: segment.NewLayout(code, record.Descriptor, record.DataLength+record.TrailerLength),
	}
	s.holders.SetPlacement(record.Placement)
	return s
}

// getAvoidedShares returns the shares that a read of the segment requests last.
func (s *openSegment) getAvoidedShares() mrlrc.ShareSet {
	return s.holders.GetFailedShares().Union(s.getDepartingShares()).Union(s.holders.GetUnverifiedShares())
}

// resolveServers returns the servers of the segment's placement. With isRefresh, it first asks the
// catalog whether the segment has moved.
func (s *openSegment) resolveServers(ctx context.Context, isRefresh bool, timeout time.Duration) ([]topology.ServerID, error) {
	placementID, servers := s.holders.GetLocation()
	if servers != nil && (!isRefresh || s.isUnregistered) {
		return servers, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, transfer.ErrTimeout)
	defer cancel()
	if isRefresh {
		placementIDs, err := s.downloader.catalog.GetSegments(ctx, []segment.ID{s.id})
		switch {
		case err != nil && servers != nil:
			// A read in progress does not depend on the catalog.
			return servers, nil
		case err != nil:
			return nil, err
		case placementIDs[0] == 0 && s.binding.Role == segment.RoleUploadMetadata:
			return nil, errcode.New(errcode.UploadNotFound, "the upload has ended")
		case placementIDs[0] == 0:
			// NotFound would be wrong, because the key may have a newer version.
			return nil, fmt.Errorf("%w; read the key again", errcode.ErrVersionExpired)
		}
		placementID = placementIDs[0]
	}
	placement, err := s.downloader.getPlacement(ctx, placementID, !isRefresh)
	if err != nil {
		return nil, err
	}
	return s.holders.SetPlacementServers(placementID, placement.ListServers(s.downloader.credentials.GetConfig())), nil
}
