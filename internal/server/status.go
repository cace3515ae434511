package server

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/buildinfo"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/membership"
)

// By default a server reserves 1/defaultReserveDivisor of its disk, and at most maxDefaultReserve bytes.
const (
	defaultReserveDivisor = 20
	maxDefaultReserve     = 1 << 30
)

// spaceMonitor holds the last measurement of the disk.
type spaceMonitor struct {
	isFull atomic.Bool
	mutex  sync.Mutex
	usage  vfs.DiskUsage
}

// measureSpace reads the disk's usage. Client writes are refused while only the reserve is left, which keeps room for
// repair, compaction and the catalog. If the reading fails, the previous one stands.
func (s *Server) measureSpace() vfs.DiskUsage {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	if usage, err := s.options.FS.GetDiskUsage(s.config.DataDirectory); err == nil {
		s.space.usage = usage
		reserve := cmp.Or(uint64(s.config.ReservedSpace), min(usage.TotalBytes/defaultReserveDivisor, maxDefaultReserve))
		if isFull := usage.AvailBytes < reserve; s.space.isFull.Swap(isFull) != isFull {
			s.options.Logger.Warn("free space crossed the reserve", "is_full", isFull, "free_bytes", usage.AvailBytes, "reserved_bytes", reserve)
		}
	}
	return s.space.usage
}

// getStatus answers each poll of the group's coordinator, which therefore also paces the checks of the disk.
func (s *Server) getStatus() membership.Status {
	if err := s.Store.CheckDirectory(); err != nil {
		// The restarted server has a new disk ID, so its old acknowledgements are refused and its shares are rebuilt.
		s.stop(err)
	}
	space, usage := s.measureSpace(), s.Store.GetUsage()
	repair := s.Participant.GetStatistics()
	return membership.Status{
		DamageCount: usage.DamageCount,
		MemberReport: catalog.MemberReport{
			Up:                    true,
			Full:                  s.space.isFull.Load(),
			DiskID:                s.Store.GetDiskID(),
			BootID:                s.bootID,
			StoredBytes:           usage.ShareBytes,
			ShareCount:            usage.ShareCount,
			FreeBytes:             int64(space.AvailBytes),
			TotalBytes:            int64(space.TotalBytes),
			Clock:                 catalog.NewTimestamp(time.Now()),
			Version:               buildinfo.GetVersion(),
			CertificateExpiresAt:  catalog.NewTimestamp(s.Credentials.GetSelf().NotAfter),
			ScrubbedAt:            s.scrubber.GetScrubTime(),
			RepairBytes:           repair.SameGroup.SentBytes + repair.CrossGroup.SentBytes,
			CrossGroupRepairBytes: repair.CrossGroup.SentBytes,
		},
	}
}

func (s *Server) handleInspect(_ context.Context, peer *identity.Peer, _ *struct{}) (*membership.Details, error) {
	if err := peer.RequireAdministrator(); err != nil {
		return nil, err
	}
	details := &membership.Details{
		ReadLatency:  s.shares.Reads.Latency.GetCounts(),
		Status:       s.getStatus(),
		ConfigSerial: s.Credentials.GetConfig().Serial,
		Certificate:  *s.Credentials.GetSelf(),
		Uptime:       time.Since(s.startedAt),
		IsVoting:     s.CatalogService.GetConsensusStatus().IsGateOpen,
	}
	if clusterMap := s.Catalog.GetCachedMap(); clusterMap != nil {
		details.MapVersion = clusterMap.Version
	}
	return details, nil
}
