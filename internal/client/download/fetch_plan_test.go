package download

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

func TestFetchOnSlowLinkKeepsItsSharesAndRepeatsFailedDials(t *testing.T) {
	code, err := mrlrc.GetCode(defaultShape, 54, 12)
	require.NoError(t, err)
	all, failed := defaultShape.GetAllShares(), defaultShape.GetZoneShares(0).Union(defaultShape.GetZoneShares(1))
	plan := fetchPlan{code: code, requested: all, received: all.Subtract(failed), failed: failed, retryable: failed}
	require.False(t, plan.canComplete(mrlrc.ShareSet{}, false))
	require.True(t, plan.canComplete(mrlrc.ShareSet{}, true))
	require.Equal(t, failed, plan.selectHedges())
	require.Equal(t, failed, plan.getPending())
}

func TestFetchDoesNotWaitForEachPausedServer(t *testing.T) {
	code, err := mrlrc.GetCode(defaultShape, 54, 12)
	require.NoError(t, err)
	paused := defaultShape.GetZoneShares(0).Union(mrlrc.NewShareSet(15, 16))
	plan := fetchPlan{code: code, suspects: paused.Union(mrlrc.NewShareSet(30, 31, 45, 46, 60, 61, 62))}
	plan.received = plan.selectRequests().Subtract(paused)
	for roundCount := 1; !plan.isComplete(false); roundCount++ {
		require.LessOrEqual(t, roundCount, 3)
		plan.received = plan.received.Union(plan.selectHedges().Subtract(paused))
	}
}
