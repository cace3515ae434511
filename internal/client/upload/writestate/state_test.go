package writestate_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/client/upload/writestate"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	timeout                     = 30 * time.Second
	frozenDelay                 = time.Second
	dimension                   = 54
	messageSize                 = 1000
	disk        topology.DiskID = 7
)

var (
	config      = identitytest.NewConfig(5)
	all         = config.Shape.GetAllShares()
	onePerGroup = mrlrc.NewShareSet(0, 16, 32, 48, 64)
)

func newState() *writestate.State {
	return new(writestate.NewState(config, dimension, all, writestate.NewDeadline(timeout, 0)))
}

// sendBatch has every recipient that is not in silent accept a batch at time 0.
func sendBatch(state *writestate.State, silent mrlrc.ShareSet, reportedDisk topology.DiskID) *writestate.Batch {
	batch := &writestate.Batch{MessageSize: messageSize}
	state.AddBatch(batch)
	for index := range state.StartBatch(batch, 2*messageSize, 0).Subtract(silent).All() {
		state.RecordAcceptance(batch, index, reportedDisk, disk, 0)
	}
	return batch
}

func TestOneSilentServerPerGroupDelaysNothingAndIsDropped(t *testing.T) {
	state := newState()
	for range 4 {
		sendBatch(state, onePerGroup, 0)
		require.Zero(t, state.CountUnsettledBytes())
	}
	require.Equal(t, all.Subtract(onePerGroup), state.GetLive())
	sendBatch(state, onePerGroup, disk)
	require.Equal(t, writestate.Stored, state.GetOutcome())
}

func TestServerThatTheRuleNeedsIsNotDroppedForItsBacklog(t *testing.T) {
	state := newState()
	for range 10 {
		sendBatch(state, mrlrc.NewShareSet(0, 1), 0)
	}
	require.Equal(t, 74, state.GetLive().Count())
	require.EqualValues(t, 10*messageSize, state.CountUnsettledBytes())
}

func TestBlockers(t *testing.T) {
	pair, group := mrlrc.NewShareSet(0, 1), config.Shape.GetZoneShares(2)
	var none mrlrc.ShareSet
	for name, c := range map[string]struct {
		late, unresponsive, expected mrlrc.ShareSet
		now                          time.Duration
		isLinkSilent                 bool
	}{
		"too early":     {late: pair, unresponsive: pair, now: frozenDelay / 2},
		"frozen":        {late: pair, unresponsive: pair, now: 2 * frozenDelay, expected: pair},
		"slow disks":    {late: pair, unresponsive: none, now: 2 * frozenDelay},
		"blocked disks": {late: pair, unresponsive: none, now: timeout - 1, expected: pair},
		"silent link":   {late: pair, unresponsive: pair, now: timeout - 1, isLinkSilent: true},
		"own link":      {late: all.Subtract(group), unresponsive: all, now: timeout - 1},
	} {
		state := newState()
		sendBatch(state, c.late, 0)
		observation := writestate.Observation{Unresponsive: c.unresponsive, FrozenDelay: frozenDelay, IsLinkAlive: !c.isLinkSilent}
		require.Equal(t, c.expected, state.SelectBlockers(observation, c.now), name)
	}
}

func TestLongAttemptWaitsLongerBeforeItsRestart(t *testing.T) {
	state, batch, pair := newState(), &writestate.Batch{MessageSize: messageSize}, mrlrc.NewShareSet(0, 1)
	state.AddBatch(batch)
	for index := range state.StartBatch(batch, 0, time.Second).Subtract(pair).All() {
		state.RecordAcceptance(batch, index, 0, disk, 21*time.Second)
	}
	observation := writestate.Observation{Unresponsive: pair, FrozenDelay: frozenDelay, IsLinkAlive: true}
	require.True(t, state.SelectBlockers(observation, 26*time.Second).IsEmpty())
	require.Equal(t, pair, state.SelectBlockers(observation, 28*time.Second))
}

func TestUnexpectedDisksCountOnceNoLiveServerIsPending(t *testing.T) {
	state := newState()
	sendBatch(state, mrlrc.NewShareSet(0), disk+1)
	require.Equal(t, writestate.Pending, state.GetOutcome())
	state.DropServers(mrlrc.NewShareSet(0), 0)
	require.Equal(t, writestate.Stored, state.GetOutcome())
}

func TestSyncCountsOnlyItsOwnAcknowledgements(t *testing.T) {
	state := newState()
	first := sendBatch(state, onePerGroup, disk)
	second := sendBatch(state, mrlrc.NewShareSet(1, 2), disk)
	require.True(t, state.IsSynced(first))
	require.False(t, state.IsSynced(second))
	state.RecordAcceptance(second, 1, disk, disk, 0)
	require.True(t, state.IsSynced(second))
	require.Equal(t, []topology.DiskID{disk, disk, 0}, state.ListSyncAcknowledgements(second)[:3])
	require.Equal(t, []topology.DiskID{0, disk, disk}, state.ListSyncAcknowledgements(first)[:3])
}

func TestOutcomeFollowsWriteRuleInAnyOrderOfResponses(t *testing.T) {
	storedCount := 0
	for seed := range uint64(500) {
		random, state := rand.New(rand.NewPCG(seed, 0)), newState()
		batch := sendBatch(state, all, disk)
		var durable mrlrc.ShareSet
		for _, index := range random.Perm(all.Count()) {
			if random.IntN(25) == 0 {
				state.RecordFailure(batch, index, 0)
			} else {
				durable.Add(index)
				state.RecordAcceptance(batch, index, disk, disk, 0)
			}
			require.Equal(t, config.SatisfiesWriteRule(durable, dimension), state.GetOutcome() == writestate.Stored, "seed %d", seed)
		}
		require.NotEqual(t, writestate.Pending, state.GetOutcome())
		if state.GetOutcome() == writestate.Stored {
			storedCount++
		}
	}
	require.InDelta(t, 250, storedCount, 200, "both outcomes must occur")
}

func TestDeadline(t *testing.T) {
	deadline := writestate.NewDeadline(timeout, 0)
	deadline.ExcludePeriod(time.Second, time.Hour+time.Second)
	require.False(t, deadline.IsExpired(time.Hour+timeout))
	require.True(t, deadline.IsExpired(time.Hour+timeout+1))

	// Only the first attempt to settle 100 bytes is progress. The second keeps itself alive, but allows no third.
	for _, now := range []time.Duration{2 * time.Hour, 3 * time.Hour} {
		state, batch := writestate.NewState(config, dimension, all, deadline), &writestate.Batch{MessageSize: messageSize, PayloadEnd: 100}
		state.AddBatch(batch)
		for index := range state.StartBatch(batch, 0, now).All() {
			state.RecordAcceptance(batch, index, 0, disk, now)
		}
		require.False(t, deadline.IsExpired(now))
		require.Equal(t, now == 2*time.Hour, deadline.AllowsRetry(now))
	}
	deadline.Restart(3 * time.Hour)
	require.True(t, deadline.AllowsRetry(3*time.Hour+timeout))
}
