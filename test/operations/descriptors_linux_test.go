package operations

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestConnectionsLeaveDescriptorsToTheCatalog(t *testing.T) {
	const limit = 512
	o := startCluster(t)
	config, err := o.cluster.ReadConfig()
	require.NoError(t, err)
	voter := config.InitialVoters[0]
	processID, err := o.cluster.FindProcessID(voter)
	require.NoError(t, err)
	require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))

	closed := make(chan struct{}, limit)
	for range limit {
		conn, err := net.Dial("tcp", config.FindGroup(voter.Group).Addresses[voter.Slot])
		require.NoError(t, err)
		defer conn.Close()
		go func() {
			_, _ = conn.Read(make([]byte, 1))
			closed <- struct{}{}
		}()
	}
	select {
	case <-closed:
	case <-time.After(time.Minute):
		require.Fail(t, "the server has neither refused nor evicted a connection")
	}
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", processID))
	require.NoError(t, err)
	require.Less(t, len(descriptors), limit*7/8)
}
