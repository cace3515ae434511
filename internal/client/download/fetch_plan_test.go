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
	plan := fetchPlan{code: code, serverClasses: serverClasses{slow: paused.Union(mrlrc.NewShareSet(30, 31, 45, 46, 60, 61, 62))}}
	plan.received = plan.selectRequests().Subtract(paused)
	for roundCount := 1; !plan.isComplete(false); roundCount++ {
		require.LessOrEqual(t, roundCount, 3)
		plan.received = plan.received.Union(plan.selectHedges().Subtract(paused))
	}
}

// countRoundTrips runs plan against servers of which those in empty refuse.
func countRoundTrips(plan *fetchPlan, empty mrlrc.ShareSet) (roundTripCount int) {
	for ; !plan.isComplete(false) && roundTripCount < defaultShape.GetShareCount(); roundTripCount++ {
		additions := plan.selectRequests()
		plan.received, plan.failed = plan.received.Union(additions.Subtract(empty)), plan.failed.Union(additions.Intersect(empty))
	}
	return roundTripCount
}

func TestFetchNeedsNoDialIfConnectedServersSuffice(t *testing.T) {
	code, err := mrlrc.GetCode(defaultShape, 54, 12)
	require.NoError(t, err)
	for zone := range defaultShape.ZoneCount {
		preferred := (&fetchPlan{code: code, zone: zone, usesSpares: true}).selectRequests()
		selectRequests := func(unconnected mrlrc.ShareSet) mrlrc.ShareSet {
			plan := &fetchPlan{code: code, zone: zone, usesSpares: true, serverClasses: serverClasses{unconnected: unconnected}}
			return plan.selectRequests()
		}
		for restartedZone := range defaultShape.ZoneCount {
			restarted := defaultShape.GetZoneShares(restartedZone)
			// The lookup has dialed two voters of the group, which may have lost their shares too.
			voters := mrlrc.NewShareSet(restarted.ListIndexes()[13:]...)
			connectedRank := defaultShape.GetRank(selectRequests(restarted.Subtract(voters)).Subtract(restarted))
			require.GreaterOrEqual(t, connectedRank, code.GetDimension(), "reader in zone %d, restart in zone %d", zone, restartedZone)
		}
		require.Equal(t, preferred, selectRequests(defaultShape.GetAllShares()), "a new client in zone %d", zone)
		require.Equal(t, preferred, selectRequests(mrlrc.NewShareSet(0, 15)), "two dials in zone %d", zone)
	}
}

func TestFetchDoesNotAskEachEmptyServerInTurn(t *testing.T) {
	code, err := mrlrc.GetCode(defaultShape, 54, 12)
	require.NoError(t, err)
	empty, others := defaultShape.GetZoneShares(0).Union(mrlrc.NewShareSet(24, 51)), mrlrc.NewShareSet(30, 31, 45, 46, 60, 61, 62)
	for name, test := range map[string]struct {
		classes  serverClasses
		expected int
	}{
		"the loss is new":            {serverClasses{}, 2},
		"a group has been slow":      {serverClasses{slow: defaultShape.GetZoneShares(2)}, 2},
		"two groups have been slow":  {serverClasses{slow: defaultShape.GetZoneShares(2).Union(mrlrc.NewShareSet(0, 1, 2, 3, 4, 5, 6, 7))}, 2},
		"others have been slow":      {serverClasses{suspects: empty, slow: others}, 1},
		"others have refused before": {serverClasses{suspects: empty.Union(others)}, 2},
	} {
		for zone := range defaultShape.ZoneCount {
			plan := &fetchPlan{code: code, zone: zone, usesSpares: true, serverClasses: test.classes}
			require.LessOrEqual(t, countRoundTrips(plan, empty), test.expected, "%s, reader in zone %d", name, zone)
		}
	}
}
