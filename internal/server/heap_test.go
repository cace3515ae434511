package server

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequiredBytesCoverLiveBuffersWithoutDoublingThem(t *testing.T) {
	const bufferBytes = 256 << 20
	live := make([]byte, bufferBytes)
	runtime.GC()
	requiredBytes := readRequiredBytes()
	runtime.KeepAlive(live)
	require.Greater(t, requiredBytes, int64(bufferBytes+minGarbageBytes))
	require.Less(t, requiredBytes, int64(2*bufferBytes))
}
