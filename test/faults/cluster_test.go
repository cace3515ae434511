//go:build unix

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/pidfile"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/test/faults/hook"
)

// recoveryTimeout bounds every wait for the cluster to recover by itself.
const recoveryTimeout = 3 * time.Minute

// longRunTimerSlack slows the Go runtime's monitor threads. They poll while their servers wait for a core, and on a saturated
// machine make half of all context switches.
const longRunTimerSlack = 3 * time.Millisecond

// campaignTiming is so short that moves, voter replacement, garbage collection and scrubbing race with the faults.
var campaignTiming = topology.Timing{
	GracePeriod:   4 * time.Second,
	Retention:     4 * time.Second,
	UploadWindow:  15 * time.Second,
	UploadExpiry:  20 * time.Second,
	SweepInterval: 6 * time.Second,
	ScrubInterval: 8 * time.Second,
}

// variant describes the cluster of one run.
type variant struct {
	GroupCount int
	// HasHooks runs the servers as faultnode processes, and not as the production binary on the real disk.
	HasHooks bool
	// IsPaced keeps the repair budget of `coset dev`. Otherwise repair may use a core on each server.
	IsPaced bool
}

// faultCluster is a process cluster and the operations on it. Only the test's goroutine uses it.
type faultCluster struct {
	*devcluster.Cluster
	variant
	executables
	test    testing.TB
	random  *rand.Rand
	config  *topology.Config
	session *session.Session
}

// startCluster keeps the cluster's directory, with its logs, if the test fails.
func startCluster(test testing.TB, built executables, variant variant, seed uint64) *faultCluster {
	directory, err := os.MkdirTemp("", fmt.Sprintf("coset-faults-%d-", seed))
	require.NoError(test, err)
	c := &faultCluster{variant: variant, executables: built, test: test, random: rand.New(rand.NewPCG(seed, 0))}
	test.Cleanup(func() {
		if c.Cluster != nil {
			c.checkLogs()
		}
		if test.Failed() {
			test.Logf("the cluster's files are in %s", directory)
		} else {
			require.NoError(test, os.RemoveAll(directory))
		}
	})
	// The servers inherit this setting. With more threads each, hundreds of them spend their time on scheduling.
	require.NoError(test, os.Setenv("GOMAXPROCS", "2"))
	options := devcluster.Options{
		Directory: directory, Executable: built.production, GroupCount: variant.GroupCount, Timing: campaignTiming,
	}
	if *longFlag {
		options.TimerSlack = longRunTimerSlack
	}
	if !variant.IsPaced {
		options.ServerSettings = map[string]any{"repair_cpu_share": 1.0}
	}
	if variant.HasHooks {
		options.Executable = built.faultNode
	}
	c.Cluster = devclustertest.StartCluster(test, options)
	runOnInterrupt(test, func() {
		// Without the CA directory, a fault in progress cannot start a server again.
		_ = os.RemoveAll(c.GetAuthorityDirectory())
		_ = c.Stop(context.Background())
	})
	c.session, err = c.OpenSession()
	require.NoError(test, err)
	test.Cleanup(c.session.Close)
	c.config = c.session.Credentials.GetConfig()
	test.Cleanup(func() {
		if test.Failed() {
			c.dumpGoroutines()
		}
	})
	return c
}

// dumpGoroutines ends every running server with SIGQUIT, which appends its goroutines to its log.
func (c *faultCluster) dumpGoroutines() {
	for _, server := range c.config.ListServers() {
		if pid, err := c.FindProcessID(server); err == nil && pid != 0 {
			_ = syscall.Kill(pid, syscall.SIGQUIT)
		}
	}
	time.Sleep(5 * time.Second)
}

func (c *faultCluster) openClient(zone int, timeout time.Duration) libraryClient {
	client, err := coset.Open(c.test.Context(), c.GetClientConfigPath(), coset.Options{Zone: &zone, Timeout: timeout})
	require.NoError(c.test, err)
	c.test.Cleanup(func() { _ = client.Close() })
	return libraryClient{client}
}

// checkLogs fails the test if a server panicked or received the share of another index.
func (c *faultCluster) checkLogs() {
	for _, server := range c.config.ListServers() {
		log, err := os.ReadFile(c.GetLogPath(server))
		require.NoError(c.test, err)
		for _, text := range []string{"\npanic: ", "\nfatal error: ", "DATA RACE", hook.WrongIndexMessage} {
			if index := bytes.Index(log, []byte(text)); index >= 0 {
				c.test.Errorf("the log of %s has: %s", server, log[index:min(len(log), index+2000)])
			}
		}
	}
}

