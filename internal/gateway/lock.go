package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3lock"
)

var errNotLockable = s3error.InvalidRequest.Errorf("The bucket has no Object Lock configuration, and its versioning is not enabled.")

// checkNotWithdrawn applies the catalog's rule for the admin grant to the key pair, because the catalog sees only the gateway's certificate.
func (r *request) checkNotWithdrawn(info coset.ObjectInfo) error {
	if !info.Lock.IsReadable(r.pair.IsAllowed(auth.Admin, info.Bucket, info.Key)) {
		return s3error.AccessDenied.Errorf("The key was purged, and only its lock keeps this version. Reading or tagging it needs the admin action.")
	}
	return nil
}

// statForCondition returns the version on which a condition is evaluated. A key whose current version is withdrawn has none.
func (g *Gateway) statForCondition(r *request, key string, version coset.VersionID) (coset.ObjectInfo, error) {
	info, err := g.client.StatVersion(r.Context(), r.bucket, key, version)
	if err == nil && version == (coset.VersionID{}) && !info.Lock.IsUsable() {
		return coset.ObjectInfo{}, fmt.Errorf("key %q was purged: %w", key, coset.ErrNotFound)
	}
	return info, err
}

// parseWrittenLock sets r.lock from the headers of a write. It refuses before the upload what the commit would refuse.
func (g *Gateway) parseWrittenLock(r *request) (err error) {
	if r.lock, err = s3lock.ParseHeaders(r.Header.Get); err != nil || r.lock == (coset.Lock{}) {
		return err
	}
	if r.lock.Mode != 0 && !r.lock.Until.After(time.Now()) {
		return s3error.InvalidArgument.Errorf("%s must be in the future.", s3lock.UntilHeader)
	}
	if err := r.pair.RequireAction(auth.Admin, r.bucket, r.key); err != nil {
		return err
	}
	return g.checkLockable(r)
}

func (g *Gateway) checkLockable(r *request) error {
	info, err := g.client.StatBucket(r.Context(), r.bucket)
	if err == nil && info.Versioning != coset.VersioningEnabled {
		return errNotLockable
	}
	return err
}

// convertBucketStateError takes the result of a change of a bucket's versioning or locks.
func convertBucketStateError(err error) error {
	if errors.Is(err, coset.ErrPrecondition) {
		return s3error.InvalidBucketState.Errorf("%v", err)
	}
	return err
}

func (g *Gateway) putObjectLockConfiguration(r *request) error {
	var document s3lock.Configuration
	if err := r.readXML(&document); err != nil {
		return err
	}
	setting, err := document.ToDefaultRetention()
	if err != nil {
		return err
	}
	return convertBucketStateError(g.configureBucket(r, coset.BucketSettings{DefaultRetention: &setting}))
}

func (g *Gateway) getObjectLockConfiguration(r *request) error {
	info, err := g.client.StatBucket(r.Context(), r.bucket)
	if err != nil {
		return err
	} else if !info.HasLocks {
		return s3error.ObjectLockConfigurationNotFound.Errorf("The bucket has no Object Lock configuration.")
	}
	return r.writeResult("ObjectLockConfiguration", s3lock.NewConfiguration(info.DefaultRetention))
}

func (g *Gateway) putObjectRetention(r *request) error { return g.setLock(r, new(s3lock.Retention)) }

func (g *Gateway) putObjectLegalHold(r *request) error { return g.setLock(r, new(s3lock.LegalHold)) }

func (g *Gateway) setLock(r *request, document interface {
	ToChange() (coset.LockChange, error)
}) error {
	if err := r.readXML(document); err != nil {
		return err
	}
	change, err := document.ToChange()
	if err != nil {
		return err
	}
	change.Version, change.BypassGovernance = r.version, s3lock.BypassesGovernance(r.Header)
	info, err := g.client.SetLock(r.Context(), r.bucket, r.key, change)
	if errors.Is(err, coset.ErrPrecondition) {
		return errNotLockable
	} else if err != nil {
		return r.convertLookupError(err)
	}
	r.setVersionID(info)
	r.writeStatus(http.StatusOK)
	return nil
}

// getLock serves GetObjectRetention and GetObjectLegalHold.
func (g *Gateway) getLock(r *request) error {
	info, err := g.client.StatVersion(r.Context(), r.bucket, r.key, r.version)
	if err != nil {
		return r.convertLookupError(err)
	}
	if info.Lock == (coset.Lock{}) {
		if err := g.checkLockable(r); err != nil {
			return err
		}
	}
	switch r.setVersionID(info); {
	case strings.HasSuffix(r.operation, "LegalHold"):
		return r.writeResult("LegalHold", s3lock.NewLegalHold(info.Lock))
	case info.Lock.Mode == 0:
		return s3error.NoSuchObjectLockConfiguration.Errorf("The version has no retention.")
	default:
		return r.writeResult("Retention", s3lock.NewRetention(info.Lock.Retention))
	}
}
