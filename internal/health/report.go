// Package health reports the state of a cluster to an administrator.
package health

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/session"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// inspectionTimeout is how long a server may take to answer before a report shows it as down.
	inspectionTimeout = 2 * time.Second
	// catalogTimeout covers an election.
	catalogTimeout = 5 * time.Second
)

// Report is the state of a cluster. Its JSON form is the output of coset status --json.
type Report struct {
	// Healthy means that the catalog answers with all its voters, every server of every placement is up, and no segment lacks a share.
	Healthy      bool `json:"healthy"`
	ServersTotal int  `json:"servers_total"`
	ServersUp    int  `json:"servers_up"`
	// CatalogError is set if the catalog did not answer. Only the facts from the servers are filled in then.
	CatalogError string              `json:"catalog_error,omitempty"`
	Leader       *topology.ServerID  `json:"catalog_leader,omitempty"`
	Voters       []topology.ServerID `json:"catalog_voters"`
	// MissingVoters do not vote now. SlowVoters have much longer delays than the others.
	MissingVoters []topology.ServerID `json:"missing_catalog_voters,omitempty"`
	SlowVoters    []topology.ServerID `json:"slow_catalog_voters,omitempty"`
	ConfigSerial  uint64              `json:"config_serial"`

	ObjectCount  int64 `json:"object_count"`
	LogicalBytes int64 `json:"logical_bytes"`
	// StoredBytes, FreeBytes and TotalBytes are sums over the servers that are up.
	StoredBytes int64 `json:"stored_bytes"`
	FreeBytes   int64 `json:"free_bytes"`
	TotalBytes  int64 `json:"total_bytes"`
	// IncompleteBytes is the part of StoredBytes that belongs to unfinished writes and repairs.
	IncompleteBytes int64 `json:"incomplete_bytes"`

	SegmentCount int64 `json:"segment_count"`
	// DegradedSegmentCount counts a segment once for each group that reports it, up to SegmentCount.
	DegradedSegmentCount int64 `json:"degraded_segment_count"`
	// SurvivableLosses is a lower bound on how many more servers, chosen in the worst way, the worst file can lose
	// and stay readable without an operator: the smaller of FileSurvivableLosses and CatalogSurvivableLosses.
	// It is negative if a file is unreadable now.
	SurvivableLosses        int           `json:"survivable_losses"`
	FileSurvivableLosses    int           `json:"file_survivable_losses"`
	CatalogSurvivableLosses int           `json:"catalog_survivable_losses"`
	Repair                  RepairReport  `json:"repair"`
	Groups                  []GroupReport `json:"groups"`
}

// RepairReport sums the repair of all groups.
type RepairReport struct {
	// IsSurveyComplete is false while a group is still checking what its servers hold.
	IsSurveyComplete bool `json:"survey_complete"`
	IsPaused         bool `json:"paused"`
	// IsConnecting is true while the servers of a rebuild open their connections, before it has rebuilt a byte.
	IsConnecting   bool  `json:"connecting"`
	RemainingBytes int64 `json:"remaining_bytes"`
	BytesPerSecond int64 `json:"bytes_per_second"`
	// EstimatedSeconds is 0 if nothing is being rebuilt.
	EstimatedSeconds int64 `json:"estimated_seconds"`
	// SentBytes and CrossGroupBytes are the transports' counters, summed over the servers that are up.
	SentBytes       int64 `json:"sent_bytes"`
	CrossGroupBytes int64 `json:"cross_group_bytes"`
	// MovingPlacementCount counts the placements whose segments move to other groups.
	MovingPlacementCount int      `json:"moving_placement_count"`
	Stalls               []string `json:"stalls"`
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
}

// ServerReport is the state of one server, from the server itself.
type ServerReport struct {
	ID topology.ServerID `json:"id"`
	// Up means that the server answered and that its disk works. Error says why it does not.
	Up    bool   `json:"up"`
	Error string `json:"error,omitempty"`
	// IsSlow is the verdict of the group's coordinator.
	IsSlow bool `json:"slow,omitempty"`
	// IsCatchingUp is set while the server holds fewer shares than its placements have segments.
	IsCatchingUp bool `json:"catching_up,omitempty"`
	// ClockSkew is how far the server's clock is, at least, ahead of the caller's, in seconds.
	ClockSkew            float64   `json:"clock_skew_seconds"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`
	// Status is zero if the server did not answer.
	membership.Status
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

// FetchReport asks the catalog and every server. It fails only if the caller is no administrator or nothing answers.
func FetchReport(ctx context.Context, cluster *session.Session) (*Report, error) {
	if err := cluster.Credentials.GetSelf().RequireAdministrator(); err != nil {
		return nil, err
	}
	catalogContext, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	status, catalogErr := cluster.Catalog.GetStatus(catalogContext)
	if catalogErr == nil && status.Map.ConfigSerial > cluster.Credentials.GetConfig().Serial {
		_, catalogErr = cluster.Catalog.RefreshMap(catalogContext)
	}
	if errors.Is(catalogErr, errcode.ErrPermission) {
		return nil, catalogErr
	}
	config := cluster.Credentials.GetConfig()
	report := newReport(config, membership.InspectServers(ctx, cluster.Transport, config.ListServers(), inspectionTimeout))
	switch {
	case catalogErr == nil:
		report.addCatalogStatus(config, status)
		report.addVoters(config)
	case report.ServersUp > 0:
		report.CatalogError = catalogErr.Error()
	default:
		return nil, errcode.New(errcode.Unavailable, "none of the %d servers answers; check that the cluster runs: %v", report.ServersTotal, catalogErr)
	}
	return report, nil
}

// newReport summarizes inspections, which are in the order of config.ListServers.
func newReport(config *topology.Config, inspections []membership.Inspection) *Report {
	report := &Report{ServersTotal: len(inspections), ConfigSerial: config.Serial, Repair: RepairReport{Stalls: []string{}}}
	for index, group := range config.Groups {
		groupReport := GroupReport{ID: group.ID.String(), Zone: group.Zone}
		for _, inspection := range inspections[index*config.Shape.GroupSize:][:config.Shape.GroupSize] {
			server := newServerReport(inspection)
			if server.Up {
				groupReport.ServersUp++
				report.StoredBytes += server.StoredBytes + server.IncompleteBytes
				report.IncompleteBytes += server.IncompleteBytes
				report.FreeBytes += server.FreeBytes
				report.TotalBytes += server.TotalBytes
			}
			report.Repair.SentBytes += server.RepairBytes
			report.Repair.CrossGroupBytes += server.CrossGroupRepairBytes
			groupReport.Servers = append(groupReport.Servers, server)
		}
		report.ServersUp += groupReport.ServersUp
		report.Groups = append(report.Groups, groupReport)
	}
	return report
}

func newServerReport(inspection membership.Inspection) ServerReport {
	if inspection.Err != nil {
		return ServerReport{ID: inspection.Server, Error: inspection.Err.Error()}
	}
	status := inspection.Status
	report := ServerReport{
		ID: inspection.Server, Up: status.DiskFailure == "", Status: *status, CertificateExpiresAt: status.Certificate.NotAfter,
		ClockSkew: (max(0, status.Clock.Sub(inspection.ReceivedAt)) + min(0, status.Clock.Sub(inspection.SentAt))).Seconds(),
	}
	if !report.Up {
		report.Error = "disk failed: " + status.DiskFailure
	}
	return report
}
