package buffer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlaintextNeverReachesAMessageBuffer(t *testing.T) {
	for _, size := range []int{1000, minSharedSize} {
		plaintext := GetPlaintext(size)
		copy(plaintext.Bytes, "ACGT")
		plaintext.Release()
		message := Get(size)
		require.NotContains(t, string(message.Bytes), "ACGT")
		message.Release()
	}
}

func TestPoisonFillsNewAndReleasedBuffers(t *testing.T) {
	EnablePoisoning()
	defer isPoisoning.Store(false)
	const size = 5 << 12
	expected, b := strings.Repeat(Poison, size/len(Poison)), new(pool).get(size)
	contents := b.Bytes
	require.Equal(t, expected, string(contents))
	clear(contents)
	b.Release()
	require.Equal(t, expected, string(contents))
}
