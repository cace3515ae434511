package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

func TestFetchDoesNotWaitForEachPausedServer(t *testing.T) {
	code, err := mrlrc.GetCode(defaultShape, 54, 12)
	require.NoError(t, err)
	paused := defaultShape.GetZoneShares(0).Union(mrlrc.NewShareSet(15, 16))
	plan := fetchPlan{code: code, suspects: paused.Union(mrlrc.NewShareSet(30, 31, 45, 46, 60, 61, 62))}
	plan.received = plan.selectRequests().Subtract(paused)
	for !plan.isComplete(false) {
		require.Less(t, plan.hedgeCount, 3)
		plan.received = plan.received.Union(plan.selectHedges().Subtract(paused))
	}
}
