package audit

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// TestSpares audits 10 deaths, two in each group of a placement, that spares heal. The recorder files a spare's traffic under its
// slot, so an adversary with that slot has both machines. That is right only if no machine has two slots, which the test also checks.
func TestSpares(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 85 servers")
	}
	t.Parallel()
	groupCount := selectCount(5, 10)
	var machines machineLog
	b := startConfiguredCluster(t, clustertest.Options{GroupCount: groupCount, SpareCount: 2, Timing: topology.Timing{GracePeriod: 15 * time.Second}}, machines.recordMessage)
	c := b.writeFiles(54, func(client *coset.Client) { b.putFiles(client, "file", selectCount(2, 24)*batchSegmentCount) })
	// The first death of each zone leaves a local repair. Those of zone 4 happen together, and need a global one too.
	stages := [][]topology.ServerID{
		{c.getServer(0, 0), c.getServer(1, 3), c.getServer(2, 9), c.getServer(3, 1)},
		{c.getServer(0, 1), c.getServer(1, 14), c.getServer(2, 13), c.getServer(3, 2), c.getServer(4, 7), c.getServer(4, 8)},
	}
	dead := slices.Concat(stages...)
	c.addAdversaries(c.listChosenAdversaries()...)
	c.addAdversaries(&adversary{name: "10 dead servers, their spares and 2 more", servers: append(slices.Clone(dead), c.getServer(0, 2), c.getServer(4, 0))})
	for _, stage := range stages {
		b.cluster.Kill(clustertest.FormatTargets(stage...)...)
		isServed := clustertest.PollUntil(waitTimeout, func() bool {
			clusterMap, err := b.cluster.Session.Catalog.RefreshMap(t.Context())
			return err == nil && !slices.ContainsFunc(stage, func(id topology.ServerID) bool {
				return !clusterMap.GetHolder(id).IsSpare() || !clusterMap.GetServer(id).Up
			})
		})
		if !isServed {
			require.FailNow(t, "no spare serves", "dead: %v; spares: %+v", stage, b.cluster.FetchReport().Spares)
		}
		c.runAutomaticRepair(func() {})
	}
	c.runRepairs(selectCount(2, 40))
	c.addGreedyAdversary("12 servers from a greedy search", 12, 0)
	c.requireSecrecy()

	machines.mutex.Lock()
	defer machines.mutex.Unlock()
	spareCount := 0
	for machine, slots := range machines.slots {
		require.Len(t, slots, 1, "the slots of %s", machine)
		require.False(t, slots[0].IsSpare(), "%s got symbols without a takeover", machine)
		if machine.IsSpare() {
			spareCount++
		}
	}
	require.Equal(t, len(dead), spareCount)
}

// machineLog holds the server IDs under which each machine has sent or received symbols.
type machineLog struct {
	mutex sync.Mutex
	slots map[topology.ServerID][]topology.ServerID
}

func (l *machineLog) recordMessage(event transport.TapEvent) {
	if event.Peer.Kind != identity.Server || len(event.Body) == 0 || !new(message{method: event.Method}).hasSymbols() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.slots == nil {
		l.slots = map[topology.ServerID][]topology.ServerID{}
	}
	if machine := event.Peer.GetMachine(); !slices.Contains(l.slots[machine], event.Peer.Server) {
		l.slots[machine] = append(l.slots[machine], event.Peer.Server)
	}
}
