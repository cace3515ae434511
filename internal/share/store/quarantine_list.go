package store

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
)

// quarantineNameFormat holds all that a listing needs, so that Open reads no quarantined file and no damage to one hides it
// from an erasure: segment ID, upload epoch, length, reason, whether it was unverified, uptime in seconds, file number.
const quarantineNameFormat = "quarantine-%x-%d-%d-%d-%t-%d-%016x"

// QuarantineReason is why a share was quarantined. The values are part of the disk format.
type QuarantineReason uint8

// The reasons for a quarantine.
const (
	// Unknown means that the catalog does not know the segment.
	Unknown QuarantineReason = iota
	// Replaced means that another share of the segment superseded this one.
	Replaced
	// Reported means that DropCorrupt was called for it.
	Reported
)

// QuarantinedShare describes a share that is kept, but neither served nor claimed. A segment may have several.
type QuarantinedShare struct {
	ID          segment.ID
	UploadEpoch uint64
	Length      int64
	Reason      QuarantineReason
	// Age is the server's uptime since the quarantine, summed over restarts. A crash loses up to a minute of it.
	Age time.Duration
	// WasUnverified means that the stored share had an UnverifiedSince.
	WasUnverified bool

	uptimeSeconds int64
	fileNumber    uint64
}

func (q *QuarantinedShare) getFileName() string {
	return fmt.Sprintf(quarantineNameFormat, q.ID[:], q.UploadEpoch, q.Length, q.Reason, q.WasUnverified, q.uptimeSeconds, q.fileNumber)
}

// GetQuarantinePath returns the path of the file that begins with the bytes of share.
func (s *Store) GetQuarantinePath(share *QuarantinedShare) string {
	return s.getFilePath(fileKey{name: share.getFileName()})
}

func parseQuarantineName(name string) (share QuarantinedShare, isValid bool) {
	var id []byte
	isValid = scanName(name, quarantineNameFormat, &id, &share.UploadEpoch, &share.Length, &share.Reason, &share.WasUnverified,
		&share.uptimeSeconds, &share.fileNumber)
	copy(share.ID[:], id)
	return share, isValid && share.getFileName() == name
}

// quarantineList is the state of the quarantine in memory. Its shares change under maintenanceMutex.
type quarantineList struct {
	mutex                 sync.Mutex
	shares                map[segment.ID][]QuarantinedShare
	shareCount, byteCount int64
	// startTime is the time at which the uptime would have been 0 without any downtime.
	startTime time.Time
}

// newQuarantineList lowers no age below 0 if savedUptime is old or lost.
func newQuarantineList(shares []QuarantinedShare, savedUptime time.Duration) *quarantineList {
	list := &quarantineList{shares: map[segment.ID][]QuarantinedShare{}}
	for _, share := range shares {
		list.addShare(share)
		savedUptime = max(savedUptime, time.Duration(share.uptimeSeconds)*time.Second)
	}
	list.startTime = time.Now().Add(-savedUptime)
	return list
}

func (l *quarantineList) getUptime() time.Duration { return time.Since(l.startTime) }

func (l *quarantineList) getCounts() (shareCount, byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.shareCount, l.byteCount
}

func (l *quarantineList) addShare(share QuarantinedShare) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.shares[share.ID] = append(l.shares[share.ID], share)
	l.shareCount++
	l.byteCount += share.Length
}

// hasShare reports whether id has a copy with fileNumber, or any copy if that is 0.
func (l *quarantineList) hasShare(id segment.ID, fileNumber uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.shares[id], func(share QuarantinedShare) bool { return fileNumber == 0 || share.fileNumber == fileNumber })
}

// removeShares removes and returns all copies of ids, and the copies of released.
func (l *quarantineList) removeShares(ids []segment.ID, released []QuarantinedShare) (removed []QuarantinedShare) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range ids {
		removed = append(removed, l.shares[id]...)
		delete(l.shares, id)
	}
	for _, share := range released {
		copies := l.shares[share.ID]
		if position := slices.IndexFunc(copies, func(other QuarantinedShare) bool { return other.fileNumber == share.fileNumber }); position >= 0 {
			removed = append(removed, copies[position])
			if l.shares[share.ID] = slices.Delete(copies, position, position+1); len(copies) == 1 {
				delete(l.shares, share.ID)
			}
		}
	}
	for _, share := range removed {
		l.shareCount--
		l.byteCount -= share.Length
	}
	return removed
}

func (l *quarantineList) listShares() (shares []QuarantinedShare) {
	uptime := l.getUptime()
	l.mutex.Lock()
	for _, copies := range l.shares {
		for _, share := range copies {
			share.Age = max(0, uptime-time.Duration(share.uptimeSeconds)*time.Second)
			shares = append(shares, share)
		}
	}
	l.mutex.Unlock()
	slices.SortFunc(shares, func(a, b QuarantinedShare) int {
		return cmp.Or(cmp.Compare(a.uptimeSeconds, b.uptimeSeconds), cmp.Compare(a.fileNumber, b.fileNumber))
	})
	return shares
}
