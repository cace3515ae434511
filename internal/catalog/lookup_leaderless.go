package catalog

import (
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

// leaderlessLookup asks a quorum of voters for the digest of the current version, and one of them for
// the version itself.
type leaderlessLookup struct {
	client  *Client
	request StampedLookupRequest

	unasked      []topology.ServerID
	done         chan *transport.Call
	pendingCount int
	// replyCount counts the answers and refusals of voters that were reached.
	replyCount int
	answers    quorum.ReadQuorum[lookupOutcome]
	// decision is the quorum's answer once agreeingVoters is not empty.
	decision       lookupOutcome
	agreeingVoters []topology.ServerID
	// versions holds the versions received so far, current or not.
	versions []*Version
	// isVersionLate means that the voter asked for the segments has failed or is slow.
	isVersionLate, hasRepeatedVersionRequest bool
}

// Values of transport.Call.Tag.
const (
	digestOnlyTag = iota
	versionTag
)

// run returns the linearizable answer, with a version if its code is OK. Without a decision the caller must fall back to ReadIndex.
func (l *leaderlessLookup) run(ctx context.Context) (_ *Version, _ errcode.Code, isDecided bool) {
	ctx, cancel := context.WithTimeout(ctx, leaderlessTimeout)
	defer cancel()
	l.unasked = l.client.listVoters()
	l.done = make(chan *transport.Call, len(l.unasked)+2)
	quorumSize := len(l.unasked)/2 + 1
	// One voter beyond the quorum hides a single slow or lying one.
	initialCount := min(quorumSize+1, len(l.unasked))
	var latency time.Duration
	for _, voter := range l.unasked[:initialCount] {
		latency = max(latency, l.client.transport.GetLoad(voter).Latency)
	}
	l.askVoters(1, versionTag)
	l.askVoters(initialCount-1, digestOnlyTag)
	lookupHedgeDelay, expiryCount := minLookupHedgeDelay+2*latency, 0
	hedgeTimer := time.NewTimer(lookupHedgeDelay)
	defer hedgeTimer.Stop()
	for l.pendingCount > 0 {
		select {
		case call := <-l.done:
			l.pendingCount--
			if !l.recordAnswer(call) {
				l.askVoters(1, digestOnlyTag)
			}
		case <-ctx.Done():
			return nil, errcode.Unavailable, false
		case <-hedgeTimer.C:
			l.isVersionLate = true
			if l.agreeingVoters == nil {
				l.askVoters(len(l.unasked), digestOnlyTag)
			}
			if expiryCount++; expiryCount == 1 {
				hedgeTimer.Reset(lookupHedgeDelay)
			}
		}
		if version, isResolved := l.resolveDecision(); isResolved {
			return version, l.decision.code, true
		}
		if l.agreeingVoters == nil && l.pendingCount == 0 {
			l.askVoters(len(l.unasked), digestOnlyTag) // The answers differ, as around a write to the key.
		}
		// A quorum has replied without a decision, as during a change of voters, and the others have had
		// their time. They may be dead, so ReadIndex is quicker than waiting for them.
		if l.agreeingVoters == nil && expiryCount > 1 && l.replyCount >= quorumSize {
			return nil, errcode.Unavailable, false
		}
	}
	return nil, errcode.Unavailable, false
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
	if l.agreeingVoters == nil {
		outcome, voterCount := lookupOutcome{reply.Value.Code, reply.Value.Digest}, len(l.client.credentials.GetConfig().InitialVoters)
		l.decision, l.agreeingVoters = l.answers.Add(call.Server, reply.Value.Stamp, outcome, voterCount)
	}
	return true
}

// resolveDecision reports whether the quorum has decided and, if the key exists, its version has arrived. If that is
// late or is another one, it requests it from both agreeingVoters, of which at least one is honest.
func (l *leaderlessLookup) resolveDecision() (_ *Version, isResolved bool) {
	if l.agreeingVoters == nil || l.decision.code != errcode.OK {
		return nil, l.agreeingVoters != nil
	}
	for _, version := range l.versions {
		if version.ComputeDigest() == l.decision.digest {
			return version, true
		}
	}
	if l.isVersionLate && !l.hasRepeatedVersionRequest {
		l.hasRepeatedVersionRequest = true
		l.sendRequests(l.agreeingVoters, versionTag)
	}
	return nil, false
}
