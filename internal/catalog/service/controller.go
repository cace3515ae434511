package service

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/service/moveplan"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	stepInterval = 100 * time.Millisecond
	// maxStepDuration is the most that one step adds to the controller's clock. A leader that was paused
	// or starved therefore does not conclude that everyone else was silent.
	maxStepDuration = time.Second
	// maxTickInterval is the longest time between two ticks of the catalog time.
	maxTickInterval = time.Second
	// backlogDelay is the pause between two ticks while due tasks remain. It leaves the state machine
	// to client commands for part of the time.
	backlogDelay = 2 * time.Millisecond
	// arbiterCheckInterval is the pause between two steps of a change of the arbiters.
	arbiterCheckInterval = time.Second
)

var errLeadershipLost = errors.New("the leadership has ended")

// controller makes the leader's own decisions during one term. It continues the previous leader's schema.GroupTimers, and
// every other timeout counts from the start of the term at the earliest.
type controller struct {
	service *Service
	initial consensus.Status

	mutex sync.Mutex
	// now is the time since the start of the term. Only run writes it.
	now      time.Duration
	reports  map[topology.GroupID]*receivedReport
	standbys map[topology.ServerID]*standby
	// rebuilds holds the last that each group has reported, to this leader or an earlier one.
	rebuilds map[topology.GroupID]catalog.Rebuild
	// expectedChanges is replaced, never modified.
	expectedChanges []*commands.PlacementChange

	lastTickAt, voterBytesMeasuredAt             time.Duration
	hasBacklog                                   bool
	offeredConfigSerial, offeredRevocationDigest uint64
	formatVersion                                int
	health                                       *moveplan.Tracker
	storedTimers                                 map[topology.GroupID]schema.GroupTimers
	voters                                       voterChanger
}

func newController(service *Service, status consensus.Status) *controller {
	return &controller{service: service, initial: status, reports: map[topology.GroupID]*receivedReport{}, standbys: map[topology.ServerID]*standby{}}
}

