package cli

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func TestInterruptedCommandEndsAlthoughItsOutputIsBlocked(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		clitest.PutText(t, "data", "genomes/key")
		for _, command := range []string{"get genomes/key -", "ls genomes", "admin usage"} {
			outputReader, stdout := io.Pipe()
			errorReader, stderr := io.Pipe()
			ctx, cancel := context.WithCancel(base.WithDialContext(t.Context(), clitest.ClusterDialContext))
			time.AfterFunc(time.Second, cancel)
			exitCodes := make(chan int, 1)
			go func() { exitCodes <- RunCommand(ctx, strings.Fields(command), nil, stdout, stderr) }()
			time.Sleep(10 * time.Second)
			require.Len(t, exitCodes, 1, "%s still runs", command)
			require.Equal(t, base.ExitFailure, <-exitCodes)
			require.NoError(t, errors.Join(outputReader.Close(), errorReader.Close()))
		}
	})
}
