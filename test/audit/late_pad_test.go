package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
)

// drawPlanWithRelayAsCollector returns a plan whose collector of the key blocks is the relay of another server that is a target.
func (c *campaign) drawPlanWithRelayAsCollector() repair.Plan {
	for range 1000 {
		plan := c.drawPlan(moveRepair, &adversary{})
		if collector := plan.Collectors[0]; slices.Contains(plan.Relays, collector) && !slices.Contains(plan.Targets, collector) &&
			c.config.GetShareIndexes(plan.Targets).Has(c.getShareIndex(collector)) {
			return plan
		}
	}
	require.FailNow(c, "none of 1000 plans has a relay as its first collector")
	return repair.Plan{}
}

// TestLateKeyPadIsNoBlindedValue reorders a recording so that a relay receives its pad after the blinded result, as it can under load.
func TestLateKeyPadIsNoBlindedValue(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts 90 servers")
	}
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(6), nil).newEncodedCampaign(12)
		c.addAdversaries(c.listChosenAdversaries()...)
		plan := c.drawPlanWithRelayAsCollector()
		require.NoError(t, c.runJob(t.Context(), newJob(plan, c.batch)))
		c.waitUntilIdle()
		repairs, _, err := splitChecks(c.config, c.segments, c.takeRecording())
		require.NoError(t, err)
		transcripts, err := splitRecording(c.config, c.segments, repairs)
		require.NoError(t, err)

		keys, relay := transcripts[len(c.batch)*segment.KeyBlockSize/gf64.SymbolSize], plan.Collectors[0]
		var early, late []*sentVector
		for _, v := range keys.vectors {
			if v.isKeyPad && (v.sender == relay || v.receiver == relay) {
				late = append(late, v)
			} else {
				early = append(early, v)
			}
		}
		keys.vectors = slices.Concat(early, late)
		require.NoError(t, keys.recoverForms(c.config))
		pad := late[len(late)-1]
		require.Equal(t, relay, pad.sender)
		require.True(t, pad.form.dependsOnShares())
		c.addTranscript(keys, true)
		c.requireSecrecy()

		// Control: the pad is still visible on its link, where it reveals the key to an adversary of rank k-1 that sees the blinded result.
		leakedRank := 0
		for _, a := range c.listChosenAdversaries() {
			if a.target == keySecret {
				a.links = []link{{pad.sender, pad.receiver}}
				leakedRank += c.getLeakedRank(a)
			}
		}
		require.Positive(t, leakedRank)

		// Control: a pad whose share terms do not cancel is still visible.
		pad.form[clientID][c.getShareIndex(relay)] = 0
		require.True(t, keys.isBlindedValue(pad))
	})
}
