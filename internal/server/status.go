package server

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/buildinfo"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
)

// getHeartbeat and getStatus read memory only, so they answer while the disk blocks.
func (s *Server) getHeartbeat() membership.Heartbeat {
	monitor := s.Store.GetMonitor()
	// Each poll calls this function, so the reserve follows the map within a second.
	if clusterMap := s.Catalog.GetCachedMap(); clusterMap != nil {
		monitor.SetVoterBytes(clusterMap.VoterBytes)
	}
	health, space := monitor.GetHealth(), monitor.GetSpace()
	heartbeat := membership.Heartbeat{
		Spare: s.Credentials.GetSelf().Spare, ShareTotal: s.Store.GetUsage().ShareCount,
		DiskID: s.Store.GetDiskID(), BootID: s.bootID, DamageCount: s.Store.GetUsage().DamageCount, MissingKeyCount: s.Store.GetUsage().MissingKeyCount, Full: space.IsFull,
		SpareBytes:      s.Credentials.GetConfig().ComputeSpareBytes(space.FreeBytes-space.ReservedBytes, space.TotalBytes),
		DiskServiceTime: health.ServiceTime, DiskProbeTime: health.ProbeTime, SchedulingDelay: health.SchedulingDelay,
		SpareReserveBytes: space.FreeBytes - space.ReclamationBytes,
	}
	if health.Failure != nil {
		heartbeat.DiskFailure = health.Failure.Error()
	}
	return heartbeat
}

func (s *Server) getStatus() *membership.Status {
	space, usage, repair := s.Store.GetMonitor().GetSpace(), s.Store.GetUsage(), s.Participant.GetStatistics()
	consensus := s.CatalogService.GetConsensusStatus()
	status := &membership.Status{
		Heartbeat:             s.getHeartbeat(),
		ShareCount:            usage.ShareCount,
		StoredBytes:           usage.ShareBytes,
		UnverifiedCount:       usage.UnverifiedCount,
		FindingCount:          s.CodewordChecker.GetFindingCount(),
		RegisteredCount:       s.collector.CountRegisteredShares(),
		IncompleteCount:       usage.IncompleteCount,
		IncompleteBytes:       usage.IncompleteBytes,
		FreeBytes:             space.FreeBytes,
		TotalBytes:            space.TotalBytes,
		ReservedBytes:         space.ReservedBytes,
		Version:               buildinfo.GetVersion(),
		MaxCatalogFormat:      topology.LatestCatalogFormat,
		HasEntropyDevice:      new(s.config.EntropyDevice != ""),
		IsEncrypted:           s.isEncrypted,
		ScrubbedAt:            s.scrubber.GetScrubTime(),
		RepairBytes:           repair.SameGroup.SentBytes + repair.CrossGroup.SentBytes,
		CrossGroupRepairBytes: repair.CrossGroup.SentBytes,
		IsVoting:              consensus.IsGateOpen,
		Member:                consensus.Member,
		HasCatalogLeader:      consensus.IsGateOpen && consensus.Leader != 0 && consensus.Membership.HasVoter(consensus.Member),
		Clock:                 time.Now(),
		Uptime:                time.Since(s.startedAt),
		Certificate:           *s.Credentials.GetSelf(),
		TakeoverIssuers:       s.Credentials.ListTakeoverIssuers(),
		ReadLatency:           s.shares.Reads.Latency.GetCounts(),
	}
	current := s.Credentials.GetConfig()
	status.ConfigSerial, status.LimitedRevocationCount = current.Serial, current.Limited.Count
	status.SlowVoters, status.UnresponsiveVoters = s.CatalogService.ListImpairedVoters()
	if clusterMap := s.Catalog.GetCachedMap(); clusterMap != nil {
		status.MapVersion, status.Voters = clusterMap.Version, clusterMap.Voters
		for server, spare := range clusterMap.CollectSpareHolders() {
			if server.Group == status.Certificate.Server.Group {
				status.SpareHolders = append(status.SpareHolders, topology.SpareStatus{ID: spare, Slot: server.Slot, IsHolder: true})
			}
		}
	}
	return status
}

func (s *Server) handleInspect(_ context.Context, peer *identity.Peer, _ *struct{}) (*membership.Status, error) {
	if err := peer.RequireAuditor(); err != nil {
		return nil, err
	}
	status := s.getStatus()
	status.GroupReport = s.Monitor.GetGroupReport()
	return status, nil
}

// monitorDisk stops the server if its directory was emptied or replaced. The restarted server has a new disk ID, so its
// old acknowledgements are refused and its shares are rebuilt.
func (s *Server) monitorDisk(ctx context.Context) {
	if err := s.Store.GetMonitor().Run(ctx, s.Store.CheckDirectory); err != nil {
		s.stop(err)
	}
}
