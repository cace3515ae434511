// Package keyrenewal defines the catalog's messages for the renewal of shares. internal/renewal/README.md describes the protocol.
package keyrenewal

import (
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// MaxBatchLength is the largest number of segments in a batch or a DecideRequest. Client commits wait behind that log entry.
const MaxBatchLength = 256

// MaxServerShareCount is the largest number of shares per server at which a renewal may run. It fills half of the key table, because
// a server with a full one can neither accept a decision, which repair needs, nor be the target of a move.
const MaxServerShareCount = 1_000_000

// Statement is the catalog's decision on a segment. Only ID is set for one that is not registered.
type Statement struct {
	ID          segment.ID           `cbor:"1,keyasint"`
	Placement   topology.PlacementID `cbor:"2,keyasint,omitzero"`
	Dimension   int                  `cbor:"3,keyasint,omitzero"`
	ShareLength int64                `cbor:"4,keyasint,omitzero"`
	Decision    segment.Decision     `cbor:"5,keyasint,omitzero"`
}

// ListIDs returns the segment of each of statements.
func ListIDs(statements []Statement) []segment.ID {
	ids := make([]segment.ID, len(statements))
	for index := range statements {
		ids[index] = statements[index].ID
	}
	return ids
}

// Batch is the renewal in progress at one placement. Its Number is 0 if there is none.
type Batch struct {
	// Number is that of the child generation.
	Number      uint64            `cbor:"1,keyasint,omitzero"`
	Coordinator topology.ServerID `cbor:"2,keyasint"`
	// Groups are those of the placement.
	Groups []topology.GroupID `cbor:"3,keyasint,omitempty"`
	// Parents are from the start of the batch, and have one dimension.
	Parents []Statement `cbor:"4,keyasint,omitempty"`
	// IsDecided means that no run may start. The batch stays until its coordinator has had the rejected generations erased.
	IsDecided bool `cbor:"5,keyasint,omitzero"`
	// RenewsRows is false if the child has its parent's rows.
	RenewsRows bool `cbor:"6,keyasint,omitzero"`
}

// StartRequest replaces the decided batch of a placement by one of those Segments that are still due there. Without segments it only ends that.
type StartRequest struct {
	Placement  topology.PlacementID `cbor:"1,keyasint"`
	Segments   []segment.ID         `cbor:"2,keyasint,omitempty"`
	RenewsRows bool                 `cbor:"3,keyasint,omitzero"`
}

// DecideRequest asks for a new decision on segments of a placement, and marks its batch as decided.
type DecideRequest struct {
	Placement topology.PlacementID `cbor:"1,keyasint"`
	Segments  []segment.ID         `cbor:"2,keyasint,omitempty"`
	// Choices is the leader's, from its own query of the holders. It has an element for each of Segments.
	Choices []Choice `cbor:"3,keyasint,omitempty"`
}

// Choice selects the generation of a segment that still has the given sequence in the index and the given decision. The zero value selects nothing.
type Choice struct {
	_                        struct{} `cbor:",toarray"`
	Sequence, DecisionNumber uint64
	Generation               segment.Generation
	// IsRecovery means that the holders have less than rank k of the previous generation. Only then may a moving segment change it.
	IsRecovery bool
}

// CheckBatchLength returns errcode.ErrInvalid for more than MaxBatchLength segments.
func CheckBatchLength(segmentCount int) error {
	if segmentCount > MaxBatchLength {
		return errcode.New(errcode.Invalid, "the request names %d segments; the limit is %d", segmentCount, MaxBatchLength)
	}
	return nil
}

// RoundRequest starts a round: every segment that exists then is due until it has a newer generation.
// Its key block is always renewed.
type RoundRequest struct {
	// RenewsRows adds the rows: of all placements or, with one of the other fields, of the placements that these select.
	RenewsRows bool `cbor:"1,keyasint,omitzero"`
	// Servers selects their placements. SelectsRetiredDisks selects those of whose files a retired disk may hold a share.
	Servers             []topology.ServerID `cbor:"2,keyasint,omitempty"`
	SelectsRetiredDisks bool                `cbor:"3,keyasint,omitzero"`
}

// Validate returns errcode.ErrInvalid for a selection without rows, or one of an unknown server.
func (r *RoundRequest) Validate(config *topology.Config) error {
	if len(r.Servers) > len(config.ListServers()) || !r.RenewsRows && (len(r.Servers) > 0 || r.SelectsRetiredDisks) {
		return errcode.New(errcode.Invalid, "the request selects more servers than the cluster has, or selects files without renewing their rows")
	}
	for _, server := range r.Servers {
		if _, exists := config.GetShareIndex(server); !exists {
			return errcode.New(errcode.Invalid, "server %s is not in configuration %d", server, config.Serial)
		}
	}
	return nil
}

// Round is the state of the latest round, whose number is topology.Map.RenewalRound.
type Round struct {
	// StartClock is in catalog time, and StartTime in Unix nanoseconds.
	StartClock time.Duration `cbor:"1,keyasint,omitzero"`
	StartTime  int64         `cbor:"2,keyasint,omitzero"`
	// IsRunning holds until no segment is due and no batch is left. RunningSince is the StartClock of the first round since it was false.
	IsRunning    bool          `cbor:"3,keyasint,omitzero"`
	RunningSince time.Duration `cbor:"4,keyasint,omitzero"`
	// CompletedStartTime is the StartTime of the last round that has ended. No key block in use is older.
	CompletedStartTime int64 `cbor:"5,keyasint,omitzero"`
	// AllRowsStartTime is the StartTime of the last round for all rows, and CompletedRowsStartTime that of the last which has ended.
	AllRowsStartTime       int64 `cbor:"6,keyasint,omitzero"`
	CompletedRowsStartTime int64 `cbor:"7,keyasint,omitzero"`
}

// Status is the catalog's view of renewal.
type Status struct {
	Round Round `cbor:"1,keyasint,omitzero"`
	// IdleDuration is the longest catalog time for which a placement has had work, and has renewed no segment.
	IdleDuration time.Duration `cbor:"2,keyasint,omitzero"`
	// DecodingGroups is empty unless the retired disks and the servers that are down have rank k of one generation of some file.
	// It then names their groups. No round erases those shares.
	DecodingGroups []topology.GroupID `cbor:"180,keyasint,omitempty"`
}

// SelectGroup returns the group of placement whose coordinator renews it. The zones take turns, and a group that is mostly down is skipped.
func SelectGroup(clusterMap *topology.Map, placement *topology.Placement) (_ topology.GroupID, exists bool) {
	for step := range uint64(len(placement.Groups)) {
		group := clusterMap.FindGroup(placement.Groups[(uint64(placement.ID)+clusterMap.RenewalRound+step)%uint64(len(placement.Groups))])
		if group != nil && 2*group.CountUpServers() > len(group.Servers) {
			return group.ID, true
		}
	}
	return 0, false
}
