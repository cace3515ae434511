package service

import (
	"cmp"
	"context"
	"encoding/hex"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
)

func (s *Service) handleLookup(ctx context.Context, peer *identity.Peer, request *catalog.LookupRequest) (*catalog.Version, error) {
	if err := authorizeLookup(peer, request.Bucket, request.Key); err != nil {
		return nil, err
	}
	version, err := readLinearizable(ctx, s, func(view *state.View) (*catalog.Version, error) {
		version, err := view.LookupVersion(request)
		return version, cmp.Or(s.checkLookupNotBlocked(view, request.Bucket, version), err)
	})
	if err != nil {
		return nil, err
	}
	return version, s.recordLookup(peer, request, version)
}

func (s *Service) registerPartPages() {
	registerQuery(s, catalog.PartPagesEndpoint, requireClient,
		func(view *state.View, peer *identity.Peer, request *catalog.PartPagesRequest) (*[]catalog.PartPage, error) {
			return new(view.GetPartPages(request, peer.CanRead)), nil
		})
}

func (s *Service) registerRecentReplacement() {
	registerQuery(s, catalog.RecentReplacementEndpoint,
		func(peer *identity.Peer, key *catalog.KeyReference) error {
			return authorizeLookup(peer, key.Bucket, key.Key)
		},
		func(view *state.View, _ *identity.Peer, key *catalog.KeyReference) (*bool, error) {
			return new(view.HasRecentReplacement(key, s.options.Credentials.GetConfig().Timing.Retention)), nil
		})
}

// After a lookup on a read loop has taken slowLookupTime, probably for the disk, the next
// offloadedLookupCount lookups get goroutines, so that their disk reads overlap.
const (
	slowLookupTime       = 300 * time.Microsecond
	offloadedLookupCount = 16
)

// registerStampedLookup serves lookups on the read loop while they are fast, which saves thread wake-ups.
func (s *Service) registerStampedLookup() {
	handler := newReplyHandler(s, catalog.StampedLookupEndpoint, s.handleStampedLookup)
	// With this context, a lookup fails instead of waiting for an unapplied write.
	expired, cancel := context.WithCancel(context.Background())
	cancel()
	var offloadCount atomic.Int64
	inline := func(_ context.Context, request *transport.Request) (transport.Response, error) {
		if offloadCount.Add(-1) >= 0 {
			return transport.Response{}, transport.ErrWouldBlock
		}
		start := time.Now()
		response, err := handler(expired, request)
		if time.Since(start) > slowLookupTime {
			offloadCount.Store(offloadedLookupCount)
		}
		if err != nil {
			err = transport.ErrWouldBlock
		}
		return response, err
	}
	s.options.Server.Register(catalog.StampedLookupEndpoint.Method, transport.Handlers{Inline: inline, Blocking: handler})
}

func (s *Service) handleStampedLookup(ctx context.Context, peer *identity.Peer,
	request *catalog.StampedLookupRequest) (*catalog.StampedLookupResponse, error) {
	if err := authorizeLookup(peer, request.Bucket, request.Key); err != nil {
		return nil, err
	}
	if err := s.checkServing(); err != nil {
		return nil, err
	}
	lookup := &catalog.LookupRequest{Bucket: request.Bucket, Key: request.Key, Parts: request.Parts, Purpose: request.Purpose}
	var response *catalog.StampedLookupResponse
	stamp, err := s.host.ReadStamped(ctx, state.ListLookupConflictKeys(request.Bucket, request.Key), func(reader pebble.Reader) (err error) {
		response, err = state.Read(reader, func(view *state.View) (*catalog.StampedLookupResponse, error) {
			return s.answerStampedLookup(view, lookup, request.IncludesVersion)
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	response.Stamp = stamp
	if response.Version != nil {
		err = s.recordLookup(peer, lookup, response.Version)
	}
	return response, err
}

// answerStampedLookup puts "not found" into the response, because that answer needs a quorum too.
func (s *Service) answerStampedLookup(view *state.View, request *catalog.LookupRequest, includesVersion bool) (*catalog.StampedLookupResponse, error) {
	version, err := view.LookupVersion(request)
	if err := s.checkLookupNotBlocked(view, request.Bucket, version); err != nil {
		return nil, err
	}
	if err != nil {
		return &catalog.StampedLookupResponse{Code: errcode.GetCode(err)}, nil
	}
	response := &catalog.StampedLookupResponse{Digest: version.ComputeDigest()}
	if includesVersion {
		response.Version = version
	}
	return response, nil
}

// recordLookup audits the disclosure of a version. Without its segments no share can be requested.
func (s *Service) recordLookup(peer *identity.Peer, request *catalog.LookupRequest, version *catalog.Version) error {
	if version.IsDeleteMarker {
		return nil
	}
	detail := hex.EncodeToString(version.ID[:])
	if request.Purpose.GetKind() == catalog.LookupForMetadata {
		detail += " metadata"
	}
	return s.reads.addRecord(newAuditRecord(peer, describeAccess(request), detail))
}
