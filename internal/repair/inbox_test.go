package repair

import (
	"context"
	"crypto/subtle"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func TestInboxAcceptsOnlyConsecutiveFragments(t *testing.T) {
	box := newInbox(mailboxList{senders: []topology.ServerID{{}}, messageBytes: 8})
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

// Every fragment length makes some fragment end before, at and after the start of the mask, and within a symbol.
func TestInboxSumsInterleavedFragmentsAndTheirMasks(t *testing.T) {
	const padBytes = 40
	senders, random := []topology.ServerID{{Slot: 0}, {Slot: 1}, {Slot: 2}}, rand.NewChaCha8([32]byte{})
	for fragmentBytes := 1; fragmentBytes <= padBytes+maskBytes; fragmentBytes++ {
		pads := newInbox(mailboxList{senders: senders, messageBytes: padBytes, isSummed: true})
		masks := newInbox(mailboxList{senders: senders, messageBytes: maskBytes, isSummed: true})
		pads.maskSenders, pads.masks = senders, masks
		expected := make([]byte, padBytes+maskBytes)
		for offset := 0; offset < len(expected); offset += fragmentBytes {
			for _, sender := range senders {
				fragment := make([]byte, min(fragmentBytes, len(expected)-offset))
				_, _ = random.Read(fragment)
				subtle.XORBytes(expected[offset:], expected[offset:], fragment)
				delivery := &Delivery{Offset: offset, RemainingBytes: len(expected) - offset - len(fragment)}
				require.NoError(t, pads.deliverFragment(mailboxKey{sender: sender}, delivery, cloneToBuffer(fragment)))
			}
		}
		for box, expectedSum := range map[*inbox][]byte{pads: expected[:padBytes], masks: expected[padBytes:]} {
			sum, err := box.wait(t.Context())
			require.NoError(t, err)
			require.Equal(t, [][]byte{expectedSum}, sum, "fragments of %d bytes", fragmentBytes)
		}
	}
}

func TestInboxWithholdsAnIncompleteMessage(t *testing.T) {
	box := newInbox(mailboxList{senders: []topology.ServerID{{}}, messageBytes: 8})
	require.NoError(t, box.deliverFragment(mailboxKey{}, &Delivery{RemainingBytes: 5}, cloneToBuffer([]byte("abc"))))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := box.wait(ctx)
	require.ErrorIs(t, err, context.Canceled)
}
