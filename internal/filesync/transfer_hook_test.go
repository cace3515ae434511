package filesync

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

// hookByteCount is above the traffic of a command's handshakes and lookups, and below that of a transfer of largeContents.
const hookByteCount = 1_500_000

var largeContents = strings.Repeat("ACGT", 500_000)

// transferHook stalls all connections of a command after hookByteCount bytes, until run has returned.
type transferHook struct {
	byteCount atomic.Int64
	run       func()
	done      chan struct{}
}

func (h *transferHook) countBytes(count int) {
	total := h.byteCount.Add(int64(count))
	if total >= hookByteCount && total-int64(count) < hookByteCount {
		defer close(h.done)
		h.run()
	} else if total >= hookByteCount {
		<-h.done
	}
}

type hookedConnection struct {
	net.Conn
	hook *transferHook
}

func (c hookedConnection) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	c.hook.countBytes(count)
	return count, err
}

func (c hookedConnection) Write(data []byte) (int, error) {
	c.hook.countBytes(len(data))
	return c.Conn.Write(data)
}

// runWithHook runs commandLine, calls run in the middle of its transfer, requires exitCode, and returns both outputs.
func runWithHook(t *testing.T, exitCode int, commandLine string, run func()) string {
	t.Helper()
	hook := &transferHook{run: run, done: make(chan struct{})}
	ctx := base.WithDialContext(t.Context(), func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := clitest.ClusterDialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return hookedConnection{connection, hook}, nil
	})
	var stdout, stderr bytes.Buffer
	actual := clitest.RunCommand(ctx, strings.Fields(commandLine), nil, &stdout, &stderr)
	require.Equal(t, exitCode, actual, "coset %s: %s%s", commandLine, &stdout, &stderr)
	require.GreaterOrEqual(t, hook.byteCount.Load(), int64(hookByteCount), "coset %s ended before the hook", commandLine)
	return stdout.String() + stderr.String()
}
