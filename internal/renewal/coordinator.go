package renewal

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// The range of a run for rows starts at initialRangeLength. It doubles after a run that takes less than a quarter of targetRunDuration,
	// and halves after a longer one than that, or a failure.
	minRangeLength     = 16 << 10
	initialRangeLength = 256 << 10
	targetRunDuration  = 8 * time.Second
	// maxOverloadCount is the number of times that a batch waits for its participants' memory, for overloadDelay each.
	maxOverloadCount = 60
	overloadDelay    = time.Second
)

// errRejected means that members have rejected a run that others may have stored. Those take part in no other until it is abandoned.
var errRejected = errors.New("too few members have accepted the run")

// coordinator runs the batches of one placement on their members. It belongs to one goroutine.
type coordinator struct {
	client *transport.Client
	getMap func() *topology.Map
	// failureCount counts the runs of the placement's round that have failed in their last phase.
	failureCount int
	rangeLength  int64
	// outsiders are the servers outside the placement that deal, in the order of their preference.
	outsiders []topology.ServerID
}

// phaseResult describes the participants' answers to one phase.
type phaseResult struct {
	// values has the members' values, in ascending order of share index.
	values []Hash
	// failed have returned an error, and accusers have named the members in unreached.
	failed, accusers []topology.ServerID
	unreached        mrlrc.ShareSet
	err              error
	// hasOnlyOverloads means that each failure may pass by itself.
	hasOnlyOverloads bool
}

// callParticipants takes servers that start with the plan's members.
func callParticipants[Request any](ctx context.Context, client *transport.Client, plan *validPlan, servers []topology.ServerID,
	endpoint transport.Endpoint[Request, StepResponse], request *Request) phaseResult {
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	result := phaseResult{values: make([]Hash, len(servers)), hasOnlyOverloads: true}
	endpoint.CallServers(ctx, client, servers, request, func(server topology.ServerID, response *StepResponse, err error) bool {
		if err != nil {
			result.failed = append(result.failed, server)
		} else if result.values[slices.Index(servers, server)] = response.Value; !response.Unreached.IsEmpty() {
			result.accusers, result.unreached = append(result.accusers, server), result.unreached.Union(response.Unreached.Intersect(plan.Members))
			err = fmt.Errorf("the share indexes %v did not accept a message", response.Unreached)
		}
		if err != nil {
			result.err = cmp.Or(result.err, fmt.Errorf("participant %s: %w", server, err))
			result.hasOnlyOverloads = result.hasOnlyOverloads && errors.Is(err, errcode.ErrOverloaded)
		}
		return true
	})
	result.values = result.values[:plan.Members.Count()]
	return result
}

// runPlan performs one run. isCommitted means that some member may have stored its children.
func (c *coordinator) runPlan(ctx context.Context, plan *validPlan) (id Hash, result phaseResult, isCommitted bool) {
	servers := plan.listParticipants()
	result = callParticipants(ctx, c.client, plan, servers, PrepareEndpoint, &plan.Plan)
	commitments := result.values
	for phase := Bind; phase < phaseCount && result.err == nil; phase++ {
		request := &StepRequest{Placement: plan.Placement, Job: plan.job, Phase: phase}
		switch phase {
		case Bind, Project:
			request.Values = result.values
		case Reveal:
			servers = servers[:plan.Members.Count()]
		}
		result, isCommitted = callParticipants(ctx, c.client, plan, servers, StepEndpoint, request), phase == Commit
		for position, index := range plan.Members.ListIndexes() {
			if phase == Reveal && result.err == nil && plan.computeCommitment(index, result.values[position]) != commitments[position] {
				result.failed, result.hasOnlyOverloads = append(result.failed, servers[position]), false
				result.err = errcode.New(errcode.Invalid, "the nonce of %s does not match its commitment", servers[position])
			}
		}
	}
	return plan.computeRunID(commitments), result, isCommitted
}

