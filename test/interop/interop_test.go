package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/mount/mounttest"
	"github.com/tinmoor/coset/internal/topology"
)

// retention is short, so that a download can pause for longer.
const retention = 10 * time.Second

// suite is a cluster with the programs and files that the scripts use.
type suite struct {
	cluster          *devcluster.Cluster
	programDirectory string
	fixtureDirectory string
}

func TestInterop(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of 75 processes")
	}
	s := &suite{programDirectory: linkPrograms(t), fixtureDirectory: t.TempDir()}
	s.cluster = devclustertest.StartCluster(t, devcluster.Options{Timing: topology.Timing{Retention: retention}})
	writeFixtures(t, s.fixtureDirectory)
	gateway := s.startGateway(t)
	s.runScript(t, gateway, readScript(t, "prepare"))

	t.Run("healthy", func(t *testing.T) {
		scripts := map[string]string{}
		for _, name := range []string{"regions", "htslib", "awscli", "boto3", "rclone", "s3cmd", "arrow", "javascript", "overwrite", "moves", "settings", "people", "sharing"} {
			scripts[name] = readScript(t, name)
		}
		for name, script := range scripts {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				s.runScript(t, gateway, script)
			})
		}
		t.Run("overwrite during downloads", func(t *testing.T) {
			t.Parallel()
			s.checkOverwriteDuringDownloads(t)
		})
		t.Run("tls", func(t *testing.T) {
			t.Parallel()
			secure := s.startGateway(t,
				"--tls-certificate", filepath.Join(s.fixtureDirectory, "tls.crt"), "--tls-key", filepath.Join(s.fixtureDirectory, "tls.key"))
			s.runScript(t, secure, readScript(t, "tls"))
		})
	})
	// The withdrawal visits every bucket, so no other script runs meanwhile.
	commands, mountCommands := readDocumentedCommands(t, "../../docs/labs.md")
	t.Run("docs", func(t *testing.T) {
		s.runScript(t, gateway, readScript(t, "labs")+commands+readScript(t, "labs-check"))
		t.Run("mount", func(t *testing.T) {
			mounttest.SkipWithoutFUSE(t)
			s.runScript(t, gateway, "unmount_at_exit mounted\n"+mountCommands+readScript(t, "labs-mount-check"))
		})
	})
	t.Run("group and 2 servers killed", func(t *testing.T) {
		s.runScript(t, s.startGateway(t, "--no-cache"), readScript(t, "faults"))
	})
	t.Run("mount, with those servers dead", func(t *testing.T) {
		mounttest.SkipWithoutFUSE(t)
		s.runScript(t, gateway, readScript(t, "mount"))
	})
}

func (s *suite) startGateway(t *testing.T, arguments ...string) *gatewaytest.Process {
	process, err := gatewaytest.StartProcess(s.cluster.GetExecutable(), s.cluster.GetClientConfigPath(), t.Output(), arguments...)
	require.NoError(t, err)
	t.Cleanup(process.Kill)
	return process
}

func (s *suite) startGatewayWithoutKeys(t *testing.T, arguments ...string) *gatewaytest.Process {
	process, err := gatewaytest.StartProcessWithKeys(signature.Credentials{}, s.cluster.GetExecutable(), s.cluster.GetClientConfigPath(), t.Output(), arguments...)
	require.NoError(t, err)
	t.Cleanup(process.Kill)
	return process
}

func readScript(t *testing.T, name string) string {
	script, err := os.ReadFile(filepath.Join("testdata", name+".sh"))
	require.NoError(t, err)
	return string(script)
}

// readDocumentedCommands returns the sh blocks of a page. mountCommands has those that need FUSE.
func readDocumentedCommands(t *testing.T, path string) (commands, mountCommands string) {
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		if strings.Contains(block[1], "coset mount") {
			mountCommands += block[1]
		} else {
			commands += block[1]
		}
	}
	require.NotEmpty(t, commands)
	require.NotEmpty(t, mountCommands)
	return commands, mountCommands
}

func (s *suite) runScript(t *testing.T, gateway *gatewaytest.Process, script string) {
	output, err := s.newScriptCommand(t, gateway, script).CombinedOutput()
	require.NoError(t, err, "%s", output[max(0, len(output)-4000):])
}

// newScriptCommand prepares script in an empty directory. Its environment names no endpoint but the gateway's.
func (s *suite) newScriptCommand(t *testing.T, gateway *gatewaytest.Process, script string) *exec.Cmd {
	testdata, err := filepath.Abs("testdata")
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", gateway.Settings+readScript(t, "common")+"set -x\n"+script)
	command.Dir = t.TempDir()
	command.Env = []string{
		"PATH=" + strings.Join([]string{s.programDirectory, filepath.Dir(s.cluster.GetExecutable()), "/usr/bin", "/bin"}, ":"),
		"HOME=" + command.Dir,
		"LANG=C.UTF-8",
		"REF_PATH=" + command.Dir,
		"COSET_S3_SECRET_KEY=" + gateway.Credentials.SecretKey,
		"COSET_CONFIG=" + s.cluster.GetClientConfigPath(),
		"CLUSTER=" + s.cluster.GetDirectory(),
		"FIXTURES=" + s.fixtureDirectory,
		"TESTDATA=" + testdata,
	}
	return command
}
