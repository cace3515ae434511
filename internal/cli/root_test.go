package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
)

func TestUsageErrorsExitWithCode2(t *testing.T) {
	t.Setenv(base.ConfigVariable, "")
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
		require.Equal(t, base.ExitUsage, RunCommand(t.Context(), strings.Fields(line), nil, &stdout, &stderr), line)
		require.Contains(t, stderr.String(), expected)
		require.Empty(t, stdout.String())
	}
}

func TestHelpAndCompletionSucceed(t *testing.T) {
	for _, line := range []string{"--help", "help dev", "dev start --help", "version", "--version", "completion bash", "completion zsh", "__complete d"} {
		var stdout, stderr bytes.Buffer
		require.Equal(t, base.ExitSuccess, RunCommand(t.Context(), strings.Fields(line), nil, &stdout, &stderr), line)
		require.NotEmpty(t, stdout.String(), line)
	}
}
