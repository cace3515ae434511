// Package ordering is the leader's check that no mutation follows one that began after its sender had given up.
//
// The leader numbers events with a sequence. The position of a mutation is a sequence that was issued after it had first
// reached the leader, and its catalog.Ticket is one at which its sender was still waiting. If a sender gives up before another
// mutation begins, all its tickets are below that mutation's position. The leader therefore refuses an attempt whose ticket
// is below the position of a conflicting mutation that it has proposed, or is of another leadership.
//
// A sender that still waits repeats the attempt with the ticket in the refusal. Conflicting mutations wait for it meanwhile,
// so that a distant sender is not refused again and again. Only that wait depends on a clock.
package ordering

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

const (
	// reservationTimeout is how long conflicting mutations wait for the repetition of a refused attempt.
	reservationTimeout = time.Second
	// extendedReservationTimeout replaces reservationTimeout for a sender whose repetition has been refused too.
	extendedReservationTimeout = 4 * time.Second
)

// Table orders the mutations of one server's leaderships. The zero value is ready for use.
type Table struct {
	mutex        sync.Mutex
	leadershipID uint64
	sequence     uint64
	marks        markTable
	// reservations is keyed by position. reservationsByAccess indexes the same values.
	reservations         map[uint64]*reservation
	reservationsByAccess map[access]map[*reservation]struct{}
}

// reservation keeps the position of a refused attempt until its repetition has been checked, or timer expires.
type reservation struct {
	position uint64
	accesses []access
	timer    *time.Timer
	released chan struct{}
}

// Attempt is one received request for a mutation.
type Attempt struct {
	table       *Table
	ticket      catalog.Ticket
	accesses    []access
	reservation *reservation // nil unless ticket has one that has not expired
	// NextTicket belongs in the reply. It is set by Admit, unless the mutation conflicts with no other.
	NextTicket catalog.Ticket
}

// GetTicket returns a ticket that follows every mutation that has been admitted so far, and precedes all that arrive later.
func (t *Table) GetTicket() catalog.Ticket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return catalog.Ticket{LeadershipID: t.leadershipID, Sequence: t.sequence}
}

// StartAttempt takes a mutation that has passed validation and authorization. The caller must call Close.
func (t *Table) StartAttempt(mutation *catalog.Mutation) *Attempt {
	a := &Attempt{table: t, ticket: mutation.Ticket, accesses: listAccesses(mutation)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if reserved := t.reservations[a.ticket.Sequence]; a.ticket.IsReserved && a.ticket.LeadershipID == t.leadershipID && reserved != nil && reserved.timer.Stop() {
		a.reservation = reserved
	}
	return a
}

// WaitForPredecessors returns once no conflicting reservation precedes the attempt's own.
func (a *Attempt) WaitForPredecessors(ctx context.Context) error {
	for a.reservation != nil {
		a.table.mutex.Lock()
		predecessor := a.table.findPredecessorLocked(a.accesses, a.reservation.position)
		a.table.mutex.Unlock()
		if predecessor == nil {
			break
		}
		select {
		case <-predecessor.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Admit reports whether the mutation may be proposed. Admitted mutations must enter the log of the leadership
// leadershipID in the order of these calls.
func (a *Attempt) Admit(leadershipID uint64) bool {
	if a.accesses == nil {
		return true
	}
	t := a.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.releaseLocked(a.reservation)
	if t.leadershipID != leadershipID || t.reservations == nil {
		t.resetLocked(leadershipID)
	}
	t.sequence++
	a.NextTicket = catalog.Ticket{LeadershipID: leadershipID, Sequence: t.sequence}
	position := t.sequence
	if a.ticket.IsReserved {
		position = a.ticket.Sequence
	}
	if a.ticket.LeadershipID != leadershipID || a.ticket.Sequence >= t.sequence ||
		a.ticket.Sequence < t.marks.getConflictingPosition(a.accesses) || t.findPredecessorLocked(a.accesses, position) != nil {
		a.reserveNextTicketLocked()
		return false
	}
	t.marks.addMarks(a.accesses, position)
	return true
}

// Close releases the reservation of an attempt that has not reached Admit.
func (a *Attempt) Close() {
	if a.reservation != nil {
		a.table.release(a.reservation)
	}
}

func (t *Table) resetLocked(leadershipID uint64) {
	for _, reserved := range t.reservations {
		t.releaseLocked(reserved)
	}
	t.leadershipID, t.marks = leadershipID, markTable{}
	t.reservations, t.reservationsByAccess = map[uint64]*reservation{}, map[access]map[*reservation]struct{}{}
}

func (a *Attempt) reserveNextTicketLocked() {
	t, timeout := a.table, reservationTimeout
	if a.ticket.IsReserved && a.ticket.LeadershipID == t.leadershipID {
		timeout = extendedReservationTimeout
	}
	a.NextTicket.IsReserved = true
	reserved := &reservation{position: a.NextTicket.Sequence, accesses: a.accesses, released: make(chan struct{})}
	reserved.timer = time.AfterFunc(timeout, func() { t.release(reserved) })
	t.reservations[reserved.position] = reserved
	for _, own := range reserved.accesses {
		if t.reservationsByAccess[own] == nil {
			t.reservationsByAccess[own] = map[*reservation]struct{}{}
		}
		t.reservationsByAccess[own][reserved] = struct{}{}
	}
}

// findPredecessorLocked returns the last reservation below position that conflicts with accesses, or nil.
func (t *Table) findPredecessorLocked(accesses []access, position uint64) (last *reservation) {
	visitConflicts(accesses, func(conflict access) {
		for reserved := range t.reservationsByAccess[conflict] {
			if reserved.position < position && (last == nil || reserved.position > last.position) {
				last = reserved
			}
		}
	})
	return last
}

func (t *Table) release(reserved *reservation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.releaseLocked(reserved)
}

// releaseLocked has no effect if reserved is nil or has been released.
func (t *Table) releaseLocked(reserved *reservation) {
	if reserved == nil || t.reservations[reserved.position] != reserved {
		return
	}
	reserved.timer.Stop()
	close(reserved.released)
	delete(t.reservations, reserved.position)
	for _, own := range reserved.accesses {
		if delete(t.reservationsByAccess[own], reserved); len(t.reservationsByAccess[own]) == 0 {
			delete(t.reservationsByAccess, own)
		}
	}
}
