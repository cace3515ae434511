package consensus

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/recoveryplan"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// A recovery or restore cannot tell a dead quorum from one that is paused or behind a partition, so that quorum must stop by
// itself. A member holds its lease for recoveryplan.LeaseDuration from the start of a census whose answers would have
// revealed a stored recovery.
const (
	// The remaining durations below which a member renews its lease. Followers normally copy the leader's in their polls.
	leaderRenewalThreshold   = recoveryplan.LeaseDuration * 4 / 5
	followerRenewalThreshold = recoveryplan.LeaseDuration / 2
	// maxExchangeRate bounds the requests per second of the censuses that mutations wait for while a voter is silent.
	maxExchangeRate = 10_000
)

// CheckLease returns an error if another catalog may have replaced that of this server's member without its knowledge.
func (h *Host) CheckLease() error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	return n.withLock(n.checkLeaseLocked)
}

func (n *node) checkLeaseLocked() error {
	if !n.options.skipsCensus && n.getLeaseDurationLocked() == 0 {
		return errcode.New(errcode.Unavailable, "too few servers have confirmed the catalog of %s within %s", n.options.Self, recoveryplan.LeaseDuration)
	}
	return nil
}

// getLeaseDurationLocked returns what remains of the lease.
func (n *node) getLeaseDurationLocked() time.Duration {
	return max(0, n.leaseExpiryTime.Sub(n.options.getLeaseTime()))
}

// ConfirmReachability returns nil once this leader has heard, since startTime, from every voter or from enough servers
// for a lease. A recovery needs a voter and an arbiter quorum, so none can run behind a partition from before startTime.
func (h *Host) ConfirmReachability(ctx context.Context, startTime time.Time) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	waitForAll := func(ctx context.Context) error {
		return h.WaitForVoters(ctx, startTime, func(_ quorum.Membership, silent []quorum.MemberID) bool { return len(silent) == 0 })
	}
	if !n.hasLateVoter() {
		// The wait grows with the time that the commit took. Otherwise a busy leader would find every voter late, and add a census to its load.
		voterContext, cancel := context.WithTimeout(ctx, min(max(2*time.Since(startTime), n.options.TickInterval), n.getElectionTimeout()))
		defer cancel()
		if waitForAll(voterContext) == nil {
			return nil
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hasAllVoters atomic.Bool
	go func() {
		if waitForAll(ctx) == nil {
			hasAllVoters.Store(true)
			cancel()
		}
	}()
	if err := h.RenewLease(ctx); !hasAllVoters.Load() {
		return err
	}
	return nil
}

// RenewLease returns nil once a census that began after the call has renewed the lease. Concurrent calls share one.
func (h *Host) RenewLease(ctx context.Context) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	requestNumber := n.renewalRequestCount.Add(1)
	n.wakeLeaseRenewal.notify()
	return n.waitUntil(ctx, func() (bool, error) {
		return n.confirmedRequestCount >= requestNumber, cmp.Or(n.checkGateLocked(), n.checkLeaseLocked())
	})
}

// hasLateVoter reports whether a voter is slow or has missed heartbeats, so that a renewal of the lease is faster than its answer.
func (n *node) hasLateVoter() (isLate bool) {
	_ = n.withLock(func() error { // The caller's next step reports a stopped member.
		maxSilence := time.Duration(3 * n.contacts.GetSlowdown() * float64(n.options.TickInterval))
		isLate = slices.ContainsFunc(n.log.Applied.Membership.Voters, func(voter quorum.MemberID) bool {
			return voter != n.identity.Member && (n.contacts.GetSilence(voter) > maxSilence || n.peers.isSlowToAnswer(voter))
		})
		return nil
	})
	return isLate
}

// extendLeaseLocked makes the lease last at least duration from startTime, the lease time before the request that confirmed it.
func (n *node) extendLeaseLocked(startTime time.Time, duration time.Duration) {
	if expiryTime := startTime.Add(min(duration, recoveryplan.LeaseDuration)); expiryTime.After(n.leaseExpiryTime) {
		n.leaseExpiryTime = expiryTime
	}
}

