package entropy

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBothKernelPathsFillTheWholeBuffer(t *testing.T) {
	defer func(original func() bool) { isSystemCallFaster = original }(isSystemCallFaster)
	for _, usesSystemCall := range []bool{false, true} {
		isSystemCallFaster = func() bool { return usesSystemCall }
		for _, length := range []int{sampleSize, minSystemCallLength, 3*maxReadLength + 5} {
			t.Run(fmt.Sprintf("systemCall=%t/bytes=%d", usesSystemCall, length), func(t *testing.T) {
				p := make([]byte, length+sampleSize)
				_, err := io.ReadFull(kernelReader, p[:length])
				require.NoError(t, err)
				require.False(t, bytes.Contains(p[:length], make([]byte, 12)))
				require.Equal(t, make([]byte, sampleSize), p[length:])
			})
		}
	}
}
