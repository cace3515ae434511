package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/renewal"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// maxBackgroundRoundCount bounds the CPU time that runRenewalRequests adds to a seed.
	maxBackgroundRoundCount = 8
	// renewalStepTimeout is how long a requested round may take to reach a step.
	renewalStepTimeout = 20 * time.Second
)

// renewalStep is a kind of request in a batch. phase is set only for renewal.StepEndpoint.
type renewalStep struct {
	name   string
	method transport.Method
	phase  renewal.Phase
}

var renewalSteps = []renewalStep{
	{name: "prepare", method: renewal.PrepareEndpoint.Method},
	{"deal", renewal.StepEndpoint.Method, renewal.Deal},
	{"project", renewal.StepEndpoint.Method, renewal.Project},
	{"commit", renewal.StepEndpoint.Method, renewal.Commit},
	{name: "acknowledge", method: renewal.AcknowledgeEndpoint.Method},
	{name: "erase", method: renewal.EraseEndpoint.Method},
}

// stepTrigger sends the sender of a step's request to senders when remainingCount reaches 0.
type stepTrigger struct {
	step           renewalStep
	remainingCount atomic.Int64
	senders        chan topology.ServerID
}

func (t *stepTrigger) observeMessage(event transport.TapEvent) {
	if t == nil || event.Method != t.step.method || event.IsOutgoing || event.IsResponse {
		return
	}
	if event.Method == renewal.StepEndpoint.Method {
		if request, err := renewal.StepEndpoint.DecodeRequest(event.Header); err != nil || request.Phase != t.step.phase {
			return
		}
	}
	if t.remainingCount.Add(-1) == 0 {
		t.senders <- event.Peer.Server
	}
}

// requestRound ignores a failure, because the faults may have stopped the catalog.
func (s *simulation) requestRound(ctx context.Context, renewsRows bool) {
	s.logger.Warn(fmt.Sprintf("request a renewal, rows=%t", renewsRows))
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	_ = s.Session.Catalog.RequestRenewal(ctx, keyrenewal.RoundRequest{RenewsRows: renewsRows})
}

// runRenewalRequests starts rounds at random times after the steps, until ctx ends.
func (s *simulation) runRenewalRequests(ctx context.Context) {
	random := rand.New(rand.NewPCG(s.scenario.seed, 400))
	for roundCount, stepCount := 0, int64(0); roundCount < maxBackgroundRoundCount && s.sleepBetweenOperations(ctx, time.Second, time.Hour); {
		if previous := stepCount; s.areRoundsEnabled.Load() && random.IntN(4) == 0 {
			if stepCount = s.stepCount.Load(); stepCount != previous {
				s.requestRound(ctx, random.IntN(2) == 0)
				roundCount++
			}
		}
	}
}

// renewUntilStep starts a round, and returns at the instant at which a random number of members have reached a random step.
// The result is the sender of that request, or empty if the earlier faults have stalled the round.
func (s *simulation) renewUntilStep() []topology.ServerID {
	trigger := &stepTrigger{step: drawElement(s.random, renewalSteps), senders: make(chan topology.ServerID, 1)}
	trigger.remainingCount.Store(int64(1 + s.random.IntN(drawElement(s.random, []int{1, 1, 2})*s.config.CountShares())))
	s.trigger.Store(trigger)
	defer s.trigger.Store(nil)
	s.recordStep("renew until %d requests of the step %s", trigger.remainingCount.Load(), trigger.step.name)
	s.requestRound(s.test.Context(), s.drawChance(50))
	select {
	case sender := <-trigger.senders:
		s.recordCoverage("phase reached: renewal, " + trigger.step.name)
		return []topology.ServerID{sender}
	case <-time.After(renewalStepTimeout):
		s.recordCoverage("phase missed: renewal")
		return nil
	}
}

// runFaultsDuringRenewal interrupts several rounds, and then injects a second fault while their leftovers exist.
func (s *simulation) runFaultsDuringRenewal() {
	if s.drawChance(30) {
		s.writeWithFewestAcknowledgements()
	}
	var driver []topology.ServerID
	for range 1 + s.random.IntN(3) {
		if s.drawChance(50) {
			s.endTransientFaults()
			s.requireCatalog()
		}
		driver = s.renewUntilStep()
		s.makeUnavailable(drawElement(s.random, [][]topology.ServerID{driver, s.config.ListServers(), s.drawAnySet(), s.drawAnySet()}))
		s.sleepBetween(10*time.Millisecond, 20*time.Second)
		s.endTransientFaults()
		s.sleepBetween(10*time.Millisecond, 10*time.Second)
	}
	if s.drawChance(40) {
		s.rollBackGroup(s.drawGroupServers())
	} else {
		s.injectSecondFault(append(driver, s.drawGroupServers()...))
	}
}

