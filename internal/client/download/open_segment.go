package download

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download/recovery"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// errVersionExpired is not errcode.ErrNotFound, because the key may have a newer version.
var errVersionExpired = fmt.Errorf("%w; read the key again", errcode.ErrVersionExpired)

// source is what the reads of one stored segment share. It is safe for concurrent use.
type source struct {
	downloader *Downloader
	// record is the catalog's. Its lengths are not verified.
	record           catalog.SegmentRecord
	id               segment.ID
	code             *mrlrc.Code
	isUploadMetadata bool
	// requiresVerification refuses the rows of format 1 that too few shares confirm.
	requiresVerification bool
	// keyHolder is, in an extent, the decoder of any piece of which a row has authenticated.
	keyHolder atomic.Pointer[segment.Decoder]
	// progressTime is when a batch last completed.
	progressTime atomic.Int64
	holders      recovery.Holders
	// generationChoice is nil until a fetch has met several generations.
	generationChoice atomic.Pointer[generationChoice]
}

// openSegment reads rows of one piece: a whole segment of format 1 or 2, or a piece of an extent. It is safe for concurrent use.
type openSegment struct {
	*source
	piece  manifest.Piece
	digest segment.BindingDigest
	layout segment.Layout
	// isHinted means that only the catalog's hint names the piece, so that its rows can be fetched but not decoded.
	isHinted bool
	// decoder is set once a row has authenticated under its key. Until then, every fetch includes
	// the key block, so that no batch waits for another.
	decoder atomic.Pointer[segment.Decoder]
}

// anyKey is no valid key. It stands for that of a copy's source, whose scope the copier has checked.
const anyKey = ""

// newSource verifies what can be verified of a catalog record before any share is read.
func (d *Downloader) newSource(record *catalog.SegmentRecord, id segment.ID, bucket, key string) (*source, error) {
	if key != anyKey {
		if err := record.Descriptor.CheckScope(key); err != nil {
			return nil, err
		}
	}
	if record.Descriptor.Bucket != bucket {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned a segment of bucket %q for bucket %q", record.Descriptor.Bucket, bucket)
	}
	code, err := d.credentials.GetConfig().GetCode(record.Descriptor.Dimension)
	if err != nil {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned an invalid segment: %v", err)
	}
	s := &source{downloader: d, record: *record, id: id, code: code}
	s.holders.SetPlacement(record.Placement)
	return s, nil
}

// getRecord returns the catalog's record with the segment's last known placement.
func (s *source) getRecord() catalog.SegmentRecord {
	record := s.record
	record.Placement, _ = s.holders.GetLocation()
	return record
}

// checkPiece returns errcode.ErrCorrupt unless the segment can hold piece.
func (s *source) checkPiece(piece *manifest.Piece) error {
	isValid := piece.Validate() == nil
	if !piece.IsInExtent() {
		isValid = piece.TrailerLength >= transfer.TrailerAlignment && piece.TrailerLength <= transfer.MaxTrailerLength &&
			piece.DataLength >= 0 && piece.DataLength <= segment.MaxPayloadLength-piece.TrailerLength
	}
	if !isValid || piece.IsInExtent() != s.record.Descriptor.IsExtent {
		return errcode.New(errcode.Corrupt, "the catalog returned a segment of another format, or with data length %d and trailer length %d",
			piece.DataLength, piece.TrailerLength)
	}
	return nil
}

// openPiece takes a piece that has passed checkPiece.
func (s *source) openPiece(piece *manifest.Piece, digest segment.BindingDigest) *openSegment {
	opened := &openSegment{source: s, piece: *piece, digest: digest}
	if opened.layout = segment.NewPieceLayout(s.code, piece.Piece); !s.record.Descriptor.IsExtent {
		opened.layout = segment.NewLayout(s.code, s.record.Descriptor, piece.DataLength+piece.TrailerLength)
	}
	return opened
}

// findDecoder returns nil until a row of the stored segment has authenticated.
func (s *openSegment) findDecoder() *segment.Decoder {
	if keyHolder := s.keyHolder.Load(); keyHolder != nil && s.decoder.Load() == nil {
		// If this fails, so does newDecoder.
		decoder, _ := keyHolder.OpenPiece(s.piece.Piece)
		s.decoder.CompareAndSwap(nil, decoder)
	}
	return s.decoder.Load()
}

func (s *openSegment) newDecoder(keyBlocks [][]byte) (*segment.Decoder, error) {
	if s.record.Descriptor.IsExtent {
		return segment.NewPieceDecoder(s.code, s.record.Descriptor, s.digest, s.piece.Piece, keyBlocks)
	}
	return segment.NewDecoderForDigest(s.code, s.record.Descriptor, s.digest, s.layout.GetPayloadLength(), keyBlocks)
}

// storeDecoder takes a decoder that has authenticated a row.
func (s *openSegment) storeDecoder(decoder *segment.Decoder) {
	if s.decoder.Store(decoder); s.record.Descriptor.IsExtent {
		s.keyHolder.Store(decoder)
	}
}

// getAvoidedShares returns the shares that a read of the segment requests last.
func (s *openSegment) getAvoidedShares() mrlrc.ShareSet {
	return s.holders.GetFailedShares().Union(s.getDepartingShares()).Union(s.holders.GetUnverifiedShares())
}

// resolveServers returns the servers of the segment's placement. With isRefresh, it first asks the
// catalog whether the segment has moved.
func (s *openSegment) resolveServers(ctx context.Context, isRefresh bool, timeout time.Duration) ([]topology.ServerID, error) {
	placementID, servers := s.holders.GetLocation()
	if servers != nil && !isRefresh {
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
		case placementIDs[0] == 0 && s.isUploadMetadata:
			return nil, errcode.New(errcode.UploadNotFound, "the upload has ended")
		case placementIDs[0] == 0:
			return nil, errVersionExpired
		}
		placementID = placementIDs[0]
	}
	placement, err := s.downloader.getPlacement(ctx, placementID, !isRefresh)
	if err != nil {
		return nil, err
	}
	return s.holders.SetPlacementServers(placementID, placement.ListServers(s.downloader.credentials.GetConfig())), nil
}
