package repair

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store"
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

	// isHelper implies isHolder. isVerifier is set for each of plan.verifiers.
	isProcessor, isHolder, isHelper, isTarget, isVerifier bool
	// decisions has a member's latest decision on each item, which names the item's generation.
	decisions []segment.Decision
	// participants is the result of Plan.ListParticipants.
	participants []topology.ServerID

	isLate      bool
	pacer       *pacer
	slowestStep slowestStep
	inboxes     [kindCount]*inbox

	nonce     Nonce
	runFilter runFilter
	// Run sets the fields below, and Check reads them.
	run   *RunRequest
	runID RunID
	// ranges holds a holder's ranges as it read them, or a target's as it rebuilt them: the key blocks, then the data blocks.
	ranges *buffer.Buffer
	// storedShares describes the share from which a holder read each range.
	storedShares []store.Info
	masks        [projectionBytes]byte
	// holderGroups is a verifier's result of fetchHolderGroups.
	holderGroups [][]topology.GroupID

	// The participant's mutex guards the fields below.
	phase         phase
	isAborted     bool
	expiry        *time.Timer
	reservedBytes int
}

// phase is the request that an attempt waits for.
type phase uint8

const (
	awaitingRun phase = iota
	awaitingCheck
	// busy means that a request or an abort owns the attempt, and either removes it or sets the next phase.
	busy
)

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
		participants: plan.ListParticipants(),
		isProcessor:  slices.Contains(plan.Processors, self.Server),
		isHolder:     slices.Contains(plan.holders, self.Server),
		isVerifier:   slices.Contains(plan.verifiers, self.Server),
		isHelper:     slices.Contains(plan.Helpers, self.Server),
		isTarget:     slices.Contains(plan.Targets, self.Server),
		pacer:        participant.newPacer(job.Priority),
		isLate:       job.IsLate,
	}
	if err := a.validateRoles(job); err != nil {
		return nil, err
	}
	rand.Read(a.nonce[:])
	a.createInboxes()
	return a, nil
}

func (a *attempt) validateRoles(job *Job) error {
	if !a.isHolder && !a.isTarget {
		if !a.isParticipant(a.self) {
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

func (a *attempt) isParticipant(server topology.ServerID) bool {
	_, isFound := slices.BinarySearchFunc(a.participants, server, topology.ServerID.Compare)
	return isFound
}

func (a *attempt) getJobBytes() int { return a.plan.KeyBytes + a.plan.DataBytes }

// isChecked reports whether this server is a member of a codeword check.
func (a *attempt) isChecked() bool { return !a.plan.isLocal && (a.isHolder || a.isTarget) }

// getCommitment returns the commitment to this server's nonce.
func (a *attempt) getCommitment() Commitment { return computeCommitment(a.id, a.self, a.nonce) }

// acceptRun makes request the attempt's run. A member's own commitment must be part of it: the member's nonce then makes the
// challenge unpredictable, and all who exchange messages with the member have the same challenge.
func (a *attempt) acceptRun(request *RunRequest) error {
	expectedCount := len(a.plan.members)
	if a.plan.isLocal {
		expectedCount = 0
	}
	if len(request.Commitments) != expectedCount ||
		a.isChecked() && request.Commitments[slices.Index(a.plan.members, a.self)] != a.getCommitment() {
		return errcode.New(errcode.Invalid, "the %d commitments of repair job %s are not %d, or lack that of %s",
			len(request.Commitments), a.id, expectedCount, a.self)
	}
	a.run, a.runID = request, request.ComputeID()
	return a.runFilter.setRunID(a.runID)
}

// runRoles performs the server's roles concurrently, up to the check. The first failure cancels the others.
func (a *attempt) runRoles(ctx context.Context, request *RunRequest) (*Outcome, error) {
	if err := a.acceptRun(request); err != nil {
		return nil, err
	}
	roles, roleContext := errgroup.WithContext(ctx)
	for _, role := range a.listRoles() {
		if role.isAssigned {
			roles.Go(func() error { return role.perform(roleContext) })
		}
	}
	if a.isHelper && len(a.plan.targets) > 0 && a.plan.targets[0].Group != a.self.Group {
		a.participant.globalHelperJobCount.Add(1)
	}
	if err := roles.Wait(); err != nil {
		return nil, err
	}
	a.participant.reduceReservation(a, len(a.ranges.GetBytes())+a.inboxes[KindProjection].getCapacityBytes())
	outcome := &Outcome{SlowestStep: new(a.slowestStep.getStep())}
	if a.isChecked() {
		outcome.Nonce = &a.nonce
	} else if a.isTarget {
		outcome.setStoreFailure(a.storeShares(ctx, slices.Repeat([]store.RepairMode{store.Unverified}, len(a.items))))
	}
	return outcome, nil
}

type role struct {
	isAssigned bool
	perform    func(context.Context) error
}

func (a *attempt) listRoles() []role {
	plan := a.plan
	hasRole := func(servers []topology.ServerID) bool { return slices.Contains(servers, a.self) }
	return []role{
		{hasRole(plan.Dealers) || hasRole(plan.maskDealers), a.dealDataWords}, {hasRole(plan.keyDealers), a.dealKeyWords}, {hasRole(plan.Relays), a.relayKeySums},
		{a.isHolder, a.contributeShares}, {a.isProcessor, a.processLane},
		{hasRole(plan.Collectors), a.collectLane}, {a.isTarget, a.unblindShares}, {a.isChecked(), a.fixMasks},
	}
}

// eraseSecrets destroys the attempt's messages, pads and masks. No role may be running.
func (a *attempt) eraseSecrets() {
	for _, inbox := range a.inboxes {
		inbox.erase()
	}
	clear(a.masks[:])
	a.ranges.Release()
}
