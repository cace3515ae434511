package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRenewalIsRefusedAboveShareLimitOfServer(t *testing.T) {
	h := newHarness(t)
	first := h.getMap().Placements[0]
	setSegmentCount := func(placement topology.PlacementID, segmentCount int64) {
		totals := h.GetPlacementTotals(placement)
		totals.SegmentCount = segmentCount
		require.NoError(t, h.database.Set(schema.MakeKey(schema.TablePlacementTotals, uint64(placement)), codec.Marshal(&totals), pebble.NoSync))
		h.machine.applied.CachedCounters = queries.CounterCache{}
	}
	startBatch := func(ids ...segment.ID) errcode.Code {
		group, _ := keyrenewal.SelectGroup(h.getMap(), &first)
		command, err := commands.NewRequestCommand(h.config, new(identity.NewServerPeer(topology.ServerID{Group: group}, 0)), &catalog.Mutation{
			RequestID:         catalog.RequestID{UploadEpoch: h.getMap().UploadEpoch, Nonce: h.newNonce()},
			StartRenewalBatch: &keyrenewal.StartRequest{Placement: first.ID, Segments: ids},
		})
		require.NoError(t, err)
		return h.applyCommand(command).Code
	}
	request := catalog.Mutation{RequestRenewal: &keyrenewal.RoundRequest{}}
	setSegmentCount(first.ID, keyrenewal.MaxServerShareCount)
	h.requireCode(errcode.OK, request)
	require.Equal(t, errcode.OK, startBatch(segment.ID{1}))

	setSegmentCount(first.ID, keyrenewal.MaxServerShareCount+1)
	h.requireCode(errcode.Precondition, request)
	require.Equal(t, errcode.Precondition, startBatch(segment.ID{1}))
	require.Equal(t, errcode.OK, startBatch(), "the running batch must be able to end")
}
