package base

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
)

func TestGetExitCode(t *testing.T) {
	for err, expected := range map[error]int{
		errors.New("other"):       ExitFailure,
		errcode.ErrPrecondition:   ExitFailure,
		errcode.ErrBucketNotFound: ExitNotFound,
		fs.ErrNotExist:            ExitNotFound,
		errcode.ErrUnavailable:    ExitRefused,
		errcode.ErrOutcomeUnknown: ExitRefused,
		context.DeadlineExceeded:  ExitRefused,
		errcode.ErrPermission:     ExitPermission,
		errcode.New(errcode.Config, "read: %w", fs.ErrNotExist): ExitUsage,
	} {
		require.Equal(t, expected, GetExitCode(fmt.Errorf("context: %w", err)), err)
	}
}
