// Package rpccompare measures the transport against gRPC and HTTP/2, with 54 server processes under
// mutual TLS. It is a separate module, so that Coset does not depend on gRPC. It needs Linux.
//
//	go test -run '^$' -bench . -benchtime 2s -count 3
package rpccompare

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"log"
	"maps"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
)

const (
	serverCount    = 54
	serverVariable = "RPCCOMPARE_SERVER"
)

type serverSettings struct {
	Stack                    string
	Certificate, Key, Config []byte
}

func TestMain(m *testing.M) {
	if encoded := os.Getenv(serverVariable); encoded != "" {
		log.Fatal(runServer(encoded))
	}
	m.Run()
}

func runServer(encoded string) error {
	var settings serverSettings
	if err := json.Unmarshal([]byte(encoded), &settings); err != nil {
		return err
	}
	self, err := identity.NewCredentials(settings.Certificate, settings.Key, settings.Config)
	if err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	return stacks[settings.Stack].serve(self, listener)
}

// startServers returns a fan-out to new server processes, and the IDs of those and of this process.
func startServers(b *testing.B, stackName string) (fanOutFunc, []int) {
	config := identitytest.NewConfig(5)
	servers := config.ListServers()[:serverCount]
	var listeners []*os.File
	for _, server := range servers {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(b, err)
		config.FindGroup(server.Group).Addresses[server.Slot] = listener.Addr().String()
		file, err := listener.File()
		require.NoError(b, err)
		require.NoError(b, listener.Close())
		listeners = append(listeners, file)
	}
	cluster := identitytest.NewCluster(b, config)
	processIDs := []int{os.Getpid()}
	for index, server := range servers {
		settings := serverSettings{Stack: stackName, Config: cluster.GetSignedConfig()}
		settings.Certificate, settings.Key = cluster.IssueKeyPair(identity.NewServerPeer(server, int(server.Group)))
		encoded, err := json.Marshal(settings)
		require.NoError(b, err)
		command := exec.Command(os.Args[0])
		command.Env, command.ExtraFiles = append(os.Environ(), serverVariable+"="+string(encoded)), listeners[index:index+1]
		require.NoError(b, command.Start())
		require.NoError(b, listeners[index].Close())
		b.Cleanup(func() {
			_ = command.Process.Kill()
			_ = command.Wait()
		})
		processIDs = append(processIDs, command.Process.Pid)
	}
	return stacks[stackName].connect(cluster.NewAdministratorCredentials(), servers), processIDs
}

func sumCPUSeconds(b *testing.B, processIDs []int) (seconds float64) {
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		require.NoError(b, err)
		stat, err := process.Stat()
		require.NoError(b, err)
		seconds += stat.CPUTime()
	}
	return seconds
}

func BenchmarkFanOut(b *testing.B) {
	for _, stackName := range slices.Sorted(maps.Keys(stacks)) {
		b.Run(stackName, func(b *testing.B) {
			fanOut, processIDs := startServers(b, stackName)
			for _, workload := range []struct {
				name                                   string
				requestSize, responseSize, concurrency int
			}{
				{"small-1", 64, 160, 1},
				{"small-256", 64, 160, 256},
				{"upload", 1 << 20, 16, 4},
				{"download", 64, 1 << 20, 4},
			} {
				request := make([]byte, workload.requestSize)
				binary.LittleEndian.PutUint32(request, uint32(workload.responseSize))
				require.NoError(b, fanOut(b.Context(), request))
				b.Run(workload.name, func(b *testing.B) {
					initialSeconds := sumCPUSeconds(b, processIDs)
					var group errgroup.Group
					var startedCount atomic.Int64
					for range workload.concurrency {
						group.Go(func() (err error) {
							for err == nil && startedCount.Add(1) <= int64(b.N) {
								ctx, cancel := context.WithCancel(context.Background())
								err = fanOut(ctx, request)
								cancel()
							}
							return err
						})
					}
					require.NoError(b, group.Wait())
					secondsPerCall := (sumCPUSeconds(b, processIDs) - initialSeconds) / float64(b.N*serverCount)
					b.ReportMetric(secondsPerCall*1e6, "cpu-us/call")
					b.ReportMetric(secondsPerCall*1e9/float64(workload.requestSize+workload.responseSize), "cpu-s/GB")
				})
			}
		})
	}
}
