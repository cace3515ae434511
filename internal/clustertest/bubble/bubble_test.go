package bubble

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const fixtureVariable = "COSET_TEST_BUBBLE_FIXTURE"

// TestFixture has the subtests that TestResultsAreReported runs in another process.
func TestFixture(t *testing.T) {
	if os.Getenv(fixtureVariable) == "" {
		t.Skip(fixtureVariable + " is not set")
	}
	t.Run("passes (a+b|c)/twice", func(t *testing.T) {
		for range 2 {
			Test(t, func(t *testing.T) {
				require.True(t, !isRaceEnabled || runtime.GOMAXPROCS(0) == 1)
				t.Log("output of a bubble")
			})
		}
	})
	t.Run("fails", func(t *testing.T) {
		Test(t, func(*testing.T) {})
		Test(t, func(t *testing.T) { t.Error("failure of the second bubble") })
	})
}

func TestResultsAreReported(t *testing.T) {
	runFixture := func(subtest string) (string, error) {
		command := exec.CommandContext(t.Context(), executable, "-test.v", "-test.run=^TestFixture$/^"+subtest)
		command.Env = append(os.Environ(), fixtureVariable+"=1")
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := runFixture("passes")
	require.NoError(t, err, output)
	require.Equal(t, 2, strings.Count(output, "output of a bubble"), output)
	output, err = runFixture("fails")
	require.Error(t, err, output)
	require.Contains(t, output, "failure of the second bubble")
}
