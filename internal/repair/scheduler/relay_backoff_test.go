package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowAttemptSuspendsRelaysInProportion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backoff relayBackoff
		backoff.recordAttempt(time.Minute, nil)
		require.False(t, backoff.isActive())
		backoff.recordAttempt(time.Hour, nil)
		time.Sleep(9 * time.Hour)
		require.True(t, backoff.isActive())
		time.Sleep(time.Hour)
		require.False(t, backoff.isActive())
	})
}
