package throttle

import (
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// Kind is the resource that a step of background work uses.
type Kind uint8

// The kinds of Work.
const (
	// Compute uses only a core.
	Compute Kind = iota
	// Disk reads or writes Work.ByteCount bytes of the share store.
	Disk
	// Dial opens a connection to Work.Peer.
	Dial
	// Send sends up to Work.ByteCount bytes to Work.Peer on an open connection, and waits for the acknowledgement.
	Send
	// Calls sends requests that cost their receivers Work.CPUTime, and for which these do not ask their own throttles.
	Calls
	kindCount
)

// Priority describes a job to the throttle. It affects only the job's speed, so it is not part of the hashed plan.
// The zero value is the lowest priority, which suits a scrub.
type Priority struct {
	_ struct{} `cbor:",toarray"`
	// RiskLevel is the result of GetRiskLevel for the job's segments.
	RiskLevel int
	// UrgencyLevel counts the failures of earlier attempts, and 1 if the rebuild is behind its deadline. A job with a positive level is urgent.
	UrgencyLevel int
	// StartNanoseconds is the Unix time at which the coordinator planned the job. Of two jobs with equal levels the older goes
	// first, on all servers alike.
	StartNanoseconds int64
}

// maxLevel is the risk level at a margin of 0.
const maxLevel = 4

// GetRiskLevel returns Priority.RiskLevel for a margin (rank - k): 1 for a margin of 3 or more, up to 4 for a margin of 0.
func GetRiskLevel(margin int) int { return max(1, maxLevel-max(0, margin)) }

// Work is one step of a job. A step never waits for another step, because it holds its resource until it ends.
type Work struct {
	Kind      Kind
	Peer      topology.ServerID
	ByteCount int
	// CPUTime is the estimate for Calls.
	CPUTime time.Duration
	// HasOtherSenders means that the rest of a group sends Peer as much at the same time.
	HasOtherSenders bool
	Priority        Priority
	// JobStart is the time at which this server accepted the job. It replaces a Priority.StartNanoseconds of 0.
	JobStart time.Time
}

// Permit allows one step.
type Permit struct {
	// ByteCount is the number of bytes that a Send may carry: at least 1, unless Work.ByteCount is 0.
	ByteCount int
	// IsSerial means that the message's next fragment must wait for the acknowledgement of this one.
	IsSerial bool
	// Duration is the time over which Calls must be spread.
	Duration time.Duration
	// Waits holds the time for which the step has waited for each resource.
	Waits Waits
	// Finish must be called once, with the step's result, as soon as the step has ended. It does not block.
	Finish func(err error)
}

// Resource is what a step waits for.
type Resource uint8

// The resources of a server.
const (
	// Host is its cores and its network interface.
	Host Resource = iota
	// Link is the link to the zone of Work.Peer.
	Link
	// Storage is its disk, whose queue is in the share store.
	Storage
	// Setting is Options.NetworkRate or Options.DiskRate.
	Setting
	resourceCount
)

// Waits is indexed by Resource.
type Waits [resourceCount]time.Duration
