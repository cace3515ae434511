//go:build unix

package operations

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
)

// readCodeBlocks returns the code blocks of one language that follow heading in a page of the manual.
func readCodeBlocks(t *testing.T, page, heading, language string) []string {
	text, err := os.ReadFile(filepath.Join("../../docs", page))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(text), heading+"\n")
	var blocks []string
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	require.NotEmpty(t, blocks)
	return blocks
}

const exampleProgram = `package main

import (
	"context"
	"io"
	"log"
	"os"

	"github.com/tinmoor/coset"
)

func main() {
	if err := runExample(context.Background(), os.Stdin); err != nil {
		log.Fatal(err)
	}
}

func runExample(ctx context.Context, file io.Reader) error {
%s
	return err
}
`

// TestLibraryExampleInSeparateModule runs the manual's first Go example from a module outside the checkout.
func TestLibraryExampleInSeparateModule(t *testing.T) {
	o := startCluster(t)
	checkout, err := filepath.Abs("../..")
	require.NoError(t, err)
	checksums, err := os.ReadFile(filepath.Join(checkout, "go.sum"))
	require.NoError(t, err)
	o.writeFile("go.sum", string(checksums))
	// Without a go version, the go command would download the whole module graph.
	o.writeFile("go.mod", fmt.Sprintf("module example\ngo 1.26.0\nrequire github.com/tinmoor/coset v0.0.0\nreplace github.com/tinmoor/coset => %q\n", checkout))
	o.writeFile("main.go", fmt.Sprintf(exampleProgram, readCodeBlocks(t, "library.md", "# Go library", "go")[0]))

	contents, err := io.ReadAll(bench.Content{Seed: 1, Size: 2 << 20}.NewReader())
	require.NoError(t, err)
	var stderr bytes.Buffer
	program := exec.CommandContext(t.Context(), "go", "run", "-mod=mod", "main.go")
	program.Dir, program.Stdin, program.Stderr = o.cluster.GetDirectory(), bytes.NewReader(contents), &stderr
	output, err := program.Output()
	require.NoError(t, err, stderr.String())
	require.True(t, bytes.Equal(contents[1<<20:][:64<<10], output), "the example printed other bytes than its range")
}

// TestDeploymentRehearsal runs the commands of the deployment guide's last section, unchanged.
func TestDeploymentRehearsal(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 75 processes")
	}
	script := strings.Join(readCodeBlocks(t, "deployment.md", "## Rehearse on one machine", "sh"), "")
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