// runLeaseRenewal renews the lease while the gate is open.
func (n *node) runLeaseRenewal() error {
	startTime := time.Now()
	var nextCensusTime time.Time
	var tally lineage.Tally
	for hadLease := false; ; {
		var isDue, hasLease bool
		requestCount := n.renewalRequestCount.Load()
		if err := n.waitUntil(n.ctx, func() (bool, error) {
			remaining := n.getLeaseDurationLocked()
			hasLease = remaining > 0
			isLeaderLate := remaining < followerRenewalThreshold && time.Since(startTime) > followerRenewalThreshold
			isDue = isLeaderLate && n.isFirstFollowerLocked() || n.isLeader && remaining < leaderRenewalThreshold || n.confirmedRequestCount < requestCount
			return n.checkGateLocked() == nil, nil
		}); err != nil {
			return err
		}
		if hadLease && !hasLease {
			n.logger.Warn("too few servers answer to exclude a recovery; the catalog refuses requests until more are reachable",
				"server_count", tally.AnswerCount, "required_server_count", tally.RequiredCount)
		}
		if hadLease = hasLease; isDue {
			nextCensusTime = time.Now().Add(time.Duration(n.options.Lineage.GetState().Config.CountServers()) * time.Second / maxExchangeRate)
			tally = n.takeCensus(n.countLeaseSet)
		}
		if isDue && !tally.IsSufficient() {
			n.yieldRenewalTurn()
		}
		if isDue && tally.IsSufficient() {
			_ = n.withLock(func() error { // The next round reports a stopped member.
				n.confirmedRequestCount = requestCount
				n.broadcastChangeLocked()
				return nil
			})
		}
		if wait.SleepUntilSignal(n.ctx, n.getElectionTimeout()/2, n.wakeLeaseRenewal) != nil || wait.Sleep(n.ctx, time.Until(nextCensusTime)) != nil {
			return nil
		}
	}
}

// isFirstFollowerLocked reports whether no serving follower has an earlier turn, or the same and a lower ID. Only that follower renews
// the lease for a late leader, and the others copy it. Under overload, the handshakes of every voter with every server would delay all renewals.
func (n *node) isFirstFollowerLocked() bool {
	return !slices.ContainsFunc(n.knownMembership.Voters, func(voter quorum.MemberID) bool {
		peer := n.peers.states[voter]
		if voter == n.leader || peer == nil || time.Since(peer.answerTime) >= followerRenewalThreshold {
			return false
		}
		isEarlier := cmp.Or(cmp.Compare(peer.report.RenewalTurn, n.renewalTurn), cmp.Compare(voter, n.identity.Member)) < 0
		return isEarlier && (peer.report.IsGateOpen || peer.report.Member == 0)
	})
}

// yieldRenewalTurn puts this member behind all other voters after a failed renewal, because they may reach more servers.
func (n *node) yieldRenewalTurn() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, peer := range n.peers.states {
		n.renewalTurn = max(n.renewalTurn, min(peer.report.RenewalTurn, math.MaxInt64))
	}
	n.renewalTurn++
}

// countLeaseSet is the lineage.Threshold of a renewal. Before the lease has ended, unconfirmed servers count too, because a
// recovery checks that its servers have not restarted until then.
func (n *node) countLeaseSet(set lineage.ArbiterSet) int {
	if n.withLock(n.checkLeaseLocked) == nil {
		set.MaxUnconfirmedCount = 0
	}
	return lineage.CountLeaseSet(set)
}

// leaseExpiryWait is the progress of a restored member that waits for the leases of the previous catalog.
type leaseExpiryWait struct {
	// holders is the census that has stored the restore, and startTime its end.
	holders   *lineage.Census
	startTime time.Time
}

