package repair_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// With two groups in each zone, a relay is often also a helper, witness, target or dealer, and an index has up to two members.
func TestAnySubsetOfRelaysRebuildsShares(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(10), repairtest.Options{})
		random := rand.New(rand.NewPCG(1, 2))
		for range 12 {
			plan := newGlobalPlan(fleet.Config)
			for _, server := range fleet.Config.ListServers() {
				if !slices.Contains(plan.ListMembers(), server) && random.IntN(2) == 0 {
					plan.Witnesses = append(plan.Witnesses, server)
				}
			}
			written := fleet.WriteSegment(plan.Dimension, shareLength, slices.Concat(plan.Helpers, plan.Witnesses))
			for index := range fleet.Config.CountShares() {
				if random.IntN(4) > 0 && fleet.Config.GetShareIndexes(plan.ListMembers()).Has(index) {
					plan.Relays = append(plan.Relays, repair.GetRelay(fleet.Config, index))
				}
			}
			require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, written)))
			require.NoError(t, fleet.CheckShares(plan.Targets, written))
			plan.Witnesses, plan.Targets, plan.Dealers = slices.Concat(plan.Witnesses, plan.Targets), nil, slices.Concat(plan.Dealers, plan.Collectors)
			plan.Processors, plan.Collectors = nil, nil
			require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, written)))
		}
		fleet.WaitUntilIdle()
	})
}

func TestFurtherPlacementNeedsOneKeyConnectionPerMember(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		var mutex sync.Mutex
		connections := map[[2]topology.ServerID]bool{}
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{Tap: func(event transport.TapEvent) {
			if event.Method != repair.DeliverEndpoint.Method || !event.IsOutgoing || event.IsResponse {
				return
			}
			if delivery, err := repair.DeliverEndpoint.DecodeRequest(event.Header); err == nil && delivery.Kind == repair.KindKeyPad {
				mutex.Lock()
				defer mutex.Unlock()
				connections[[2]topology.ServerID{event.Self.Server, event.Peer.Server}] = true
			}
		}})
		dimension, groupSize := fleet.Config.Dimension, fleet.Config.Shape.GroupSize
		expectedLimit := dimension*(dimension-1)/2 + dimension*groupSize
		for ordinal := range topology.GroupID(3) {
			plan := newGlobalPlan(fleet.Config)
			for _, servers := range [][]topology.ServerID{plan.Helpers, plan.Targets} {
				for position := range servers {
					servers[position].Group += 5 * ordinal
				}
			}
			rand.Shuffle(len(plan.Helpers), func(a, b int) { plan.Helpers[a], plan.Helpers[b] = plan.Helpers[b], plan.Helpers[a] })
			written := fleet.WriteSegment(dimension, shareLength, plan.Helpers)
			job := newWholeShareJob(assignRoles(fleet.Config, plan), written)
			job.Plan.AddRelays(fleet.Config, func(topology.ServerID) bool { return true })
			require.NoError(t, runJob(t, fleet, job))
			require.NoError(t, fleet.CheckShares(plan.Targets, written))
			expectedLimit += len(plan.ListMembers())
		}
		mutex.Lock()
		defer mutex.Unlock()
		require.Greater(t, len(connections), dimension*groupSize)
		require.LessOrEqual(t, len(connections), expectedLimit)
	})
}
