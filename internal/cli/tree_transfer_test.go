package cli

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
)

func TestExpiredVersionDoesNotStopATreeTransfer(t *testing.T) {
	transfer := newTreeTransfer(t.Context(), io.Discard)
	transfer.recordResult(errors.Join(coset.ErrUnavailable, coset.ErrVersionExpired))
	require.NoError(t, transfer.ctx.Err())
	transfer.recordResult(coset.ErrUnavailable)
	require.ErrorIs(t, transfer.finish(nil), coset.ErrUnavailable)
}
