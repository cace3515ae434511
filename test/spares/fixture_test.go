package spares

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

// gracePeriod is that of coset dev start.
const gracePeriod = 20 * time.Second

type fixture struct {
	*clustertest.Cluster
	t       *testing.T
	client  *coset.Client
	objects map[string][]byte
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for virtual minutes")
	}
}

// runLongFixture is runFixture for a test that -short skips.
func runLongFixture(t *testing.T, groupCount int, test func(f *fixture)) {
	skipIfShort(t)
	runFixture(t, groupCount, test)
}

func runFixture(t *testing.T, groupCount int, test func(f *fixture)) {
	runFixtureWithGracePeriod(t, groupCount, gracePeriod, test)
}

func runFixtureWithGracePeriod(t *testing.T, groupCount int, gracePeriod time.Duration, test func(f *fixture)) {
	t.Parallel()
	options := clustertest.Options{GroupCount: groupCount, SpareCount: 2, Timing: topology.Timing{GracePeriod: gracePeriod, Retention: time.Second}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fixture{Cluster: cluster, t: t, client: clienttest.Open(t, cluster, coset.Options{})}
		f.objects = clienttest.PutObjects(t, f.client, "old", 12, 30_000)
		f.WaitUntilHealthy()
		test(f)
	})
}

func parseID(name string) topology.ServerID {
	id, err := topology.ParseServerID(name)
	if err != nil {
		panic(err)
	}
	return id
}

func (f *fixture) fetchMap() *topology.Map {
	clusterMap, err := f.Session.Catalog.RefreshMap(f.t.Context())
	require.NoError(f.t, err)
	return clusterMap
}

// waitForSpare returns the spare that serves as server.
func (f *fixture) waitForSpare(server string, timeout time.Duration) (holder topology.ServerID) {
	f.t.Helper()
	f.WaitUntil(timeout, "a spare serves as "+server, func() bool {
		clusterMap := f.fetchMap()
		holder = clusterMap.GetHolder(parseID(server))
		return holder.IsSpare() && clusterMap.GetServer(parseID(server)).Up
	})
	return holder
}

// requireAllShares checks every object with a new client, after a probe has found all 75 shares of each.
func (f *fixture) requireAllShares() {
	f.t.Helper()
	f.WaitUntilHealthy()
	clienttest.RequireObjects(f.t, clienttest.Open(f.t, f.Cluster, coset.Options{}), f.objects)
}

func (f *fixture) countSpares(state health.SpareState) (count int) {
	for _, spare := range f.FetchReport().Spares {
		if spare.State == state {
			count++
		}
	}
	return count
}

// startLoad writes an object and reads an earlier one every interval, in an open loop. The result ends the load, and adds its objects to f.objects.
func (f *fixture) startLoad(interval time.Duration) (stop func()) {
	var tasks sync.WaitGroup
	var isStopped atomic.Bool
	var mutex sync.Mutex
	tasks.Go(func() {
		for index := 0; !isStopped.Load(); index++ {
			tasks.Go(func() {
				key := fmt.Sprint("new", index)
				data := clienttest.GenerateData(key, 5000)
				clienttest.PutData(f.t, f.client, key, data)
				mutex.Lock()
				f.objects[key] = data
				var expected []byte
				for key, expected = range f.objects {
					break
				}
				mutex.Unlock()
				actual, err := clienttest.ReadData(f.t.Context(), f.client, key)
				assert.NoError(f.t, err)
				assert.Equal(f.t, expected, actual)
			})
			time.Sleep(interval)
		}
	})
	return func() {
		isStopped.Store(true)
		tasks.Wait()
	}
}
