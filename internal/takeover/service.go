package takeover

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// ServiceOptions configure NewService.
type ServiceOptions struct {
	Options
	Server *transport.Server
	DiskID topology.DiskID
	// IsDiskWorking must not wait for the disk.
	IsDiskWorking func() bool
	// SetDeadLogEnd receives the cursor at the end of the group's dead log while no coordinator polls this machine.
	SetDeadLogEnd func(cursor uint64)
	// DescribeStore sets the fields of details that describe this machine's shares.
	DescribeStore func(details *catalog.StandbyDetails)
	// ProbeOwnStore answers a probe from this machine's store. The transport would send it to the holder.
	ProbeOwnStore func(*shareapi.ProbeRequest) *shareapi.ProbeResponse
}

// Service is a server's part in takeovers: it records claims, signs for the spares of its group, and stands by while another
// machine holds its slot.
type Service struct {
	options       ServiceOptions
	self, machine topology.ServerID
	registry      *registry
	outages       outageTracker

	// signLock serializes signatures, and guards the last probe that failed.
	signLock    wait.Mutex
	failedProbe probe
}

// NewService registers its methods with options.Server.
func NewService(options ServiceOptions) *Service {
	self := options.Credentials.GetSelf()
	s := &Service{options: options, self: self.Server, machine: self.GetMachine()}
	s.registry = openRegistry(&s.options.Options)
	exchangeEndpoint.Handle(options.Server, s.registry.handleExchange)
	signEndpoint.Handle(options.Server, s.handleSign)
	probeEndpoint.Handle(options.Server, s.handleProbe)
	return s
}

// isHolder reports whether the cached map names this machine for its slot. Without a map, only a primary assumes that.
func (s *Service) isHolder() bool {
	return s.options.Catalog.GetCachedMap().GetHolder(s.self) == s.machine
}

// Run returns nil when ctx ends, and an error if this machine is a spare whose takeover is no longer valid.
func (s *Service) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { s.registry.spreadClaims(ctx) })
	tasks.Go(func() { trackOutages(ctx, &s.options.Options, &s.outages) })
	tasks.Go(func() { s.reportStandby(ctx) })
	if s.machine.IsSpare() {
		return s.renewTakeover(ctx)
	}
	<-ctx.Done()
	return nil
}

func getInterval(options *Options) time.Duration {
	return catalog.GetStandbyInterval(&options.Credentials.GetConfig().Timing)
}

// trackOutages counts intervals and not the clock, so that a pause of this process makes no slot overdue.
func trackOutages(ctx context.Context, options *Options, outages *outageTracker) {
	for wait.Sleep(ctx, getInterval(options)) == nil {
		outages.observeMap(options.Credentials.GetConfig(), options.Catalog.GetCachedMap(), options.Credentials.GetSelf().Server, getInterval(options))
	}
}

// sendReport returns nil if the leader does not answer. The reply also brings the cached map up to date.
func sendReport(ctx context.Context, options *Options, outages *outageTracker, report catalog.StandbyReport) *catalog.StandbyUpdate {
	ctx, cancel := context.WithTimeout(ctx, catalog.GroupReportTimeout)
	defer cancel()
	report.Space = options.GetSpace()
	report.OverdueSlots = outages.listOverdueSlots(options.Credentials.GetConfig().Timing.GracePeriod, false)
	report.Details.MaxCatalogFormat = topology.LatestCatalogFormat
	report.Details.BootID = options.BootID
	report.Details.Uptime = time.Since(options.StartTime)
	report.Details.TakeoverIssuers = options.Credentials.ListTakeoverIssuers()
	update, err := options.Catalog.ReportStandby(ctx, report)
	if err != nil {
		options.Logger.Debug("report to the catalog", "error", err)
	}
	return update
}

// reportStandby offers this machine for its slot while another holds it.
func (s *Service) reportStandby(ctx context.Context) {
	wasHolder, search := !s.machine.IsSpare(), &shareSearch{Service: s}
	defer search.stop()
	for isDone := false; !isDone; isDone = wait.Sleep(ctx, getInterval(&s.options.Options)) != nil {
		isHolder := s.isHolder()
		if isHolder != wasHolder {
			s.options.Logger.Info("the machine of this server has changed", "machine", s.options.Catalog.GetCachedMap().GetHolder(s.self))
		}
		if wasHolder = isHolder; isHolder || !s.options.IsDiskWorking() {
			search.stop()
			continue
		}
		report := catalog.StandbyReport{Disk: s.options.DiskID, HasNeededShare: search.hasNeededShare.Load()}
		s.options.DescribeStore(&report.Details)
		if update := sendReport(ctx, &s.options.Options, &s.outages, report); update != nil {
			s.options.SetDeadLogEnd(update.DeadLogCursor)
			if update.HasUnreadableSegment {
				search.start(ctx)
			} else {
				search.stop()
			}
		}
	}
}

// renewTakeover replaces the signatures of an earlier CA during a rotation, before that CA is retired.
func (s *Service) renewTakeover(ctx context.Context) error {
	options := &s.options.Options
	var takeover identity.Takeover
	options.loadFile(FileName, &takeover)
	// The signers need certificates of the new CA, so each publication of certificates ends the delay after a failure.
	var certificateEpoch uint64
	var retryDelay time.Duration
	var retryTime time.Time
	for renewed := (*topology.Config)(nil); wait.Sleep(ctx, getInterval(options)) == nil; {
		config := options.Credentials.GetConfig()
		if config == renewed {
			continue
		}
		if err := takeover.Verify(config); err != nil {
			return err
		}
		if clusterMap := options.Catalog.GetCachedMap(); clusterMap != nil && clusterMap.CertificateEpoch != certificateEpoch {
			certificateEpoch = clusterMap.CertificateEpoch
			retryDelay = 0
		} else if time.Now().Before(retryTime) {
			continue
		}
		rotated := *config
		rotated.Authorities = config.Authorities[:1]
		if takeover.Verify(&rotated) == nil {
			renewed = config
		} else if next, err := completeTakeover(ctx, options, &rotated, &takeover.Claim); err == nil {
			takeover = *next
		} else {
			options.Logger.Info("the takeover still depends on the previous CA", "error", err)
			retryTime = time.Now().Add(retryDelay)
			retryDelay = min(max(2*retryDelay, getInterval(options)), config.Timing.GracePeriod, time.Minute)
		}
	}
	return nil
}
