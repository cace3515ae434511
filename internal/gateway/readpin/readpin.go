// Package readpin decides whether a range may be served, so that a download of several requests never joins two versions.
//
// The decision depends only on the request and on the catalog. journal/decisions/pinned-ranges.md has the proofs.
package readpin

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// Catalog is the part of a coset.Client that a Checker uses.
type Catalog interface {
	GetPosition(ctx context.Context, at time.Time) (coset.Position, error)
	StatBucket(ctx context.Context, name string) (coset.BucketInfo, error)
}

// Pin is what a request shows about the version that its client expects.
type Pin struct {
	// HasVersionID is set if the request selects its version by an ID other than null.
	HasVersionID bool
	// Validators holds the version of each conditional header that has exactly one ETag.
	Validators []coset.VersionID
	// Region is the signing region.
	Region string
	// Session is zero without a token.
	Session auth.Session
	// PresignedAt is the date of a presigned URL, or zero.
	PresignedAt time.Time
}

// Checker applies the rule. It is safe for concurrent use.
type Checker struct {
	catalog Catalog
	// appliedUntil is a Unix time in nanoseconds for which isAppliedUntil has held. It only saves further queries.
	appliedUntil atomic.Int64
	// pinPositions holds an earlier result of GetPosition by a URL's Unix time. Without it, a range can only be refused.
	pinPositions *lru.Cache[int64, coset.Position]
}

// NewChecker returns a Checker that asks catalog.
func NewChecker(catalog Catalog) *Checker {
	pinPositions, _ := lru.New[int64, coset.Position](pinPositionCount) // Fails only for a size below 1.
	return &Checker{catalog: catalog, pinPositions: pinPositions}
}

// Read is one request for the contents of a key.
type Read struct {
	checker *Checker
	pin     Pin
}

// StartRead must precede the request's lookup in bucket.
func (c *Checker) StartRead(ctx context.Context, bucket string, pin Pin) (*Read, error) {
	read := &Read{checker: c, pin: pin}
	if pin.HasVersionID || pin.PresignedAt.IsZero() {
		return read, nil
	}
	return read, c.waitForPinTime(ctx, bucket, pin.PresignedAt)
}

// NamesVersion reports whether the request can select no other version than version.
func (r *Read) NamesVersion(version coset.VersionID) bool {
	regionVersion, _ := parseRegion(r.pin.Region)
	return r.pin.HasVersionID || regionVersion == version || slices.Contains(r.pin.Validators, version)
}

// CheckWhole returns 412 if the signing region of a request for all of info names another version.
func (r *Read) CheckWhole(ctx context.Context, info coset.ObjectInfo) error {
	if _, hasRegionVersion := parseRegion(r.pin.Region); hasRegionVersion {
		return r.CheckRange(ctx, info)
	}
	if !r.pin.PresignedAt.IsZero() && !r.pin.HasVersionID {
		// This stores the URL's position, so that the download can be resumed after an outage. The response does not depend on it.
		ctx, cancel := context.WithTimeout(ctx, optionalQueryTimeout)
		defer cancel()
		_, _ = r.isPinned(ctx, info)
	}
	return nil
}

// CheckRange returns 412 if a range of info may continue a read of another version, unless its bucket is unpinned.
func (r *Read) CheckRange(ctx context.Context, info coset.ObjectInfo) error {
	if r.NamesVersion(info.Version) {
		return nil
	}
	if _, hasRegionVersion := parseRegion(r.pin.Region); hasRegionVersion {
		return r.checker.refuseUnlessUnpinned(ctx, info.Bucket, "The key was overwritten while this file was open. Open it again")
	}
	if isPinned, err := r.isPinned(ctx, info); isPinned || err != nil {
		return err
	}
	return r.checker.refuseUnlessUnpinned(ctx, info.Bucket, r.formatAdvice())
}

func (r *Read) isPinned(ctx context.Context, info coset.ObjectInfo) (bool, error) {
	session := r.pin.Session
	switch {
	case info.OtherVersionUntil <= session.Position:
		return true, nil
	case !r.pin.PresignedAt.IsZero():
		return r.checker.isBeforeURL(ctx, info.OtherVersionUntil, r.pin.PresignedAt)
	default:
		return session.Position == 0 && !info.HasPredecessor || session.ID != 0 && session.ID == info.WriterSession, nil
	}
}

func (r *Read) formatAdvice() string {
	switch {
	case !r.pin.PresignedAt.IsZero():
		return "The key was overwritten after this URL was signed. Sign a new URL"
	case r.pin.Session.Position != 0:
		return "The key was overwritten after this process got its session token. " +
			"Run the command again, or create a new boto3.Session or Arrow filesystem, with the settings that coset gateway prints or writes with --env-file"
	default:
		return "The key was overwritten, and this range may continue a read of its earlier contents. " +
			"Use the settings that coset gateway prints or writes with --env-file, or send If-Match"
	}
}

func (c *Checker) isUnpinned(ctx context.Context, bucket string) (bool, error) {
	info, err := c.catalog.StatBucket(ctx, bucket)
	return err == nil && info.HasUnpinnedRanges, err
}

func (c *Checker) refuseUnlessUnpinned(ctx context.Context, bucket, advice string) error {
	if isUnpinned, err := c.isUnpinned(ctx, bucket); isUnpinned || err != nil {
		return err
	}
	return s3error.PreconditionFailed.Errorf("%s. Or make each request a read of its own, as at Amazon: coset bucket ranges %s unpinned", advice, bucket)
}
