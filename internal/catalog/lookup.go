package catalog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// minLookupHedgeDelay is added to twice the voters' latency to give the time after which a
	// leaderless lookup asks the remaining voters.
	minLookupHedgeDelay = 5 * time.Millisecond
	// leaderlessTimeout is the time after which a lookup falls back to ReadIndex.
	leaderlessTimeout = 500 * time.Millisecond
)

// Lookup returns the current version of a key, linearizably. It fails with errcode.ErrNotFound or
// errcode.ErrBucketNotFound. Resolve the segments' placements with GetPlacement.
//
// It asks a quorum of voters directly, which takes one round trip and needs no leader. If they do
// not agree on their membership, it falls back to ReadIndex.
func (c *Client) Lookup(ctx context.Context, bucket, key string) (*Version, error) {
	return c.LookupParts(ctx, bucket, key, PartSelection{})
}

// LookupParts is Lookup that returns only the selected parts.
func (c *Client) LookupParts(ctx context.Context, bucket, key string, parts PartSelection) (*Version, error) {
	if err := cmp.Or(ValidateBucketName(bucket), ValidateKey(key)); err != nil {
		return nil, err
	}
	lookup := &leaderlessLookup{client: c, request: StampedLookupRequest{Bucket: bucket, Key: key, Parts: parts}}
	switch answer := lookup.run(ctx); {
	case answer == nil:
		return queryVoter(ctx, c, LookupEndpoint, &LookupRequest{Bucket: bucket, Key: key, Parts: parts})
	case answer.Code != errcode.OK:
		return nil, NewLookupError(answer.Code, bucket, key)
	default:
		return answer.Version, nil
	}
}

// leaderlessLookup asks a quorum of voters for the ID of the current version, and one of them for
// its segments.
type leaderlessLookup struct {
	client  *Client
	request StampedLookupRequest

	unasked      []topology.ServerID
	done         chan *transport.Call
	pendingCount int
	// replyCount counts the answers and refusals of voters that were reached.
	replyCount int
	tally      quorum.Tally[lookupAnswer]
	// decision is the quorum's answer, once there is one.
	decision *lookupAnswer
	// versions holds the versions received so far, current or not.
	versions []*Version
	// isVersionLate means that the voter asked for the segments has failed or is slow.
	isVersionLate, hasRepeatedVersionRequest bool
}

type lookupAnswer struct {
	*StampedLookupResponse
	server topology.ServerID
}

// Values of transport.Call.Tag.
const (
	idOnlyTag = iota
	versionTag
)

// run returns the linearizable answer, with Version set if its code is OK, or nil if the caller must fall back to ReadIndex.
func (l *leaderlessLookup) run(ctx context.Context) *StampedLookupResponse {
	ctx, cancel := context.WithTimeout(ctx, leaderlessTimeout)
	defer cancel()
	l.unasked = l.client.listVoters()
	l.done = make(chan *transport.Call, len(l.unasked)+1)
	quorumSize := len(l.unasked)/2 + 1
	// One voter beyond the quorum hides a single slow one.
	initialCount := min(quorumSize+1, len(l.unasked))
	var latency time.Duration
	for _, voter := range l.unasked[:initialCount] {
		latency = max(latency, l.client.transport.GetLoad(voter).Latency)
	}
	l.askVoters(1, versionTag)
	l.askVoters(initialCount-1, idOnlyTag)
	lookupHedgeDelay, expiryCount := minLookupHedgeDelay+2*latency, 0
	hedgeTimer := time.NewTimer(lookupHedgeDelay)
	defer hedgeTimer.Stop()
	for l.pendingCount > 0 {
		select {
		case call := <-l.done:
			l.pendingCount--
			if !l.recordAnswer(call) {
				l.askVoters(1, idOnlyTag)
			}
		case <-ctx.Done():
			return nil
		case <-hedgeTimer.C:
			l.isVersionLate = true
			if l.decision == nil {
				l.askVoters(len(l.unasked), idOnlyTag)
			}
			if expiryCount++; expiryCount == 1 {
				hedgeTimer.Reset(lookupHedgeDelay)
			}
		}
		if answer := l.resolveDecision(); answer != nil {
			return answer
		}
		// A quorum has replied without a decision, as during a change of voters, and the others have had
		// their time. They may be dead, so ReadIndex is quicker than waiting for them.
		if l.decision == nil && expiryCount > 1 && l.replyCount >= quorumSize {
			return nil
		}
	}
	return nil
}

// askVoters sends the request to up to count more voters.
func (l *leaderlessLookup) askVoters(count, tag int) {
	count = min(max(count, 0), len(l.unasked))
	l.sendRequests(l.unasked[:count], tag)
	l.unasked = l.unasked[count:]
}

// sendRequests starts calls that are never cancelled, because a cancellation costs more than the answer.
func (l *leaderlessLookup) sendRequests(voters []topology.ServerID, tag int) {
	l.request.IncludesVersion = tag == versionTag
	message := StampedLookupEndpoint.NewMessage(&l.request, nil)
	for _, voter := range voters {
		l.pendingCount++
		l.client.transport.Go(context.Background(), voter, &transport.Call{Request: message, Tag: tag}, l.done)
	}
}

// recordAnswer reports whether call holds an answer.
func (l *leaderlessLookup) recordAnswer(call *transport.Call) bool {
	l.isVersionLate = l.isVersionLate || call.Tag == versionTag
	if !errors.Is(call.Err, transport.ErrNotSent) {
		l.replyCount++
	}
	if call.Err != nil {
		return false
	}
	call.Response.Body.Release()
	reply, err := StampedLookupEndpoint.DecodeResponse(call.Response.Header)
	if err != nil {
		return false
	}
	l.client.observeMapVersion(reply.MapVersion)
	if reply.Value == nil {
		return false
	}
	if reply.Value.Version != nil {
		l.versions = append(l.versions, reply.Value.Version)
	}
	if l.decision == nil {
		voterCount := len(l.client.credentials.GetConfig().InitialVoters)
		if newest, isAccepted := l.tally.Add(call.Server, reply.Value.Stamp, lookupAnswer{reply.Value, call.Server}, voterCount); isAccepted {
			l.decision = &newest
		}
	}
	return true
}

// resolveDecision returns the quorum's answer once its segments are known. If they are late or belong
// to another version, it requests them from the voter that gave the answer.
func (l *leaderlessLookup) resolveDecision() *StampedLookupResponse {
	if l.decision == nil {
		return nil
	}
	answer := l.decision.StampedLookupResponse
	if answer.Code != errcode.OK {
		return answer
	}
	for _, version := range l.versions {
		if version.ID == answer.VersionID {
			answer.Version = version
			return answer
		}
	}
	if l.isVersionLate && !l.hasRepeatedVersionRequest {
		l.hasRepeatedVersionRequest = true
		l.sendRequests([]topology.ServerID{l.decision.server}, versionTag)
	}
	return nil
}
