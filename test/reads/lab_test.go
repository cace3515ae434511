package reads

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

const (
	roundTrip = 20 * time.Millisecond
	bucket    = clustertest.Bucket
)

// distantLab is a client with open connections and an open window.
type distantLab struct {
	*testing.T
	*coset.Client
	lab *clustertest.Lab
}

// runWithLab gives test a distant lab, and a client next to the cluster.
func runWithLab(t *testing.T, options clustertest.Options, test func(lab *distantLab, writer *coset.Client, cluster *clustertest.Cluster)) {
	t.Parallel()
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		test(openLab(t, cluster, 0), clienttest.Open(t, cluster, coset.Options{}), cluster)
	})
}

func openLab(t *testing.T, cluster *clustertest.Cluster, bitsPerSecond int64) *distantLab {
	lab := cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{Delay: roundTrip / 2, BitsPerSecond: bitsPerSecond}})
	l := &distantLab{t, clienttest.OpenOnLab(t, lab, coset.Options{}), lab}
	// A new client's window holds only a small range, and opens with use.
	data := clienttest.GenerateData("connect", 2<<20)
	clienttest.PutData(t, l.Client, "connect", data)
	clienttest.RequireData(t, l.Client, "connect", data)
	return l
}

// cost is what an operation took. byteCount is both directions of the lab's link, until it is idle again.
type cost struct {
	duration  time.Duration
	byteCount int64
}

func (c cost) countRoundTrips() int { return int(c.duration / roundTrip) }

func (l *distantLab) countBytes() int64 {
	time.Sleep(time.Second)
	sentCount, receivedCount := l.lab.CountBytes()
	return sentCount + receivedCount
}

func (l *distantLab) measureCost(operation func()) cost {
	startBytes, startTime := l.countBytes(), time.Now()
	operation()
	return cost{time.Since(startTime), l.countBytes() - startBytes}
}

// readRange opens a range of requestedLength, which may be negative, reads readLength bytes and closes it.
func (l *distantLab) readRange(key string, data []byte, offset, requestedLength, readLength int64) {
	reader, err := l.GetRange(l.Context(), bucket, key, offset, requestedLength)
	require.NoError(l, err)
	defer reader.Close()
	actual := make([]byte, readLength)
	_, err = io.ReadFull(reader, actual)
	require.NoError(l, err)
	require.True(l, bytes.Equal(data[offset:][:readLength], actual), "%d bytes at offset %d of %s", readLength, offset, key)
}

func (l *distantLab) measureRange(key string, data []byte, offset, requestedLength, readLength int64) cost {
	return l.measureCost(func() { l.readRange(key, data, offset, requestedLength, readLength) })
}
