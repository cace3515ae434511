package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResignationLastsWhileTheServerIsSlow(t *testing.T) {
	start, slow, fast := time.Now(), &Heartbeat{SchedulingDelay: time.Second}, &Heartbeat{}
	var current resignation
	require.Zero(t, current.updateDelay(slow, start, start), "a server resigns only as an outlier of its group")

	current.resign(start, resignationDelay)
	require.Positive(t, current.updateDelay(fast, start, start.Add(time.Second)))
	require.Positive(t, current.updateDelay(slow, start, start.Add(time.Minute)), "missed polls ended the resignation")
	require.Positive(t, current.updateDelay(slow, start.Add(time.Hour), start.Add(time.Hour+time.Minute)))
	require.Zero(t, current.updateDelay(fast, start.Add(time.Hour), start.Add(time.Hour+time.Minute)))
	require.False(t, current.isActive)

	current.resign(start, resignationDelay)
	require.Zero(t, current.updateDelay(slow, start, start.Add(2*maxUnpolledResignation)), "a slow coordinator is better than none")
}
