package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func TestBenchCommand(t *testing.T) { clitest.RunCases(t, testBenchCommand) }

func testBenchCommand(t *testing.T) {
	output := clitest.RunSuccessfully(t, "bench", "--objects", "8", "--size", "0-100KB", "--operations", "40", "--clients", "2", "--read-share", "0.5")
	lines := strings.Split(strings.TrimSpace(output), "\n")
	var report benchReport
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &report))
	require.Equal(t, 8, report.Populate.Writes.Count)
	require.Equal(t, 40, report.Reads.Count+report.Writes.Count)
	require.Positive(t, report.Reads.FirstByte.P50)

	dataset := []string{"bench", "--prefix", "ranges/", "--objects", "2", "--size", "50KB", "--range-size", "1KB-10KB", "--operations", "10"}
	clitest.RunSuccessfully(t, dataset...)
	require.NotContains(t, clitest.RunSuccessfully(t, append(dataset, "--existing")...), "initial writes")

	for _, flag := range []string{"--size=2KB-1KB", "--size=big", "--objects=0", "--clients=0", "--read-share=2", "--rate=-1"} {
		clitest.RunWithInput(t, base.ExitUsage, "", "bench", flag)
	}
	clitest.RunWithInput(t, base.ExitNotFound, "", "bench", "--bucket", "absent")
}
