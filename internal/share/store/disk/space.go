package disk

import (
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// The default reserve is 1/defaultReserveDivisor of the disk, and at most maxDefaultReserve bytes.
	defaultReserveDivisor = 20
	maxDefaultReserve     = 1 << 30
	// It grows to hold a catalog voter of voterGrowthFactor times the present size, up to 1/maxReserveDivisor of the disk.
	voterGrowthFactor = 2
	maxReserveDivisor = 4
	// A full disk takes client writes again with 1/resumeDivisor of the reserve free beyond the reserve.
	resumeDivisor = 512
	// allocationOverhead is added to each reservation, for a partial block at each end.
	allocationOverhead = 8 << 10
	// exhaustionDelay is how long a disk counts as full after the file system refused a write. It may lack inodes or
	// quota, which a measurement does not show. It is also how long a refused size keeps it full, unless space is freed.
	exhaustionDelay = 10 * time.Second
)

// Purpose selects how much of the free space a reservation may take.
type Purpose uint8

// The purposes of a reservation.
const (
	// ForShares, from clients or from repair, leaves the whole reserve free.
	ForShares Purpose = iota
	// ForReclamation may borrow half of the reserve, for work that frees more than it takes.
	ForReclamation
)

// Space is the last measurement of a disk. Its sizes are 0 if the file system reports none, and then nothing is refused.
type Space struct {
	FreeBytes, TotalBytes, ReservedBytes int64
	// ReclamationBytes is the part of ReservedBytes that a catalog voter must leave free.
	ReclamationBytes int64
	// IsFull is set from a refused reservation until enough space is free again.
	IsFull bool
}

// spaceAccount subtracts from the last measurement every reservation that it may not include.
type spaceAccount struct {
	mutex sync.Mutex
	Space
	// grantedBytes and releasedBytes sum all reservations so far. measuredBytes is releasedBytes at the start of the last
	// measurement, and measurementNumber its position in the order of starts.
	grantedBytes, releasedBytes, measuredBytes int64
	startedCount, measurementNumber            int64
	// refusedBytes is the size of the last refused reservation, at refusedAt, when refusedFreeBytes were free.
	refusedBytes, refusedFreeBytes int64
	refusedAt                      time.Time
	exhaustedAt                    time.Time
	// voterBytes is the argument of SetVoterBytes.
	voterBytes int64
}

func (l *spaceAccount) getAvailableBytes() int64 {
	return l.FreeBytes - (l.grantedBytes - l.measuredBytes)
}

func (l *spaceAccount) recordExhaustion() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.IsFull, l.exhaustedAt = true, time.Now()
}

// GetSpace returns the last measurement.
func (m *Monitor) GetSpace() Space {
	m.space.mutex.Lock()
	defer m.space.mutex.Unlock()
	return m.space.Space
}

// SetVoterBytes sets the space that a new catalog voter needs. From the next measurement on, the default reserve includes it.
func (m *Monitor) SetVoterBytes(byteCount int64) {
	m.space.mutex.Lock()
	defer m.space.mutex.Unlock()
	m.space.voterBytes = byteCount
}

// ComputeReserve returns the ReservedBytes and ReclamationBytes of a disk. reservedSpace is the configured reserve, or 0 for the default.
func ComputeReserve(reservedSpace, totalBytes, voterBytes int64) (reservedBytes, reclamationBytes int64) {
	if reservedSpace != 0 {
		return reservedSpace, reservedSpace / 2
	}
	baseBytes := min(totalBytes/defaultReserveDivisor, maxDefaultReserve)
	withVoterBytes := baseBytes/2 + voterGrowthFactor*min(voterBytes, totalBytes)
	return max(baseBytes, min(withVoterBytes, totalBytes/maxReserveDivisor)), baseBytes / 2
}

// MeasureSpace reads the free space. If that fails, the previous measurement stands.
func (m *Monitor) MeasureSpace() {
	l := &m.space
	l.mutex.Lock()
	l.startedCount++
	number, releasedBytes := l.startedCount, l.releasedBytes
	l.mutex.Unlock()
	usage, err := m.GetFS().GetDiskUsage(m.options.Directory)

	l.mutex.Lock()
	wasFull := l.IsFull
	if err == nil && number > l.measurementNumber {
		l.measurementNumber, l.measuredBytes = number, releasedBytes
		l.FreeBytes, l.TotalBytes = int64(usage.AvailBytes), int64(usage.TotalBytes)
		l.ReservedBytes, l.ReclamationBytes = ComputeReserve(m.options.ReservedSpace, l.TotalBytes, l.voterBytes)
	}
	threshold := l.ReservedBytes
	if wasFull {
		if time.Since(l.refusedAt) >= exhaustionDelay || l.FreeBytes > l.refusedFreeBytes+l.ReservedBytes/resumeDivisor {
			l.refusedBytes = 0 // Smaller writes may fit.
		}
		threshold += max(l.ReservedBytes/resumeDivisor, l.refusedBytes)
	}
	l.IsFull = l.TotalBytes > 0 && l.FreeBytes < threshold || time.Since(l.exhaustedAt) < exhaustionDelay
	space := l.Space
	l.mutex.Unlock()
	if space.IsFull != wasFull {
		m.logSpace(space)
	}
}

func (m *Monitor) logSpace(space Space) {
	m.options.Logger.Warn("free space crossed the reserve", "is_full", space.IsFull, "free_bytes", space.FreeBytes,
		"reserved_bytes", space.ReservedBytes)
}

// Reservation is space that no other writer gets until Release.
type Reservation struct {
	account   *spaceAccount
	byteCount int64
}

// Release must be called once, after the write has ended. The next measurement then includes whatever it used.
func (r Reservation) Release() {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	r.account.releasedBytes += r.byteCount
}

// Reserve sets aside the space for a write of byteCount bytes, or returns errcode.ErrNoSpace.
func (m *Monitor) Reserve(purpose Purpose, byteCount int64) (Reservation, error) {
	reservation := Reservation{&m.space, byteCount + allocationOverhead}
	if m.space.tryGrant(purpose, reservation.byteCount) {
		return reservation, nil
	}
	// The account counts neither deletions nor the unused part of earlier reservations.
	if m.MeasureSpace(); m.space.tryGrant(purpose, reservation.byteCount) {
		return reservation, nil
	}
	m.space.mutex.Lock()
	wasFull := m.space.IsFull
	m.space.IsFull, m.space.refusedBytes, m.space.refusedAt = true, reservation.byteCount, time.Now()
	m.space.refusedFreeBytes = m.space.FreeBytes
	space := m.space.Space
	m.space.mutex.Unlock()
	if !wasFull {
		m.logSpace(space)
	}
	return Reservation{}, errcode.New(errcode.NoSpace, "the disk is full: %d bytes do not fit in %d free bytes, of which %d are reserved",
		byteCount, space.FreeBytes, space.ReservedBytes)
}

func (l *spaceAccount) tryGrant(purpose Purpose, byteCount int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	minimum := l.ReservedBytes
	if purpose == ForReclamation {
		// Other files may have taken a part of the reserve. Reclamation must work then too.
		minimum = min(l.ReservedBytes, l.FreeBytes) / 2
	}
	if l.TotalBytes > 0 && l.getAvailableBytes()-byteCount < minimum {
		return false
	}
	l.grantedBytes += byteCount
	return true
}
