package renewal

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// coordinator runs the batches of one placement on their members. It belongs to one goroutine.
type coordinator struct {
	client *transport.Client
	// failureCount counts the runs of the placement's round that have failed in their last phase.
	failureCount int
}

// phaseResult describes the members' answers to one phase.
type phaseResult struct {
	// values is in ascending order of share index.
	values []Hash
	// failed have returned an error, unreached were named by others, and accusers have named them.
	failed, unreached, accusers mrlrc.ShareSet
	err                         error
}

func callMembers[Request any](ctx context.Context, client *transport.Client, plan *validPlan, endpoint transport.Endpoint[Request, StepResponse],
	request *Request) (result phaseResult) {
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	config, values := client.GetCredentials().GetConfig(), map[int]Hash{}
	endpoint.CallServers(ctx, client, plan.listServers(plan.Members), request, func(server topology.ServerID, response *StepResponse, err error) bool {
		index, _ := config.GetShareIndex(server)
		if err != nil {
			result.failed.Add(index)
		} else if values[index] = response.Value; !response.Unreached.IsEmpty() {
			result.accusers.Add(index)
			result.unreached, err = result.unreached.Union(response.Unreached), fmt.Errorf("the share indexes %v did not accept a message", response.Unreached)
		}
		if err != nil && result.err == nil {
			result.err = fmt.Errorf("member %s: %w", server, err)
		}
		return true
	})
	for index := range plan.Members.All() {
		result.values = append(result.values, values[index])
	}
	return result
}

// runPlan performs one run. isCommitted means that some member may have stored the child.
func (c *coordinator) runPlan(ctx context.Context, plan *validPlan) (result phaseResult, isCommitted bool) {
	result = callMembers(ctx, c.client, plan, PrepareEndpoint, &plan.Plan)
	commitments := result.values
	for phase := Bind; phase < phaseCount && result.err == nil; phase++ {
		request := &StepRequest{Placement: plan.Placement, Job: plan.job, Phase: phase}
		if phase == Bind || phase == Project {
			request.Values = result.values
		}
		result, isCommitted = callMembers(ctx, c.client, plan, StepEndpoint, request), phase == Commit
		for position, index := range plan.Members.ListIndexes() {
			if phase == Reveal && plan.computeCommitment(index, result.values[position]) != commitments[position] {
				result.failed.Add(index)
				result.err = cmp.Or[error](result.err, errcode.New(errcode.Invalid, "the nonce of %s does not match its commitment", plan.servers[index]))
			}
		}
	}
	return result, isCommitted
}

// errRejected means that members have rejected a run that others may have stored. Those take part in no other until it is abandoned.
var errRejected = errors.New("too few members have accepted the run")

// runBatch tries to give a quorum of candidates the child generation of batch, and repeats a run without the members that have failed.
// A failure in the last phase may name only honest members. After one, each batch leaves out the next slot, in all groups that can spare it.
func (c *coordinator) runBatch(ctx context.Context, placement topology.PlacementID, batch *keyrenewal.Batch, candidates mrlrc.ShareSet) error {
	config, dimension := c.client.GetCredentials().GetConfig(), batch.Parents[0].Dimension
	isQuorum := func(indexes mrlrc.ShareSet) bool { return config.SatisfiesWriteRule(indexes, dimension) }
	members := candidates
	for zone := 0; zone < config.Shape.ZoneCount && c.failureCount > 0; zone++ {
		if reduced := members.Subtract(mrlrc.NewShareSet(config.Shape.GetIndex(zone, (c.failureCount-1)%config.Shape.GroupSize))); isQuorum(reduced) {
			members = reduced
		}
	}
	for {
		plan, err := validatePlan(config, newPlan(config.Shape, placement, members, dimension), batch)
		if err != nil {
			return err
		}
		result, isCommitted := c.runPlan(ctx, plan)
		remaining := members.Subtract(result.failed)
		switch {
		case result.err == nil || isCommitted && isQuorum(remaining):
			return nil
		case ctx.Err() != nil:
			return result.err
		case isCommitted:
			c.failureCount++
			return fmt.Errorf("%w: %w", errRejected, result.err)
		case result.accusers.Count() < result.unreached.Count() || result.accusers.Count() == result.unreached.Count() && mathrand.IntN(2) == 0:
			remaining = remaining.Subtract(result.accusers)
		default:
			remaining = remaining.Subtract(result.unreached)
		}
		if remaining == members || !isQuorum(remaining) {
			return result.err
		}
		members = remaining
	}
}

// newPlan draws the dealers, so that no server deals every time.
func newPlan(shape mrlrc.Shape, placement topology.PlacementID, members mrlrc.ShareSet, dimension int) *Plan {
	order := members.ListIndexes()
	mathrand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	plan, selected := &Plan{Placement: placement, Members: members}, shape.SelectIndependent(order, dimension)
	for _, index := range order {
		if selected.Has(index) {
			plan.Dealers = append(plan.Dealers, index)
		}
	}
	rand.Read(plan.Nonce[:])
	return plan
}
