package errcode

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorMatchesOnlyItsOutermostCode(t *testing.T) {
	for outer := Internal; int(outer) < len(codeNames); outer++ {
		for inner := Internal; int(inner) < len(codeNames); inner++ {
			err := fmt.Errorf("context: %w", New(outer, "outer: %w", New(inner, "inner")))
			require.Equal(t, outer, GetCode(err))
			isExpected := inner == outer || outer == VersionExpired && inner == Unavailable
			require.Equal(t, isExpected, errors.Is(err, New(inner, "sentinel")), "%s around %s", outer, inner)
		}
	}
}

func TestCauseWithoutCodeStaysVisible(t *testing.T) {
	cause := &fs.PathError{Op: "open", Path: "file", Err: context.Canceled}
	err := New(OutcomeUnknown, "outer: %w", New(Unavailable, "inner: %w", cause))
	require.ErrorIs(t, err, context.Canceled)
	found, isFound := errors.AsType[*fs.PathError](err)
	require.True(t, isFound)
	require.Same(t, cause, found)
}
