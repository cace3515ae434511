package health

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyUsefulWorkIsProgress(t *testing.T) {
	for name, test := range map[string]struct {
		repair   RepairReport
		expected bool
	}{
		"idle":         {RepairReport{}, false},
		"failing jobs": {RepairReport{SentBytes: 1}, false},
		"rebuilding":   {RepairReport{SentBytes: 1, BytesPerSecond: 1}, true},
		"connecting":   {RepairReport{IsConnecting: true}, true},
	} {
		var tracker progressTracker
		require.False(t, tracker.recordReport(&Report{}))
		require.Equal(t, test.expected, tracker.recordReport(&Report{Repair: test.repair}), name)
	}
}
