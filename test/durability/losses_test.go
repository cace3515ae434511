package durability

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
)

// extentCommitDelay exceeds the time for which a stream whose input has stalled defers its commit.
const extentCommitDelay = 12 * time.Second

// The promised losses that destroy a segment of the full dimension after the loss of group g01, or of two of its servers.
var (
	lossAfterGroup   = []string{"g03", "g00s03", "g02s04"}
	lossAfterServers = []string{"g03", "g01s05", "g01s06"}
)

// firstLoss happens during the writes.
type firstLoss struct {
	name         string
	apply        func(*fixture)
	promisedLoss []string
	// keepsWriteRule means that no write may be refused.
	keepsWriteRule bool
}

var firstLosses = []firstLoss{
	{name: "one server of each group", promisedLoss: lossAfterServers, keepsWriteRule: true, apply: func(f *fixture) {
		f.Wipe("g00s09", "g01s09", "g02s09", "g03s09", "g04s09")
	}},
	{name: "group", promisedLoss: lossAfterGroup, apply: func(f *fixture) { f.Wipe("g01") }},
	{name: "silent group", promisedLoss: lossAfterGroup, apply: func(f *fixture) { f.Partition("g01") }},
	{name: "two empty disks", promisedLoss: lossAfterServers, apply: func(f *fixture) {
		f.Wipe("g01s03", "g01s04")
		f.Start("g01s03", "g01s04")
	}},
	{name: "two revoked servers", promisedLoss: lossAfterServers, apply: func(f *fixture) {
		for _, server := range f.ResolveTargets("g01s03", "g01s04") {
			signed := f.Identity.RevokePeer(f.Identity.NewServerCredentials(server).GetSelf())
			require.NoError(f.t, f.Session.Catalog.ApplyConfig(f.t.Context(), signed))
		}
	}},
}

func TestAcknowledgedWritesSurviveThePromisedLoss(t *testing.T) {
	t.Parallel()
	for _, loss := range firstLosses {
		t.Run(loss.name, func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, clustertest.Options{}, func(f *fixture) {
				writes := f.runWrites(writeKinds, func() { loss.apply(f) })
				for index, w := range writes {
					if loss.keepsWriteRule || writeKinds[index].canStoreAgain {
						assert.NoError(f.t, w.err, w.key)
					}
				}
				f.checkAcknowledgedWrites(writes, loss.promisedLoss)
			})
		})
	}
}

// Before catalog format 6, the leader can only defer a write, and nothing confirms the version of a sync or a repeated completion.
func TestWritesBeforeTheEndOfTheUpgradeSurviveThePromisedLoss(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{ConfigureCluster: clustertest.UsePreviousFormat}, func(f *fixture) {
		kinds := selectWriteKinds("stream", "parts", "copy", "replacing-move", "repeated-put")
		f.checkAcknowledgedWrites(f.runWrites(kinds, func() { f.Wipe("g01") }), lossAfterGroup)
	})
}

func TestWritesThatCannotStoreAgainWaitForRepair(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{}, func(f *fixture) {
		kinds := selectWriteKinds("write-only-stream", "parts", "repeated-completion", "repeated-put", "unchanged-sync")
		var resumption sync.WaitGroup
		defer resumption.Wait()
		writes := f.runWrites(kinds, func() {
			f.Wipe("g01s03", "g01s04")
			f.Start("g01s03", "g01s04")
			resumption.Go(func() {
				time.Sleep(clientTimeout / 4)
				f.setRepairPaused(false)
			})
		})
		f.setRepairPaused(true)
		for _, w := range writes {
			assert.NoError(f.t, w.err, w.key)
		}
		f.checkAcknowledgedWrites(writes, lossAfterServers)
	})
}

func TestRefusedCompletionKeepsItsParts(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{}, func(f *fixture) {
		w := f.newWrite(writeKind{name: "parts"})
		upload, parts, err := w.uploadParts(func() {})
		require.NoError(f.t, err)
		f.Kill("g01s03", "g01s04")
		_, err = w.client.CompleteUpload(f.t.Context(), upload, parts, coset.CompleteOptions{})
		require.ErrorIs(f.t, err, coset.ErrUnavailable)
		require.ErrorContains(f.t, err, "shares were lost since they were written")
		f.Start("g01s03", "g01s04")
		_, err = w.client.CompleteUpload(f.t.Context(), upload, parts, coset.CompleteOptions{})
		require.NoError(f.t, err)
		clienttest.RequireData(f.t, f.reader, w.key, w.data)
	})
}

func TestMoveToAFreeKeyNeedsNoRepair(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{}, func(f *fixture) {
		clienttest.PutData(f.t, f.reader, "source", []byte("reads"))
		f.Kill("g01s03", "g01s04")
		source, err := f.reader.OpenObject(f.t.Context(), bucket, "source")
		require.NoError(f.t, err)
		defer source.Close()
		_, err = f.reader.Copy(f.t.Context(), source, bucket, "destination", coset.CopyOptions{Move: true, ShareOnly: true})
		require.NoError(f.t, err)
		clienttest.RequireData(f.t, f.reader, "destination", []byte("reads"))
	})
}

