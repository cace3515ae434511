package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
)

func TestUsageErrorsExitWithCode2(t *testing.T) {
	t.Setenv(configVariable, "")
	for line, expected := range map[string]string{
		"":                                    "needs a command",
		"stauts":                              "unknown command",
		"dev begin":                           "unknown command",
		"version --verbose":                   "unknown flag",
		"version --timeout 0s":                "must be positive",
		"version --zone -3":                   "zones count from 0",
		"cluster init":                        "inventory",
		"dev kill --dir x":                    "at least 1 arg",
		"dev heal":                            "--dir is required",
		"dev heal --dir absent":               "holds no local cluster",
		"dev start --dir x --groups 4":        "from 5 to",
		"dev start --dir x --base-port 65500": "do not fit",
	} {
		var stdout, stderr bytes.Buffer
		require.Equal(t, exitUsage, RunCommand(t.Context(), strings.Fields(line), nil, &stdout, &stderr), line)
		require.Contains(t, stderr.String(), expected)
		require.Empty(t, stdout.String())
	}
}

func TestHelpAndCompletionSucceed(t *testing.T) {
	for _, line := range []string{"--help", "help dev", "dev start --help", "version", "--version", "completion bash", "completion zsh", "__complete d"} {
		var stdout, stderr bytes.Buffer
		require.Equal(t, exitSuccess, RunCommand(t.Context(), strings.Fields(line), nil, &stdout, &stderr), line)
		require.NotEmpty(t, stdout.String(), line)
	}
}

func TestGetExitCode(t *testing.T) {
	for err, expected := range map[error]int{
		errors.New("other"):       exitFailure,
		errcode.ErrPrecondition:   exitFailure,
		errcode.ErrBucketNotFound: exitNotFound,
		fs.ErrNotExist:            exitNotFound,
		errcode.ErrUnavailable:    exitRefused,
		errcode.ErrOutcomeUnknown: exitRefused,
		context.DeadlineExceeded:  exitRefused,
		errcode.ErrPermission:     exitPermission,
		errcode.New(errcode.Config, "read: %w", fs.ErrNotExist): exitUsage,
	} {
		require.Equal(t, expected, getExitCode(fmt.Errorf("context: %w", err)), err)
	}
}
