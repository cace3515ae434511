package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffLastsWhileTheServerIsSlow(t *testing.T) {
	start, slow, fast := time.Now(), &Heartbeat{SchedulingDelay: time.Second}, &Heartbeat{}
	var current coordinatorBackoff
	require.Zero(t, current.updateDelay(slow, start, start), "a server backs off only as an outlier of its group")

	current.startBackoff(start, minBackoffDuration)
	require.Positive(t, current.updateDelay(fast, start, start.Add(time.Second)))
	require.Positive(t, current.updateDelay(slow, start, start.Add(time.Minute)), "missed polls ended the backoff")
	require.Positive(t, current.updateDelay(slow, start.Add(time.Hour), start.Add(time.Hour+time.Minute)))
	require.Zero(t, current.updateDelay(fast, start.Add(time.Hour), start.Add(time.Hour+time.Minute)))
	require.False(t, current.isActive)

	current.startBackoff(start, minBackoffDuration)
	require.Zero(t, current.updateDelay(slow, start, start.Add(2*maxUnpolledBackoff)), "a slow coordinator is better than none")
}
