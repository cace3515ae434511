package membership

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

// The repair scheduler surveys again when a member's view changes, and it may not look while the member is down.
func TestViewShowsAnOutageThatHasEnded(t *testing.T) {
	monitor := &Monitor{options: Options{Logger: slog.New(slog.DiscardHandler)}, members: make([]member, 1)}
	status := &Heartbeat{BootID: 7}
	monitor.recordPoll(topology.ServerID{}, status, nil)
	before := monitor.GetView()
	monitor.recordPoll(topology.ServerID{}, status, nil)
	require.Equal(t, before, monitor.GetView())

	monitor.recordPoll(topology.ServerID{}, nil, context.DeadlineExceeded)
	monitor.recordPoll(topology.ServerID{}, status, nil)
	require.NotEqual(t, before, monitor.GetView())
}
