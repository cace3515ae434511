package download

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// failedShareLifetime is how long reads of a segment avoid a share that was missing or wrong. Repair restores it meanwhile.
const failedShareLifetime = time.Minute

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

	mutex     sync.Mutex
	placement topology.PlacementID
	servers   []topology.ServerID // nil until placement is resolved; replaced, never modified
	// failedShares holds the shares that were missing or wrong, the first of them at failureTime.
	failedShares mrlrc.ShareSet
	failureTime  time.Duration
	// unverifiedShares holds the shares of format 1 that were unverified when last read. Each costs a further digest source.
	unverifiedShares mrlrc.ShareSet
	// foundHolders maps a share index to its holder outside placement. It is nil until searchHolders has run, at searchTime.
	foundHolders map[int]topology.ServerID
	searchTime   time.Duration
	// placementServers is servers without foundHolders. selections holds the untried results of listSelections, and selectionTime is their last change.
	placementServers []topology.ServerID
	selections       []map[int]topology.ServerID
	selectionTime    time.Duration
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
	return &openSegment{
		downloader: d, record: record, binding: binding, id: record.Descriptor.ComputeID(), code: code,
		layout: segment.NewLayout(code, record.Descriptor, record.DataLength+record.TrailerLength), placement: record.Placement,
	}
}

func (s *openSegment) getFailedShares() mrlrc.ShareSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.failedShares.IsEmpty() && wait.GetMonotonicTime()-s.failureTime > failedShareLifetime {
		s.failedShares = mrlrc.ShareSet{}
	}
	return s.failedShares
}

// getAvoidedShares returns the shares that a read of the segment requests last.
func (s *openSegment) getAvoidedShares() mrlrc.ShareSet {
	avoided := s.getFailedShares().Union(s.getDepartingShares())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return avoided.Union(s.unverifiedShares)
}

func (s *openSegment) addFailedShares(shares mrlrc.ShareSet) {
	if shares.IsEmpty() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failedShares.IsEmpty() {
		s.failureTime = wait.GetMonotonicTime()
	}
	s.failedShares = s.failedShares.Union(shares)
}

// setPlacement records where the catalog now says that the segment is.
func (s *openSegment) setPlacement(placement topology.PlacementID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setPlacementLocked(placement)
}

func (s *openSegment) setPlacementLocked(placement topology.PlacementID) {
	if placement != s.placement {
		s.placement, s.servers, s.foundHolders = placement, nil, nil
		s.placementServers, s.selections, s.selectionTime = nil, nil, 0
		s.failedShares, s.unverifiedShares = mrlrc.ShareSet{}, mrlrc.ShareSet{}
	}
}

// setServersLocked stores servers, with each of foundHolders at its share index.
func (s *openSegment) setServersLocked(servers []topology.ServerID) {
	if s.servers = servers; len(s.foundHolders) > 0 {
		s.servers = slices.Clone(servers)
	}
	for index, holder := range s.foundHolders {
		s.servers[index] = holder
		s.failedShares.Remove(index)
		s.unverifiedShares.Remove(index)
	}
}

// resolveServers returns the servers of the segment's placement. With isRefresh, it first asks the
// catalog whether the segment has moved.
func (s *openSegment) resolveServers(ctx context.Context, isRefresh bool, timeout time.Duration) ([]topology.ServerID, error) {
	s.mutex.Lock()
	placementID, servers := s.placement, s.servers
	s.mutex.Unlock()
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setPlacementLocked(placementID)
	s.placementServers = placement.ListServers(s.downloader.credentials.GetConfig())
	s.setServersLocked(s.placementServers)
	return s.servers, nil
}
