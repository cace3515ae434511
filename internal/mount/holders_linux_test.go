package mount

import (
	"errors"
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
		"background": `{ (read -r <"$gate"; echo one; kill -KILL $BASHPID) & } >background; echo >"$gate"; wait`,
		"dash":       `sh -c 'sh -c "echo one; kill -TERM \$\$" >dash; exit $?' || true`,
		"silent":     `sh -c 'sh -c "kill -KILL \$\$" >silent; exit $?' || true`,
		"nested":     `bash -c '{ /bin/echo one >>/dev/stdout; kill -KILL $$; } >nested' || true`,
		"failing":    `{ echo one; bash -c 'sh -c "echo two; kill -TERM \$\$"; exit 1' || true; } >failing`,
		"header":     `{ echo one; sh -c 'kill -KILL $$' || true; } >header`,
		"caught":     `bash -c 'trap "exit 143" TERM; exec >caught; echo one; kill -TERM $$' || true`,
		"read":       `bash -c 'exec >>read; cat read >/dev/null; echo one; /bin/true; kill -KILL $$' || true`,
		"survivor":   `bash -c 'exec >survivor; /bin/echo one; (read -r <"$gate"; exec >&-) & kill -KILL $$' || true; echo >"$gate"`,
	} {
		f.putText(name, "old")
		f.runJob(script)
		require.Equal(f, "old", f.getStoredText(name), name)
	}
}

func testLastCloseReportsFailure(f fixture) {
	f.expectLoss()
	output := f.openFile("a", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	command := exec.CommandContext(f.Context(), "echo", "second")
	command.Stdout = output
	require.NoError(f, command.Run())
	f.putText("a", "first")
	require.ErrorIs(f, output.Close(), syscall.ESTALE)
	require.Equal(f, "first", f.getStoredText("a"))
}

func testSecondOpenPublishesNoFragment(f fixture) {
	f.putText("a", "old")
	f.runJob(`exec 3>>a; bash -c '{ /bin/echo one; kill -KILL $$; } >a' || true; bash -c '{ /bin/echo one; kill -KILL $$; } >>a' || true`)
	require.Equal(f, "old", f.getStoredText("a"))
	f.runJob(`bash -c 'echo one; /bin/echo two >&2; echo three' >>a 2>>a`)
	require.Equal(f, "oldone\ntwo\nthree\n", f.getStoredText("a"))

	first, second := f.openFile("b", os.O_WRONLY|os.O_CREATE|os.O_TRUNC), f.openFile("b", os.O_WRONLY|os.O_TRUNC)
	f.writeText(first, "first")
	_, err := second.WriteString("2nd")
	require.ErrorIs(f, err, syscall.EBUSY)
	require.ErrorIs(f, second.Close(), syscall.EBUSY)
	require.NoError(f, first.Close())
	require.Equal(f, "first", f.runScript("cat b"))
}

func testSuccessfulJobKeepsFile(f fixture) {
	for name, script := range map[string]string{
		"idle":       `{ /bin/echo one; /bin/echo two; (read -r <"$gate") & } >idle; kill -KILL $!; wait`,
		"fork":       `{ echo one; (echo two; kill -KILL $BASHPID) || true; } >fork`,
		"terminated": `{ echo one; sh -c 'echo two; kill -TERM $$' || true; } >terminated`,
		"subshell":   `env --default-signal=INT bash -c '{ echo one; echo two; (exec sleep 600) & sleep 0.2; kill $!; wait; } >subshell'`,
		"signalled":  `{ echo one; sh -c 'echo two; echo >"$gate"; exec sleep 600' & read -r <"$gate"; kill $!; wait; } >signalled`,
		"stopped":    `env --default-signal=INT perl -e 'open(my $log, ">", "stopped"); syswrite($log, "one\n"); fork or do { open(STDOUT, ">&", $log); exec("sh", "-c", q(echo two; kill -TERM $$)) }; wait; close($log) or die'`,
		"continued":  `{ sh -c 'echo one; kill -KILL $$' || true; echo two; } >continued`,
		"exit":       `bash -c 'exec >exit; echo one; sh -c "echo two; kill -KILL \$\$"; exit 0'`,
		"log":        `perl -e 'fork or do { open(my $log, ">>", "log"); syswrite($log, "one\ntwo\n"); kill("TERM", $$); sleep }; wait'`,
		"monitor":    `env --default-signal=INT bash -c '{ sh -c "echo >$gate; exec sleep 600" & read -r <"$gate"; echo one; echo two; kill -KILL $!; wait; } >monitor'`,
		"helper":     `{ bash -c 'echo one; echo two; sh -c "kill -KILL \$\$"; exit 0'; } >helper`,
		"pipe":       `bash -c 'exec >pipe; echo one; echo two; kill -PIPE $$' | true`,
	} {
		f.runJob(script)
		require.Equal(f, "one\ntwo\n", f.getStoredText(name), name)
	}
}

// No mount can make a shell report the error of its own close; journal/decisions/mount.md has the proof.
func TestKnownBugShellIgnoresFailedCommit(t *testing.T) {
	shellErr := runShellWhoseCommitFails(startMount(t, startCluster(t)))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, shellErr) })
}

