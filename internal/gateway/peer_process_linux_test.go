package gateway

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestNewestProcessIsFirstAfterWraparound(t *testing.T) {
	processes := procfs.Procs{{PID: 400}, {PID: 500}, {PID: 501}, {PID: 32000}}
	sortNewestFirst(processes, 500)
	require.Equal(t, procfs.Procs{{PID: 500}, {PID: 400}, {PID: 32000}, {PID: 501}}, processes)
	require.Positive(t, readLastProcessID())
}
