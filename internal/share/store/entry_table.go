package store

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/index"
	"github.com/tinmoor/coset/internal/share/store/readcache"
)

const (
	// maxCachedEntryCount is the size of entryTable.entries above which entries of sealed logs are evicted.
	maxCachedEntryCount = 1 << 18
	// maxNewIDCount bounds entryTable.newIDs if nobody takes them.
	maxNewIDCount = 1 << 18
)

// entryTable is what the store knows in memory of its logs and their records. It does no I/O.
type entryTable struct {
	// entryMutex guards the next fields, and the mutable fields of each log.
	entryMutex sync.RWMutex
	// entries holds all entries of the unsealed logs, and caches some of the index on disk.
	entries map[segment.ID]entry
	// retired holds the IDs whose entries in that index are void but not deleted yet. indexVersion counts their deletions.
	retired      map[segment.ID]struct{}
	indexVersion uint64
	logs         map[uint64]*logFile
	totals       index.Counts
	// newIDs holds the shares stored since the last TakeNewIDs.
	newIDs []segment.ID
	// addedExtentIDs holds the extents that were indexed in memory since the last TakeAddedExtentIDs.
	addedExtentIDs []segment.ID

	// unrecordedLog is the log of the entries without a record. It has no file, and is not in logs.
	unrecordedLog *logFile
	// unrecordedCount gives each of those entries a position of its own.
	unrecordedCount uint32
	// closedExtents holds the time of the closing of each extent that may still need its record.
	closedExtents map[segment.ID]time.Time
}

// countEntry adds entry to the counts, or with a sign of -1 subtracts it. The caller holds entryMutex.
func (t *entryTable) countEntry(entry *entry, sign int64) {
	counts := index.Counts{ShareCount: sign, ShareBytes: sign * entry.shareLength, RecordBytes: sign * int64(entry.recordLength)}
	if entry.unverifiedSince != 0 {
		counts.UnverifiedCount = sign
	}
	t.totals.Add(counts)
	entry.log.counts.Add(counts)
}

// addRecord indexes a record in memory. The caller holds entryMutex, and must retire an earlier record of the share.
func (t *entryTable) addRecord(added *record) {
	t.entries[added.id] = added.entry
	t.countEntry(&added.entry, +1)
	t.addExtentID(added)
	if log := added.entry.log; !log.isSealed {
		log.ids = append(log.ids, added.id)
	}
}

func (t *entryTable) replaceEntry(previous *entry, current *record) {
	t.entryMutex.Lock()
	defer t.entryMutex.Unlock()
	t.countEntry(previous, -1)
	t.countEntry(&current.entry, +1)
	t.entries[current.id] = current.entry
	t.indexVersion++
}

// addUnrecorded indexes the share of an open extent after its first sync.
func (t *entryTable) addUnrecorded(added record) {
	t.entryMutex.Lock()
	defer t.entryMutex.Unlock()
	t.unrecordedCount++
	added.entry.log, added.entry.recordOffset = t.unrecordedLog, t.unrecordedCount
	t.entries[added.id] = added.entry
	t.countEntry(&added.entry, +1)
	t.addExtentID(&added)
}

// addExtentID needs entryMutex.
func (t *entryTable) addExtentID(added *record) {
	if added.entry.isExtent() && len(t.addedExtentIDs) < readcache.MaxKeyBlockCount {
		t.addedExtentIDs = append(t.addedExtentIDs, added.id)
	}
}

// TakeAddedExtentIDs returns the extents that were stored, or that Open found outside the index on disk, since the last call.
func (t *entryTable) TakeAddedExtentIDs() []segment.ID {
	t.entryMutex.Lock()
	defer t.entryMutex.Unlock()
	ids := t.addedExtentIDs
	t.addedExtentIDs = nil
	return ids
}

// growUnrecorded raises the length of an open extent's share, and returns false if that has been erased.
func (t *entryTable) growUnrecorded(id segment.ID, fileNumber uint64, shareLength int64) bool {
	t.entryMutex.Lock()
	defer t.entryMutex.Unlock()
	grown := t.entries[id]
	if grown.log != t.unrecordedLog || grown.fileNumber != fileNumber {
		return false
	}
	t.countEntry(&grown, -1)
	grown.shareLength = shareLength
	t.countEntry(&grown, +1)
	t.entries[id] = grown
	return true
}

