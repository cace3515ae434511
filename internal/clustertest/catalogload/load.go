// Package catalogload offers lookups and commits to the catalog of a cluster in virtual time, from many labs and without shares.
package catalogload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest"
)

const (
	lookupShare = 0.87
	// operationTimeout is the default timeout of a client.
	operationTimeout = 30 * time.Second
	keyCount         = 500
)

// Load is a set of labs, which have no connections before its first run.
type Load struct {
	// RefusesOverload makes each operation call Admit first, as the gateway does.
	RefusesOverload bool

	t          testing.TB
	sessions   []*session.Session
	random     *rand.Rand
	startCount int
}

// Result describes one run.
type Result struct {
	OperationCount, FailureCount int
	// Goodput is the number of operations per second that succeeded before the arrivals ended.
	Goodput float64
	// P50 and P99 are latencies of all operations, including the failed ones.
	P50, P99 time.Duration
}

// New commits the keys that the lookups read, and adds labCount labs in all zones.
func New(t testing.TB, cluster *clustertest.Cluster, labCount int) *Load {
	l := &Load{t: t, random: rand.New(rand.NewPCG(1, 1))}
	var commits sync.WaitGroup
	for index := range keyCount {
		commits.Go(func() { assert.NoError(t, CommitKey(t.Context(), cluster.Session, index)) })
	}
	commits.Wait()
	require.False(t, t.Failed())
	for index := range labCount {
		l.sessions = append(l.sessions, cluster.NewLab(clustertest.LabOptions{Zone: new(index % cluster.GetConfig().Shape.ZoneCount)}).OpenSession())
	}
	return l
}

// Run starts rate operations per second for duration, with Poisson arrivals, and waits for them. The labs take turns.
func (l *Load) Run(rate float64, duration time.Duration) (result Result) {
	var mutex sync.Mutex
	var operations sync.WaitGroup
	var latencies []time.Duration
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); l.startCount++ {
		lab, isLookup, keyIndex := l.sessions[l.startCount%len(l.sessions)], l.random.Float64() < lookupShare, l.random.IntN(keyCount)
		operations.Go(func() {
			ctx, cancel := context.WithTimeout(l.t.Context(), operationTimeout)
			defer cancel()
			startTime, runOperation := time.Now(), CommitKey
			if isLookup {
				runOperation = LookUpKey
			}
			if l.RefusesOverload {
				runOperation = WithAdmission(runOperation)
			}
			err := runOperation(ctx, lab, keyIndex)
			mutex.Lock()
			defer mutex.Unlock()
			assert.NotErrorIs(l.t, err, ErrWrongVersion)
			if latencies = append(latencies, time.Since(startTime)); err != nil {
				result.FailureCount++
			} else if time.Now().Before(endTime) {
				result.Goodput += 1 / duration.Seconds()
			}
		})
		time.Sleep(time.Duration(l.random.ExpFloat64() * float64(time.Second) / rate))
	}
	operations.Wait()
	slices.Sort(latencies)
	result.OperationCount, result.P50, result.P99 = len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	return result
}
