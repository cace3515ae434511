package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// attempt is one server's state for one job. It runs at most once, and its pads end with it.
type attempt struct {
	participant       *Participant
	id                JobID
	plan              *validPlan
	items             []Item
	descriptors       []segment.Descriptor
	self, coordinator topology.ServerID
	shareIndex        int

	isDealer, isHelper, isTarget bool
	// processorPosition is the position of this server in plan.Processors, or -1.
	processorPosition int

	pacer         pacer
	inboxes       [kindCount]*inbox
	reservedBytes int
	expiry        *time.Timer
	// isClaimed is set by whoever runs or aborts the attempt first, who then removes it.
	isClaimed atomic.Bool
}

// newAttempt checks job against the signed configuration and the store.
func newAttempt(participant *Participant, coordinator topology.ServerID, job *Job) (*attempt, error) {
	config, self := participant.options.Credentials.GetConfig(), participant.options.Credentials.GetSelf()
	plan, err := validatePlan(config, &job.Plan)
	if err != nil {
		return nil, err
	}
	a := &attempt{
		participant: participant, id: plan.ComputeID(), plan: plan, items: job.Items, descriptors: job.Descriptors,
		self: self.Server, coordinator: coordinator, shareIndex: config.Shape.GetIndex(self.Zone, int(self.Server.Slot)),
		isDealer:          slices.Contains(plan.Dealers, self.Server),
		isHelper:          slices.Contains(plan.Helpers, self.Server),
		isTarget:          slices.Contains(plan.Targets, self.Server),
		pacer:             participant.newPacer(job.Priority),
		processorPosition: slices.Index(plan.Processors, self.Server),
	}
	if err := a.validateRoles(job); err != nil {
		return nil, err
	}
	a.createInboxes()
	return a, nil
}

func (a *attempt) validateRoles(job *Job) error {
	if !a.isHelper && !a.isTarget {
		if !a.isDealer {
			return newPlanError("%s has no role", a.self)
		}
		return nil
	}
	if err := validateItems(a.plan.Plan, a.items); err != nil {
		return err
	}
	if a.isTarget {
		return validateDescriptors(job)
	}
	return a.checkStoredShares()
}

func (a *attempt) getJobBytes() int { return a.plan.KeyBytes + a.plan.DataBytes }

// createInboxes opens a mailbox for each message that the protocol sends to this server, and sums the memory of its roles.
func (a *attempt) createInboxes() {
	plan := a.plan
	var senders [kindCount][]topology.ServerID
	if a.isHelper || a.isTarget {
		senders[KindDataPad] = plan.Dealers
		if plan.KeyBytes > 0 {
			senders[KindKeyPad] = plan.listKeyDealers(a.self)
		}
		a.reservedBytes += 2 * a.getJobBytes()
	}
	if a.isHelper {
		a.reservedBytes += len(plan.listKeyReceivers(a.self)) * plan.KeyBytes
	}
	if a.isDealer {
		a.reservedBytes += len(plan.receivers) * plan.dealtBytes
	}
	if a.processorPosition >= 0 {
		senders[KindBlindedShare] = listGroupMembers(plan.helpers, a.self.Group)
		if plan.IsForwarded && a.processorPosition > 0 {
			senders[KindPartialSum] = plan.Processors[a.processorPosition-1:][:1]
		}
		a.reservedBytes += len(plan.targets) * a.getJobBytes()
	}
	if a.isTarget {
		senders[KindAggregate] = plan.Processors
		if plan.IsForwarded {
			senders[KindAggregate] = plan.Processors[len(plan.Processors)-1:]
		}
	}
	a.inboxes = [kindCount]*inbox{
		KindKeyPad:       newInbox(senders[KindKeyPad], 1, plan.KeyBytes),
		KindDataPad:      newInbox(senders[KindDataPad], 1, plan.dealtBytes),
		KindBlindedShare: newInbox(senders[KindBlindedShare], 1, a.getJobBytes()),
		KindPartialSum:   newInbox(senders[KindPartialSum], len(plan.targets), a.getJobBytes()),
		KindAggregate:    newInbox(senders[KindAggregate], 1, a.getJobBytes()),
	}
	a.inboxes[KindKeyPad].isSummed, a.inboxes[KindAggregate].isSummed = true, true
	for _, inbox := range a.inboxes {
		a.reservedBytes += inbox.getCapacityBytes()
	}
}

// run performs the server's roles concurrently. The first failure cancels the others.
func (a *attempt) run(ctx context.Context) (*Outcome, error) {
	roles, ctx := errgroup.WithContext(ctx)
	outcome := &Outcome{}
	if a.isDealer {
		roles.Go(func() error { return a.dealDataPads(ctx) })
	}
	if a.isHelper && a.plan.KeyBytes > 0 {
		roles.Go(func() error { return a.dealKeyPads(ctx) })
	}
	if a.isHelper {
		if a.plan.targets[0].Group != a.self.Group {
			a.participant.globalHelperJobCount.Add(1)
		}
		roles.Go(func() error { return a.blindShares(ctx) })
	}
	if a.processorPosition >= 0 {
		roles.Go(func() error { return a.aggregateShares(ctx) })
	}
	if a.isTarget {
		roles.Go(func() error { return a.unblindShares(ctx, outcome) })
	}
	return outcome, roles.Wait()
}
