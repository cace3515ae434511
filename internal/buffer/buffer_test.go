package buffer

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestSizeClassesAreContiguousAndTight(t *testing.T) {
	size := 0
	for expectedClass := range messagePool.small {
		class, capacity := getSizeClass(size)
		require.Equal(t, expectedClass, class)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, max(size+size/4, 1<<minimumShift))
		class, _ = getSizeClass(capacity)
		require.Equal(t, expectedClass, class)
		size = capacity + 1
	}
	require.Equal(t, MaxPooledSize+1, size)
}

func TestReleaseRestoresReslicedBuffer(t *testing.T) {
	for range 100 {
		buffer := Get(1000)
		require.Len(t, buffer.Bytes, 1000)
		buffer.Bytes = buffer.Bytes[990:]
		buffer.Release()
	}
}

func TestReleaseTwicePanics(t *testing.T) {
	buffer := Get(1)
	buffer.Release()
	require.Panics(t, buffer.Release)
}

func TestNilAndWrappedBuffersAreNotPooled(t *testing.T) {
	var absent *Buffer
	absent.Release()
	require.Nil(t, absent.GetBytes())
	wrapped := Wrap([]byte{1})
	wrapped.Release()
	require.Equal(t, []byte{1}, wrapped.GetBytes())
}

func TestLargeBuffersAreReusedAndFreedWhenIdle(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	buffer := Get(minSharedSize)
	buffer.Release()
	require.Same(t, buffer, Get(minSharedSize))
	buffer.Release()
	reference := weak.Make(buffer)
	require.Eventually(t, func() bool {
		runtime.GC()
		return reference.Value() == nil
	}, time.Minute, time.Millisecond)
}
