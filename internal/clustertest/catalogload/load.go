// Package catalogload offers lookups and commits to the catalog of a cluster in virtual time, from many labs and without shares.
package catalogload

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
)

const (
	lookupShare = 0.87
	// operationTimeout is the default timeout of a client.
	operationTimeout = 30 * time.Second
	keyCount         = 500
)

// Load is a set of labs, which have no connections before its first run.
type Load struct {
	t          testing.TB
	sessions   []*session.Session
	random     *rand.Rand
	startCount int
	lastNonce  atomic.Uint64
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
		commits.Go(func() { assert.NoError(t, l.commitKey(t.Context(), cluster.Session, index)) })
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
			startTime, runOperation := time.Now(), l.commitKey
			if isLookup {
				runOperation = l.lookUpKey
			}
			err := runOperation(ctx, lab, keyIndex)
			mutex.Lock()
			defer mutex.Unlock()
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

func formatKey(index int) string { return fmt.Sprintf("cohort/sample-%06d.vcf", index) }

func (l *Load) lookUpKey(ctx context.Context, lab *session.Session, index int) error {
	lab.Catalog.PrefetchMap()
	version, err := lab.Catalog.Lookup(ctx, clustertest.Bucket, formatKey(index))
	if err == nil {
		assert.Equal(l.t, int64(index+1), version.Size)
	}
	return err
}

// commitKey commits a segment of index+1 bytes that no server stores.
func (l *Load) commitKey(ctx context.Context, lab *session.Session, index int) error {
	lab.Catalog.PrepareMutation()
	clusterMap, err := lab.Catalog.GetMap(ctx)
	if err != nil {
		return err
	}
	config, placement := lab.Credentials.GetConfig(), &clusterMap.Placements[0]
	descriptor := segment.Descriptor{Writer: lab.Credentials.GetSelf().Name, Bucket: clustertest.Bucket, Dimension: config.Dimension, UploadEpoch: clusterMap.UploadEpoch}
	binary.BigEndian.PutUint64(descriptor.Nonce[:], l.lastNonce.Add(1))
	head := catalog.WrittenSegment{Record: catalog.SegmentRecord{Descriptor: descriptor, Placement: placement.ID, DataLength: int64(index + 1), TrailerLength: 128}}
	for _, server := range placement.ListServers(config) {
		head.Acknowledgements = append(head.Acknowledgements, clusterMap.GetServer(server).Disk)
	}
	_, err = lab.Catalog.Commit(ctx, catalog.CommitRequest{Key: formatKey(index), Head: head})
	return err
}
