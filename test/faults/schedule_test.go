//go:build unix

package faults

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

var coresFlag = flag.Int("cores", runtime.GOMAXPROCS(0), "number of cores that the clusters of a long run share")

// getCoreBudget returns the semaphore that all long tests share.
var getCoreBudget = sync.OnceValue(func() *semaphore.Weighted { return semaphore.NewWeighted(int64(*coresFlag)) })

// clusterTest is a subtest that runs one cluster of groupCount groups.
type clusterTest struct {
	name       string
	groupCount int
	run        func(*testing.T)
}

// countCores returns the cores that the cluster reserves: 4 for 5 groups, and 7 for 10. With many fewer, its periodic work
// takes most of them, and the run needs more CPU time in total.
func (c clusterTest) countCores() int64 { return int64(min(1+c.groupCount*3/5, *coresFlag)) }

// runClusterTests starts subtests in order, each as soon as its cores are free, and returns when all have ended.
// Concurrent callers take turns.
func runClusterTests(t *testing.T, subtests []clusterTest) {
	require.Positive(t, *coresFlag, "-cores")
	var running sync.WaitGroup
	defer running.Wait()
	for _, subtest := range subtests {
		require.NoError(t, getCoreBudget().Acquire(t.Context(), subtest.countCores()))
		running.Go(func() {
			defer getCoreBudget().Release(subtest.countCores())
			t.Run(subtest.name, subtest.run)
		})
	}
}
