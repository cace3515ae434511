package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

func TestFetchDoesNotWaitForEachPausedServer(t *testing.T) {
	code, err := mrlrc.GetCode(defaultShape, 54, 12)
	require.NoError(t, err)
	paused := defaultShape.GetZoneShares(0).Union(mrlrc.NewShareSet(15, 16))
	f := &fetch{timer: time.NewTimer(time.Hour), fetchState: fetchState{
		engine: &Engine{}, code: code, hedgeDelay: time.Millisecond, suspects: paused.Union(mrlrc.NewShareSet(30, 31, 45, 46, 60, 61, 62)),
	}}
	for roundCount := 0; !f.hasRank(f.received); roundCount++ {
		require.LessOrEqual(t, roundCount, 3)
		additions, _, err := f.planRequests(roundCount > 0)
		require.NoError(t, err)
		f.received = f.received.Union(additions.Subtract(paused))
	}
}