// Two slow disks hold a small put between the acknowledgements of g01 and its commit.
func TestSmallPutDoesNotCountServersThatWereLostBeforeItsCommit(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{}, func(f *fixture) {
		kind := writeKind{name: "small", run: func(w *write) error {
			w.data = w.data[:smallSize]
			_, err := f.reader.Put(f.t.Context(), w.bucket, w.key, bytes.NewReader(w.data), coset.PutOptions{})
			return err
		}}
		f.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, PathContains: "/shares", IsBlocked: true}, "g02s08", "g02s09")
		w := f.newWrite(kind)
		var running sync.WaitGroup
		running.Go(func() { w.err = kind.run(w) })
		time.Sleep(500 * time.Millisecond)
		f.Wipe("g01")
		f.SetDiskFault(memdisk.Fault{}, "g02s08", "g02s09")
		running.Wait()
		require.NoError(f.t, w.err)
		f.checkAcknowledgedWrites([]*write{w}, lossAfterGroup)
	})
}

// The voters' slow disks keep some of the puts between their proposal and their reply until the group is lost.
func TestPutsAtTheirCommitSurviveTheLossOfAGroup(t *testing.T) {
	t.Parallel()
	runWithFixture(t, clustertest.Options{}, func(f *fixture) {
		client := f.openClient("genomes:read+write")
		clienttest.PutData(f.t, client, "connect", nil)
		f.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, PathContains: "/catalog", Delay: 200 * time.Millisecond}, clustertest.AllServers)
		var writes []*write
		var running sync.WaitGroup
		for index := range 4 {
			w := &write{fixture: f, bucket: bucket, key: fmt.Sprint("key", index), data: []byte(fmt.Sprint("reads", index))}
			writes = append(writes, w)
			options := coset.PutOptions{}
			if index%2 == 1 {
				options.Tags = coset.Tags{"patient": "17"}
			}
			running.Go(func() { _, w.err = client.Put(f.t.Context(), bucket, w.key, bytes.NewReader(w.data), options) })
		}
		time.Sleep(100 * time.Millisecond)
		f.Wipe("g01")
		f.SetDiskFault(memdisk.Fault{}, clustertest.AllServers)
		running.Wait()
		for _, w := range writes {
			require.NoError(f.t, w.err, w.key)
		}
		require.Positive(f.t, client.GetStatistics().FetchedBytes, "no put has read its version back")
		f.checkAcknowledgedWrites(writes, lossAfterGroup)
	})
}

func selectWriteKinds(names ...string) (kinds []writeKind) {
	for _, name := range names {
		for _, kind := range writeKinds {
			if kind.name == name {
				kinds = append(kinds, kind)
			}
		}
	}
	return kinds
}

func (f *fixture) newWrite(kind writeKind) *write {
	w := &write{fixture: f, bucket: bucket, key: kind.name}
	if kind.isWriteOnce {
		w.bucket = writeOnceBucket
	}
	if kind.prepare == nil {
		// A paused stream holds a part of its client's memory.
		w.client = f.openClient(kind.grants)
		w.data = clienttest.GenerateData(w.key, largeSize)
		return w
	}
	if f.sharedClients[kind.grants] == nil {
		f.sharedClients[kind.grants] = f.openClient(kind.grants)
	}
	w.client = f.sharedClients[kind.grants]
	w.data = clienttest.GenerateData(w.key, 2*smallSize)
	return w
}

// runWrites runs one write of each kind, all at once, and calls applyLoss when each has stored a part of its work.
func (f *fixture) runWrites(kinds []writeKind, applyLoss func()) (writes []*write) {
	lossApplied := make(chan struct{})
	var runs []func() error
	for _, kind := range kinds {
		w := f.newWrite(kind)
		w.waitForLoss = func() { <-lossApplied }
		writes = append(writes, w)
		if kind.prepare != nil {
			runs = append(runs, kind.prepare(w))
		} else {
			runs = append(runs, func() error { return kind.run(w) })
		}
	}
	var running sync.WaitGroup
	for index, w := range writes {
		running.Go(func() { w.err = runs[index]() })
	}
	time.Sleep(extentCommitDelay)
	applyLoss()
	close(lossApplied)
	running.Wait()
	return writes
}

// checkAcknowledgedWrites applies promisedLoss, and requires that each write is readable or was refused with a retryable error.
func (f *fixture) checkAcknowledgedWrites(writes []*write, promisedLoss []string) {
	f.Wipe(promisedLoss...)
	var reads sync.WaitGroup
	for _, w := range writes {
		if w.err != nil {
			assert.True(f.t, errors.Is(w.err, coset.ErrUnavailable) || errors.Is(w.err, coset.ErrOutcomeUnknown), "%s: %v", w.key, w.err)
			continue
		}
		reads.Go(func() {
			actual, err := f.readObject(w.bucket, w.key)
			if assert.NoError(f.t, err, "%s was acknowledged", w.key) {
				assert.True(f.t, bytes.Equal(w.data, actual), "the contents of %s differ", w.key)
			}
		})
	}
	reads.Wait()
}

func (f *fixture) readObject(bucket, key string) ([]byte, error) {
	reader, err := f.reader.Get(f.t.Context(), bucket, key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}
