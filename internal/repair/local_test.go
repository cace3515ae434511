package repair_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// startGroupFleet starts the default code with a local repair threshold. Only a provisioned cluster needs 20 groups for 6.
func startGroupFleet(t *testing.T, threshold int, options repairtest.Options) *repairtest.Fleet {
	config := identitytest.NewConfig(5)
	config.TrunkGuarantee, config.LocalRepairThreshold = true, threshold
	return repairtest.NewFleet(t, config, options)
}

func TestLocalRepairRebuildsEverySlotAndLength(t *testing.T) {
	for _, threshold := range []int{12, 6} {
		t.Run(fmt.Sprint("threshold ", threshold), func(t *testing.T) {
			fleet := startGroupFleet(t, threshold, repairtest.Options{})
			members := fleet.Config.ListGroupServers(0)
			for slot, target := range members {
				plan := newLocalPlan(fleet.Config)
				plan.Helpers, plan.Targets = removeServers(members, target), []topology.ServerID{target}
				var segments []*repairtest.Segment
				for _, dataBytes := range []int{16 + 8*slot, segment.BlockSize - 8, slot*segment.BlockSize + 24, (slot + 1) * segment.BlockSize} {
					segments = append(segments, fleet.WriteSegment(plan.Dimension, segment.KeyBlockSize+dataBytes, plan.Helpers))
				}
				require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, segments[:1]...)))
				require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, segments[1:]...)))
				require.NoError(t, fleet.CheckShares(plan.Targets, segments...))
			}
			fleet.WaitUntilIdle()
			require.Zero(t, fleet.CountRepairBytes(transport.CrossGroupLink))
		})
	}
}

func TestLocalRepairTraffic(t *testing.T) {
	for threshold, expected := range map[int]float64{12: 70, 6: 24.1} {
		fleet := startGroupFleet(t, threshold, repairtest.Options{})
		plan := newLocalPlan(fleet.Config)
		written := fleet.WriteSegment(plan.Dimension, segment.KeyBlockSize+512*segment.BlockSize, plan.Helpers)
		require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, written)))
		require.InDelta(t, expected, float64(fleet.CountRepairBytes(transport.SameGroupLink))/float64(written.GetShareLength()), 0.1)
	}
}

func TestLocalRepairDetectsWrongValue(t *testing.T) {
	liars := &repairtest.Liars{}
	fleet := startGroupFleet(t, 6, repairtest.Options{Tap: liars.ChangeMessage})
	plan := newLocalPlan(fleet.Config)
	liars.AddLiar(plan.Helpers[4], repairtest.WrongBlindedShares)
	requireFailure(t, fleet, newWholeShareJob(plan, fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers)), repair.ErrMismatch)
}

func TestCrashOfAnySlotCostsOneLocalJob(t *testing.T) {
	config := repairtest.NewSmallConfig(5)
	for _, crashed := range config.ListGroupServers(0)[1:] {
		var crash func()
		fleet := repairtest.NewFleet(t, config, repairtest.Options{AdjustParticipant: func(server topology.ServerID, options *repair.Options) {
			if source := options.Entropy; server != crashed {
				options.Entropy = sourceFunc(func(data []byte) error {
					crash()
					return source.Fill(data)
				})
			}
		}})
		crash = fleet.Nodes[crashed].Server.Close
		plan := newLocalPlan(config)
		job := newWholeShareJob(plan, fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers))
		delete(fleet.Nodes, crashed)
		require.True(t, slices.Contains([]errcode.Code{errcode.Unavailable, errcode.NotFound}, errcode.GetCode(runJob(t, fleet, job))))
		requireNothingStored(t, fleet, job)
	}
}
