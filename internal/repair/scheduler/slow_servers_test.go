package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

func newStep(sender, receiver int, milliseconds uint32) reportedStep {
	return reportedStep{newServerID(sender), repair.Step{Peer: newServerID(receiver), Milliseconds: milliseconds}}
}

func newServerID(index int) topology.ServerID {
	return topology.ServerID{Group: topology.GroupID(index / 15), Slot: uint8(index % 15)}
}

func TestSlowestStepsNameTheSlowServer(t *testing.T) {
	const noServer = -1
	globalPlan := &repair.Plan{Helpers: []topology.ServerID{newServerID(20)}, Targets: []topology.ServerID{newServerID(0)}}
	localPlan := &repair.Plan{Helpers: []topology.ServerID{newServerID(1)}, Targets: []topology.ServerID{newServerID(0)}}
	for _, test := range []struct {
		name              string
		plan              *repair.Plan
		usualMilliseconds uint32
		steps             []reportedStep
		expectedIndex     int
	}{
		{"sender", globalPlan, 200, []reportedStep{newStep(20, 21, 900)}, 20},
		{"receiver", globalPlan, 200, []reportedStep{newStep(20, 21, 900), newStep(22, 21, 700)}, 21},
		{"the slower of two senders", globalPlan, 200, []reportedStep{newStep(20, 21, 900), newStep(22, 23, 800)}, 20},
		{"disk", globalPlan, 200, []reportedStep{newStep(20, 20, 900)}, 20},
		{"a disk that a local job needs", localPlan, 200, []reportedStep{newStep(1, 1, 900)}, noServer},
		{"a link that delays all", globalPlan, 5000, []reportedStep{newStep(20, 21, 9000)}, noServer},
		{"a short step", globalPlan, 10, []reportedStep{newStep(20, 21, 200)}, noServer},
		{"a check", &repair.Plan{Helpers: globalPlan.Helpers}, 200, []reportedStep{newStep(20, 20, 900)}, noServer},
	} {
		for index := 30; index < 75; index++ {
			test.steps = append(test.steps, newStep(index, index+1, test.usualMilliseconds))
		}
		server, duration := findSlowServer(test.plan, test.steps)
		require.Equal(t, test.expectedIndex == noServer, duration == 0, test.name)
		if duration > 0 {
			require.Equal(t, newServerID(test.expectedIndex), server, test.name)
		}
	}
}

func TestFalseStepsCostAGroupTwoLanesAtMost(t *testing.T) {
	var servers slowServers
	now := time.Unix(1e9, 0)
	for index := range 16 {
		servers.addServer(now, newServerID(index), time.Duration(index+1)*time.Second)
	}
	require.Equal(t, []topology.ServerID{newServerID(15), newServerID(14), newServerID(13)}, servers.listServers(now))
}

func TestSlowerServerGetsRolesLessOften(t *testing.T) {
	for delay, expectedDuration := range map[time.Duration]time.Duration{
		minSlowDelay: minSlowDuration, 20 * time.Second: 200 * time.Second, time.Hour: maxSlowDuration,
	} {
		var servers slowServers
		now := time.Unix(1e9, 0)
		servers.addServer(now, newServerID(0), delay)
		require.NotEmpty(t, servers.listServers(now.Add(expectedDuration-time.Second)))
		require.Empty(t, servers.listServers(now.Add(expectedDuration)))
	}
}

func TestSinglePauseDoesNotCostALane(t *testing.T) {
	var servers slowServers
	now := time.Unix(1e9, 0)
	servers.addServer(now, newServerID(0), minSlowDelay/2)
	require.Empty(t, servers.listServers(now))
	servers.addServer(now, newServerID(0), minSlowDelay/2)
	require.NotEmpty(t, servers.listServers(now))
}
