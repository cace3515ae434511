package server

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/takeover"
	"github.com/tinmoor/coset/internal/transport"
)

// WaitForSlot returns the configuration with which Start can run a machine. For a spare, it calls onWait and then blocks until
// the spare has taken over a slot, or ctx ends.
func WaitForSlot(ctx context.Context, serverConfig config.Server, options Options, onWait func() error) (config.Server, error) {
	credentials, err := serverConfig.LoadCredentials()
	if serverConfig.Credentials = credentials; err != nil || credentials.GetSelf().IsServer() {
		return serverConfig, err
	}
	s := &Server{config: serverConfig, options: options, ctx: ctx, bootID: rand.Uint64(), startedAt: time.Now()}
	if err := s.openEnvironment(); err != nil {
		return serverConfig, err
	}
	// A wrong address must show now, and not when a server has died.
	if options.Listener == nil && serverConfig.ListenAddress != "" {
		listener, err := openListener(serverConfig.ListenAddress)
		if err != nil {
			return serverConfig, errcode.New(errcode.Config, "listen_address: %w", err)
		}
		_ = listener.Close()
	}
	s.TransportClient = transport.NewClient(transport.ClientOptions{Credentials: credentials, Dial: s.options.Dial, Tap: options.Tap})
	defer s.TransportClient.Close()
	s.Catalog = catalogclient.NewClient(s.TransportClient, credentials)
	if err := s.renewOutdatedCertificate(); err != nil {
		return serverConfig, err
	}
	if err := onWait(); err != nil {
		return serverConfig, err
	}
	return serverConfig, takeover.WaitForTakeover(ctx, s.getTakeoverOptions())
}

func (s *Server) getTakeoverOptions() takeover.Options {
	return takeover.Options{
		Credentials: s.Credentials, Client: s.TransportClient, Catalog: s.Catalog,
		FS: s.options.FS, DataDirectory: s.config.DataDirectory, Logger: s.options.Logger, BootID: s.bootID, StartTime: s.startedAt,
		GetSpace: s.getStandbySpace,
	}
}

// isStandby reports whether the cached map names another machine for this one's slot.
func (s *Server) isStandby() bool {
	clusterMap, self := s.Catalog.GetCachedMap(), s.Credentials.GetSelf()
	return clusterMap != nil && clusterMap.GetHolder(self.Server) != self.GetMachine()
}

// getStandbySpace returns nil if the space is unknown. A spare without a takeover has no store, and measures its file system.
func (s *Server) getStandbySpace() *catalog.StandbySpace {
	if s.Store != nil {
		heartbeat := s.getHeartbeat()
		usage := s.Store.GetUsage()
		return &catalog.StandbySpace{IsFull: heartbeat.Full, SpareBytes: heartbeat.SpareBytes, ShareCount: usage.ShareCount, ShareBytes: usage.ShareBytes}
	}
	usage, err := s.options.FS.GetDiskUsage(s.config.DataDirectory)
	if err != nil {
		return nil
	}
	totalBytes := int64(usage.TotalBytes)
	reservedBytes, _ := disk.ComputeReserve(int64(s.config.ReservedSpace), totalBytes, 0)
	availableBytes := int64(usage.AvailBytes) - reservedBytes
	return &catalog.StandbySpace{SpareBytes: s.Credentials.GetConfig().ComputeSpareBytes(availableBytes, totalBytes)}
}
