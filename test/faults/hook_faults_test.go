//go:build unix

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/test/faults/history"
	"github.com/tinmoor/coset/test/faults/hook"
)

// injectPowerLoss drops every unsynced write, where other crashes keep a random part.
func (c *campaign) injectPowerLoss(targets []string) {
	servers := c.resolveTargets(targets)
	c.waitForAcknowledgement()
	c.setHooks(servers, hook.Settings{CrashesNow: true})
	c.startServers(servers)
}

// crashAtDiskOperation cuts the power of each server before its next disk write with the given number.
func (c *campaign) crashAtDiskOperation(servers []topology.ServerID, number int64) {
	c.setHooks(servers, hook.Settings{CrashOperation: number, UnsyncedPercent: c.selectUnsyncedPercent()})
	// The first crashes can stop all writes, and the other servers then lose power where they are.
	for deadline := time.Now().Add(2 * time.Second); len(c.listStoppedServers(servers)) < len(servers) && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	c.crashServers(servers)
	// The power fails again during the recovery. A server that gets that far exits, so Start may fail.
	c.setHooks(servers, hook.Settings{CrashOperation: number, UnsyncedPercent: c.selectUnsyncedPercent()})
	_ = c.Start(c.test.Context(), listNames(servers)...)
	c.crashServers(servers)
	c.startServers(servers)
}

func (c *campaign) injectCrashAtDiskOperation(targets []string) {
	c.crashAtDiskOperation(c.resolveTargets(targets), 1+c.random.Int64N(60))
}

// holdDiskFault ends with a power loss in half of the cases, which exposes an acknowledgement without durability.
func (c *campaign) holdDiskFault(servers []topology.ServerID, settings hook.Settings) {
	c.setHooks(servers, settings)
	c.holdFault()
	if c.random.IntN(2) == 0 {
		c.setHooks(servers, hook.Settings{CrashesNow: true})
	}
	c.startServers(servers)
}

func (c *campaign) injectSyncFailure(targets []string) {
	c.holdDiskFault(c.resolveTargets(targets), hook.Settings{FailsSyncs: true})
}

func (c *campaign) injectFullDisk(targets []string) {
	c.holdDiskFault(c.resolveTargets(targets), hook.Settings{IsDiskFull: true})
}

// injectClockJumps moves wall clocks back and forth, also past the validity of every certificate.
func (c *campaign) injectClockJumps(targets []string) {
	const year = 365 * 24 * time.Hour
	offsets := []time.Duration{-20 * year, -time.Hour, -10 * time.Second, 10 * time.Second, time.Hour, 60 * 24 * time.Hour, 20 * year}
	servers := c.resolveTargets(targets)
	// If no clock is right, a client cannot tell that from the expiry of its own certificate.
	c.expectsPermissionErrors.Store(len(servers) == c.config.CountServers())
	defer c.expectsPermissionErrors.Store(false)
	for range 3 {
		c.setHooks(servers, hook.Settings{ClockOffset: offsets[c.random.IntN(len(offsets))]})
		c.sleepBetween(500*time.Millisecond, 2*time.Second)
	}
	c.setHooks(servers, hook.Settings{})
	c.waitForAcknowledgement()
	time.Sleep(clientTimeout) // Operations that began under the fault end.
}

type repairStep struct {
	name string
	hook.Step
}

// listRepairSteps returns the moments before each role sends or handles each message of a global repair.
func listRepairSteps() []repairStep {
	prepare, run, deliver := repair.PrepareEndpoint.Method, repair.RunEndpoint.Method, repair.DeliverEndpoint.Method
	return []repairStep{
		{"coordinator requests connections", hook.Step{Method: repair.ConnectEndpoint.Method, IsOutgoing: true}},
		{"participant opens connections", hook.Step{Method: repair.ConnectEndpoint.Method}},
		{"coordinator prepares", hook.Step{Method: prepare, IsOutgoing: true}},
		{"participant is prepared", hook.Step{Method: prepare}},
		{"participant confirms", hook.Step{Method: prepare, IsOutgoing: true, IsResponse: true}},
		{"coordinator starts the job", hook.Step{Method: run, IsOutgoing: true}},
		{"participant starts", hook.Step{Method: run}},
		{"helper sends a key pad", hook.Step{Method: deliver, IsOutgoing: true, Kind: repair.KindKeyPad}},
		{"helper or target receives a key pad", hook.Step{Method: deliver, Kind: repair.KindKeyPad}},
		{"dealer sends a pad", hook.Step{Method: deliver, IsOutgoing: true, Kind: repair.KindDataPad}},
		{"helper or target receives a pad", hook.Step{Method: deliver, Kind: repair.KindDataPad}},
		{"helper sends its blinded share", hook.Step{Method: deliver, IsOutgoing: true, Kind: repair.KindBlindedShare}},
		{"processing node receives a blinded share", hook.Step{Method: deliver, Kind: repair.KindBlindedShare}},
		{"processing node sends its sums", hook.Step{Method: deliver, IsOutgoing: true, Kind: repair.KindPartialSum}},
		{"collector receives sums", hook.Step{Method: deliver, Kind: repair.KindPartialSum}},
		{"collector or processing node sends an aggregate", hook.Step{Method: deliver, IsOutgoing: true, Kind: repair.KindAggregate}},
		{"target receives an aggregate", hook.Step{Method: deliver, Kind: repair.KindAggregate}},
		{"participant reports its outcome", hook.Step{Method: run, IsOutgoing: true, IsResponse: true}},
		{"coordinator receives an outcome", hook.Step{Method: run, IsResponse: true}},
	}
}

