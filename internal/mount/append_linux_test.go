package mount

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

// appendingJob is a process that has the file open with O_APPEND.
type appendingJob struct {
	fixture
	command  *exec.Cmd
	input    io.WriteCloser
	progress *bufio.Reader
}

// startAppendingJob takes the access mode. Jobs with different ones are told apart at their close, and not only at RELEASE.
func (f fixture) startAppendingJob(name string, accessMode int) *appendingJob {
	const program = `sysopen(my $log, $ARGV[0], $ARGV[1]) or die; $| = 1; while (<STDIN>) { chomp; syswrite($log, $_) or die; print "\n" } close($log) or die`
	command := exec.CommandContext(f.Context(), "perl", "-e", program, f.getPath(name), fmt.Sprint(accessMode|os.O_APPEND|os.O_CREATE))
	input, err := command.StdinPipe()
	require.NoError(f, err)
	progress, err := command.StdoutPipe()
	require.NoError(f, err)
	require.NoError(f, command.Start())
	return &appendingJob{f, command, input, bufio.NewReader(progress)}
}

func (j *appendingJob) appendText(text string) {
	_, err := fmt.Fprintln(j.input, text)
	require.NoError(j, err)
	_, err = j.progress.ReadString('\n')
	require.NoError(j, err)
}

func (j *appendingJob) finishJob() {
	require.NoError(j, j.input.Close())
	require.NoError(j, j.command.Wait())
}

func (j *appendingJob) killJob() {
	require.NoError(j, j.command.Process.Kill())
	require.Error(j, j.command.Wait())
}

// startInterleavedJobs leaves "a1 b1 a2 b2 " in the draft of name.
func (f fixture) startInterleavedJobs(name string) (first, second *appendingJob) {
	first = f.startAppendingJob(name, os.O_RDWR)
	first.appendText("a1 ")
	second = f.startAppendingJob(name, os.O_WRONLY)
	second.appendText("b1 ")
	first.appendText("a2 ")
	second.appendText("b2 ")
	return first, second
}

func testAppendOmitsKilledJob(f fixture) {
	for _, previous := range []string{"", "old "} {
		getName := func(order string) string {
			if previous != "" {
				f.putText(previous+order, previous)
			}
			return previous + order
		}
		name := getName("killed last")
		first, second := f.startInterleavedJobs(name)
		second.finishJob()
		require.Equal(f, previous+"b1 b2 ", f.getStoredText(name))
		first.appendText("a3 ")
		first.killJob()
		require.Equal(f, previous+"b1 b2 ", f.getStoredText(name))

		name = getName("killed first")
		first, second = f.startInterleavedJobs(name)
		first.killJob()
		second.appendText("b3 ")
		second.finishJob()
		require.Equal(f, previous+"b1 b2 b3 ", f.getStoredText(name))
	}
	f.putText("shell", "")
	f.runJob(`bash -c 'exec >>shell; echo fragment; echo >"$gate"; exec sleep 600' & read -r <"$gate"; echo line >>shell; kill -KILL $!; wait`)
	require.Equal(f, "line\n", f.runScript("cat shell"))
}

func testAppendsKeepTheirOrder(f fixture) {
	f.putText("a", "old ")
	first, second := f.startInterleavedJobs("a")
	second.finishJob()
	f.runScript("printf 'c ' >>a; mv a b")
	require.Equal(f, "old b1 b2 c ", f.getStoredText("b"))
	first.appendText("a3 ")
	first.finishJob()
	require.Equal(f, "old a1 b1 a2 b2 c a3 ", f.getStoredText("b"))

	// Another client's append fixes the position of what is stored.
	other := f.addSecondMount()
	first, second = f.startInterleavedJobs("c")
	second.finishJob()
	other.runScript("printf 'other ' >>c")
	first.finishJob()
	require.Equal(f, "b1 b2 other a1 a2 ", f.getStoredText("c"))

	large := strings.Repeat("x", maxBufferBytes)
	first, second = f.startInterleavedJobs("d")
	second.finishJob()
	first.appendText(large)
	first.finishJob()
	require.True(f, f.getStoredText("d") == "a1 b1 a2 b2 "+large)
}

// Beyond maxBufferBytes, the bytes of both jobs are in one upload.
func TestKnownBugLargeAppendStoresFragmentOfAnotherJob(t *testing.T) {
	f := startMount(t, startCluster(t))
	first, second := f.startInterleavedJobs("a")
	first.appendText(strings.Repeat("x", maxBufferBytes))
	second.finishJob()
	first.killJob()
	storedLength := len(f.getStoredText("a"))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, len("b1 b2 "), storedLength) })
}
