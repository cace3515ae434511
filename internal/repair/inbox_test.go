package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func TestInboxAcceptsOnlyConsecutiveFragments(t *testing.T) {
	box := newInbox([]topology.ServerID{{}}, 1, 8)
	deliver := func(offset int, fragment string, remainingBytes int) error {
		return box.deliverFragment(mailboxKey{}, &Delivery{Offset: offset, RemainingBytes: remainingBytes}, cloneToBuffer([]byte(fragment)))
	}
	require.ErrorIs(t, deliver(3, "def", 2), errcode.ErrInvalid, "a gap")
	require.NoError(t, deliver(0, "abc", 5))
	require.ErrorIs(t, deliver(0, "ABC", 5), errcode.ErrInvalid, "a repetition")
	require.ErrorIs(t, deliver(3, "defghi", -1), errcode.ErrInvalid, "a long message")
	require.ErrorIs(t, deliver(3, "def", 0), errcode.ErrInvalid, "a short message")
	require.NoError(t, deliver(3, "defgh", 0))
	require.ErrorIs(t, deliver(0, "ABC", 5), errcode.ErrInvalid, "a second message")
	messages, err := box.wait(t.Context())
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("abcdefgh")}, messages)
}
