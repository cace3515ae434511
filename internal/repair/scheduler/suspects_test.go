package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

func TestOnlyASingleCrashIsForgottenEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restarted, looping, accused, dead := topology.ServerID{}, topology.ServerID{Slot: 1}, topology.ServerID{Slot: 2}, topology.ServerID{Slot: 3}
		clusterMap := &topology.Map{Groups: []topology.GroupStatus{{Servers: []topology.ServerStatus{{Up: true}, {Up: true}, {Up: true}, {}}}}}
		var s suspects
		s.addServer(accused)
		for _, server := range []topology.ServerID{restarted, restarted, looping, accused, dead} {
			s.addFailure(server, true)
		}
		require.Len(t, s.getFailureTimes(clusterMap), 4)
		time.Sleep(firstCrashDuration)
		s.addFailure(looping, true)
		time.Sleep(2 * firstCrashDuration)
		require.Len(t, s.getFailureTimes(clusterMap), 3)
		require.NotContains(t, s.getFailureTimes(clusterMap), restarted)
		time.Sleep(suspicionDuration)
		require.Empty(t, s.getFailureTimes(clusterMap))
	})
}
