package coset

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
)

// LockMode says who can shorten a Retention.
type LockMode uint8

// The modes of S3 Object Lock.
const (
	// ComplianceMode lets nobody shorten the retention.
	ComplianceMode = LockMode(objectlock.Compliance)
	// GovernanceMode lets the bucket's administrator bypass it.
	GovernanceMode = LockMode(objectlock.Governance)
)

// String returns "compliance", "governance" or "none".
func (m LockMode) String() string { return objectlock.Mode(m).String() }

// Retention keeps a version from being deleted, purged, expired or rewritten before Until, which is at most the start of 2200.
// The zero value is no retention.
type Retention struct {
	Mode  LockMode
	Until time.Time
}

// Lock protects a version until its Retention ends, and while it has a legal hold. An overwrite or a delete still keeps the version behind a newer entry.
type Lock struct {
	Retention
	HasLegalHold bool
	// IsWithdrawn means that a purge has met the lock. Only the bucket's admin grant reads the version, which is purged when the lock ends.
	IsWithdrawn bool
}

// String describes the retention and the legal hold.
func (l Lock) String() string { return l.toCatalog().String() }

// IsUsable is false for a withdrawn version. Like a purged one, that is no condition, source or result of a comparison, and no listing
// or undelete has it.
func (l Lock) IsUsable() bool { return l.toCatalog().Permits(objectlock.UseAsSource, false) }

// IsReadable reports whether a caller with or without the bucket's admin grant may read the version.
func (l Lock) IsReadable(isAdministrator bool) bool {
	return l.toCatalog().Permits(objectlock.UseForRead, isAdministrator)
}

// DefaultRetention gives a Retention to each new version of a bucket whose write names none. The zero value gives none.
type DefaultRetention struct {
	Mode LockMode
	// Exactly one of DayCount and YearCount is positive. The period is at most 100 years.
	DayCount, YearCount int
}

// String returns the mode and the period, such as "compliance:10y", or "none".
func (d DefaultRetention) String() string { return d.toCatalog().String() }

// Validate returns ErrInvalid unless d is zero or within its limits.
func (d DefaultRetention) Validate() error { return d.toCatalog().Validate() }

// LockChange holds the changes of SetLock. A nil field changes nothing.
type LockChange struct {
	// Version, unless zero, selects a current or kept version.
	Version VersionID
	// Retention must end in the future. Until the present one ends, it must have the same mode and no earlier date.
	Retention    *Retention
	HasLegalHold *bool
	// BypassGovernance permits any Retention, also a zero one, in place of one in GovernanceMode.
	BypassGovernance bool
}

// SetLock changes the lock of a version, which Stat and StatVersion return, and returns that version. It needs the bucket's admin grant.
// It returns ErrPrecondition unless the bucket's versioning is enabled, which can then no longer be suspended, and ErrLocked if the present
// retention forbids the change.
func (c *Client) SetLock(ctx context.Context, bucket, key string, change LockChange) (ObjectInfo, error) {
	request := catalog.SetLockRequest{
		Bucket: bucket, Key: key, Version: toVersionSelector(change.Version),
		Change: objectlock.Change{HasLegalHold: change.HasLegalHold, BypassesGovernance: change.BypassGovernance},
	}
	if change.Retention != nil {
		request.Change.Retention = new(change.Retention.toCatalog())
	}
	summary, err := callCatalog(ctx, c, c.cluster.Catalog.SetLock, request)
	if err != nil {
		return ObjectInfo{}, err
	}
	return newObjectInfo(bucket, key, *summary), nil
}

func (r Retention) toCatalog() objectlock.Retention {
	return objectlock.Retention{Mode: objectlock.Mode(r.Mode), Until: objectlock.NewTime(r.Until)}
}

func (l Lock) toCatalog() objectlock.Lock {
	return objectlock.Lock{Retention: l.Retention.toCatalog(), HasLegalHold: l.HasLegalHold, IsWithdrawn: l.IsWithdrawn}
}

func newLock(lock objectlock.Lock) Lock {
	return Lock{Retention{LockMode(lock.Mode), lock.Until.ToTime()}, lock.HasLegalHold, lock.IsWithdrawn}
}

func (d DefaultRetention) toCatalog() objectlock.DefaultRetention {
	return objectlock.DefaultRetention{Mode: objectlock.Mode(d.Mode), DayCount: d.DayCount, YearCount: d.YearCount}
}

func newDefaultRetention(setting objectlock.DefaultRetention) DefaultRetention {
	return DefaultRetention{LockMode(setting.Mode), setting.DayCount, setting.YearCount}
}