// runShellWhoseCommitFails writes the file a, and returns the shell's result.
func runShellWhoseCommitFails(f fixture) error {
	f.expectLoss()
	// With noclobber, the shell opens with O_EXCL, so the commit fails after another client has created the key.
	command := exec.CommandContext(f.Context(), "bash", "-Cec", `{ /bin/echo second; echo >&2; read -r; } >"$0"`, f.getPath("a"))
	input, err := command.StdinPipe()
	require.NoError(f, err)
	progress, err := command.StderrPipe()
	require.NoError(f, err)
	require.NoError(f, command.Start())
	_, err = progress.Read(make([]byte, 1))
	require.NoError(f, err)
	f.putText("a", "first")
	_, err = input.Write([]byte("\n"))
	require.NoError(f, err)
	shellErr := command.Wait()
	require.Equal(f, "first", f.getStoredText("a"))
	return shellErr
}

func testUnseenFailureFailsLaterOpens(f fixture) {
	_ = runShellWhoseCommitFails(f) // Only the mount's behavior counts here.
	for _, flags := range []int{os.O_RDONLY, os.O_WRONLY | os.O_APPEND} {
		_, err := os.OpenFile(f.getPath("a"), flags, 0)
		require.ErrorIs(f, err, syscall.EIO)
	}
	require.ErrorIs(f, os.Rename(f.getPath("a"), f.getPath("b")), syscall.EIO)
	require.Equal(f, "third\n", f.runScript("echo third >a; cat a"))
}

func testSentDescriptorIsHolder(f fixture) {
	f.putText("a", "old")
	f.runScript(`python3 -c '
import os, socket
sender, receiver = socket.socketpair()
if os.fork() == 0:
    descriptor = socket.recv_fds(receiver, 1, 1)[1][0]
    receiver.send(b"r")
    receiver.recv(1)
    os.write(descriptor, b"two")
    os.kill(os.getpid(), 9)
with open("a", "w") as output:
    output.write("one")
    socket.send_fds(sender, [b"d"], [output.fileno()])
    sender.recv(1)
sender.send(b"c")
os.wait()'`)
	require.Equal(f, "old", f.getStoredText("a"))
}

// The descriptors of two opens with the same flags look the same in /proc.
func testReleasePublishesAfterUndecidedClose(f fixture) {
	f.putText("a", "")
	require.Equal(f, "1\n1\n2\n", f.runScript(`exec 3>>a; for line in 1 2; do echo $line >>a; cat a; done`))
}

func testAppendDoesNotWaitForAnotherJob(f fixture) {
	f.putText("a", "")
	running := f.openFile("a", os.O_RDWR|os.O_APPEND)
	f.writeText(running, "one\n")
	f.runScript("echo two >>a")
	require.Equal(f, "two\n", f.getStoredText("a"))
	f.writeText(running, "three\n")
	require.NoError(f, running.Close())
	require.Equal(f, "one\ntwo\nthree\n", f.getStoredText("a"))
}

func testCloseOfIdleOpenReportsFailure(f fixture) {
	f.expectLoss()
	f.putText("a", "old")
	author, idle := f.openFile("a", os.O_WRONLY|os.O_APPEND), f.openFile("a", os.O_WRONLY|os.O_APPEND)
	f.writeText(author, "one")
	require.NoError(f, f.other.Delete(f.Context(), f.bucket, f.getKey("a")))
	require.ErrorIs(f, errors.Join(author.Close(), idle.Close()), syscall.ESTALE)
}

const stoppedWorkerScript = `perl -e 'fork or do { open(my $output, ">", "worker"); syswrite($output, "complete"); kill("TERM", $$); sleep }; wait'`

func testStoppedWorkerFailsLaterOpens(f fixture) {
	f.expectLoss()
	f.putText("worker", "old")
	f.runScript(stoppedWorkerScript)
	_, err := os.ReadFile(f.getPath("worker"))
	require.ErrorIs(f, err, syscall.EIO)
	require.Equal(f, "old", f.getStoredText("worker"))
}

// journal/decisions/mount.md shows that the mount cannot tell these from the opposite cases.
func TestKnownBugMountMisjudgesStoppedProcess(t *testing.T) {
	f := startMount(t, startCluster(t))
	f.expectLoss()
	f.putText("worker", "old")
	f.putText("command", "old")
	f.runScript(stoppedWorkerScript)
	f.runScript(`bash -c '{ echo header; sh -c "echo fragment; kill -TERM \$\$"; } >command' || true`)
	for name, expected := range map[string]string{"worker": "complete", "command": "old"} {
		stored := f.getStoredText(name)
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, expected, stored) })
	}
}
