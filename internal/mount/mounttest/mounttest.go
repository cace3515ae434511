// Package mounttest supports tests that mount a file system.
package mounttest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// SkipWithoutFUSE skips t on a machine that does not offer /dev/fuse to this user.
func SkipWithoutFUSE(t *testing.T) {
	t.Helper()
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("FUSE is unavailable: %v", err)
	}
	require.NoError(t, device.Close())
}
