package membership

import (
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// Heartbeat is a server's answer to its coordinator's poll.
type Heartbeat struct {
	DiskID topology.DiskID `json:"-" cbor:"1,keyasint"`
	// BootID is drawn at each start of the server, whose disk may then be old or empty.
	BootID uint64 `json:"-" cbor:"2,keyasint"`
	// DamageCount is the number of corrupt or unreadable shares that the server has dropped since it started.
	DamageCount uint64 `json:"damage_count" cbor:"3,keyasint,omitempty"`
	// MissingKeyCount is that of store.Usage.
	MissingKeyCount uint64 `json:"-" cbor:"130,keyasint,omitempty"`
	// Full is set while only the reserve of the disk is free.
	Full bool `json:"full,omitempty" cbor:"4,keyasint,omitempty"`
	// SpareBytes is the result of topology.Config.ComputeSpareBytes. Earlier releases send 0.
	SpareBytes int64 `json:"-" cbor:"24,keyasint,omitempty"`
	// SpareReserveBytes is the free space that a new catalog voter may take. Earlier releases send 0.
	SpareReserveBytes int64 `json:"-" cbor:"25,keyasint,omitempty"`
	// DiskFailure is the cause for which the disk counts as lost, or empty.
	DiskFailure string `json:"disk_failure,omitempty" cbor:"5,keyasint,omitempty"`
	// DiskServiceTime and SchedulingDelay are those of disk.Health.
	DiskServiceTime time.Duration `json:"disk_service_time_ns" cbor:"6,keyasint"`
	SchedulingDelay time.Duration `json:"scheduling_delay_ns" cbor:"7,keyasint"`
	// DiskProbeTime is disk.Health.ProbeTime.
	DiskProbeTime time.Duration `json:"-" cbor:"16,keyasint,omitempty"`
	// Spare is the machine that answers, unless it is the slot's primary.
	Spare *topology.ServerID `json:"spare,omitempty" cbor:"100,keyasint,omitempty"`
	// ShareTotal is the number of stored shares. Earlier releases send 0.
	ShareTotal int64 `json:"-" cbor:"101,keyasint,omitempty"`
	// IsBackingOff is set in the reply to a poll while the server stays out of the coordinator role.
	IsBackingOff bool `json:"-" cbor:"15,keyasint,omitempty"`
	// IsUnreachable is set in the reply to a poll if the server has left the coordinator role because others cannot reach it.
	IsUnreachable bool `json:"-" cbor:"150,keyasint,omitempty"`
	// ReachedLeader is set in the reply to a poll if the server has just called the leader, which hears no report of the group.
	ReachedLeader *topology.ServerID `json:"-" cbor:"19,keyasint,omitempty"`
}

// GetGeneration returns a number other than 0 that changes whenever the server may have lost a share.
func (h *Heartbeat) GetGeneration() uint64 { return computeGeneration(h.BootID, h.countLosses()) }

func (h *Heartbeat) countLosses() uint64 { return h.DamageCount + h.MissingKeyCount }

func computeGeneration(bootID, damageCount uint64) uint64 { return max(1, bootID+damageCount) }