// crashAtRepairStep wipes the targets, and crashes the first server that reaches step during their repair.
func (c *campaign) crashAtRepairStep(targets []string, step repairStep) {
	all, wiped := c.config.ListServers(), c.resolveTargets(targets)
	tokenPath := filepath.Join(c.GetDirectory(), "crash-token")
	require.NoError(c.test, os.RemoveAll(tokenPath))
	c.crashServers(wiped)
	require.NoError(c.test, c.Wipe(targets...))
	c.setHooks(all, hook.Settings{CrashStep: &step.Step, TokenPath: tokenPath, UnsyncedPercent: c.selectUnsyncedPercent()})
	_ = c.Start(c.test.Context(), targets...) // The crash may hit a server before it is seen as ready.
	c.waitUntil("a server crashes at the step: "+step.name, func(context.Context) error {
		if len(c.listStoppedServers(all)) == 0 {
			return errors.New("all servers run")
		}
		return nil
	})
	name, err := os.ReadFile(tokenPath)
	require.NoError(c.test, err)
	require.Equal(c.test, []string{string(name)}, listNames(c.listStoppedServers(all)))
	c.logEvent("%s crashed at the step: %s", name, step.name)
	c.sleepBetween(0, 2*time.Second)
	c.startServers(all)
}

func (c *campaign) injectCrashAtRepairStep(targets []string) {
	steps := listRepairSteps()
	c.crashAtRepairStep(targets, steps[c.random.IntN(len(steps))])
}

// injectLies makes two servers corrupt every symbol that they send to readers and to the repair of a wiped group.
func (c *campaign) injectLies(targets []string) {
	liars := c.resolveTargets(targets[:topology.ExtraLossCount])
	c.setHooks(liars, hook.Settings{CorruptsMessages: true})
	c.holdFault()
	c.injectWipe(targets[topology.ExtraLossCount:])
	c.sleepBetween(2*time.Second, 4*time.Second)
	c.setHooks(liars, hook.Settings{})
}

func (c *campaign) injectGatewayCrashes([]string) {
	for range 5 {
		c.sleepBetween(0, 300*time.Millisecond)
		c.gateway.Load().Kill()
		c.startGateway()
	}
}

// crashClientAtMessage runs a put in a process that crashes at the message with the given number. It reports whether
// the put ended before that.
func (c *campaign) crashClientAtMessage(number int) (isComplete bool) {
	key, size := c.inspector.planWrite()
	callTime := time.Now()
	command := exec.CommandContext(c.test.Context(), c.faultNode, "put", c.GetClientConfigPath(), bucket, key,
		fmt.Sprint(getContent(key, size).Seed), fmt.Sprint(size), fmt.Sprint(number))
	output, err := command.CombinedOutput()
	event := history.Event{IsChange: true, Value: history.Value(size), Label: "crashing put"}
	if err != nil {
		require.Contains(c.test, []int{hook.CrashExitCode, 1}, command.ProcessState.ExitCode(), "%s", output)
		event.Outcome = history.Unknown
	}
	c.history.Record(key, c.inspector.index, callTime, event)
	_ = c.inspector.readObject(c.test.Context(), key, 0, -1) // A refusal is counted.
	return err == nil
}

// putMessageCount is about the number of messages that a new client sends and receives for one small put.
const putMessageCount = 160

func (c *campaign) injectClientCrashes([]string) {
	for range 5 {
		c.crashClientAtMessage(1 + c.random.IntN(putMessageCount))
	}
}
