//go:build unix

package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
)

// TestDeploymentRehearsal runs the commands of the deployment guide's last section, unchanged.
func TestDeploymentRehearsal(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 75 processes")
	}
	guide, err := os.ReadFile("../../docs/deployment.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(guide), "\n## Rehearse on one machine\n")
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		script += block[1]
	}
	require.Contains(t, script, "coset admin check")

	shell := exec.Command("bash", "-e", "-x", "-o", "pipefail", "-c", script)
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(),
		fmt.Sprintf("PATH=%s:%s", filepath.Dir(devclustertest.BuildExecutable(t)), os.Getenv("PATH")),
		fmt.Sprintf("FIRST_PORT=%d", devclustertest.ReservePorts(t, 75)))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	output, err := shell.CombinedOutput()
	if err != nil && shell.Process != nil {
		// The servers of a failed script are still in its process group.
		t.Log(syscall.Kill(-shell.Process.Pid, syscall.SIGKILL))
	}
	require.NoError(t, err, "%s", output)
}
