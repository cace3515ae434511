package catalog

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// GroupReportInterval is the longest time between two reports of a group.
	GroupReportInterval = time.Second
	// GroupReportTimeout is the time without a report after which a group's servers are marked down.
	GroupReportTimeout = 4 * time.Second
)

// MemberReport is a coordinator's knowledge of one server of its group.
type MemberReport struct {
	// Up is false for a server that is silent, whose disk has failed, or that is excluded as slow.
	Up bool
	// Full is set while the server refuses client writes for lack of space.
	Full bool
	// IsYielding is set while a spare counts as down only so that another machine can get its slot, or while that is unknown.
	IsYielding bool `cbor:",omitempty"`
	// Slow is set while the server or its disk is far slower than the rest of its group.
	Slow   bool            `cbor:",omitempty"`
	DiskID topology.DiskID // 0 if unknown
	// SpareBytes is the result of topology.Config.ComputeSpareBytes, or 0 if unknown.
	SpareBytes int64 `cbor:",omitempty"`
	// SpareReserveBytes is the free space that a new catalog voter may take, or 0 if unknown.
	SpareReserveBytes int64 `cbor:",omitempty"`
}

// PlacementSurvey bounds what the surveyed members of a group lack of one placement: no segment up to Sequence is
// missing on more than MaxMissingCount of them.
type PlacementSurvey struct {
	_               struct{} `cbor:",toarray"`
	Sequence        uint64
	MaxMissingCount int
}

// Rebuild is what a group's deadline is measured from. It is zero while the group rebuilds nothing.
type Rebuild struct {
	StartedAt  Timestamp `cbor:"1,keyasint,omitempty"`
	TotalBytes int64     `cbor:"2,keyasint,omitempty"`
}

// RepairProgress is the state of one group's repair.
type RepairProgress struct {
	// IsSurveyComplete means that the counts below cover all placements of the group.
	IsSurveyComplete bool
	// DegradedSegmentCount counts the segments that lack a share in the group or wait to move to it.
	DegradedSegmentCount int64
	RemainingBytes       int64
	// MinimumMargin is the lowest rank - k among the degraded segments, if there are any.
	MinimumMargin  int
	RebuiltShares  int64
	RebuiltBytes   int64
	BytesPerSecond int64
	StallReason    string
	// Bottleneck names the resource that has limited most of the recent jobs.
	Bottleneck string `cbor:",omitempty"`
	// IsLate means that the rebuild will miss its deadline at its mean rate so far.
	IsLate bool `cbor:",omitempty"`
	// Rebuild is nil until a new coordinator has received GroupUpdate.Rebuild.
	Rebuild *Rebuild `cbor:",omitempty"`
	// IsConnecting means that the participants of a rebuild are opening their connections, before its first job.
	IsConnecting bool `cbor:",omitempty"`
	// Generations holds, by slot, the generation of each member that Surveys covers, and 0 for the others.
	Generations []uint64
	// Surveys has the placements that contain the group, except those whose survey must restart.
	Surveys map[topology.PlacementID]PlacementSurvey
	// PartialSurveys takes the role of Surveys unless IsSurveyComplete. It does not cover the members in UnsurveyedSlots,
	// which may have lost shares since the last complete survey.
	PartialSurveys  map[topology.PlacementID]PlacementSurvey `cbor:",omitempty"`
	UnsurveyedSlots []int                                    `cbor:",omitempty"`
	Scrub           ScrubProgress
}

// GroupReport is what a group's coordinator sends to the catalog leader periodically, and at once
// when a member's liveness or disk changes.
type GroupReport struct {
	Group   topology.GroupID
	Members []MemberReport // by slot
	// Spares holds, by slot, the spares that answered in place of primaries.
	Spares map[uint8]topology.ServerID `cbor:",omitempty"`
	Repair RepairProgress
	// DiskServiceTime is the median of the members.
	DiskServiceTime time.Duration
	// RepairTimeLeft is 0 unless the group rebuilds at a steady rate.
	RepairTimeLeft time.Duration `cbor:",omitempty"`
}

