package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRebuildIsLateOnlyBehindItsDeadline(t *testing.T) {
	start := time.Unix(1e9, 0)
	for _, test := range []struct {
		name           string
		elapsed        time.Duration
		remainingBytes int64
		margin         int
		isLate         bool
	}{
		{"while it connects", time.Hour, 1000, 16, false},
		{"ahead", 36 * time.Hour, 400, 16, false},
		{"behind", 36 * time.Hour, 600, 16, true},
		{"ahead at margin 2", 27 * time.Hour, 400, 2, false},
		{"the same at margin 0", 27 * time.Hour, 400, 0, true},
		{"only missed writes remain", 1000 * time.Hour, 5, 16, false},
	} {
		var tracker deadlineTracker
		tracker.observeProgress(start, 1000, test.margin, DefaultDeadline)
		tracker.observeProgress(start.Add(test.elapsed), test.remainingBytes, test.margin, DefaultDeadline)
		require.Equal(t, test.isLate, tracker.isLate, test.name)
	}
}

func TestLongestWaitNamesTheBottleneck(t *testing.T) {
	config, dealer, helper := identitytest.NewConfig(5), topology.ServerID{Group: 2, Slot: 3}, topology.ServerID{Group: 1}
	var longest jobWait
	longest.observeWait(helper, repair.Wait{Resource: throttle.Link, Group: 4, Duration: time.Second})
	require.Equal(t, "the link from z1 to z4", longest.describeResource(config, 2*time.Second))
	require.Equal(t, unthrottledBottleneck, longest.describeResource(config, time.Minute))

	longest.observeWait(dealer, repair.Wait{Resource: throttle.Host, Duration: 3 * time.Second})
	require.Equal(t, "the cores or the network interface of g02s03", longest.describeResource(config, 4*time.Second))
}
