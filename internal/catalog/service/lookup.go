package service

import (
	"cmp"
	"context"
	"encoding/hex"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
)

func (s *Service) handleLookup(ctx context.Context, peer *identity.Peer, request *catalog.LookupRequest) (*catalog.Version, error) {
	if err := authorizeLookup(peer, request.Bucket, request.Key, request.Purpose); err != nil {
		return nil, err
	}
	version, err := readInQueue(ctx, s, s.admission.lookups, func(view *queries.View) (*catalog.Version, error) {
		version, err := view.LookupVersionAs(request, peer.CanAdminister(request.Bucket))
		return version, cmp.Or(s.checkLookupNotBlocked(view, request.Bucket, version), err, version.CheckReadableBy(request.Purpose))
	})
	if err != nil {
		return nil, err
	}
	return version, s.recordLookup(ctx, peer, request, version, queryRead)
}

func (s *Service) registerPartPages() {
	registerQuery(s, catalog.PartPagesEndpoint, requireClient,
		func(view *queries.View, peer *identity.Peer, request *catalog.PartPagesRequest) (*[]catalog.PartPage, error) {
			return new(view.GetPartPages(request, s.grants.NewDecision(view).NewSegmentFilter(peer, peer.CanRead))), nil
		})
}

func (s *Service) registerRecentReplacement() {
	registerQuery(s, catalog.RecentReplacementEndpoint,
		func(peer *identity.Peer, key *catalog.KeyReference) error {
			return authorizeLookup(peer, key.Bucket, key.Key, catalog.LookupForData)
		},
		func(view *queries.View, _ *identity.Peer, key *catalog.KeyReference) (*bool, error) {
			return new(view.HasRecentReplacement(key, s.options.Credentials.GetConfig().Timing.Retention)), nil
		})
}

// After a lookup on a read loop has taken slowLookupTime, probably for the disk, the next slowOffloadCount lookups get goroutines.
// After one that has to wait, and so runs twice, the next waitingOffloadCount do.
const (
	slowLookupTime      = 300 * time.Microsecond
	slowOffloadCount    = 16
	waitingOffloadCount = 4
)

// registerStampedLookup serves lookups on the read loop while they are fast, which saves thread wake-ups.
func (s *Service) registerStampedLookup() {
	handler := newReplyHandler(s, s.admission.requestEntry, catalog.StampedLookupEndpoint, withGrants(s, s.handleStampedLookup))
	// With this context, a lookup fails without an effect instead of waiting for an unapplied write, its admission or a sync.
	expired, cancel := context.WithCancel(context.Background())
	cancel()
	var offloadCount atomic.Int64
	inline := func(_ context.Context, request *transport.Request) (transport.Response, error) {
		if offloadCount.Add(-1) >= 0 {
			return transport.Response{}, transport.ErrWouldBlock
		}
		startTime := time.Now()
		response, err := handler(expired, request)
		if err != nil {
			offloadCount.Store(waitingOffloadCount)
			err = transport.ErrWouldBlock
		}
		if time.Since(startTime) > slowLookupTime {
			offloadCount.Store(slowOffloadCount)
		}
		return response, err
	}
	s.options.Server.Register(catalog.StampedLookupEndpoint.Method, s.admission.cores.Protect(inline, handler))
}

func (s *Service) handleStampedLookup(ctx context.Context, peer *identity.Peer,
	request *catalog.StampedLookupRequest) (*catalog.StampedLookupResponse, error) {
	if err := authorizeLookup(peer, request.Bucket, request.Key, request.Purpose); err != nil {
		return nil, err
	}
	if err := s.checkServing(); err != nil {
		return nil, err
	}
	lookup := &catalog.LookupRequest{Bucket: request.Bucket, Key: request.Key, Parts: request.Parts, Purpose: request.Purpose}
	var response *catalog.StampedLookupResponse
	stamp, err := s.host.ReadStamped(ctx, commands.ListLookupConflictKeys(request.Bucket, request.Key), func(reader pebble.Reader) error {
		release, err := s.admission.admitLeaderlessLookup(ctx, peer)
		if err != nil {
			return err
		}
		defer release()
		response, err = queries.Read(reader, func(view *queries.View) (*catalog.StampedLookupResponse, error) {
			return s.answerStampedLookup(view, peer, lookup)
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	response.Stamp = stamp
	version, kind := response.Version, versionRead
	if !request.IncludesVersion {
		response.Version, kind = nil, digestRead
	}
	if version != nil {
		err = s.recordLookup(ctx, peer, lookup, version, kind)
	}
	return response, err
}

// answerStampedLookup puts "not found" into the response, because that answer needs a quorum too.
func (s *Service) answerStampedLookup(view *queries.View, peer *identity.Peer, request *catalog.LookupRequest) (*catalog.StampedLookupResponse, error) {
	version, err := view.LookupVersionAs(request, peer.CanAdminister(request.Bucket))
	if errcode.GetCode(err) == errcode.Permission {
		return nil, err
	}
	if err := cmp.Or(s.checkLookupNotBlocked(view, request.Bucket, version), version.CheckReadableBy(request.Purpose)); err != nil {
		return nil, err
	}
	if err != nil {
		return &catalog.StampedLookupResponse{Code: errcode.GetCode(err)}, nil
	}
	return &catalog.StampedLookupResponse{Digest: version.ComputeDigest(), Version: version}, nil
}

// recordLookup audits the disclosure of a version. Without its segments no share can be requested.
func (s *Service) recordLookup(ctx context.Context, peer *identity.Peer, request *catalog.LookupRequest, version *catalog.Version, kind readKind) error {
	if version.IsDeleteMarker {
		return nil
	}
	detail := hex.EncodeToString(version.ID[:])
	if request.Purpose.GetKind() == catalog.LookupForMetadata {
		detail += " metadata"
	}
	return s.addReadRecord(ctx, newAuditRecord(peer, describeAccess(request), detail), kind)
}