// GroupUpdate is the leader's reply to a GroupReport. It lets an idle group avoid all other calls.
type GroupUpdate struct {
	MapVersion uint64
	// DiskServiceTime is the median of the groups' last reports.
	DiskServiceTime time.Duration
	// DeadLogCursor is the cursor at the end of the group's dead log.
	DeadLogCursor uint64
	// Placements holds the totals of the group's placements and of those that move to them.
	Placements map[topology.PlacementID]PlacementTotals
	// Rebuild is the last that a coordinator of the group has reported.
	Rebuild Rebuild `cbor:",omitempty"`
	// ExpectedMoves lists the moves to the group that start soon, unless a lost group returns first.
	ExpectedMoves []ExpectedMove `cbor:",omitempty"`
	// ReturningSlots holds the slots whose spares should yield to a standby.
	ReturningSlots []uint8 `cbor:",omitempty"`
	// UnansweredSlots holds the slots that have not answered the leader's own last call.
	UnansweredSlots []uint8 `cbor:",omitempty"`
}

// ExpectedMove is a prediction, on which nothing but the opening of connections may depend.
type ExpectedMove struct {
	Source topology.PlacementID
	// Groups holds the groups of the successor.
	Groups []topology.GroupID
	// ShareBytes is that of the source's PlacementTotals.
	ShareBytes int64
}

// GroupStatus is the last report of a group.
type GroupStatus struct {
	GroupReport
	Age time.Duration
}

// Totals counts the catalog's contents.
type Totals struct {
	BucketCount  int64 `cbor:"1,keyasint"`
	ObjectCount  int64 `cbor:"2,keyasint"`
	LogicalBytes int64 `cbor:"3,keyasint"` // file bytes of current versions
	UploadCount  int64 `cbor:"4,keyasint"` // unfinished uploads
	UploadBytes  int64 `cbor:"5,keyasint"` // file bytes of the parts of unfinished uploads
}

// Status is the catalog leader's view of the cluster.
type Status struct {
	Leader topology.ServerID
	// Membership is the one that the leader has applied. Map.Voters follows it with a later entry.
	Membership quorum.Membership
	// UnconfirmedVoters did not store an entry that the leader proposed for this status.
	UnconfirmedVoters []quorum.MemberID `cbor:",omitempty"`
	Map               *topology.Map
	Totals            Totals
	Placements        map[topology.PlacementID]PlacementTotals
	// UnexportedAuditCount counts the audit records after the last confirmed export, including any that are dropped already.
	UnexportedAuditCount int64 `cbor:",omitempty"`
	// ExposedIndexCount and FreeBlockIndexCount are those of RetiredDisks.
	ExposedIndexCount   int `cbor:",omitempty"`
	FreeBlockIndexCount int `cbor:",omitempty"`
	// BlockedBuckets names up to MaxListLimit buckets that refuse reads until AcceptLostCommits. "*" stands for all.
	BlockedBuckets []string          `cbor:",omitempty"`
	DelayEnds      DelayEnds         `cbor:",omitempty"`
	Renewal        keyrenewal.Status `cbor:",omitzero"`
	// Groups has the groups that reported to this leader, in ascending order.
	Groups   []GroupStatus
	Standbys []StandbyStatus `cbor:",omitempty"`
	// TermDuration is the time for which this leader has received reports.
	TermDuration time.Duration `cbor:",omitempty"`
}

// CountDueSegments returns the number of segments that the running round of renewal has yet to renew.
func (s *Status) CountDueSegments() (count int64) {
	for _, totals := range s.Placements {
		count += totals.DueCount
	}
	return count
}

// DelayEnds holds the time until each temporary delay of repair ends. A permanent or absent one has 0.
type DelayEnds struct {
	Pause       time.Duration                      `cbor:",omitempty"`
	Limit       time.Duration                      `cbor:",omitempty"`
	Maintenance map[topology.GroupID]time.Duration `cbor:",omitempty"`
}

// Usage is the quota and the consumption of one lab, in file bytes.
type Usage struct {
	Lab         string `cbor:"1,keyasint"`
	QuotaBytes  int64  `cbor:"2,keyasint"` // 0 means unlimited
	ObjectCount int64  `cbor:"3,keyasint"`
	ObjectBytes int64  `cbor:"4,keyasint"`
	UploadCount int64  `cbor:"5,keyasint"`
	UploadBytes int64  `cbor:"6,keyasint"`
}

// ListCounts returns the fields that change with every write.
func (b *Bucket) ListCounts() []*int64 {
	return []*int64{&b.ObjectCount, &b.LogicalBytes, &b.KeptCount, &b.KeptBytes, &b.PurgedKeyCount}
}

// ListCounts returns the fields that change with every write.
func (u *Usage) ListCounts() []*int64 {
	return []*int64{&u.ObjectCount, &u.ObjectBytes, &u.UploadCount, &u.UploadBytes}
}
