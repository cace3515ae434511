//go:build linux

package operations

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

const tangDirectory = "/usr/libexec/"

// tangServer runs tangd for each loopback connection, as its socket unit does.
type tangServer struct {
	url, keyDirectory string
	// isSilent makes it accept connections and never answer, like a zone without power.
	isSilent atomic.Bool
}

func startTang(t *testing.T) *tangServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &tangServer{url: "http://" + listener.Addr().String(), keyDirectory: t.TempDir()}
	server.rotateKeys(t)
	var handlers sync.WaitGroup
	handlers.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			handlers.Go(func() { server.serveConnection(t.Context(), connection.(*net.TCPConn)) })
		}
	})
	t.Cleanup(func() {
		_ = listener.Close()
		handlers.Wait()
	})
	return server
}

func (s *tangServer) serveConnection(ctx context.Context, connection *net.TCPConn) {
	defer connection.Close()
	if s.isSilent.Load() {
		<-ctx.Done()
	} else if socket, err := connection.File(); err == nil {
		defer socket.Close()
		daemon := exec.CommandContext(ctx, tangDirectory+"tangd", s.keyDirectory)
		daemon.Stdin, daemon.Stdout = socket, socket
		_ = daemon.Run() // The client sees any failure.
	}
}

func (s *tangServer) rotateKeys(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), tangDirectory+"tangd-rotate-keys", "-d", s.keyDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// runLUKSScript requires that coset-luks succeeds, or fails with expectedError unless that is empty. It returns the output.
func runLUKSScript(t *testing.T, expectedError, input string, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	script := exec.CommandContext(t.Context(), "../../deploy/coset-luks", arguments...)
	script.Stdin, script.Stderr, script.Env = strings.NewReader(input), &stderr, append(os.Environ(), "no_proxy=*")
	output, err := script.Output()
	require.Equal(t, expectedError != "", err != nil, "coset-luks %v: %v\n%s", arguments, err, &stderr)
	require.Contains(t, stderr.String(), expectedError)
	return string(output)
}

func copyImage(t *testing.T, source string) string {
	contents, err := os.ReadFile(source)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "copy.img")
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	return path
}

// TestTangRotationErasesDiscardedDisks follows docs/encryption.md on image files. It maps no device, so it needs no root.
func TestTangRotationErasesDiscardedDisks(t *testing.T) {
	for _, program := range []string{"cryptsetup", "clevis-luks-bind", "jq", tangDirectory + "tangd"} {
		if _, err := exec.LookPath(program); err != nil || testing.Short() {
			t.Skip("needs " + program)
		}
	}
	t.Parallel()
	const locked = "cannot be unlocked"
	servers := make([]*tangServer, 5)
	for zone := range servers {
		servers[zone] = startTang(t)
	}
	collectPins := func() (pins string) {
		for _, server := range servers {
			pins += runLUKSScript(t, "", "", "advertise", server.url)
		}
		return pins
	}
	runOnTangServers := func(action, expectedError string) {
		for _, server := range servers {
			runLUKSScript(t, expectedError, "", action, server.keyDirectory)
		}
	}
	oldPins, live := collectPins(), filepath.Join(t.TempDir(), "live.img")
	require.NoError(t, os.WriteFile(live, make([]byte, 17<<20), 0o600))
	firstPin, otherPins, _ := strings.Cut(oldPins, "\n")
	for _, pins := range []string{"", otherPins, strings.Repeat(firstPin+"\n", 5)} {
		runLUKSScript(t, "5 different Tang servers", pins, "format", live)
	}

	// A disk is replaced, and the fleet starts, while a zone is down.
	servers[0].isSilent.Store(true)
	runLUKSScript(t, "", strings.ReplaceAll(oldPins, "\n", "\r\n\r\n"), "format", live)
	servers[3].isSilent.Store(true)
	runLUKSScript(t, "", "", "check", live)
	servers[0].isSilent.Store(false)
	servers[3].isSilent.Store(false)
	runLUKSScript(t, "is not blank", oldPins, "format", live)
	requireExclusiveRebind(t, oldPins, copyImage(t, live))
	requireSingleFileSystemCreation(t, copyImage(t, live))
	discarded := copyImage(t, live)

	for _, server := range servers {
		server.rotateKeys(t)
	}
	newPins := collectPins()
	runOnTangServers("erase-old", "still serves replaced keys")
	// The check finds a server that was not rebound, while that can still be corrected.
	runOnTangServers("disable-old", "")
	runLUKSScript(t, locked, "", "check", live)
	runOnTangServers("enable-old", "")
	runLUKSScript(t, "", newPins, "rebind", live)
	runLUKSScript(t, "", "", "check", discarded)

	runOnTangServers("disable-old", "")
	runOnTangServers("erase-old", "")
	runOnTangServers("enable-old", "has no replaced key")
	runLUKSScript(t, locked, "", "check", discarded)
	runLUKSScript(t, locked, newPins, "rebind", discarded)
	runLUKSScript(t, "advertises other keys", firstPin+"\n"+strings.SplitN(newPins, "\n", 2)[1], "rebind", live)
	runLUKSScript(t, "keeps its previous key slots", strings.ReplaceAll(newPins, "http://", "invalid://"), "rebind", live)
	runLUKSScript(t, "", "", "check", live)
}

// requireExclusiveRebind starts two runs at once, with a Clevis whose bind fails if another is in progress.
func requireExclusiveRebind(t *testing.T, pins, image string) {
	clevis, err := exec.LookPath("clevis")
	require.NoError(t, err)
	environment := installMocks(t, map[string]string{
		"clevis": `[ "$2" != bind ] || { mkdir "$0.binding" && sleep 3 && rmdir "$0.binding"; } || exit 1; exec ` + clevis + ` "$@"`,
	})
	var runs sync.WaitGroup
	for range 2 {
		runs.Go(func() {
			script := exec.CommandContext(t.Context(), "../../deploy/coset-luks", "rebind", image)
			script.Stdin, script.Env = strings.NewReader(pins), environment
			if output, err := script.CombinedOutput(); err != nil {
				t.Errorf("coset-luks rebind: %v\n%s", err, output)
			}
		})
	}
	runs.Wait()
	runLUKSScript(t, "", "", "check", image)
}

// requireSingleFileSystemCreation attaches image twice. Its mapping never exists, so blkid finds no superblock in it.
func requireSingleFileSystemCreation(t *testing.T, image string) {
	// The failure of touch ends the script before it changes /etc.
	environment := installMocks(t, map[string]string{"clevis": "", "mkfs.ext4": "echo file system created", "touch": "exit 1"})
	attachImage := func() string {
		script := exec.CommandContext(t.Context(), "../../deploy/coset-luks", "attach", "test-image", image, t.TempDir())
		script.Env = environment
		output, err := script.CombinedOutput()
		require.Error(t, err)
		return string(output)
	}
	require.Contains(t, attachImage(), "file system created")
	output := attachImage()
	require.NotContains(t, output, "file system created")
	require.Contains(t, output, "has no readable file system")
}
