package localfs

import (
	"crypto/md5"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

// No system call tells an undetectable writer that pauses from one that has finished, so only --min-age and check-md5 cover it.
func TestPausedUnknownWriterNeedsALongerMinAge(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		defer func() { getWriterState = detectWriter }()
		getWriterState = func(*os.File) writerState { return writerUnknown }
		clitest.WriteFile(t, "run/paused", "first half", time.Now().Add(-DefaultQuietPeriod))
		writer, err := os.OpenFile("run/paused", os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		defer writer.Close()
		require.Equal(t, "0 copied, 0 unchanged, 1 skipped\n", clitest.RunSuccessfully(t, "sync", "--min-age", "1h", "./run", "genomes/run"))
		clitest.RunSuccessfully(t, "sync", "./run", "genomes/run")
		clitest.WriteFile(t, "run.md5", fmt.Sprintf("%x  paused\n", md5.Sum([]byte("first half, second half"))), time.Now())
		stdout, _ := clitest.RunWithInput(t, base.ExitFailure, "", "check-md5", "run.md5", "genomes/run")
		require.Equal(t, "MISMATCH paused\n", stdout)
	})
}
