// Package health reports the state of a cluster to an operator.
package health

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
)

// Report is the state of a cluster. Its JSON form is the output of coset status --json.
type Report struct {
	// Healthy means that the catalog answers with all its voters, every server of every placement is up, no segment lacks a share
	// or has a wrong one, the margin is known, writes are accepted, and no disk of a placement is full.
	Healthy      bool `json:"healthy"`
	ServersTotal int  `json:"servers_total"`
	ServersUp    int  `json:"servers_up"`
	// CatalogError is set if the catalog did not answer. Only the facts from the servers are filled in then.
	CatalogError string `json:"catalog_error,omitempty"`
	// IsCallerCutOff is set with CatalogError if the catalog may work for other machines.
	IsCallerCutOff bool `json:"unreachable_from_here,omitempty"`
	// WriteRefusal is the error that every write gets now, or empty.
	WriteRefusal string              `json:"write_refusal,omitempty"`
	Leader       *topology.ServerID  `json:"catalog_leader,omitempty"`
	Voters       []topology.ServerID `json:"catalog_voters"`
	// MissingVoters do not vote now. SlowVoters have much longer delays than the others.
	MissingVoters []topology.ServerID `json:"missing_catalog_voters,omitempty"`
	SlowVoters    []topology.ServerID `json:"slow_catalog_voters,omitempty"`
	ConfigSerial  uint64              `json:"config_serial"`

	ObjectCount  int64 `json:"object_count"`
	LogicalBytes int64 `json:"logical_bytes"`
	// StoredBytes, FreeBytes and TotalBytes are sums over the servers that are up. FreeBytes sums their AvailableBytes.
	StoredBytes int64 `json:"stored_bytes"`
	FreeBytes   int64 `json:"free_bytes"`
	TotalBytes  int64 `json:"total_bytes"`
	// LargestFileBytes estimates the largest file that still fits. It is nil while an ordinary one does.
	LargestFileBytes *int64 `json:"largest_file_bytes,omitempty"`
	// IncompleteBytes is the part of StoredBytes that belongs to unfinished writes and repairs.
	IncompleteBytes int64 `json:"incomplete_bytes"`

	SegmentCount int64 `json:"segment_count"`
	// DegradedSegmentCount counts a segment once for each group that reports it, up to SegmentCount.
	DegradedSegmentCount int64 `json:"degraded_segment_count"`
	// ReducedDimensionSegmentCount counts the segments below the full dimension, superseded ones until their retention ends.
	ReducedDimensionSegmentCount int64 `json:"reduced_dimension_segment_count"`
	// UnexportedAuditCount counts the audit records after the last confirmed export.
	UnexportedAuditCount int64 `json:"unexported_audit_record_count"`
	// BlockedBuckets refuse reads after a restore; "*" stands for all. HasProtectedShares lasts until the release of the lost shares.
	BlockedBuckets     []string `json:"blocked_buckets,omitempty"`
	HasProtectedShares bool     `json:"has_protected_shares,omitempty"`
	// ExposedIndexCount is the most share indexes that retired disks may hold of one existing file.
	ExposedIndexCount int `json:"exposed_share_index_count"`
	// FreeBlockIndexCount also counts the rows of earlier generations in their free blocks.
	FreeBlockIndexCount int `json:"free_block_share_index_count"`
	// SurvivableLosses is a lower bound on how many more servers, chosen in the worst way, can be lost with every file
	// readable without an operator. It is the lower of the next two, and negative only if a file is unreadable now.
	SurvivableLosses int `json:"survivable_losses"`
	// FileSurvivableLosses keeps the rank of the worst segment, and CatalogSurvivableLosses a quorum.
	FileSurvivableLosses    int `json:"file_survivable_losses"`
	CatalogSurvivableLosses int `json:"catalog_survivable_losses"`
	// OmitsSuperseded means that the margins do not cover the superseded versions, because a segment is unreadable.
	OmitsSuperseded bool `json:"-"`
	// IsMarginUnknown voids SurvivableLosses and FileSurvivableLosses, which are then 0, and null in JSON.
	IsMarginUnknown bool          `json:"margin_unknown,omitempty"`
	Repair          RepairReport  `json:"repair"`
	Scrub           ScrubReport   `json:"scrub"`
	Renewal         RenewalReport `json:"renewal"`
	Groups          []GroupReport `json:"groups"`
	Spares          []SpareReport `json:"spares,omitempty"`

	// answerCount counts the servers that answered, with or without a working disk.
	answerCount int
	// lineageQuorumSize is the number of servers that a cold start needs.
	lineageQuorumSize int
	hasCatalogFormat6 bool
}

// MarshalJSON writes an unknown margin as null.
func (r *Report) MarshalJSON() ([]byte, error) {
	type fields Report
	if !r.IsMarginUnknown {
		return json.Marshal((*fields)(r))
	}
	var catalogLosses *int
	if r.CatalogError == "" {
		catalogLosses = &r.CatalogSurvivableLosses
	}
	return json.Marshal(struct {
		*fields
		SurvivableLosses        *int `json:"survivable_losses"`
		FileSurvivableLosses    *int `json:"file_survivable_losses"`
		CatalogSurvivableLosses *int `json:"catalog_survivable_losses"`
	}{fields: (*fields)(r), CatalogSurvivableLosses: catalogLosses})
}