// hasOutwaitedLeases reports whether a quorum of the arbiters has held this restored member's lineage for
// recoveryplan.LeaseExpiryDelay, without a restart. Each call advances progress by one census.
func (n *node) hasOutwaitedLeases(progress *leaseExpiryWait) (tally lineage.Tally, isDone bool) {
	isDue := !progress.startTime.IsZero() && time.Since(progress.startTime) >= recoveryplan.LeaseExpiryDelay
	census, tally := n.runCensus(lineage.CountLeaseEndingQuorum, lineage.CensusOptions{Previous: progress.holders}, !progress.startTime.IsZero())
	if !tally.IsSufficient() {
		*progress = leaseExpiryWait{}
	} else if progress.startTime.IsZero() {
		*progress = leaseExpiryWait{census, time.Now()}
	}
	return tally, isDue && tally.IsSufficient()
}

// takeCensus exchanges lineages with all servers until threshold is reached, which extends the lease.
func (n *node) takeCensus(threshold lineage.Threshold) lineage.Tally {
	_, tally := n.runCensus(threshold, lineage.CensusOptions{}, true)
	return tally
}

// runCensus is takeCensus with options. Unless stopsEarly, it waits for every server.
func (n *node) runCensus(threshold lineage.Threshold, options lineage.CensusOptions, stopsEarly bool) (census *lineage.Census, tally lineage.Tally) {
	startTime := n.options.getLeaseTime()
	if !n.options.skipsCensus {
		options.Arbiters, options.GetLeaseAge = n.lineageStore.GetArbiters(), n.getLeaseAge
		options.IsComplete = func(census *lineage.Census) bool { return stopsEarly && census.Count(threshold).IsSufficient() }
		census = n.options.Lineage.TakeCensus(n.ctx, n.options.Client, options)
		tally = census.Count(threshold)
	}
	if tally.IsSufficient() {
		_ = n.withLock(func() error { // A member that has stopped serves nothing.
			n.extendLeaseLocked(startTime, recoveryplan.LeaseDuration)
			return nil
		})
	}
	return census, tally
}

// getLeaseAge returns the time since the start of the lease, or nil unless this member leads and serves.
func (n *node) getLeaseAge() (age *time.Duration) {
	_ = n.withLock(func() error { // A member that has stopped has no lease.
		if remaining := n.getLeaseDurationLocked(); remaining > 0 && n.isLeader && n.checkGateLocked() == nil {
			age = new(recoveryplan.LeaseDuration - remaining)
		}
		return nil
	})
	return age
}

// PlanArbiterChange returns the successor of the arbiter record of clusterMap, which this leader must then commit on the condition
// that the record is still current. It returns nil if no change is due, or the servers are not ready for it.
func (h *Host) PlanArbiterChange(ctx context.Context, clusterMap *topology.Map) *topology.Arbiters {
	n, err := h.getNode()
	if err != nil || clusterMap == nil {
		return nil
	}
	var target []topology.GroupID
	if clusterMap.Arbiters != nil {
		target = clusterMap.SelectArbiterGroups()
	}
	if !lineage.IsArbiterChangeDue(clusterMap.Arbiters, target, topology.CountRecoveries(n.getStatus().AppliedIndex)) {
		return nil
	}
	options := lineage.CensusOptions{
		Arbiters: clusterMap.Arbiters, IsComplete: func(census *lineage.Census) bool { return census.PlanArbiterChange(target) != nil },
	}
	census := h.options.Lineage.TakeCensus(ctx, h.options.Client, options)
	// A lease under the outgoing groups alone must end before those leave, and before a server can forget the record that ends it.
	if next := census.PlanArbiterChange(target); next != nil && next.OutgoingGroups == nil && clusterMap.Arbiters != nil && clusterMap.Arbiters.OutgoingGroups != nil {
		if wait.Sleep(ctx, recoveryplan.LeaseExpiryDelay) != nil {
			return nil
		}
		options.Previous = census.SelectRecordHolders()
		census = h.options.Lineage.TakeCensus(ctx, h.options.Client, options)
	}
	// The gate is closed if an answer has shown a later catalog.
	if n.withLock(n.checkGateLocked) != nil {
		return nil
	}
	return census.PlanArbiterChange(target)
}
