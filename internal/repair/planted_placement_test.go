package repair_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// TestOneLiarCannotVerifyPlantedShares lets one holder coordinate. It plants another codeword in two groups outside the placement,
// requests that their marks be cleared after a scrub interval, and then uses them to overwrite the shares of the placement.
func TestOneLiarCannotVerifyPlantedShares(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		config := identitytest.NewConfig(7)
		config.Timing.ScrubInterval = time.Millisecond
		fleet := repairtest.NewFleet(t, config, repairtest.Options{})
		listServers := func(zone, position int) []topology.ServerID {
			return config.ListGroupServers(config.ListZoneGroups(zone)[position])
		}
		placement := slices.Concat(listServers(0, 0), listServers(1, 0), listServers(2, 0), listServers(3, 0), listServers(4, 0))
		written, liar := fleet.WriteSegment(config.Dimension, segment.KeyBlockSize+segment.BlockSize, placement), placement[0]
		repairtest.PlantWrongShare(t, fleet.Nodes[liar].Store, written.ID, segment.KeyBlockSize)

		threeZones := slices.Concat(listServers(2, 0)[:14], listServers(3, 0)[:14], listServers(4, 0)[:14])
		forged0, forged1 := listServers(0, 1), listServers(1, 1)
		runPlan := func(plan repair.Plan) {
			plan.Dimension = config.Dimension
			plan = assignRoles(config, plan)
			item := repair.Item{ID: written.ID, ShareLength: written.GetShareLength(), Length: written.GetShareLength()}
			job := repair.NewJob(plan, []repair.Item{item}, []segment.Descriptor{written.Descriptor})
			t.Log(repair.Coordinator{Client: fleet.Nodes[liar].Client}.RunJob(t.Context(), job))
		}
		runPlan(repair.Plan{Helpers: slices.Concat(threeZones, placement[:12]), Targets: forged1})
		runPlan(repair.Plan{Helpers: slices.Concat(threeZones, forged1[:12]), Targets: forged0})
		time.Sleep(config.Timing.ScrubInterval)
		all := slices.Concat(forged0, forged1, placement[30:])
		completePlan := func(helpers []topology.ServerID, plan repair.Plan) repair.Plan {
			plan.Helpers = slices.Concat(threeZones, helpers[:12])
			plan.Witnesses = slices.DeleteFunc(slices.Clone(all), func(s topology.ServerID) bool { return slices.Contains(plan.Helpers, s) })
			return plan
		}
		runPlan(completePlan(forged1, repair.Plan{Verifiers: all[:30]}))
		runPlan(completePlan(forged1, repair.Plan{Targets: listServers(0, 0), IsReplacement: true}))
		runPlan(completePlan(forged0, repair.Plan{Targets: listServers(1, 0), IsReplacement: true}))

		var right mrlrc.ShareSet
		for server, node := range fleet.Nodes {
			index, _ := config.GetShareIndex(server)
			share := make([]byte, written.GetShareLength())
			if node.Store.ReadAt(written.ID, share, 0) == nil && bytes.Equal(share, written.Shares[index]) {
				right.Add(index)
			}
		}
		require.GreaterOrEqual(t, config.Shape.GetRank(right), config.Dimension, "the right shares of all servers no longer determine the segment")
	})
}
