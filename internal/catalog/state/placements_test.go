package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestSplitKeepsTheFormerSuccessorAndRecordsItsGroup(t *testing.T) {
	h := newHarness(t)
	source := *h.getMap().FindPlacement(h.commitKey("key", 100).Placement)
	former := *h.replacePlacement(source.ID)
	applySplit := func() error {
		return h.applyCommand(&commands.Command{ChangePlacement: &commands.PlacementChange{Replaces: source.ID, Groups: source.Groups, FormerSuccessor: former.ID}}).GetError()
	}
	require.NoError(t, applySplit())
	require.ErrorIs(t, applySplit(), errcode.ErrStale)
	require.Equal(t, former.ID+1, h.getMap().FindPlacement(source.ID).Successor)
	require.Equal(t, &former, h.getMap().FindPlacement(former.ID))
	var history schema.PlacementHistory
	require.True(t, h.LoadRecord(schema.MakePlacementHistoryKey(source.ID), &history))
	require.Equal(t, former.Groups[:1], history.FormerTargets)
}
