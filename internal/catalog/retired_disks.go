package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// ExposureWarningCount is the number of exposed share indexes from which operators are warned: half of what a file tolerates.
const ExposureWarningCount = 6

// RetiredDisksEndpoint lists the disks that have left the cluster. Any client may call it, because a purge's record names them.
var RetiredDisksEndpoint = newEndpoint[RetiredDisksRequest, RetiredDisks](0x270, transport.Interactive)

// RetiredDisksRequest selects a page of up to MaxSegmentBatchSize disks, by ascending ID. The zero value, which a client of release 0.5.0 sends, selects all.
type RetiredDisksRequest struct {
	IsPaged bool            `cbor:",omitempty"`
	FirstID topology.DiskID `cbor:",omitempty"`
}

// The values of RetiredDisk.Reason.
const (
	DiskReplaced     = "replaced"
	DiskGroupRemoved = "group removed"
)

// RetiredDisk is a disk that has left the cluster, with whatever shares it held. Of one that left under an earlier release,
// only the ID is known.
type RetiredDisk struct {
	ID         topology.DiskID    `cbor:"1,keyasint"`
	Server     *topology.ServerID `cbor:"2,keyasint,omitempty"`
	ShareIndex int                `cbor:"3,keyasint,omitempty"`
	Reason     string             `cbor:"4,keyasint,omitempty"`
	RetiredAt  Timestamp          `cbor:"5,keyasint,omitempty"`
	// DestroyedBy is the operator who has confirmed the disk's destruction, or empty.
	DestroyedBy string    `cbor:"6,keyasint,omitempty"`
	DestroyedAt Timestamp `cbor:"7,keyasint,omitempty"`
	// ExposesFiles means that the disk is not destroyed, and may hold a share of a file that still exists. It is not stored.
	ExposesFiles bool `cbor:"8,keyasint,omitempty"`
	// HasOnlyOldKeys means that all key blocks of those files have been renewed since the disk left. It is not stored.
	HasOnlyOldKeys bool `cbor:"9,keyasint,omitempty"`
	// ErasedRound is the highest StandbyDetails.ErasedRound that a standby has reported for the disk.
	ErasedRound uint64 `cbor:"180,keyasint,omitempty"`
}

// FormatDiskID returns id as 16 hexadecimal digits.
func FormatDiskID(id topology.DiskID) string { return fmt.Sprintf("%016x", uint64(id)) }

// GetServerName returns "" if Server is unknown.
func (d *RetiredDisk) GetServerName() string {
	if d.Server == nil {
		return ""
	}
	return d.Server.String()
}

// GetRetirementTime returns the zero time if RetiredAt is unknown.
func (d *RetiredDisk) GetRetirementTime() time.Time {
	if d.Server == nil {
		return time.Time{}
	}
	return d.RetiredAt.ToTime()
}

// RetiredDisks lists the retired disks in the order in which they left.
type RetiredDisks struct {
	Disks []RetiredDisk
	// ExposedIndexCount is the most share indexes of one generation of an existing file that the disks which are not destroyed may hold.
	// A generation that a renewal has replaced counts only above the number of indexes that reveal nothing, because no running server can add to it.
	ExposedIndexCount int
	// FreeBlockIndexCount counts each of those disks in all generations, because a renewal does not overwrite the rows that it erases. It is 0 before format 6.
	FreeBlockIndexCount int `cbor:",omitempty"`
	// ExposedKeyIndexCount counts only the disks that left after KeysRenewedAt, the start of the last complete renewal. Both are 0 without one.
	// Earlier disks count too if they are enough to decode a key.
	ExposedKeyIndexCount int       `cbor:",omitempty"`
	KeysRenewedAt        Timestamp `cbor:",omitempty"`
	// RestoredTo is the time to which the last restore or lossy recovery returned, or 0. A disk that joined after it, and left
	// before that restore, is in neither of the other fields.
	RestoredTo Timestamp `cbor:",omitempty"`
	// NextID is the FirstID of the next page, or 0 for the last.
	NextID topology.DiskID `cbor:",omitempty"`
}

// SortDisks puts Disks in the order in which they left.
func (d *RetiredDisks) SortDisks() {
	slices.SortFunc(d.Disks, func(a, b RetiredDisk) int {
		return cmp.Or(cmp.Compare(a.RetiredAt, b.RetiredAt), cmp.Compare(a.ID, b.ID))
	})
}

// GetRestorePoint returns RestoredTo, or the zero time if that is 0.
func (d *RetiredDisks) GetRestorePoint() time.Time {
	if d.RestoredTo == 0 {
		return time.Time{}
	}
	return d.RestoredTo.ToTime()
}

// NewNotRetiredError returns the refusal to record the destruction of a disk that has not left the cluster.
func NewNotRetiredError(id topology.DiskID) error {
	return errcode.New(errcode.NotFound, "disk %s is not a retired disk; coset admin retired-disks lists them", FormatDiskID(id))
}

// NewStandbyDiskError returns the refusal to record the destruction of the disk that the running standby machine has.
// Its code is errcode.Invalid, because a client repeats a mutation after any other refusal that the catalog has not stored.
func NewStandbyDiskError(id topology.DiskID, machine topology.ServerID) error {
	return errcode.New(errcode.Invalid, "disk %s is in use by the running standby %s; omit it until that machine has left the cluster", FormatDiskID(id), machine)
}

// DescribeExposure returns a clause on indexCount exposed share indexes of one file, of which toleratedCount reveal nothing.
func DescribeExposure(indexCount, toleratedCount int) string {
	if indexCount > toleratedCount {
		return fmt.Sprintf("up to %d share indexes of one file, which exceeds the secrecy bound of %d", indexCount, toleratedCount)
	}
	return fmt.Sprintf("up to %d share indexes of one file, of the %d that reveal nothing", indexCount, toleratedCount)
}
