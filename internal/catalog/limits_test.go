package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
)

func TestValidateBucketName(t *testing.T) {
	for _, name := range []string{"abc", "0.9", "a-.z", strings.Repeat("a", 63)} {
		require.NoError(t, ValidateBucketName(name))
	}
	for _, name := range []string{"", "ab", "-ab", "ab-", ".ab", "ab.", "aBc", "a_c", "a/c", "abc\n", "aéc", "a\xffc", strings.Repeat("a", 64)} {
		require.ErrorIs(t, ValidateBucketName(name), errcode.ErrInvalid, "%q", name)
	}
}
