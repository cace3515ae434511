// Package quarantine names and lists the shares that a store keeps, but neither serves nor claims. It does no I/O.
package quarantine

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
)

// nameFormat holds all that a listing needs, so that Open reads no quarantined file and no damage to one hides it
// from an erasure: segment ID, upload epoch, length, reason, whether it was unverified, uptime in seconds, file number.
const nameFormat = "quarantine-%x-%d-%d-%d-%t-%d-%016x"

// Reason is why a share was quarantined. The values are part of the disk format.
type Reason uint8

// The reasons for a quarantine.
const (
	// Unknown means that the catalog does not know the segment.
	Unknown Reason = iota
	// Replaced means that another share of the segment superseded this one.
	Replaced
	// Reported means that the store's DropCorrupt was called for it.
	Reported
)

// Share describes a share that is kept, but neither served nor claimed. A segment may have several.
type Share struct {
	ID          segment.ID
	UploadEpoch uint64
	Length      int64
	Reason      Reason
	// Age is the server's uptime since the quarantine, summed over restarts. A crash loses up to a minute of it.
	Age time.Duration
	// WasUnverified means that the stored share had an UnverifiedSince.
	WasUnverified bool

	// UptimeSeconds is the result of List.GetUptime at the quarantine.
	UptimeSeconds int64
	FileNumber    uint64
}

// GetFileName returns the name of the share's file.
func (q *Share) GetFileName() string {
	return fmt.Sprintf(nameFormat, q.ID[:], q.UploadEpoch, q.Length, q.Reason, q.WasUnverified, q.UptimeSeconds, q.FileNumber)
}

// ParseName is the inverse of GetFileName.
func ParseName(name string) (share Share, isValid bool) {
	var id []byte
	_, err := fmt.Sscanf(name, nameFormat, &id, &share.UploadEpoch, &share.Length, &share.Reason, &share.WasUnverified,
		&share.UptimeSeconds, &share.FileNumber)
	copy(share.ID[:], id)
	return share, err == nil && share.GetFileName() == name
}

// List is the state of the quarantine in memory. Its shares change under the store's maintenanceMutex.
type List struct {
	mutex                 sync.Mutex
	shares                map[segment.ID][]Share
	shareCount, byteCount int64
	// startTime is the time at which the uptime would have been 0 without any downtime.
	startTime time.Time
}

// NewList lowers no age below 0 if savedUptime is old or lost.
func NewList(shares []Share, savedUptime time.Duration) *List {
	list := &List{shares: map[segment.ID][]Share{}}
	for _, share := range shares {
		list.AddShare(share)
		savedUptime = max(savedUptime, time.Duration(share.UptimeSeconds)*time.Second)
	}
	list.startTime = time.Now().Add(-savedUptime)
	return list
}

// GetUptime returns the clock of the quarantine, which stops while the server is down.
func (l *List) GetUptime() time.Duration { return time.Since(l.startTime) }

// GetCounts returns the number and the total length of the shares.
func (l *List) GetCounts() (shareCount, byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.shareCount, l.byteCount
}

// AddShare adds a copy of a segment.
func (l *List) AddShare(share Share) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.shares[share.ID] = append(l.shares[share.ID], share)
	l.shareCount++
	l.byteCount += share.Length
}

// HasShare reports whether id has a copy with fileNumber, or any copy if that is 0.
func (l *List) HasShare(id segment.ID, fileNumber uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.shares[id], func(share Share) bool { return fileNumber == 0 || share.FileNumber == fileNumber })
}

// RemoveShares removes and returns all copies of ids, and the copies of released.
func (l *List) RemoveShares(ids []segment.ID, released []Share) (removed []Share) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range ids {
		removed = append(removed, l.shares[id]...)
		delete(l.shares, id)
	}
	for _, share := range released {
		copies := l.shares[share.ID]
		if position := slices.IndexFunc(copies, func(other Share) bool { return other.FileNumber == share.FileNumber }); position >= 0 {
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

// ListShares returns the shares with their Age, oldest first.
func (l *List) ListShares() (shares []Share) {
	uptime := l.GetUptime()
	l.mutex.Lock()
	for _, copies := range l.shares {
		for _, share := range copies {
			share.Age = max(0, uptime-time.Duration(share.UptimeSeconds)*time.Second)
			shares = append(shares, share)
		}
	}
	l.mutex.Unlock()
	slices.SortFunc(shares, func(a, b Share) int {
		return cmp.Or(cmp.Compare(a.UptimeSeconds, b.UptimeSeconds), cmp.Compare(a.FileNumber, b.FileNumber))
	})
	return shares
}