// run returns when the term or ctx ends.
func (c *controller) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer c.voters.task.Wait()
	var locator sync.WaitGroup
	defer locator.Wait()
	defer cancel()
	// Once this command is applied, so are all those of earlier terms.
	initialization := c.newInitialization()
	if c.service.machine.GetSummary() == nil {
		if err := c.checkBootstrap(ctx); err != nil {
			return err
		}
		initialization.SignedConfig = c.service.options.Credentials.GetSignedConfig()
	}
	result, err := c.service.proposeCommand(ctx, commands.NewInitializeCommand(initialization))
	if err != nil {
		return err
	}
	if err := result.GetError(); err != nil {
		return err
	}
	if err := c.loadTimers(); err != nil {
		return err
	}
	c.service.controller.Store(c)
	defer c.service.controller.Store(nil)
	locator.Go(func() { c.service.runLocator(ctx) })
	locator.Go(func() { c.service.runLostCommitSurvey(ctx) })
	locator.Go(func() { c.service.runDeleteMarks(ctx) })
	locator.Go(func() { c.service.runRevocationSurvey(ctx) })
	locator.Go(func() { c.service.locks.Run(ctx) })
	locator.Go(func() { c.service.runExpiry(ctx) })
	locator.Go(func() { c.service.runArbiterChanges(ctx) })
	for lastStep := time.Now(); ; {
		elapsed := time.Since(lastStep)
		lastStep = lastStep.Add(elapsed)
		c.mutex.Lock()
		c.now += min(elapsed, maxStepDuration)
		c.mutex.Unlock()
		if err := c.runStep(ctx); err != nil && errcode.GetCode(err) != errcode.Overloaded {
			return err
		}
		interval := stepInterval
		if c.hasBacklog {
			interval = backlogDelay
		}
		if err := wait.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

// getFormatVersion returns the newest format that every voter can read.
func (c *controller) getFormatVersion() int {
	credentials := c.service.options.Credentials
	if applied, signed := credentials.GetAppliedConfig(); signed != nil {
		return applied.CatalogFormat
	}
	return credentials.GetConfig().CatalogFormat
}

func (c *controller) newInitialization() *commands.Initialization {
	c.formatVersion = c.getFormatVersion()
	initialization := &commands.Initialization{ClusterID: c.initial.ClusterID, FormatVersion: c.formatVersion}
	if c.formatVersion >= 6 {
		initialization.Voters = quorum.ListServers(c.initial.Membership.Voters)
	}
	return initialization
}

func (c *controller) runStep(ctx context.Context) error {
	status, summary := c.service.host.GetStatus(), c.service.machine.GetSummary()
	if !status.IsLeader || status.Term != c.initial.Term || summary == nil {
		return errLeadershipLost
	}
	c.health.UpdateGroups(summary, c.now)
	c.updateSpace(summary.Map)
	expectedChanges := c.health.PredictEvacuations(summary, c.now)
	c.mutex.Lock()
	c.expectedChanges = expectedChanges
	c.mutex.Unlock()
	c.updateVoters(ctx, summary, &status)
	for _, command := range c.planCommands(summary, &status) {
		result, err := c.service.proposeCommand(ctx, command)
		if err != nil {
			return err
		}
		if err := result.GetError(); err != nil {
			c.service.options.Logger.Warn("the catalog refused a command of its controller", "error", err)
		}
		if command.Tick != nil {
			c.hasBacklog = result.HasBacklog
		}
		if command.GroupTimers != nil {
			c.storedTimers = command.GroupTimers
		}
	}
	return nil
}

func (c *controller) planCommands(summary *state.Summary, status *consensus.Status) []*commands.Command {
	var planned []*commands.Command
	if c.formatVersion < c.getFormatVersion() {
		planned = append(planned, commands.NewInitializeCommand(c.newInitialization()))
	}
	if update := c.planServerUpdate(summary.Map, status); update != nil {
		planned = append(planned, &commands.Command{UpdateServers: update})
	}
	if change := c.health.PlanChange(summary, c.now); change != nil {
		c.service.options.Logger.Info("adding a placement", "groups", change.Groups, "replaces", change.Replaces, "moved_permille", change.MovedPermille)
		planned = append(planned, &commands.Command{ChangePlacement: change})
	}
	if command := c.planConfigUpdate(summary); command != nil {
		planned = append(planned, command)
	}
	if elapsed := c.now - c.lastTickAt; c.hasBacklog || elapsed >= min(maxTickInterval, summary.Config.Timing.Retention/8) {
		c.lastTickAt = c.now
		planned = append(planned, &commands.Command{Tick: new(elapsed), GroupTimers: c.planTimerUpdate(summary)})
	}
	return planned
}

// listVoters returns the sorted voters of status, and whether the lineage names them. Until it does, the catalog depends
// on the previous voters, who must sign it.
func (c *controller) listVoters(status *consensus.Status) (voters []topology.ServerID, isSigned bool) {
	voters = slices.SortedFunc(slices.Values(quorum.ListServers(status.Membership.Voters)), topology.ServerID.Compare)
	current := c.service.options.Catalog.GetLineage().GetState().Current
	return voters, current == nil || slices.Equal(voters, current.Voters)
}

func (c *controller) planServerUpdate(clusterMap *topology.Map, status *consensus.Status) *commands.ServerUpdate {
	update := &commands.ServerUpdate{Groups: c.findSilentGroups(clusterMap), VoterBytes: c.planVoterBytes(clusterMap)}
	if voters, isSigned := c.listVoters(status); isSigned && !slices.Equal(voters, clusterMap.Voters) {
		update.Voters = voters
	}
	if len(update.Groups) == 0 && update.Voters == nil && update.VoterBytes == 0 {
		return nil
	}
	return update
}

// planConfigUpdate offers the applied configuration if it is newer than the catalog's, as it
// is after a restore from an older backup.
func (c *controller) planConfigUpdate(summary *state.Summary) *commands.Command {
	credentials := c.service.options.Credentials
	applied, signed := credentials.GetAppliedConfig()
	digest := applied.Limited.Digest
	hasOtherRevocations := applied.Limited.Count > 0 && digest != summary.Config.Limited.Digest && digest != c.offeredRevocationDigest
	if applied.Serial <= max(summary.Config.Serial, c.offeredConfigSerial) && !hasOtherRevocations {
		return nil
	}
	c.offeredConfigSerial, c.offeredRevocationDigest = applied.Serial, digest
	mutation := catalog.Mutation{RequestID: catalog.NewRequestID(summary.Map),
		ApplyConfig: &catalog.ApplyConfigRequest{Signed: signed}}
	return &commands.Command{Request: &commands.Request{Mutation: mutation, Caller: credentials.GetSelf().GetSubject(), IsLeaderConfig: true}}
}
