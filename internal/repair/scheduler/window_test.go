package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/repair"
)

func TestWindowGrowsWithItsUseAndRestartsWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow(repair.DefaultMemoryLimit, rebuildFraction)
		require.Equal(t, w.capacity/initialWindowDivisor, w.getLimit())
		charge := newUniformCharge(w.capacity)
		for range 2 * windowGrowthDivisor {
			lease := w.tryLease(charge)
			require.NotNil(t, lease, "an empty window admits any job")
			require.Nil(t, w.tryLease(newUniformCharge(1)))
			lease.release()
		}
		require.Equal(t, w.capacity, w.getLimit())
		time.Sleep(2 * windowIdleTimeout)
		require.Equal(t, w.capacity/initialWindowDivisor, w.getLimit())
	})
}

func TestWindowLimitsEachServerByItself(t *testing.T) {
	w := newWindow(repair.DefaultMemoryLimit, rebuildFraction)
	tenth := w.getLimit() / 10
	first, second := newServerID(0), newServerID(1)
	require.NotNil(t, w.tryLease(memoryCharge{first: 7 * tenth, second: tenth}))
	require.Nil(t, w.tryLease(memoryCharge{first: 7 * tenth, second: tenth}))
	require.NotNil(t, w.tryLease(memoryCharge{first: tenth, second: 7 * tenth}))
	require.Nil(t, w.tryLease(newUniformCharge(3*tenth)))
	require.NotNil(t, w.tryLease(newUniformCharge(2*tenth)))
}

func TestServerLeavesTheWindowWhenItHasExchangedItsSymbols(t *testing.T) {
	w := newWindow(repair.DefaultMemoryLimit, rebuildFraction)
	tenth := w.getLimit() / 10
	first, second := newServerID(0), newServerID(1)
	admitted := admission{leases: []*windowLease{w.tryLease(memoryCharge{first: 7 * tenth, second: 7 * tenth})}, rangeBytes: tenth}
	admitted.releaseExchange(first)
	require.Equal(t, memoryCharge{first: tenth, second: 7 * tenth}, w.usedBytes)
	admitted.releaseExchange(allServers)
	require.Equal(t, memoryCharge{first: tenth, second: tenth}, w.usedBytes)
	admitted.restoreExchange()
	require.Nil(t, w.tryLease(memoryCharge{first: 7 * tenth}), "the next attempt needs the memory again")
	admitted.releaseAll()
	admitted.releaseAll()
	admitted.restoreExchange()
	require.Zero(t, w.usedBytes.getLargest())
	require.Zero(t, w.jobCount)
}
