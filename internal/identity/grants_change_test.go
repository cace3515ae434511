package identity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrantsChangeOneAtATime(t *testing.T) {
	for _, c := range []struct{ current, added, removed, expected, message string }{
		{"a1:read+write", "b1:read", "a1:write", "a1:read,b1:read", ""},
		{"a1:admin", "a1:read", "a1:admin", "a1:read", ""},
		{"a1:read", "", "b1:read", "", "cannot be removed"},
		{"a1:admin", "", "a1:write", "", "cannot be removed"},
		{"*:read,a1:read", "", "a1:read", "", "has no effect"},
	} {
		var parsed [3]Grants
		for index, text := range []string{c.current, c.added, c.removed} {
			var err error
			parsed[index], err = ParseGrants(text)
			require.NoError(t, err)
		}
		changed, err := parsed[0].Change(parsed[1], parsed[2])
		require.Equal(t, c.expected, changed.String())
		if c.message != "" {
			require.ErrorContains(t, err, c.message)
		}
	}
}