// removeEntries returns, by log, those of records that the index on disk has.
func (t *entryTable) removeEntries(records []record) map[*logFile][]record {
	sealed := map[*logFile][]record{}
	t.entryMutex.Lock()
	defer t.entryMutex.Unlock()
	for _, removed := range records {
		if current := t.entries[removed.id]; current.log == t.unrecordedLog && current.fileNumber == removed.entry.fileNumber {
			removed.entry = current // The share may have grown.
		}
		t.countEntry(&removed.entry, -1)
		// A copy or a replacement may have taken the entry.
		if t.entries[removed.id] == removed.entry {
			delete(t.entries, removed.id)
		}
		if log := removed.entry.log; log.isSealed {
			sealed[log], t.retired[removed.id] = append(sealed[log], removed), struct{}{}
			t.indexVersion++
		}
	}
	return sealed
}

func (t *entryTable) findCachedEntry(id segment.ID) (entry, bool) {
	t.entryMutex.RLock()
	defer t.entryMutex.RUnlock()
	entry, found := t.entries[id]
	return entry, found
}

// acceptLookup caches an entry that was read from the index at version, unless it has no log, which means that there was
// none. It returns false if the result may be outdated.
func (t *entryTable) acceptLookup(id segment.ID, read entry, version uint64) bool {
	t.entryMutex.Lock()
	defer t.entryMutex.Unlock()
	if _, exists := t.entries[id]; exists || t.indexVersion != version {
		return false
	}
	if read.log != nil {
		t.evictEntries(2)
		t.entries[id] = read
	}
	return true
}

// evictEntries examines up to count random entries while there are too many. The caller holds entryMutex.
func (t *entryTable) evictEntries(count int) {
	if len(t.entries) <= maxCachedEntryCount {
		return
	}
	for id, cached := range t.entries {
		if cached.log.isSealed {
			delete(t.entries, id)
		}
		if count--; count == 0 || len(t.entries) <= maxCachedEntryCount {
			return
		}
	}
}

func (t *entryTable) isRetired(id segment.ID) bool {
	t.entryMutex.RLock()
	defer t.entryMutex.RUnlock()
	_, isRetired := t.retired[id]
	return isRetired
}

func (t *entryTable) markNew(id segment.ID) {
	t.entryMutex.Lock()
	defer t.entryMutex.Unlock()
	t.addNewID(id)
}

// addNewID needs entryMutex.
func (t *entryTable) addNewID(id segment.ID) {
	if len(t.newIDs) < maxNewIDCount {
		t.newIDs = append(t.newIDs, id)
	}
}

// TakeNewIDs returns the shares that were stored, indexed again, or renewed by their writer since the last call.
func (t *entryTable) TakeNewIDs() []segment.ID {
	t.entryMutex.Lock()
	defer t.entryMutex.Unlock()
	ids := t.newIDs
	t.newIDs = nil
	return ids
}

func (t *entryTable) findLog(number uint64) *logFile {
	t.entryMutex.RLock()
	defer t.entryMutex.RUnlock()
	return t.logs[number]
}

func (t *entryTable) findSealedLog(number uint64) *logFile {
	t.entryMutex.RLock()
	defer t.entryMutex.RUnlock()
	if log := t.logs[number]; log != nil && log.isSealed {
		return log
	}
	return nil
}

// selectLogs returns the logs that isSelected accepts, in ascending order. isSelected runs under entryMutex.
func (t *entryTable) selectLogs(isSelected func(*logFile) bool) (selected []*logFile) {
	t.entryMutex.RLock()
	for _, log := range t.logs {
		if isSelected(log) {
			selected = append(selected, log)
		}
	}
	t.entryMutex.RUnlock()
	slices.SortFunc(selected, func(a, b *logFile) int { return cmp.Compare(a.number, b.number) })
	return selected
}

func (t *entryTable) requestRewrite(log *logFile, unerased ...byterange.Range) {
	t.entryMutex.Lock()
	defer t.entryMutex.Unlock()
	log.needsRewrite, log.areGapsZeroed = true, false
	for _, added := range unerased {
		if added.Start < added.End {
			log.unerased = byterange.Add(log.unerased, added)
		}
	}
}

// forgetLog removes log and its counts.
func (t *entryTable) forgetLog(log *logFile) {
	t.entryMutex.Lock()
	defer t.entryMutex.Unlock()
	delete(t.logs, log.number)
	counts := log.counts
	t.totals.Add(index.Counts{
		ShareCount: -counts.ShareCount, ShareBytes: -counts.ShareBytes, RecordBytes: -counts.RecordBytes, UnverifiedCount: -counts.UnverifiedCount,
	})
}
