package filesync

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
)

func TestExpiredVersionDoesNotStopATreeTransfer(t *testing.T) {
	transfer := NewTreeTransfer(t.Context(), io.Discard)
	transfer.recordResult(errors.Join(coset.ErrUnavailable, coset.ErrVersionExpired))
	require.NoError(t, transfer.Ctx.Err())
	transfer.recordResult(coset.ErrUnavailable)
	require.ErrorIs(t, transfer.Finish(nil), coset.ErrUnavailable)
}
