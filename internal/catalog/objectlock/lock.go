// Package objectlock defines the lock of a version, and the changes that it permits. It does no I/O and reads no clock.
package objectlock

import (
	"fmt"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

// Mode says who can shorten a Retention.
type Mode uint8

// The modes of S3 Object Lock. The zero value belongs to the zero Retention.
const (
	// Compliance lets nobody shorten the retention.
	Compliance Mode = iota + 1
	// Governance lets the bucket's administrator bypass it.
	Governance
)

// String returns the mode's name on the command line.
func (m Mode) String() string {
	return [...]string{"none", "compliance", "governance", "unknown"}[min(m, Governance+1)]
}

// Time is a wall-clock time in nanoseconds since the Unix epoch. 0 is an unknown time, at which no retention has ended.
type Time int64

// MaxTime is the start of the year 2200, and the latest end of a retention.
const MaxTime = Time(7258118400 * time.Second)

// NewTime returns the Time that is nearest to t, or 0 for the zero time.
func NewTime(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.Sub(time.Unix(0, 0))) // Sub saturates where UnixNano overflows.
}

// ToTime is the inverse of NewTime, in UTC.
func (t Time) ToTime() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(t)).UTC()
}

// String formats the time as RFC 3339.
func (t Time) String() string { return t.ToTime().Format(time.RFC3339) }

// Retention keeps a version from being destroyed before Until. The zero value is no retention.
type Retention struct {
	Mode  Mode `cbor:"1,keyasint,omitempty"`
	Until Time `cbor:"2,keyasint,omitempty"`
}

// Validate returns errcode.ErrInvalid unless both fields are zero or both are within their limits.
func (r Retention) Validate() error {
	if r != (Retention{}) && (r.Mode != Compliance && r.Mode != Governance || r.Until <= 0 || r.Until > MaxTime) {
		return errcode.New(errcode.Invalid, "the retention has mode %s and ends at %s; expected compliance or governance, and a date up to %s", r.Mode, r.Until, MaxTime)
	}
	return nil
}

// Lock is the mutable state beside an immutable version. The zero value protects nothing.
type Lock struct {
	Retention
	HasLegalHold bool `cbor:"3,keyasint,omitempty"`
	// IsWithdrawn is set by a purge that has met the lock. The version is purged when the lock ends.
	IsWithdrawn bool `cbor:"4,keyasint,omitempty"`
}

// IsActive reports whether the lock forbids the destruction of its version at now.
func (l Lock) IsActive(now Time) bool { return l.HasLegalHold || l.Until > now }

// String describes the lock for an error or the audit log.
func (l Lock) String() string {
	var parts []string
	if l.Mode != 0 {
		parts = append(parts, fmt.Sprintf("%s retention until %s", l.Mode, l.Until))
	}
	if l.HasLegalHold {
		parts = append(parts, "legal hold")
	}
	if len(parts) == 0 {
		return "no lock"
	}
	return strings.Join(parts, " and ")
}

// NewLockedError returns errcode.ErrLocked for an operation that lock forbids on the version id of key.
func NewLockedError(operation, key string, id [16]byte, lock Lock) error {
	return errcode.New(errcode.Locked, "version %x of key %q is locked (%s), which forbids %s", id, key, lock, operation)
}

// NewWithdrawnCopyError returns errcode.ErrLocked for a copy or a move of a withdrawn version of key.
func NewWithdrawnCopyError(key string) error {
	return errcode.New(errcode.Locked, "key %q was purged, and only its lock keeps this version; a copy or a move would make it readable again", key)
}

// Change replaces the parts of a Lock for which it has a pointer.
type Change struct {
	Retention    *Retention `cbor:"1,keyasint,omitempty"`
	HasLegalHold *bool      `cbor:"2,keyasint,omitempty"`
	// BypassesGovernance permits any Retention in place of one in Governance mode.
	BypassesGovernance bool `cbor:"3,keyasint,omitempty"`
}

// Validate returns errcode.ErrInvalid unless the change sets something, within the limits.
func (c Change) Validate() error {
	if c.Retention != nil {
		return c.Retention.Validate()
	} else if c.HasLegalHold == nil {
		return errcode.New(errcode.Invalid, "the change of the lock has neither a retention nor a legal hold")
	}
	return nil
}

// ApplyChange returns the lock after change. isPermitted is false if that would shorten a retention, or change its mode, before its end.
func (l Lock) ApplyChange(change Change, now Time) (changed Lock, isPermitted bool) {
	if next := change.Retention; next != nil {
		isProtected := l.Until > now && (l.Mode == Compliance || !change.BypassesGovernance)
		if isProtected && (next.Mode != l.Mode || next.Until < l.Until) {
			return l, false
		}
		l.Retention = *next
	}
	if change.HasLegalHold != nil {
		l.HasLegalHold = *change.HasLegalHold
	}
	return l, true
}
