package catalogclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// minLookupHedgeDelay is added to twice the voters' latency to give the time after which a
	// leaderless lookup asks the remaining voters.
	minLookupHedgeDelay = 5 * time.Millisecond
	// spareVoterCount is the number of slow or lying voters that delay no lookup.
	spareVoterCount = 2
	// A lookup falls back to ReadIndex leaderlessTimeout after its last answer, or twice the time of that answer. The fallback needs
	// two voters too, and would add to their overload, so with fewer replies the lookup waits for up to maxReplyWait.
	leaderlessTimeout = 500 * time.Millisecond
	maxReplyWait      = 4 * time.Second
	// refusalLifetime is how long a versionRefusal makes its voter a suspect.
	refusalLifetime = time.Second
)

// versionRefusal records that a voter could not serve the segments of a lookup, as a new one cannot at first.
type versionRefusal struct {
	voter topology.ServerID
	time  time.Time
}

// leaderlessLookup asks a quorum of voters for the digest of the current version, and one of them for
// the version itself.
type leaderlessLookup struct {
	client  *Client
	request catalog.StampedLookupRequest

	body []byte
	// voters are those that the client knew at the start.
	voters, unasked []topology.ServerID
	done            chan *transport.Call
	pendingCount    int
	// replyCount counts the answers and refusals of voters that were reached.
	replyCount, answerCount int
	// observeVersion is that of WithVersionObserver, until it has been called.
	observeVersion func(*catalog.Version)
	answers        quorum.ReadQuorum[lookupOutcome]
	// decision is the quorum's answer once agreeingVoters is not empty.
	decision       lookupOutcome
	agreeingVoters []topology.ServerID
	// versions holds the versions received so far, current or not.
	versions []*catalog.Version
	// isVersionLate means that the voter asked for the segments has failed or is slow.
	isVersionLate, hasRepeatedVersionRequest bool
	// hasOutdatedVoters means that an answer names a membership of which voters contains no quorum.
	hasOutdatedVoters bool
	// hasOverloadedVoters means that a voter has refused for overload.
	hasOverloadedVoters bool
	// namedVoters is the membership that the last answer named. It is unconfirmed, so it only orders the fallback's attempts.
	namedVoters []topology.ServerID
}

// Values of transport.Call.Tag.
const (
	digestOnlyTag = iota
	versionTag
)

type versionObserverKey struct{}

// WithVersionObserver returns a context whose lookups pass the first version that a voter sends to observe, on the caller's goroutine.
// observe must not block or change it. No quorum has confirmed that version. If one does, the lookup returns the same pointer.
func WithVersionObserver(ctx context.Context, observe func(*catalog.Version)) context.Context {
	return context.WithValue(ctx, versionObserverKey{}, observe)
}

// countLookupVoters returns the number of voters that a lookup asks at first.
func countLookupVoters(voterCount int) int {
	return min(quorum.GetSize(voterCount)+spareVoterCount, voterCount)
}