// runBatch tries to give a quorum of candidates the child generation of batch, and repeats a run without the participants that have failed.
// A failure in the last phase may name only honest members. After one, each batch leaves out the next slot in all groups that can spare it,
// and draws the other dealers again.
func (c *coordinator) runBatch(ctx context.Context, placement topology.PlacementID, batch *keyrenewal.Batch, candidates mrlrc.ShareSet) error {
	config, dimension := c.client.GetCredentials().GetConfig(), batch.Parents[0].Dimension
	isQuorum := func(indexes mrlrc.ShareSet) bool { return config.SatisfiesWriteRule(indexes, dimension) }
	next := Plan{Placement: placement, BatchNumber: batch.Number, Members: candidates}
	for zone := 0; zone < config.Shape.ZoneCount && c.failureCount > 0; zone++ {
		if reduced := next.Members.Subtract(mrlrc.NewShareSet(config.Shape.GetIndex(zone, (c.failureCount-1)%config.Shape.GroupSize))); isQuorum(reduced) {
			next.Members = reduced
		}
	}
	for overloadCount := 0; ; {
		plan, err := validatePlan(config, c.completePlan(config, next, batch), batch)
		if err != nil {
			return err
		}
		startTime := time.Now()
		id, result, isCommitted := c.runPlan(ctx, plan)
		c.adaptRangeLength(plan, time.Since(startTime), result.err)
		if result.err != nil && !isCommitted && result.hasOnlyOverloads && overloadCount < maxOverloadCount {
			overloadCount++
			if err := wait.Sleep(ctx, wait.ApplyJitter(overloadDelay)); err != nil {
				return err
			}
			continue
		}
		outsiderCount := len(c.outsiders)
		next.Members = c.excludeCulprits(plan, &result)
		switch isStored := isCommitted && isQuorum(next.Members); {
		case isStored && !plan.isForRows():
			return nil
		case isStored:
			next.RowOffset, next.RowHash, overloadCount = plan.RowOffset+plan.RowLength, id, 0
			if err := c.waitForLimits(ctx, plan, startTime); err != nil {
				return err
			}
		case isCommitted && ctx.Err() == nil:
			c.failureCount, c.outsiders = c.failureCount+1, nil
			return fmt.Errorf("%w: %w", errRejected, result.err)
		case ctx.Err() != nil || !isQuorum(next.Members) || next.Members == plan.Members && len(c.outsiders) == outsiderCount:
			c.outsiders = nil
			return result.err
		}
	}
}

// excludeCulprits returns the members that remain, and removes the other culprits from outsiders. Of those that name each other, the fewer go.
func (c *coordinator) excludeCulprits(plan *validPlan, result *phaseResult) mrlrc.ShareSet {
	members, culprits := plan.Members, result.failed
	if len(result.accusers) < result.unreached.Count() || len(result.accusers) == result.unreached.Count() && mathrand.IntN(2) == 0 || result.unreached.IsEmpty() {
		culprits = slices.Concat(culprits, result.accusers)
	} else {
		members = members.Subtract(result.unreached)
	}
	for _, culprit := range culprits {
		if index := slices.Index(plan.servers, culprit); index >= 0 {
			members.Remove(index)
		}
	}
	c.outsiders = slices.DeleteFunc(c.outsiders, func(server topology.ServerID) bool { return slices.Contains(culprits, server) })
	return members
}

func (c *coordinator) adaptRangeLength(plan *validPlan, duration time.Duration, err error) {
	switch {
	case !plan.isForRows():
	case err != nil || duration > targetRunDuration:
		c.rangeLength = max(c.rangeLength/2, minRangeLength)
	case duration < targetRunDuration/4 && plan.RowLength > c.rangeLength/2:
		c.rangeLength = min(2*c.rangeLength, MaxRangeLength)
	}
}

// waitForLimits applies the operator's limits of repair to the rows that a run has written in each group.
func (c *coordinator) waitForLimits(ctx context.Context, plan *validPlan, startTime time.Time) error {
	limits := c.getMap().Repair
	if limits.Paused {
		return errInterrupted
	}
	if limits.BytesPerSecond <= 0 {
		return nil
	}
	seconds := float64(plan.RowLength) * float64(plan.code.GetShape().GroupSize) / float64(limits.BytesPerSecond)
	return wait.Sleep(ctx, time.Duration(seconds*float64(time.Second))-time.Since(startTime))
}

func shuffleServers(servers []topology.ServerID) []topology.ServerID {
	mathrand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers
}

// completePlan gives plan its next range of rows, if any is left, its dealers and a nonce.
func (c *coordinator) completePlan(config *topology.Config, plan Plan, batch *keyrenewal.Batch) *Plan {
	rand.Read(plan.Nonce[:])
	placement := topology.Placement{Groups: batch.Groups}
	var members []topology.ServerID
	for index := range plan.Members.All() {
		members = append(members, placement.GetServer(config, index))
	}
	if c.rangeLength = cmp.Or(c.rangeLength, initialRangeLength); batch.RenewsRows && plan.RowOffset < countRowBytes(batch) {
		if c.outsiders == nil && config.TrunkGuarantee {
			c.outsiders = shuffleServers(slices.DeleteFunc(slices.Clone(config.ListServers()), func(server topology.ServerID) bool { return placement.HasGroup(server.Group) }))
		}
		_, plan.RowLength = listPieces(batch, plan.RowOffset, c.rangeLength)
		plan.Dealers = selectRowDealers(config, members, slices.Concat(members, removeDownServers(c.getMap(), slices.Clone(c.outsiders))))
		return &plan
	}
	// The dealers of key blocks are drawn, so that no server deals every time.
	var selected mrlrc.ShareSet
	for _, member := range shuffleServers(members) {
		index, _ := config.GetShareIndex(member)
		if extended := selected.Union(mrlrc.NewShareSet(index)); len(plan.Dealers) < batch.Parents[0].Dimension && config.Shape.GetRank(extended) > len(plan.Dealers) {
			selected, plan.Dealers = extended, append(plan.Dealers, member)
		}
	}
	return &plan
}