// RepairReport sums the repair of all groups.
type RepairReport struct {
	// IsSurveyComplete is false while a group is still checking what its servers hold.
	IsSurveyComplete bool `json:"survey_complete"`
	IsPaused         bool `json:"paused"`
	// IsLocatingShares is true while a restored catalog searches for the shares that moved after its backup.
	IsLocatingShares bool `json:"locating_shares,omitempty"`
	// IsConnecting is true while the servers of a rebuild open their connections, before it has rebuilt a byte.
	IsConnecting   bool  `json:"connecting"`
	RemainingBytes int64 `json:"remaining_bytes"`
	BytesPerSecond int64 `json:"bytes_per_second"`
	// EstimatedSeconds is 0 unless the rebuild runs at a steady rate.
	EstimatedSeconds int64 `json:"estimated_seconds"`
	// SentBytes and CrossGroupBytes are the transports' counters, summed over the servers that are up.
	SentBytes       int64 `json:"sent_bytes"`
	CrossGroupBytes int64 `json:"cross_group_bytes"`
	// MovingPlacementCount counts the placements whose segments move to other groups.
	MovingPlacementCount int      `json:"moving_placement_count"`
	Stalls               []string `json:"stalls"`
	// Bottlenecks names what limits each running rebuild, and LateGroups those that are behind their deadline.
	Bottlenecks []string `json:"bottlenecks,omitempty"`
	LateGroups  []string `json:"late_groups,omitempty"`
}

// GroupReport is the state of one group.
type GroupReport struct {
	ID                   string         `json:"id"`
	Zone                 int            `json:"zone"`
	State                string         `json:"state"`
	ServersUp            int            `json:"servers_up"`
	PlacementCount       int            `json:"placement_count"`
	DegradedSegmentCount int64          `json:"degraded_segment_count"`
	Servers              []ServerReport `json:"servers"`

	// lastReport is zero unless the group has reported within catalog.GroupReportTimeout.
	lastReport catalog.GroupReport
	// segmentCount is what each server should hold. stayingSegmentCount leaves out the placements that move away.
	segmentCount, stayingSegmentCount int64
}

// ServerReport is the state of one server, from the server itself.
type ServerReport struct {
	ID topology.ServerID `json:"id"`
	// Up means that the server answered and that its disk works. Error says why it does not.
	Up    bool   `json:"up"`
	Error string `json:"error,omitempty"`
	// HasRevocation is set for a silent server if the configuration revokes a certificate of its name.
	HasRevocation bool `json:"revoked,omitempty"`
	// IsOutageUnconfirmed is set if the server timed out, but may be up for others.
	IsOutageUnconfirmed bool `json:"unreachable_from_here,omitempty"`
	// IsPrimaryReturning is set while a spare serves although the server's own machine runs again.
	IsPrimaryReturning bool `json:"primary_returning,omitempty"`
	// PrimaryProblem says why that machine does not get its slot back yet.
	PrimaryProblem string `json:"primary_problem,omitempty"`
	// IsSlow is the verdict of the group's coordinator.
	IsSlow bool `json:"slow,omitempty"`
	// AvailableBytes is FreeBytes without the reserve, which no share may take.
	AvailableBytes int64 `json:"available_bytes"`
	// IsNearlyFull is set if the server lacks room for an ordinary file.
	IsNearlyFull bool `json:"nearly_full,omitempty"`
	// IsCatchingUp is set while the server holds fewer shares than its placements have segments.
	IsCatchingUp bool `json:"catching_up,omitempty"`
	// ClockSkew is how far the server's clock is, at least, ahead of the caller's, in seconds.
	ClockSkew            float64   `json:"clock_skew_seconds"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`
	// Status is zero if the server did not answer.
	membership.Status

	// isExcluded is set while the group treats a slow server as down.
	isExcluded bool
	// hasTimedOut is set if the server neither answered nor refused, and hasRefused if its machine refused the connection.
	hasTimedOut, hasRefused bool
}

// AllServers iterates over the servers in ascending order.
func (r *Report) AllServers() iter.Seq[*ServerReport] {
	return func(yield func(*ServerReport) bool) {
		for _, group := range r.Groups {
			for slot := range group.Servers {
				if !yield(&group.Servers[slot]) {
					return
				}
			}
		}
	}
}

// FindServer returns nil for a server that is not in the configuration.
func (r *Report) FindServer(id topology.ServerID) *ServerReport {
	if group := r.findGroup(id.Group); group != nil && int(id.Slot) < len(group.Servers) {
		return &group.Servers[id.Slot]
	}
	return nil
}

func (r *Report) findGroup(id topology.GroupID) *GroupReport {
	index, found := slices.BinarySearchFunc(r.Groups, id, func(group GroupReport, id topology.GroupID) int {
		return cmp.Compare(group.Servers[0].ID.Group, id)
	})
	if !found {
		return nil
	}
	return &r.Groups[index]
}
