package audit

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// drawScrubPlan returns a check of all holders of the batch, with verifiers that author observes if it can.
func (c *campaign) drawScrubPlan(author *adversary) repair.Plan {
	plan := c.drawPlan(globalRepair, author)
	plan.Verifiers = plan.Targets[:2]
	return convertToCheck(plan)
}

func (c *campaign) runScrub(plan repair.Plan) {
	c.completeJob(plan, 0, c.analyseRecording)
	c.analyseRecording()
}

func TestScrubRevealsNothing(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(5), nil).newEncodedCampaign(12)
		c.addAdversaries(c.listChosenAdversaries()...)
		for _, l := range c.views[:selectCount(2, len(c.views))] {
			plan := c.drawScrubPlan(l.adversary)
			// All mask dealers but the last are the adversary's, if it has that many servers.
			own := l.servers[:min(len(l.servers), c.config.RandomCount)]
			others := slices.DeleteFunc(c.config.ListServers(), func(server topology.ServerID) bool { return slices.Contains(own, server) })
			plan.Dealers = slices.Concat(own, others)[:len(plan.Dealers)]
			c.runScrub(plan)
		}
		c.requireSecrecy()
	})
}

func TestControlMaskNotDrawnForItsCheck(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts 75 servers")
	}
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(5), nil).newEncodedCampaign(12)
		plan := c.drawScrubPlan(&adversary{})
		require.NoError(t, c.runJob(t.Context(), newJob(plan, c.batch)))
		// This is the recording of a dealer that expands a seed, or that kept its masks from an earlier job.
		c.waitUntilIdle()
		delete(c.current.draws, plan.Dealers[0])
		c.analyseRecording()
		require.ErrorIs(t, c.analyses.Wait(), errUnexplainedMask)
	})
}

// TestControlChallengeChosenByCoordinator removes the rule that ties masks to one challenge, by rewriting the run ID of each
// message as it arrives. The coordinator then commits to two nonces, and gives zone 0 another challenge than the other zones.
func TestControlChallengeChosenByCoordinator(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts 75 servers")
	}
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(5), nil).newEncodedCampaign(12)
		coordinator := c.getServer(1, 0)
		c.addAdversaries(&adversary{name: "coordinator", servers: []topology.ServerID{coordinator}})
		job := newJob(c.drawScrubPlan(&adversary{}), c.batch)
		job.Plan.Verifiers = nil
		client, id, members := c.getNode(coordinator).Client, job.Plan.ComputeID(), job.Plan.ListMembers()
		position := slices.Index(members, coordinator)
		runs := [2]repair.RunRequest{{Job: id}, {Job: id}}
		for _, member := range members {
			preparation, err := repair.PrepareEndpoint.Call(t.Context(), client, member, job)
			require.NoError(t, err)
			runs[0].Commitments = append(runs[0].Commitments, preparation.Commitment)
		}
		var otherNonce repair.Nonce
		runs[1].Commitments = slices.Clone(runs[0].Commitments)
		runs[1].Commitments[position] = computeCommitment(id, coordinator, otherNonce)
		selectRun := func(server topology.ServerID) int { return 1 - min(1, c.config.FindGroup(server.Group).Zone) }
		runIDs := [2]repair.RunID{runs[0].ComputeID(), runs[1].ComputeID()}
		c.setMessageChange(func(event transport.TapEvent) {
			own := selectRun(event.Self.Server)
			if offset := bytes.Index(event.Header, runIDs[1-own][:]); offset >= 0 {
				copy(event.Header[offset:], runIDs[own][:])
			}
		})

		nonces := make([]repair.Nonce, len(members))
		var calls errgroup.Group
		for memberPosition, member := range members {
			calls.Go(func() error {
				outcome, err := repair.RunEndpoint.Call(t.Context(), client, member, &runs[selectRun(member)])
				if err == nil {
					nonces[memberPosition] = *outcome.Nonce
				}
				return err
			})
		}
		require.NoError(t, calls.Wait())
		checks := [2]repair.CheckRequest{{Job: id, Nonces: nonces}, {Job: id, Nonces: slices.Clone(nonces)}}
		checks[1].Nonces[position] = otherNonce
		for _, member := range members {
			_, err := repair.CheckEndpoint.Call(t.Context(), client, member, &checks[selectRun(member)])
			require.NoError(t, err)
		}
		c.analyseRecording()
		// The coordinator learns the 14 dimensions of zone 0 beside its own share, of which 12 are random.
		require.Equal(t, map[string]int{"coordinator": 3}, c.measureLeakage())
	})
}
