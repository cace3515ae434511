package health

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// inspectionTimeout is how long a server may take to answer before a report shows it as down.
	inspectionTimeout = 2 * time.Second
	// catalogTimeout covers an election.
	catalogTimeout = 5 * time.Second
)

// FetchReport asks the catalog and every server. It fails only if the caller is no operator or nothing answers.
func FetchReport(ctx context.Context, cluster *session.Session) (*Report, error) {
	return fetchReport(ctx, cluster, fetchOptions{mayProbe: true})
}

// FetchReportWithRetry is FetchReport for a caller that does not poll. It waits longer for the servers that the catalog lists as up.
func FetchReportWithRetry(ctx context.Context, cluster *session.Session) (*Report, error) {
	return fetchReport(ctx, cluster, fetchOptions{mayProbe: true, mayRetry: true})
}

type fetchOptions struct {
	// Without mayProbe, a report is cheaper during a repair, and more often leaves the margin unknown.
	mayProbe bool
	// mayRetry allows membership.RetryInspections.
	mayRetry bool
}

func fetchReport(ctx context.Context, cluster *session.Session, options fetchOptions) (*Report, error) {
	if err := cluster.Credentials.GetSelf().RequireOperator(); err != nil {
		return nil, err
	}
	status, catalogErr := fetchStatusAndConfig(ctx, cluster)
	if errors.Is(catalogErr, errcode.ErrPermission) {
		return nil, catalogErr
	}
	config := cluster.Credentials.GetConfig()
	inspections := membership.InspectServers(ctx, cluster.Transport, config.ListServers(), inspectionTimeout)
	if options.mayRetry && catalogErr == nil {
		membership.RetryInspections(ctx, cluster.Transport, status.Map, inspections)
	}
	if catalogErr != nil {
		inspectServingSpares(ctx, cluster, inspections)
	}
	report := newReport(config, inspections)
	switch {
	case catalogErr == nil:
		placements := report.addCatalogStatus(config, status)
		report.addScrubStatus(status)
		report.Renewal = newRenewalReport(status)
		report.addSpares(config, status)
		report.BlockedBuckets, report.HasProtectedShares = status.BlockedBuckets, status.Map.HasProtectedShares
		report.addFileMargin(config, placements, measureMargin(ctx, cluster, config, placements, options.mayProbe))
		report.addVoters(config, status.Membership, status.UnconfirmedVoters...)
		report.markUnconfirmedOutages(func(id topology.ServerID) bool { return status.Map.GetServer(id).Up })
		report.addSpace(config, status.Map)
		report.Healthy = report.Healthy && !report.IsMarginUnknown && len(report.BlockedBuckets) == 0
	case report.answerCount > 0:
		report.CatalogError, report.IsMarginUnknown = catalogErr.Error(), true
		report.addSparesWithoutCatalog(config)
		report.IsCallerCutOff = report.isCallerCutOff()
		report.markUnconfirmedOutages(func(topology.ServerID) bool { return report.IsCallerCutOff })
	default:
		return nil, report.explainSilence()
	}
	return report, nil
}

// fetchStatusAndConfig leaves half of the caller's time to the servers, whose answers matter most without a catalog.
func fetchStatusAndConfig(ctx context.Context, cluster *session.Session) (*catalog.Status, error) {
	timeout := catalogTimeout
	if deadline, exists := ctx.Deadline(); exists {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status, err := cluster.Catalog.GetStatus(ctx)
	// The cached map also tells the transport which servers are spares.
	if config := cluster.Credentials.GetConfig(); err == nil && (status.Map.ConfigSerial > config.Serial || len(config.ListSpares()) > 0) {
		_, err = cluster.Catalog.RefreshMap(ctx)
	}
	return status, err
}

// newReport summarizes inspections, which are in the order of config.ListServers.
func newReport(config *topology.Config, inspections []membership.Inspection) *Report {
	report := &Report{ServersTotal: len(inspections), ConfigSerial: config.Serial, lineageQuorumSize: config.CountLineageQuorum(), Repair: RepairReport{Stalls: []string{}}}
	report.hasCatalogFormat6 = config.HasCatalogFormat6()
	var newestMapVersion uint64
	for index, group := range config.Groups {
		groupReport := GroupReport{ID: group.ID.String(), Zone: group.Zone}
		for _, inspection := range inspections[index*config.Shape.GroupSize:][:config.Shape.GroupSize] {
			server := newServerReport(config, inspection)
			if inspection.Err == nil {
				report.answerCount++
			}
			if server.MapVersion > newestMapVersion {
				newestMapVersion, report.Voters = server.MapVersion, server.Voters
			}
			if server.Up {
				groupReport.ServersUp++
				report.StoredBytes += server.StoredBytes + server.IncompleteBytes
				report.IncompleteBytes += server.IncompleteBytes
				report.FreeBytes += server.AvailableBytes
				report.Scrub.UnverifiedShareCount += server.UnverifiedCount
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

func newServerReport(config *topology.Config, inspection membership.Inspection) ServerReport {
	if inspection.Err != nil {
		_, isRevoked := config.Revocations[new(identity.NewServerPeer(inspection.Server, 0)).GetSubject()]
		return ServerReport{
			ID: inspection.Server, Error: inspection.Err.Error(), HasRevocation: isRevoked,
			hasRefused:  errors.Is(inspection.Err, syscall.ECONNREFUSED),
			hasTimedOut: inspection.HasTimedOut(),
		}
	}
	status := inspection.Status
	report := ServerReport{
		ID: inspection.Server, Up: status.DiskFailure == "", Status: *status, CertificateExpiresAt: status.Certificate.NotAfter,
		ClockSkew: (max(0, status.Clock.Sub(inspection.ReceivedAt)) + min(0, status.Clock.Sub(inspection.SentAt))).Seconds(),
	}
	report.AvailableBytes = max(0, status.FreeBytes-status.ReservedBytes)
	report.IsNearlyFull = config.ComputeSpareBytes(status.FreeBytes-status.ReservedBytes, status.TotalBytes) < 0
	if !report.Up {
		report.Error = "disk failed: " + status.DiskFailure
	}
	return report
}
