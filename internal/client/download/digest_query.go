package download

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// A segment of format 1 has no signatures, and a past reader can compute its GCM tags. Its reads therefore compare the
// fetched shares with digests from further holders, the digest sources. docs/integrity.md (Witnesses) has the proof.
const (
	// toleratedLiarCount is the number of lying servers against which a read is verified.
	toleratedLiarCount = 6
	// A digest source is unreachable after minDigestTimeout, plus the time that the shares of its read took.
	minDigestTimeout = time.Second
)

// digestQuery collects the digests of the same ranges from holders of one segment. It belongs to one goroutine.
type digestQuery struct {
	segment   *openSegment
	servers   []topology.ServerID
	message   transport.Message
	startTime time.Duration
	done      chan *transport.Call

	requested, pending, answered mrlrc.ShareSet
	digests                      []segment.RangeDigest // by share index
	// unverified holds the answered and fetched shares that repair has not checked. One lying participant can make any
	// number of those wrong, so they confirm nothing.
	unverified mrlrc.ShareSet
	// overloadErr is a refusal that does not show that its server is unreachable.
	overloadErr error
	// labels, if set, are those of the fetch that the digests must confirm. hasOtherGeneration means that an answer could not.
	labels             *fetchLabels
	hasOtherGeneration bool
}

func newDigestQuery(s *openSegment, servers []topology.ServerID, ranges []shareapi.Range, requested *segment.Generation) *digestQuery {
	return &digestQuery{
		segment: s, servers: servers, startTime: wait.GetMonotonicTime(),
		message: shareapi.ReadDigest.NewMessage(&shareapi.ReadRequest{Segment: s.id, Ranges: ranges, Generation: requested}, nil),
		done:    make(chan *transport.Call, len(servers)), digests: make([]segment.RangeDigest, len(servers)),
	}
}

// countToleratedLiars returns the largest number of shares, at most toleratedLiarCount, without any of which the
// verified ones of shares keep rank k.
func (q *digestQuery) countToleratedLiars(shares mrlrc.ShareSet) int {
	config := q.segment.downloader.credentials.GetConfig()
	return min(toleratedLiarCount, config.CountSurvivableLosses(shares.Subtract(q.unverified), q.segment.code.GetDimension()))
}

// requestDigests asks those of shares that have not been asked. The calls are never cancelled, because the answers are short.
func (q *digestQuery) requestDigests(shares mrlrc.ShareSet) {
	shares = shares.Subtract(q.requested)
	q.requested, q.pending = q.requested.Union(shares), q.pending.Union(shares)
	for index := range shares.All() {
		q.segment.downloader.Transport.Go(context.Background(), q.servers[index], &transport.Call{Request: q.message, Tag: index}, q.done)
	}
}

// requestShortfall asks as many of candidates as verify the read if they answer, together with the shares expected.
func (q *digestQuery) requestShortfall(expected, candidates mrlrc.ShareSet) {
	s, shape := q.segment, q.segment.code.GetShape()
	expected, candidates = expected.Union(q.answered).Union(q.pending).Subtract(q.unverified), candidates.Subtract(q.unverified)
	if q.countToleratedLiars(expected) == toleratedLiarCount {
		return
	}
	candidates = candidates.Subtract(expected).Subtract(q.requested)
	classes := s.downloader.classifyServers(q.servers)
	classes.suspects = classes.suspects.Union(s.getAvoidedShares())
	order := appendPreference(expected.ListIndexes(), s.code, s.downloader.zone, candidates.Subtract(classes.getUnhealthy()), classes)
	selected := shape.SelectIndependent(order, s.code.GetDimension()+toleratedLiarCount)
	if q.countToleratedLiars(selected) == toleratedLiarCount {
		candidates = candidates.Intersect(selected)
	}
	q.requestDigests(candidates)
}

// collectDigests returns once the digest sources and the shares fetched verify the read, or every one of candidates has
// answered, failed or is unreachable. It trusts no other party's statement that a server is down.
func (q *digestQuery) collectDigests(ctx context.Context, fetched, candidates mrlrc.ShareSet) error {
	now := wait.GetMonotonicTime()
	elapsed, deadline := now-q.startTime, now+q.segment.downloader.Timeout
	timer := time.NewTimer(getHedgeDelay(elapsed, 0, q.segment.downloader.Window.GetEstimate(), false) - elapsed)
	defer timer.Stop()
	for q.countToleratedLiars(fetched.Union(q.answered)) < toleratedLiarCount {
		q.requestShortfall(fetched, candidates)
		remainingTime := q.getRemainingTime(minDigestTimeout+elapsed, deadline)
		if remainingTime <= 0 && len(q.done) == 0 {
			if candidates.Subtract(fetched).Subtract(q.requested).IsEmpty() {
				return q.overloadErr
			}
			q.requestDigests(candidates.Subtract(fetched))
			continue
		}
		select {
		case call := <-q.done:
			q.recordAnswer(call)
		case <-timer.C:
			q.requestDigests(candidates.Subtract(fetched))
		case <-time.After(remainingTime):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// getRemainingTime returns how long an answer may still come, unless its digest source sends other bytes meanwhile. A lying digest source
// that keeps its connection busy is given up at deadline.
func (q *digestQuery) getRemainingTime(responseTimeout, deadline time.Duration) (remainingTime time.Duration) {
	for index := range q.pending.All() {
		if load := q.segment.downloader.Transport.GetLoad(q.servers[index]); !load.IsDown {
			remainingTime = max(remainingTime, responseTimeout-load.UnresponsiveDuration)
		}
	}
	return min(remainingTime, deadline-wait.GetMonotonicTime())
}

func isUnverified(call *transport.Call) bool {
	response, err := shareapi.Read.DecodeResponse(call.Response.Header)
	return err != nil || response.IsUnverified
}

func (q *digestQuery) recordAnswer(call *transport.Call) {
	defer call.Response.Body.Release()
	q.pending.Remove(call.Tag)
	body := call.Response.Body.GetBytes()
	q.segment.downloader.fetchedBytes.Add(int64(len(body)))
	switch {
	case call.Err == nil && q.labels != nil && !q.labels.matchesHeader(call.Response.Header):
		q.hasOtherGeneration = true
	case call.Err == nil && len(body) == segment.DigestSize:
		q.answered.Add(call.Tag)
		q.digests[call.Tag] = segment.RangeDigest(body)
		if isUnverified(call) {
			q.unverified.Add(call.Tag)
		}
	case errcode.GetCode(call.Err) == errcode.Overloaded:
		q.overloadErr = call.Err
	}
}
