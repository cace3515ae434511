package catalog

import (
	"cmp"

	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

// LockLogEndpoint gives a server the first page of a range of the lock log.
var LockLogEndpoint = newEndpoint[objectlock.LogRange, objectlock.LogPage](0x2b1, transport.Interactive)

// SetLockRequest changes the lock of Version, or of the current version if that is nil.
type SetLockRequest struct {
	Bucket  string
	Key     string
	Version *Tag `cbor:",omitempty"`
	Change  objectlock.Change
}

func (r *SetLockRequest) validate() error {
	return cmp.Or(ValidateBucketName(r.Bucket), ValidateKey(r.Key), r.Change.Validate())
}

// LockedVersion is a version that a purge could not remove.
type LockedVersion struct {
	_       struct{} `cbor:",toarray"`
	Key     string
	Version Tag
	Lock    objectlock.Lock
}

// getWrittenLock returns the lock that the mutation asks for its new version.
func (m *Mutation) getWrittenLock() objectlock.Lock {
	switch {
	case m.Commit != nil:
		return m.Commit.Condition.Lock
	case m.CompleteUpload != nil:
		return m.CompleteUpload.Condition.Lock
	default:
		return objectlock.Lock{}
	}
}

func (m *Mutation) validateWrittenLock() error {
	lock := m.getWrittenLock()
	if lock.IsWithdrawn {
		return newInvalidError("a new version cannot be withdrawn")
	}
	return lock.Validate()
}

// SetsLocks reports whether the mutation asks for a lock, or for a bucket's settings of locks. It then needs the admin grant.
func (m *Mutation) SetsLocks() bool {
	return m.SetLock != nil || m.getWrittenLock() != objectlock.Lock{} ||
		m.CreateBucket != nil && m.CreateBucket.HasLocks || m.ConfigureBucket != nil && m.ConfigureBucket.DefaultRetention != nil
}

// AcknowledgesLocks reports whether result tells the caller of the mutation that a lock is in force.
func (m *Mutation) AcknowledgesLocks(result *MutationResult) bool {
	return result.Code == errcode.OK && (m.SetsLocks() || result.Version != nil && result.Version.Lock != objectlock.Lock{}) ||
		result.Purge != nil && len(result.Purge.Locked) > 0
}

// MayMeetLocks reports whether the mutation can create, change or destroy a version.
func (m *Mutation) MayMeetLocks() bool {
	return m.Commit != nil || m.CompleteUpload != nil || m.Delete != nil || m.Purge != nil || m.SetLock != nil
}

// NewWithdrawnError returns errcode.ErrPermission for the read of a withdrawn version of key, or a change of its tags.
func NewWithdrawnError(bucket, key string) error {
	return errcode.New(errcode.Permission, "key %q was purged, and only its lock keeps this version; reading or tagging it needs the admin grant on bucket %q", key, bucket)
}