func listNames(servers []topology.ServerID) (names []string) {
	for _, server := range servers {
		names = append(names, server.String())
	}
	return names
}

// waitUntil repeats check until it returns nil.
func (c *faultCluster) waitUntil(description string, check func(context.Context) error) {
	c.test.Helper()
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(50 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(c.test.Context(), 10*time.Second)
		err := check(ctx)
		cancel()
		if err == nil {
			return
		}
		require.False(c.test, time.Now().After(deadline), "timeout until %s: %v", description, err)
	}
}

func (c *faultCluster) listStoppedServers(servers []topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool {
		pid, err := c.FindProcessID(server)
		require.NoError(c.test, err)
		return pid != 0
	})
}

// setHooks returns once each of servers has applied settings or has stopped.
func (c *faultCluster) setHooks(servers []topology.ServerID, settings hook.Settings) {
	encoded, err := json.Marshal(settings)
	require.NoError(c.test, err)
	getPath := func(server topology.ServerID, name string) string {
		return filepath.Join(c.GetServerDirectory(server), name)
	}
	for _, server := range servers {
		require.NoError(c.test, errors.Join(os.RemoveAll(getPath(server, hook.AppliedFileName)), os.WriteFile(getPath(server, hook.FileName), encoded, 0o644)))
	}
	// The signals follow each other closely, so that the servers of a power loss fail together.
	for _, server := range servers {
		require.NoError(c.test, pidfile.SignalHolder(getPath(server, "pid"), syscall.SIGUSR1))
	}
	for _, server := range servers {
		c.waitUntil(server.String()+" applies its hooks", func(context.Context) error {
			if len(c.listStoppedServers([]topology.ServerID{server})) > 0 {
				return nil
			}
			_, err := os.Stat(getPath(server, hook.AppliedFileName))
			return err
		})
	}
}

// selectUnsyncedPercent returns the share of unsynced data that survives a power loss. At 100 it is a plain crash.
func (c *faultCluster) selectUnsyncedPercent() int { return []int{0, 0, 50, 100}[c.random.IntN(4)] }

// crashServers kills production servers, or cuts the power of servers with hooks.
func (c *faultCluster) crashServers(servers []topology.ServerID) {
	if c.HasHooks {
		c.setHooks(servers, hook.Settings{CrashesNow: true, UnsyncedPercent: c.selectUnsyncedPercent()})
	} else {
		require.NoError(c.test, c.Kill(c.test.Context(), listNames(servers)...))
	}
}

// startServers ends the hooks of servers and starts those that have stopped.
func (c *faultCluster) startServers(servers []topology.ServerID) {
	if c.HasHooks {
		c.setHooks(servers, hook.Settings{})
	}
	require.NoError(c.test, c.Start(c.test.Context(), listNames(servers)...))
}

func (c *faultCluster) fetchStatus() (status *catalog.Status) {
	c.test.Helper()
	c.waitUntil("the catalog answers", func(ctx context.Context) (err error) {
		status, err = c.session.Catalog.GetStatus(ctx)
		return err
	})
	return status
}

// waitForVoters returns once all voters of one membership serve reads.
func (c *faultCluster) waitForVoters() (voters []topology.ServerID) {
	c.test.Helper()
	c.waitUntil("all catalog voters serve", func(ctx context.Context) error {
		status, err := c.session.Catalog.GetStatus(ctx)
		if err != nil {
			return err
		}
		voters = slices.Clone(status.Map.Voters)
		var first *catalog.StampedLookupResponse
		for _, voter := range voters {
			reply, err := catalog.StampedLookupEndpoint.Call(ctx, c.session.Transport, voter, &catalog.StampedLookupRequest{Bucket: bucket, Key: "key"})
			if err != nil || reply.Value == nil {
				return errors.Join(fmt.Errorf("voter %s does not serve", voter), err)
			}
			if first == nil {
				first = reply.Value
			}
			if !slices.Equal(reply.Value.Stamp.Voters, first.Stamp.Voters) || len(voters) != len(c.config.InitialVoters) {
				return fmt.Errorf("voter %s has the membership %v", voter, reply.Value.Stamp.Voters)
			}
		}
		return nil
	})
	return voters
}

// waitForFullRedundancy returns once every live segment has all its shares and every voter serves.
func (c *faultCluster) waitForFullRedundancy() {
	c.test.Helper()
	ctx, cancel := context.WithTimeout(c.test.Context(), 2*recoveryTimeout)
	defer cancel()
	require.NoError(c.test, health.WaitUntilHealthy(ctx, c.session, recoveryTimeout, func(*health.Report) {}))
	c.waitForVoters()
}