// runTakeoverDuringRenewal lets spares take up to 3 slots, and renews with them. The primaries then return with an old generation or
// an empty disk during a further round, in which the spares may crash.
func (s *simulation) runTakeoverDuringRenewal() {
	var slots []topology.ServerID
	for _, group := range drawSubset(s.random, s.config.Groups, 1+s.random.IntN(3)) {
		slots = append(slots, drawElement(s.random, s.config.ListGroupServers(group.ID)))
	}
	s.renewUntilStep()
	if s.drawChance(50) {
		s.stopServers(slots)
	} else {
		s.planLoss(func(plan *lossPlan) { plan.addEach(slots) }, s.destroyServers)
	}
	s.waitForPhase("spares serve", 3*s.config.Timing.GracePeriod, func() bool {
		return !slices.ContainsFunc(slots, func(slot topology.ServerID) bool { return !s.findMachine(slot).IsSpare() })
	})
	if s.drawChance(50) {
		s.requireRecovery()
	}
	var spares []topology.ServerID
	for _, slot := range slots {
		spares = append(spares, s.findMachine(slot))
	}
	s.renewUntilStep()
	if s.drawChance(50) {
		s.crashServers(spares)
		s.sleepBetween(10*time.Millisecond, 10*time.Second)
		s.startServers(spares)
		s.renewUntilStep()
	}
	s.replaceServers(slots)
	s.sleepBetween(time.Second, time.Minute)
}

// findMachine returns the holder of slot in the newest map of any running server.
func (s *simulation) findMachine(slot topology.ServerID) topology.ServerID {
	if !slices.ContainsFunc(s.spares, func(spare topology.ServerID) bool {
		running := s.Cluster.GetServer(spare)
		return running != nil && running.Credentials.GetSelf().Server == slot
	}) {
		return slot
	}
	holder, version := slot, uint64(0)
	for _, id := range s.config.ListServers() {
		if running := s.Cluster.GetServer(id); running != nil {
			if clusterMap := running.Catalog.GetCachedMap(); clusterMap != nil && clusterMap.Version > version {
				holder, version = clusterMap.GetHolder(slot), clusterMap.Version
			}
		}
	}
	return holder
}

// GetServer returns the running server of a slot, which may be a spare, or nil.
func (s *simulation) GetServer(slot topology.ServerID) *server.Server {
	return s.Cluster.GetServer(s.findMachine(slot))
}

// requireCompleteRenewal requires that a round for all rows ends, after which every holder has only the generation that it has made.
func (s *simulation) requireCompleteRenewal() {
	s.areRoundsEnabled.Store(false)
	defer suspend(s.workload.writePermits)()
	if s.fetchLeaderMap().HasProtectedShares {
		s.releaseLostShares()
	}
	// Shares from a local repair take part only once they are verified.
	s.startScrub()
	s.recordStep("renew all rows")
	s.callCatalog(func(ctx context.Context) error {
		return s.Session.Catalog.RequestRenewal(ctx, keyrenewal.RoundRequest{RenewsRows: true})
	})
	s.requireWithin(s.getRecoveryTimeout(), func() error {
		snapshot, err := s.takeSnapshot()
		if err != nil {
			return err
		}
		if snapshot.isRenewing {
			return fmt.Errorf("round %d has not ended", snapshot.clusterMap.RenewalRound)
		}
		for id, live := range snapshot.segments {
			for _, holder := range live.placement.ListServers(s.config) {
				if held := snapshot.generations[holder][id].Held; len(held) != 1 || held[0].Generation != live.decision.Generation ||
					held[0].Length == 0 || held[0].Generation.Number < snapshot.clusterMap.RenewalRound && live.sequence < snapshot.clusterMap.RenewalRound {
					return fmt.Errorf("after round %d, %s has the generations %+v of segment %s; expected only that of decision %+v",
						snapshot.clusterMap.RenewalRound, holder, held, id, live.decision)
				}
			}
		}
		return nil
	})
}
