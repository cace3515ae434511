package byterange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

func TestParseRange(t *testing.T) {
	for text, expected := range map[string]Range{
		"bytes=0-0": {0, 1}, "bytes=5-99": {5, 5}, "bytes=9-": {9, 1}, "bytes=-3": {7, 3}, "bytes=-99": {0, 10},
		"Bytes=2-3": {2, 2}, "bytes=1-99999999999999999999": {1, 9},
	} {
		actual, err := Parse(text, 10)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"bytes=10-", "bytes=5-2", "bytes=-0", "bytes=-", "bytes=5", "0-5", "bytes=a-b", "bytes=+1-2", "bytes=1--2", "bytes=1a1-"} {
		_, err := Parse(text, 10)
		require.Equal(t, s3error.InvalidRange, s3error.GetCode(err), text)
	}
}

func FuzzRange(f *testing.F) {
	f.Add("bytes=5-99", uint32(10))
	f.Add("bytes=-5", uint32(0))
	f.Fuzz(func(t *testing.T, text string, size uint32) {
		for _, parse := range []func(string, int64) (Range, error){Parse, ParseCopyRange} {
			selected, err := parse(text, int64(size))
			if err != nil {
				require.NotZero(t, s3error.GetCode(err))
			} else if text != "" {
				require.True(t, selected.Offset >= 0 && selected.Length > 0 && selected.Length <= int64(size)-selected.Offset)
			}
		}
	})
}
