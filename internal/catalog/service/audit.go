package service

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/wait"
)

// In each denialWindow, a voter records at most maxCallerDenialCount denials of one caller.
const (
	denialWindow         = time.Minute
	maxCallerDenialCount = 20
	// maxBucketNameLength cuts the name in a denied request, which need not be valid.
	maxBucketNameLength = 63
)

// denialLimiter counts the denials of each caller in the current window.
type denialLimiter struct {
	mutex       sync.Mutex
	windowStart time.Duration
	counts      map[string]int
}

// countDenial returns the number of the caller's denials in the window, this one included.
func (l *denialLimiter) countDenial(caller string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now := wait.GetMonotonicTime(); l.counts == nil || now-l.windowStart >= denialWindow {
		l.windowStart, l.counts = now, map[string]int{}
	}
	l.counts[caller]++
	return l.counts[caller]
}

// describeAccess returns what the request of any endpoint attempts.
func describeAccess(request any) catalog.Access {
	switch request := request.(type) {
	case *catalog.Mutation:
		return request.DescribeAccess()
	case *catalog.LookupRequest:
		if request.Purpose.GetKind() == catalog.LookupForMetadata || request.Purpose.GetKind() == catalog.LookupForSummary {
			return catalog.Access{Action: catalog.AuditStat, Bucket: request.Bucket, Key: request.Key}
		}
		return catalog.Access{Action: catalog.AuditRead, Bucket: request.Bucket, Key: request.Key}
	case *catalog.ListRequest:
		return catalog.Access{Action: catalog.AuditList, Bucket: request.Bucket, Key: request.Prefix}
	case *changelog.Request:
		return catalog.Access{Action: catalog.AuditList, Bucket: request.Bucket, Key: request.Prefix}
	case *changelog.AwaitRequest:
		return describeAccess(&request.Request)
	case *catalog.ListVersionsRequest:
		return describeAccess(&request.ListRequest)
	case *catalog.ListUploadsRequest:
		return describeAccess(&request.ListRequest)
	case *catalog.ListPartsRequest:
		return describeAccess(&request.Upload)
	case *catalog.UploadReference:
		return catalog.Access{Action: catalog.AuditStat, Bucket: request.Bucket, Key: request.Key}
	case *catalog.EvidenceRequest:
		if request.Segment != (segment.ID{}) {
			return catalog.Access{Action: catalog.AuditRead, Bucket: request.Bucket}
		}
		return catalog.Access{Action: catalog.AuditWrite, Bucket: request.Bucket, Key: request.Key}
	case *catalog.UnnamedRequest:
		return catalog.Access{Action: catalog.AuditCreateGrant, Bucket: request.Bucket, Key: request.Prefix}
	case *grant.Revocation:
		return catalog.Access{Action: catalog.AuditRevokeGrant, Bucket: request.Bucket}
	case *catalog.BucketReference:
		return catalog.Access{Action: catalog.AuditStat, Bucket: request.Name}
	case *catalog.ListPurgedRequest:
		return catalog.Access{Action: catalog.AuditPurge, Bucket: request.Purge.Bucket, Key: request.Purge.Key}
	case *catalog.AuditQuery:
		return catalog.Access{Action: catalog.AuditAdminister, Bucket: request.Bucket}
	default:
		return catalog.Access{Action: catalog.AuditAdminister}
	}
}

// auditRequest records a request that was denied, or a listing that succeeded. It fails if that listing cannot be recorded.
func (s *Service) auditRequest(ctx context.Context, peer *identity.Peer, request, value any, err error) error {
	if _, isCORS := request.(*catalog.CORSRequest); isCORS {
		return nil
	}
	access, code := describeAccess(request), errcode.GetCode(err)
	if result, isMutation := value.(*catalog.MutationResult); isMutation && err == nil {
		code = result.Code
		if index := slices.Index(result.Deletes, catalog.DeleteDenied); index >= 0 {
			if deletion := request.(*catalog.Mutation).Delete; deletion != nil && index < len(deletion.Targets) {
				code, access.Action, access.Key = errcode.Permission, catalog.AuditDeleteVersion, deletion.Targets[index].Key
			}
		}
	}
	switch _, isWatch := request.(*changelog.AwaitRequest); {
	case code == errcode.Permission || code == errcode.WriteOnce || code == errcode.Locked:
		s.recordDenial(ctx, peer, access)
	case isWatch: // Its handler records it, but not for every change.
	case code == errcode.OK && access.Action == catalog.AuditList:
		return s.addReadRecord(ctx, newAuditRecord(peer, access, ""), queryRead)
	case code == errcode.OK && peer.CanRead(access.Bucket) && hasPartOfOtherLab(value, peer.Name):
		access.Action = catalog.AuditRead
		return s.addReadRecord(ctx, newAuditRecord(peer, access, "parts"), partsRead)
	}
	return nil
}

// hasPartOfOtherLab reports whether the reply value lets lab read a part of an unfinished upload that it has not written.
func hasPartOfOtherLab(value any, lab string) bool {
	page, isPartPage := value.(*catalog.ListPartsResponse)
	return isPartPage && page != nil && slices.ContainsFunc(page.Parts, func(part catalog.Part) bool { return part.Segment.Descriptor.Writer != lab })
}

func (s *Service) handleDenial(ctx context.Context, peer *identity.Peer, access *catalog.Access) (*catalog.Empty, error) {
	if err := s.checkServing(); err != nil {
		return nil, err
	}
	if !slices.Contains(catalog.AuditActions, access.Action) {
		access.Action = catalog.AuditAdminister
	}
	s.recordDenial(ctx, peer, *access)
	return new(catalog.Empty), nil
}

func (s *Service) recordDenial(ctx context.Context, peer *identity.Peer, access catalog.Access) {
	if peer.IsServer() {
		return // Its role depends on the map, so a denial is a normal result of a change of voters or placements.
	}
	count, detail := s.denials.countDenial(peer.Name), string(access.Action)
	if count > maxCallerDenialCount {
		return
	} else if count == maxCallerDenialCount {
		detail += " limit_reached"
	}
	access.Action = catalog.AuditDenied
	_ = s.addReadRecord(ctx, newAuditRecord(peer, access, detail), localRead) // The request fails in any case.
}

// newAuditRecord cuts the names, because the leader refuses a batch with a longer one.
func newAuditRecord(peer *identity.Peer, access catalog.Access, detail string) catalog.AuditRecord {
	return catalog.AuditRecord{
		Time: getWallTime(), Caller: peer.Name, Action: access.Action, Detail: detail,
		Bucket: access.Bucket[:min(len(access.Bucket), maxBucketNameLength)], Key: access.Key[:min(len(access.Key), catalog.MaxKeyLength)],
	}
}
