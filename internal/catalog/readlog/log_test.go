package readlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// testVoter runs a Log against a catalog that counts the commits of each key.
type testVoter struct {
	*Log
	disk *memdisk.Disk
	stop func()

	mutex        sync.Mutex
	hasNoLeader  bool
	commitCounts map[string]int
}

func newTestVoter(t *testing.T) *testVoter {
	v := &testVoter{disk: memdisk.New(), commitCounts: map[string]int{}}
	require.NoError(t, v.disk.CreateDirectory("/data"))
	return v
}

func (v *testVoter) openLog(fs vfs.FS) *Log {
	return Open(Options{FS: fs, Directory: "/data", Logger: slog.New(slog.DiscardHandler), Commit: v.commitRecords, IsMember: func() bool { return true }})
}

func (v *testVoter) startLog(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	v.Log, v.stop = v.openLog(v.disk.GetFS()), func() { cancel(); running.Wait() }
	running.Go(func() { v.Run(ctx) })
	t.Cleanup(v.stop)
}

func (v *testVoter) commitRecords(_ context.Context, records []catalog.AuditRecord, _ []catalog.CallID) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.hasNoLeader {
		return errcode.ErrUnavailable
	}
	for _, record := range records {
		v.commitCounts[record.Key]++
	}
	return nil
}

func (v *testVoter) setLeader(hasLeader bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.hasNoLeader = !hasLeader
}

func (v *testVoter) countCommits(key string) int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.commitCounts[key]
}

func newEntry(key string, isCopy bool) Entry {
	record := catalog.AuditRecord{Time: catalog.NewTimestamp(time.Now()), Caller: "lab", Action: catalog.AuditRead, Key: key, Detail: "version"}
	return Entry{Record: record, CallID: catalog.CallID{1}, IsCopy: isCopy}
}

func TestPowerLossAtAnyTimeKeepsEveryUncommittedEntry(t *testing.T) {
	seedCount := uint64(10)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		synctest.Test(t, func(t *testing.T) {
			v, random := newTestVoter(t), rand.New(rand.NewPCG(seed, 0))
			var added []string
			for range 4 {
				v.disk.SetFault(memdisk.Fault{Operations: memdisk.Syncs, Delay: 10 * time.Millisecond})
				v.startLog(t)
				for range 150 {
					v.setLeader(random.IntN(3) > 0)
					key := fmt.Sprint(len(added), strings.Repeat("k", random.IntN(1000)))
					require.NoError(t, v.Add(t.Context(), newEntry(key, random.IntN(8) == 0)))
					added = append(added, key)
					go func(log *Log) { _ = log.Add(t.Context(), newEntry("concurrent", false)) }(v.Log)
					time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
					synctest.Wait()
					survivors := map[string]bool{}
					for _, entry := range v.openLog(v.disk.CopyCrashedFiles(random.IntN(101), random.Uint64())).pending {
						survivors[entry.Record.Key] = true
					}
					for index, key := range added {
						if !survivors[key] && v.countCommits(key) == 0 {
							t.Fatalf("seed %d has lost entry %d of %d", seed, index, len(added))
						}
					}
				}
				v.setLeader(false)
				v.disk.Crash(random.IntN(101), random.Uint64())
				v.stop()
			}
		})
	}
}

func TestSpoolStaysSmallAndRepeatsNothingAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newTestVoter(t)
		v.startLog(t)
		for range 5000 {
			require.NoError(t, v.Add(t.Context(), newEntry(strings.Repeat("k", 100), false)))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		require.Less(t, v.disk.CountFileBytes(), int64(3*minSwitchOffset))
		require.Empty(t, v.openLog(v.disk.GetFiles()).pending)
	})
}

func TestOnlyAMatchingCommitReplacesAnEntry(t *testing.T) {
	for name, test := range map[string]struct {
		isCopy     bool
		change     func(*Entry)
		isReplaced bool
	}{
		"equal record":            {false, func(*Entry) {}, true},
		"copy of another version": {true, func(e *Entry) { e.Record.Detail = "other" }, true},
		"another version":         {false, func(e *Entry) { e.Record.Detail = "other" }, false},
		"another call":            {true, func(e *Entry) { e.CallID[0]++ }, false},
		"another key":             {true, func(e *Entry) { e.Record.Key = "other" }, false},
		"another caller":          {true, func(e *Entry) { e.Record.Caller = "other" }, false},
		"false time":              {true, func(e *Entry) { e.Record.Time -= catalog.Timestamp(time.Hour) }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			v, committed := newTestVoter(t), newEntry("key", false)
			v.startLog(t)
			require.NoError(t, v.Add(t.Context(), newEntry("key", test.isCopy)))
			test.change(&committed)
			v.ObserveCommit(&committed.Record, committed.CallID)
			time.Sleep(copyDelay + 2*commitDelay)
			assert.Equal(t, test.isReplaced, v.countCommits("key") == 0, name)
		})
	}
}

func TestFailedOrBlockedDiskStopsNoRead(t *testing.T) {
	for _, fault := range []memdisk.Fault{{Err: syscall.ENOSPC}, {IsBlocked: true}} {
		synctest.Test(t, func(t *testing.T) {
			v := newTestVoter(t)
			v.startLog(t)
			v.disk.SetFault(fault)
			defer v.disk.SetFault(memdisk.Fault{})
			require.NoError(t, v.Add(t.Context(), newEntry("key", false)))
			require.Equal(t, fault.IsBlocked, v.countCommits("key") == 1, "a blocked disk waits for the commit")
			time.Sleep(time.Second)
			require.Equal(t, 1, v.countCommits("key"))
		})
	}
}

func TestSpoolOfThePreviousReleaseIsCommittedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, encoded := newTestVoter(t), codec.Marshal([]catalog.AuditRecord{newEntry("key", false).Record})
		header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), crc32.ChecksumIEEE(encoded))
		require.NoError(t, vfsfile.Replace(v.disk.GetFS(), "/data/"+legacyFileName, append(append(header, encoded...), make([]byte, frameHeaderSize)...)))
		for range 2 {
			v.startLog(t)
			time.Sleep(time.Second)
			v.stop()
			require.Equal(t, 1, v.countCommits("key"))
		}
	})
}
