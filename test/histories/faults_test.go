package histories

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

const waitTimeout = 10 * time.Minute

// injector runs one fault at a time, and ends it.
type injector struct {
	*clustertest.Cluster
	t      *testing.T
	random *rand.Rand
}

type fault struct {
	name   string
	inject func()
}

func (i *injector) listFaults() []fault {
	return []fault{
		{"power loss of all servers", func() { i.restartAfter(i.CutPowerAndDropWrites, clustertest.AllServers) }},
		{"power loss of a group plus 2", func() { i.restartAfter(i.CutPower, i.selectGroupPlusTwo()...) }},
		{"crash of the leader", func() { i.restartAfter(i.Kill, i.WaitForLeader().String()) }},
		{"partition of the leader's group", func() {
			i.Partition(i.WaitForLeader().Group.String())
			i.holdFault()
			i.Heal()
		}},
		{"slow disks of a group plus 2", func() { i.delayDisks(time.Second, i.selectGroupPlusTwo()...) }},
		{"slow disks of all servers", func() { i.delayDisks(200*time.Millisecond, clustertest.AllServers) }},
		{"overload", i.overloadCluster},
		{"empty disks in a group", func() {
			i.WaitUntilHealthy()
			i.restartAfter(i.Wipe, i.selectGroupPlusTwo()[0])
		}},
		{"renewal of keys", func() { i.requestRenewal(keyrenewal.RoundRequest{}) }},
		{"renewal of rows", func() { i.requestRenewal(keyrenewal.RoundRequest{RenewsRows: true}) }},
	}
}

func (i *injector) holdFault() {
	time.Sleep(2*time.Second + time.Duration(i.random.Int64N(int64(8*time.Second))))
}

func (i *injector) selectGroupPlusTwo() []string {
	groups := i.GetConfig().Groups
	order := i.random.Perm(len(groups))
	targets := []string{groups[order[0]].ID.String()}
	for _, index := range order[1:3] {
		servers := i.GetConfig().ListGroupServers(groups[index].ID)
		targets = append(targets, servers[i.random.IntN(len(servers))].String())
	}
	return targets
}

func (i *injector) restartAfter(stop func(...string), targets ...string) {
	stop(targets...)
	i.holdFault()
	i.Start(targets...)
}

func (i *injector) delayDisks(delay time.Duration, targets ...string) {
	i.SetDiskFault(memdisk.Fault{Delay: delay}, targets...)
	i.holdFault()
	i.SetDiskFault(memdisk.Fault{}, targets...)
}

// overloadCluster offers slow disks and narrow links more puts than they can take within the clients' timeout.
func (i *injector) overloadCluster() {
	const writerCount, objectSize = 64, 100_000
	client := clienttest.Open(i.t, i.Cluster, coset.Options{Zone: new(0), Timeout: clientTimeout})
	i.SetZoneLinks(memnet.Link{BitsPerSecond: 2_000_000, Delay: zoneDelay, QueueDelay: time.Second})
	ctx, cancel := context.WithCancel(i.t.Context())
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				// The history does not cover these keys.
				_, _ = client.Put(ctx, clustertest.Bucket, fmt.Sprint(index), bytes.NewReader(make([]byte, objectSize)), coset.PutOptions{})
			}
		})
	}
	i.delayDisks(50*time.Millisecond, clustertest.AllServers)
	cancel()
	writers.Wait()
	i.SetZoneLinks(memnet.Link{Delay: zoneDelay})
	require.NoError(i.t, client.Close())
}

// requestRenewal does not wait for the round, so the next faults interrupt it.
func (i *injector) requestRenewal(request keyrenewal.RoundRequest) {
	i.WaitUntil(waitTimeout, "the catalog accepts the request for a renewal", func() bool {
		return i.Session.Catalog.RequestRenewal(i.t.Context(), request) == nil
	})
}

func (i *injector) waitForRenewal() {
	i.WaitUntil(waitTimeout, "the renewal has ended", func() bool {
		status, err := i.Session.Catalog.GetStatus(i.t.Context())
		return err == nil && !status.Renewal.Round.IsRunning
	})
}
