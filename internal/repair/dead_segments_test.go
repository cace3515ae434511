package repair_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/transport"
)

func TestSegmentThatDiesDuringAJobLeavesNoShare(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		var target *repairtest.Node
		var dead []segment.ID
		var once sync.Once
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{Tap: func(event transport.TapEvent) {
			if event.Method == repair.RunEndpoint.Method {
				once.Do(func() {
					assert.NoError(t, target.Store.Erase(store.Erasure{Dead: dead}))
				})
			}
		}})
		plan := newLocalPlan(fleet.Config)
		live, purged := fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers), fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers)
		target, dead = fleet.Nodes[plan.Targets[0]], []segment.ID{purged.ID}
		require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, live, purged)))
		fleet.WaitUntilIdle()
		require.NoError(t, target.Store.CheckErased(dead))
		require.NoError(t, fleet.CheckShares(plan.Targets, live))
	})
}
