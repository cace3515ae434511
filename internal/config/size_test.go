package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeWithCommaIsRefused(t *testing.T) {
	var size ByteSize
	for _, text := range []string{"1,5TB", "1,500 GB", "1,"} {
		require.ErrorContains(t, size.Set(text), "comma", text)
	}
	require.NoError(t, size.Set("1.5TB"))
	require.Equal(t, ByteSize(1_500_000_000_000), size)
}
