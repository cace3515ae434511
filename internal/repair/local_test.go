package repair_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// startZoneFleet starts the default code with the trunk guarantee, and groupCount groups in zone 0. Only that zone's servers run.
func startZoneFleet(t testing.TB, groupCount int, options repairtest.Options) *repairtest.Fleet {
	config := identitytest.NewConfig(5 * groupCount)
	config.TrunkGuarantee = true
	options.IsRunning = func(server topology.ServerID) bool { return server.Group%5 == 0 }
	return repairtest.NewFleet(t, config, options)
}

func TestLocalRepairRebuildsEverySlotAndLength(t *testing.T) {
	t.Parallel()
	for _, groupCount := range []int{1, 8} {
		t.Run(fmt.Sprint(groupCount, " groups in the zone"), func(t *testing.T) {
			clustertest.RunBubble(t, func(t *testing.T) {
				fleet := startZoneFleet(t, groupCount, repairtest.Options{})
				members := fleet.Config.ListGroupServers(0)
				for slot, target := range members {
					plan := repair.Plan{Dimension: fleet.Config.Dimension, Helpers: removeServers(members, target), Targets: []topology.ServerID{target}}
					plan = repairtest.AssignMostLanes(fleet.Config, plan, repair.RoleOptions{Rotation: 2 * slot})
					var segments []*repairtest.Segment
					for _, dataBytes := range []int{16 + 8*slot, segment.BlockSize - 8, slot*segment.BlockSize + 24, (slot + 1) * segment.BlockSize} {
						segments = append(segments, fleet.WriteSegment(plan.Dimension, segment.KeyBlockSize+dataBytes, plan.Helpers))
					}
					require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, segments[:1]...)))
					require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, segments[1:]...)))
					require.NoError(t, fleet.CheckShares(plan.Targets, segments...))
				}
				fleet.WaitUntilIdle()
			})
		})
	}
}

func TestLocalRepairTraffic(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		for groupCount, expected := range map[int]struct{ inside, outside float64 }{1: {70, 0}, 8: {21, 10.5}} {
			fleet := startZoneFleet(t, groupCount, repairtest.Options{Tap: func(event transport.TapEvent) {
				if event.IsOutgoing && event.Self.Server.Group == 0 && event.Peer.Server.Group != 0 {
					assert.Empty(t, event.Body, "symbols have left the group")
				}
			}})
			plan := newLocalPlan(fleet.Config)
			written := fleet.WriteSegment(plan.Dimension, segment.KeyBlockSize+512*segment.BlockSize, plan.Helpers)
			require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, written)))
			require.InDelta(t, expected.inside, float64(fleet.CountRepairBytes(transport.SameGroupLink))/float64(written.GetShareLength()), 0.1)
			require.InDelta(t, expected.outside, float64(fleet.CountRepairBytes(transport.CrossGroupLink))/float64(written.GetShareLength()), 0.1)
		}
	})
}

func TestLocalRepairDetectsWrongValue(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		liars := &repairtest.Liars{}
		fleet := startZoneFleet(t, 1, repairtest.Options{Tap: liars.ChangeMessage})
		plan := newLocalPlan(fleet.Config)
		liars.AddLiar(plan.Helpers[4], repairtest.WrongBlindedShares)
		requireFailure(t, fleet, newWholeShareJob(plan, fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers)), repair.ErrMismatch)
	})
}

func TestCrashOfAnySlotCostsOneLocalJob(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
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
	})
}
