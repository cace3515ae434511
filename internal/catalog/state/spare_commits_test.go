package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func TestNoCommitDependsOnASpareAfterTheCompletenessCheck(t *testing.T) {
	h := newHarness(t)
	placement := h.listWritablePlacements()[0]
	server := placement.GetServer(h.config, 0)
	spare := topology.NewSpareID(server.Group, 0)
	h.identities.AddSpare(spare, "spare:7000")
	h.requireCode(errcode.OK, catalog.Mutation{ApplyConfig: &catalog.ApplyConfigRequest{Signed: h.identities.GetSignedConfig()}})
	h.applyCommand(&commands.Command{ChangeHolder: &commands.HolderChange{
		Server: server, PreviousMachine: server, Machine: spare, Disk: 1 << 40, IsForced: true,
	}})
	setSpareUp := func(isUp bool) {
		servers := slices.Clone(h.getMap().FindGroup(server.Group).Servers)
		servers[server.Slot].Up = isUp
		h.applyCommand(&commands.Command{UpdateServers: &commands.ServerUpdate{
			Groups: map[topology.GroupID][]topology.ServerStatus{server.Group: servers}, Spares: map[uint8]topology.ServerID{server.Slot: spare},
		}})
	}
	newSegmentWith13OtherShares := func() catalog.WrittenSegment {
		written := h.newSegmentAt(&placement, "lab", 1)
		written.Acknowledgements[1] = 0
		return written
	}
	returnSlot := func(mapVersion uint64) topology.ServerID {
		h.applyCommand(&commands.Command{ChangeHolder: &commands.HolderChange{
			Server: server, PreviousMachine: spare, Machine: server, Disk: 1 << 41, MapVersion: mapVersion,
		}})
		return h.getMap().GetHolder(server)
	}

	setSpareUp(true)
	lateSegment := newSegmentWith13OtherShares()
	setSpareUp(false)
	h.requireCode(errcode.Stale, makeCommit("late", lateSegment))
	h.requireCode(errcode.OK, makeCommit("complete", h.newSegmentAt(&placement, "lab", 1)))

	checkedVersion := h.getMap().Version
	setSpareUp(true)
	h.requireCode(errcode.OK, makeCommit("dependent", newSegmentWith13OtherShares()))
	setSpareUp(false)
	require.Equal(t, spare, returnSlot(checkedVersion))
	require.Equal(t, server, returnSlot(h.getMap().Version))
}
