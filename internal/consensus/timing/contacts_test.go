package timing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestElectionClockFollowsRecentGaps(t *testing.T) {
	const electionTickCount = 10
	var clock electionClock
	countTicksUntilTimeout := func() (tickCount int) {
		for raftTickCount := 0; raftTickCount < electionTickCount; tickCount++ {
			if clock.Advance() {
				raftTickCount++
			}
		}
		return tickCount
	}
	clock.observeGap(0.3)
	clock.observeGap(MaxSlowdown + 1)
	require.Equal(t, electionTickCount, countTicksUntilTimeout(), "neither a short gap nor an outage slows the clock")
	clock.observeGap(1)
	require.InDelta(t, 3*electionTickCount, countTicksUntilTimeout(), 2)
	clock.observeGap(MaxSlowdown - 1)
	require.InDelta(t, MaxSlowdown*electionTickCount, countTicksUntilTimeout(), 2)
	for range 2000 {
		clock.Advance()
	}
	require.Equal(t, electionTickCount, countTicksUntilTimeout())
}
