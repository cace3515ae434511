package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func (h *harness) abandonAsServer(placement topology.PlacementID, descriptors ...segment.Descriptor) {
	command, err := commands.NewRequestCommand(h.config, new(identity.NewServerPeer(topology.ServerID{}, 0)), &catalog.Mutation{
		RequestID: catalog.NewRequestID(h.getMap()), Abandon: &catalog.AbandonRequest{Descriptors: descriptors, Placement: placement},
	})
	require.NoError(h, err)
	require.NoError(h, h.applyCommand(command).GetError())
}

func TestAbandonmentAffectsOnlyUnregisteredSegments(t *testing.T) {
	h := newHarness(t)
	registered, abandoned := h.commitKey("registered", 100), h.newSegment(100)
	group := h.getMap().FindPlacement(abandoned.Record.Placement).Groups[0]
	require.Equal(t, catalog.ShareUnknown, h.classifyShare(group, abandoned.Record).State)

	h.abandonAsServer(abandoned.Record.Placement, registered.Descriptor, abandoned.Record.Descriptor)
	require.Equal(t, []catalog.Statement{{ID: abandoned.Record.Descriptor.ComputeID(), State: catalog.ShareDead}},
		h.ListDeadSegments(&catalog.DeadLogRequest{Group: group}).Statements)
	require.Equal(t, catalog.ShareDead, h.classifyShare(group, abandoned.Record).State)
	require.Equal(t, catalog.ShareLive, h.classifyShare(h.getMap().FindPlacement(registered.Placement).Groups[0], registered).State)
	h.requireCode(errcode.Stale, makeCommit("late", abandoned))
}

func TestAbandonmentAfterTheEpochClosedKeepsARegisteredSegment(t *testing.T) {
	h := newHarness(t)
	registered := h.commitKey("registered", 100)
	h.closeOpenEpochs()
	h.abandonAsServer(registered.Placement, registered.Descriptor)
	require.Zero(t, h.GetDeadLogCursor(h.getMap().FindPlacement(registered.Placement).Groups[0]))
}

func TestClientCannotAbandonAnotherWritersSegment(t *testing.T) {
	grants, err := identity.ParseGrants(testBucket + ":write")
	require.NoError(t, err)
	mutation := catalog.Mutation{Abandon: &catalog.AbandonRequest{Descriptors: []segment.Descriptor{{Writer: "lab1", Bucket: testBucket}}}}
	require.NoError(t, mutation.Authorize(&identity.Peer{Kind: identity.Client, Name: "lab1", Grants: grants}))
	require.ErrorIs(t, mutation.Authorize(&identity.Peer{Kind: identity.Client, Name: "lab2", Grants: grants}), errcode.ErrPermission)
}
