package throttle

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// probeTimeout ends a probe, which then counts with that round trip.
const probeTimeout = 500 * time.Millisecond

// linkSender spends the grants of one link on this server's messages.
type linkSender struct {
	requester[leasePart]
	// recentPeers holds the last two distinct receivers, the latest first.
	recentPeers []topology.ServerID
}

// heldLease is a grant that one or more fragments share.
type heldLease struct {
	sender  *linkSender
	arbiter topology.ServerID

	mutex sync.Mutex
	// userCount counts the fragments and the probe that have not ended.
	userCount int
	release   releaseRequest
}

type leasePart struct {
	lease      *heldLease
	byteCount  int
	needsProbe bool
}

func newLinkSender(throttle *Throttle, zone int, selector *arbiterSelector) *linkSender {
	s := &linkSender{}
	s.throttle, s.gate, s.selector, s.useGrant = throttle, gateID(zone), selector, s.divideGrant
	return s
}

// divideGrant gives the first step a fragment, and the rest of the grant to following steps that fit in it whole.
func (s *linkSender) divideGrant(arbiter topology.ServerID, granted grant) {
	lease := &heldLease{sender: s, arbiter: arbiter, userCount: 1, release: releaseRequest{Gate: s.gate, Lease: granted.Lease}}
	defer lease.removeUser(func(*releaseRequest) {})
	remainingBytes := min(granted.Amount, maxFragmentBytes)
	for isFirst := true; s.steps.getFirst() != nil && (isFirst || s.steps.getFirst().amount <= remainingBytes); isFirst = false {
		part := leasePart{lease: lease, byteCount: min(remainingBytes, s.steps.getFirst().amount), needsProbe: isFirst && granted.NeedsProbe}
		remainingBytes -= part.byteCount
		lease.addUser()
		s.steps.finishFirst(part)
	}
}

func (s *linkSender) admitSend(ctx context.Context, work Work) (Permit, error) {
	s.mutex.Lock()
	queued := s.steps.add(getPrecedence(work), work.ByteCount)
	s.requestGrantLocked()
	s.mutex.Unlock()
	part, err := s.steps.wait(ctx, &s.mutex, queued)
	if err != nil {
		return Permit{}, err
	}
	if probedPeer := s.selectProbedPeer(work.Peer); part.needsProbe {
		s.startProbe(part.lease, probedPeer)
	}
	return Permit{ByteCount: part.byteCount, Finish: func(err error) {
		part.lease.removeUser(func(release *releaseRequest) {
			if err == nil {
				release.SentBytes += part.byteCount
			}
		})
	}}, nil
}

// selectProbedPeer prefers the previous receiver, because on the connection to peer a probe may wait behind
// fragments that TCP's own congestion window delays. For the same reason, a fragment's round trip is no sample.
func (s *linkSender) selectProbedPeer(peer topology.ServerID) topology.ServerID {
	s.mutex.Lock()
	if len(s.recentPeers) == 0 || s.recentPeers[0] != peer {
		s.recentPeers = append([]topology.ServerID{peer}, s.recentPeers[:min(1, len(s.recentPeers))]...)
	}
	previous := s.recentPeers[len(s.recentPeers)-1]
	s.mutex.Unlock()
	if s.throttle.options.Client.GetLoad(previous).IsConnected {
		return previous
	}
	return peer
}

func (s *linkSender) startProbe(lease *heldLease, peer topology.ServerID) {
	lease.addUser()
	ctx, cancel := context.WithTimeout(s.throttle.ctx, probeTimeout)
	start := time.Now()
	message := probeEndpoint.NewMessage(&struct{}{}, nil)
	s.throttle.options.Client.Go(ctx, peer, &transport.Call{Request: message, OnDone: func(call *transport.Call) {
		microseconds, hasTimedOut := int32(max(1, min(probeTimeout, time.Since(start)).Microseconds())), ctx.Err() != nil
		cancel()
		call.Response.Body.Release()
		response, err := probeEndpoint.DecodeResponse(call.Response.Header)
		lease.removeUser(func(release *releaseRequest) {
			if err == nil || hasTimedOut {
				release.SenderGroup, release.ProbedGroup = s.throttle.self.Server.Group, peer.Group
				release.RoundTripMicroseconds, release.HasClients = microseconds, err == nil && response.HasClients
			}
		})
	}}, nil)
}

func (l *heldLease) addUser() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.userCount++
}

// removeUser applies record to the lease's report, and sends it if no user remains.
func (l *heldLease) removeUser(record func(*releaseRequest)) {
	l.mutex.Lock()
	record(&l.release)
	l.userCount--
	isReleased := l.userCount == 0
	l.mutex.Unlock()
	if !isReleased {
		return
	}
	// A lease whose release is lost expires.
	if throttle := l.sender.throttle; l.arbiter == throttle.self.Server {
		_ = throttle.arbiter.release(&l.release)
	} else {
		_ = releaseEndpoint.Send(throttle.options.Client, l.arbiter, &l.release)
	}
}
