package mount

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

// runJob runs script with the named pipe $gate. It returns once all its processes have exited, because they inherit its standard error.
func (f fixture) runJob(script string) {
	f.runScript(`export gate=$1/gate; mkfifo "$gate"; ` + script)
}

func testSharedDescriptorCommitsOnce(f fixture) {
	for name, script := range map[string]string{
		"group":      `{ /bin/echo one; /bin/echo two; } >group`,
		"loop":       `for word in one two; do /bin/echo $word; done >loop`,
		"subshell":   `( (/bin/echo one; true); /bin/echo two; true ) >subshell`,
		"script":     `sh -c '/bin/echo one; /bin/echo two; true' >script`,
		"saved":      `{ { /bin/echo one >&3; } 3>&1 >/dev/null; /bin/echo two; } >saved`,
		"execve":     `perl -e 'open(my $output, ">", "execve") or die; open(STDOUT, ">&", $output) or die; syswrite($output, "one\n"); exec("echo", "two")'`,
		"background": `{ /bin/echo one; (read -r <"$gate"; /bin/echo two; true) & } >background; echo >"$gate"; wait`,
	} {
		f.runJob(script)
		require.Equal(f, "one\ntwo\n", f.getStoredText(name), name)
		info, err := f.other.Stat(f.Context(), bucket, f.getKey(name))
		require.NoError(f, err)
		require.False(f, info.HasPredecessor, name)
	}
}

func testKilledJobStoresNothing(f fixture) {
	for name, script := range map[string]string{
		"opener":     `bash -c '{ /bin/echo one; kill -KILL $$; } >opener' || true`,
		"second":     `{ /bin/echo one; sh -c 'echo two; kill -KILL $$' || true; } >second`,
		"ancestor":   `{ sh -c '/bin/echo one; kill -KILL $$' || true; } >ancestor`,
		"background": `{ /bin/echo one; (read -r <"$gate") & } >background; kill -KILL $!; wait`,
		"survivor":   `bash -c 'exec >survivor; /bin/echo one; (read -r <"$gate"; exec >&-) & kill -KILL $$' || true; echo >"$gate"`,
	} {
		f.putText(name, "old")
		f.runJob(script)
		require.Equal(f, "old", f.getStoredText(name), name)
	}
}

func testLastCloseReportsFailure(f fixture) {
	output := f.openFile("a", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	command := exec.CommandContext(f.Context(), "echo", "second")
	command.Stdout = output
	require.NoError(f, command.Run())
	f.putText("a", "first")
	require.ErrorIs(f, output.Close(), syscall.ESTALE)
	require.Equal(f, "first", f.getStoredText("a"))
}

func TestKnownBugMountCommitsBeforeTheLastClose(t *testing.T) {
	f := startMount(t, startLab(t))
	f.putText("a", "old")
	f.runJob(`exec 3>>a; bash -c '{ /bin/echo one; kill -KILL $$; } >a' || true`)
	stored := f.getStoredText("a")
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.Equal(t, "old", stored, "a second open for writing makes every close commit")
	})
}

func TestKnownBugShellIgnoresFailedCommit(t *testing.T) {
	f := startMount(t, startLab(t))
	// With noclobber, the shell opens with O_EXCL, so the commit fails after another client has created the key.
	command := exec.CommandContext(t.Context(), "bash", "-Cec", `{ /bin/echo second; echo >&2; read -r; } >"$0"`, f.getPath("a"))
	input, err := command.StdinPipe()
	require.NoError(t, err)
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = progress.Read(make([]byte, 1))
	require.NoError(t, err)
	f.putText("a", "first")
	_, err = input.Write([]byte("\n"))
	require.NoError(t, err)
	err = command.Wait()
	require.Equal(t, "first", f.getStoredText("a"))
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.Error(t, err, "the shell exits with 0 although its output is not stored")
	})
}