// run returns the linearizable answer, with a version if its code is OK. Without a decision the caller must fall back to ReadIndex.
func (l *leaderlessLookup) run(ctx context.Context) (_ *catalog.Version, _ errcode.Code, isDecided bool) {
	startTime, timeout := time.Now(), time.NewTimer(leaderlessTimeout)
	defer timeout.Stop()
	l.observeVersion, _ = ctx.Value(versionObserverKey{}).(func(*catalog.Version))
	l.voters = l.client.getVoters()
	l.body, l.unasked = l.client.encodeRequestBody(ctx), l.client.listVotersNearestFirst()
	// The version is requested again from the spare voters, and from the agreeing ones.
	l.done = make(chan *transport.Call, len(l.unasked)+spareVoterCount+agreeingVoterCount)
	quorumSize := quorum.GetSize(len(l.unasked))
	initialCount, connectedCount := countLookupVoters(len(l.unasked)), 0
	var latency time.Duration
	for _, voter := range l.unasked[:initialCount] {
		load := l.client.transport.GetLoad(voter)
		if latency = max(latency, load.Latency); load.IsConnected {
			connectedCount++
		}
	}
	// If the nearest voter is slow, the next ones can still send the version within about one round trip to the distant ones.
	var versionHedge <-chan time.Time
	nearest := l.unasked[:min(1+spareVoterCount, initialCount)]
	if delay := minLookupHedgeDelay + 2*l.client.transport.GetLoad(nearest[0]).Latency; delay < latency && connectedCount == initialCount {
		versionHedge = time.After(delay)
	}
	l.askVoters(1, versionTag)
	l.askVoters(initialCount-1, digestOnlyTag)
	lookupHedgeDelay, expiryCount := minLookupHedgeDelay+2*latency, 0
	if connectedCount < quorumSize {
		lookupHedgeDelay = max(lookupHedgeDelay, hedgeDelay) // A hedge would only add dials.
	}
	hedgeTimer := time.NewTimer(lookupHedgeDelay)
	defer hedgeTimer.Stop()
	for l.pendingCount > 0 {
		select {
		case call := <-l.done:
			l.pendingCount--
			if !l.recordAnswer(call) {
				l.askVoters(1, digestOnlyTag)
			} else if l.answerCount++; l.answerCount >= agreeingVoterCount {
				timeout.Reset(max(leaderlessTimeout, 2*time.Since(startTime)))
			}
		case <-timeout.C:
			if l.replyCount >= agreeingVoterCount || time.Since(startTime) >= maxReplyWait || !l.canReachQuorumOf(l.client.getVoters()) {
				return nil, errcode.Unavailable, false
			}
			l.client.startRefresh(0) // The voters may have been replaced.
			timeout.Reset(leaderlessTimeout)
		case <-ctx.Done():
			return nil, errcode.Unavailable, false
		case <-versionHedge:
			if !l.isVersionLate {
				l.sendRequests(nearest[1:], versionTag)
			}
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
		if l.agreeingVoters == nil && (expiryCount > 1 && l.replyCount >= quorumSize || l.hasOutdatedVoters) {
			return nil, errcode.Unavailable, false
		}
	}
	return nil, errcode.Unavailable, false
}

// needsRepetition reports whether saturated cores explain a run without a decision. The fallback would cost them more than another run.
func (l *leaderlessLookup) needsRepetition() bool {
	return (l.hasOverloadedVoters || l.pendingCount > 0) && !l.hasOutdatedVoters && l.client.gate.IsClosed()
}

// waitForLateDecision continues a run that has ended without a decision, while calls are pending and ctx lasts.
func (l *leaderlessLookup) waitForLateDecision(ctx context.Context) (_ *catalog.Version, _ errcode.Code, isDecided bool) {
	l.observeVersion = nil // This is not the caller's goroutine.
	for l.pendingCount > 0 {
		select {
		case call := <-l.done:
			l.pendingCount--
			l.recordAnswer(call)
		case <-ctx.Done():
			return nil, errcode.Unavailable, false
		}
		if version, isResolved := l.resolveDecision(); isResolved {
			return version, l.decision.code, true
		}
	}
	return nil, errcode.Unavailable, false
}

// listKnownVoters returns the servers of membership that l.voters contains. The lookup has dialed most of them.
func (l *leaderlessLookup) listKnownVoters(membership []topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(membership), func(voter topology.ServerID) bool { return !slices.Contains(l.voters, voter) })
}

// canReachQuorumOf reports whether l.voters contains a quorum of membership.
func (l *leaderlessLookup) canReachQuorumOf(membership []topology.ServerID) bool {
	return len(l.listKnownVoters(membership)) >= quorum.GetSize(len(membership))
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
	message := catalog.StampedLookupEndpoint.NewMessage(&l.request, l.body)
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
	l.client.gate.RecordResponse(call.Server, call.Response, call.Err)
	if call.Err != nil {
		l.hasOverloadedVoters = l.hasOverloadedVoters || errcode.GetCode(call.Err) == errcode.Overloaded
		return false
	}
	call.Response.Body.Release()
	reply, err := catalog.StampedLookupEndpoint.DecodeResponse(call.Response.Header)
	if err != nil {
		return false
	}
	l.client.observeMapVersion(reply.MapVersion)
	l.client.storeLeader(reply.Leader)
	if reply.Value == nil {
		if call.Tag == versionTag {
			l.client.versionRefusal.Store(&versionRefusal{call.Server, time.Now()})
		}
		return false
	}
	if reply.Value.Version != nil {
		l.versions = append(l.versions, reply.Value.Version)
		if l.observeVersion != nil && !reply.Value.Version.IsDeleteMarker {
			l.observeVersion(reply.Value.Version)
			l.observeVersion = nil
		}
	}
	if l.agreeingVoters == nil {
		l.namedVoters = quorum.ListServers(reply.Value.Stamp.Voters)
		l.hasOutdatedVoters = l.hasOutdatedVoters || !l.canReachQuorumOf(l.namedVoters)
		outcome, voterCount := lookupOutcome{reply.Value.Code, reply.Value.Digest}, len(l.client.credentials.GetConfig().InitialVoters)
		l.decision, l.agreeingVoters = l.answers.Add(call.Server, reply.Value.Stamp, outcome, voterCount)
	}
	return true
}

// resolveDecision reports whether the quorum has decided and, if the key exists, its version has arrived. If that is
// late or is another one, it requests it from both agreeingVoters, of which at least one is honest.
func (l *leaderlessLookup) resolveDecision() (_ *catalog.Version, isResolved bool) {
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
