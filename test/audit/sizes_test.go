package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/topology"
)

var hasRealSizes = flag.Bool("real-sizes", false, "use the file and job sizes of the full audit")

// selectSize returns the size for the form of the audit that is running.
func selectSize(short, full int) int {
	if *isFull || *hasRealSizes {
		return full
	}
	return short
}

func (b *testbed) drawBases(length int) []byte {
	data := b.drawBytes(length)
	for index, value := range data {
		data[index] = bases[value%4]
	}
	return data
}

// interruptingReader calls interrupt once, in the first read that goes past offset, and fails with its error. The
// read of one byte, with which a put checks the size before it starts, does not count.
type interruptingReader struct {
	contents  []byte
	offset    int64
	interrupt func() error
}

func (r interruptingReader) ReadAt(data []byte, offset int64) (int, error) {
	if len(data) > 1 && offset+int64(len(data)) > r.offset {
		if err := r.interrupt(); err != nil {
			return 0, err
		}
	}
	return bytes.NewReader(r.contents).ReadAt(data, offset)
}

// newInput returns a reader of contents that calls interrupt after three quarters of them.
func newInput(contents []byte, isSeekable bool, interrupt func() error) io.Reader {
	size := int64(len(contents))
	input := io.NewSectionReader(interruptingReader{contents, size / 4 * 3, sync.OnceValue(interrupt)}, 0, size)
	if isSeekable {
		return input
	}
	return struct{ io.Reader }{input}
}

// failingSource fails once isFailing is set.
type failingSource struct {
	entropy.Source
	isFailing *atomic.Bool
}

var errEntropyFailure = errors.New("the entropy device is unplugged")

func (s failingSource) Fill(p []byte) error {
	if s.isFailing.Load() {
		return errEntropyFailure
	}
	return s.Source.Fill(p)
}

// TestRealSizes audits files of many batches, writes that fail or are retried, and the scheduler's repair of such files.
func TestRealSizes(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts 90 servers")
	}
	b := startCluster(t, 6)
	contents := b.drawBases(selectSize(6_000_001, 50_000_001))
	// The stream is an extent of several pieces in both forms. The seekable file is one segment in the short form.
	b.memoryLimit = int64(selectSize(8<<20, coset.DefaultMemoryLimit))
	for name, isSeekable := range map[string]bool{"seekable": true, "streamed": false} {
		putContents := func(ctx context.Context, client *coset.Client, interrupt func() error) error {
			_, err := client.Put(ctx, clustertest.Bucket, "large", newInput(contents, isSeekable, interrupt), coset.PutOptions{})
			return b.recordError(err)
		}
		b.runSubtest(name+" writes that succeed or fail", func() {
			b.auditWrites(func(client *coset.Client, isEntropyFailing *atomic.Bool) {
				require.NoError(b, putContents(b.Context(), client, func() error { return nil }))
				b.requireContents(client, "large", contents)
				// A leak can also change these errors, and must still be reported.
				assert.ErrorIs(b, putContents(b.Context(), client, func() error { return iotest.ErrTimeout }), iotest.ErrTimeout)
				ctx, cancel := context.WithCancel(b.Context())
				defer cancel()
				assert.ErrorIs(b, putContents(ctx, client, func() error { cancel(); return nil }), context.Canceled)
				assert.ErrorIs(b, putContents(b.Context(), client, func() error { isEntropyFailing.Store(true); return nil }), errEntropyFailure)
				for _, size := range []int{100, 22_000, 300_000} {
					b.requireContents(client, "small0", nil)
					_, err := client.Put(b.Context(), clustertest.Bucket, "failing", bytes.NewReader(contents[:size]), coset.PutOptions{})
					assert.ErrorIs(b, b.recordError(err), errEntropyFailure)
				}
			})
		})
		b.runSubtest(name+" write that is retried", func() {
			var stopped topology.GroupID
			c := b.auditWrites(func(client *coset.Client, _ *atomic.Bool) {
				require.NoError(b, putContents(b.Context(), client, func() error {
					stopped = b.waitForLargeWrite()
					b.cluster.Stop(stopped.String())
					return nil
				}))
				b.requireContents(client, "large", contents)
			})
			require.Greater(b, len(c.segments), batchSegmentCount+1, "the write was not retried")
			b.cluster.Start(stopped.String())
		})
	}
	b.runSubtest("repairs", func() { b.auditLargeRepairs(contents) })
}

// waitForLargeWrite returns the group of zone 0 to which a client has most recently sent a part of a large share.
func (b *testbed) waitForLargeWrite() (group topology.GroupID) {
	b.waitUntilEachServer("is in a cluster that receives a large write", func(topology.ServerID) bool {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		for _, m := range slices.Backward(b.current.messages) {
			if m.isWrite() && len(m.body) > 1000 && b.config.FindGroup(m.receiver.Group).Zone == 0 {
				group = m.receiver.Group
				return true
			}
		}
		return false
	})
	return group
}

// auditWrites records operations, and checks every attempt that they make, complete or not.
func (b *testbed) auditWrites(operations func(client *coset.Client, isEntropyFailing *atomic.Bool)) *campaign {
	b.takeRecording()
	source := failingSource{entropy.New(nil), new(atomic.Bool)}
	b.runClient(source, func(client *coset.Client) {
		// These give the key's stripes enough columns.
		for index := range batchSegmentCount {
			b.putFile(client, fmt.Sprint("small", index), nil, nil)
		}
		operations(client, source.isFailing)
	})
	recorded := b.takeRecording()
	require.NoError(b, cmp.Or(recorded.findPlaintext(), recorded.findStraySymbols(), recorded.findRepeatedSymbols(nil)))
	segments, err := collectSegments(b.config, b.allSegments, recorded.messages)
	require.NoError(b, err)
	code, err := b.config.GetCode(b.config.Dimension)
	require.NoError(b, err)
	c := b.newWriteCampaign(code, segments, recorded.draws[clientID])
	c.batch = segments[:1]
	c.addAdversaries(c.listChosenAdversaries()...)
	for name, leakedRank := range c.measureLeakage() {
		require.Zero(b, leakedRank, name)
	}
	b.requireOwnSharesInReads(segments, recorded.messages)
	return c
}

// auditLargeRepairs scans the scheduler's local and global repair of a large file. TestLargestJobs has the exact analysis.
func (b *testbed) auditLargeRepairs(contents []byte) {
	b.setRepairPaused(false)
	b.cluster.WaitUntilHealthy()
	owners := indexShareSymbols(shareOwners{}, slices.Collect(maps.Values(b.allSegments)))
	for _, servers := range [][]topology.ServerID{{{Group: 1}}, {{Group: 2, Slot: 3}, {Group: 2, Slot: 4}}} {
		b.takeRecording()
		b.wipeServers(servers...)
		b.cluster.WaitUntilHealthy()
		recorded := b.takeRecording()
		require.True(b, slices.ContainsFunc(recorded.messages, func(m message) bool { return m.isRepair() && len(m.body) >= minPadBodySize }))
		require.NoError(b, cmp.Or(recorded.findPlaintext(), recorded.findStraySymbols(), recorded.findRepeatedSymbols(owners), recorded.findPadsOnDisks()))
	}
	b.runClient(entropy.New(nil), func(client *coset.Client) { b.requireContents(client, "large", contents) })
}
