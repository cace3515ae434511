package server

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/httpserver"
	"github.com/tinmoor/coset/internal/latency"
	"github.com/tinmoor/coset/internal/share/shareservice"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

var (
	protocolNames = map[transport.Method]string{
		transport.ShareMethods: "share", transport.CatalogMethods: "catalog", transport.ConsensusMethods: "consensus",
		transport.RepairMethods: "repair", transport.MembershipMethods: "membership", transport.ThrottleMethods: "throttle",
	}
	linkNames = map[transport.LinkClass]string{transport.ClientLink: "client", transport.SameGroupLink: "same_group", transport.CrossGroupLink: "cross_group"}
)

// startMetrics serves /metrics, /livez and /readyz at the configured address, if there is one.
func (s *Server) startMetrics() error {
	if s.config.MetricsAddress == "" {
		return nil
	}
	listener, err := openListener(s.config.MetricsAddress)
	if err != nil {
		return errcode.New(errcode.Config, "metrics_address: %w", err)
	}
	self, registry := s.Credentials.GetSelf(), prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	labels := prometheus.Labels{"server": self.Server.String(), "group": self.Server.Group.String(), "zone": fmt.Sprint(self.Zone)}
	prometheus.WrapRegistererWith(labels, prometheus.WrapRegistererWithPrefix("coset_", registry)).MustRegister(metricsCollector{s})

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if s.Catalog.GetCachedMap() == nil {
			http.Error(response, "the server has not reached the catalog", http.StatusServiceUnavailable)
		}
	})
	s.tasks.Go(func() { s.stop(httpserver.Serve(s.ctx, listener, mux)) })
	return nil
}

// metricsCollector reads the server's own counters at each scrape. No label holds a bucket, key or lab.
type metricsCollector struct{ *Server }

// Describe sends nothing, because the set of metrics depends on the server's current roles.
func (metricsCollector) Describe(chan<- *prometheus.Desc) {}

// metricSink builds constant metrics.
type metricSink chan<- prometheus.Metric

func (m metricSink) addGauge(name, help string, value float64, labels prometheus.Labels) {
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
}

func (m metricSink) addCounter(name, help string, value int64, labels prometheus.Labels) {
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.CounterValue, float64(value))
}

func (m metricSink) addSeconds(name, help string, total time.Duration, labels prometheus.Labels) {
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.CounterValue, total.Seconds())
}

func (m metricSink) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	m.addGauge(name, help, value, nil)
}

func (c metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	sink := metricSink(metrics)
	c.collectStorage(sink)
	c.collectTraffic(sink)
	c.collectRoles(sink)
}

// convertToSeconds returns the Unix time of moment, or 0 for the zero time.
func convertToSeconds(moment time.Time) float64 { return float64(max(0, moment.UnixMilli())) / 1000 }

func (c metricsCollector) collectStorage(sink metricSink) {
	status := c.getStatus()
	sink.addGauge("build_info", "The release of the server.", 1, prometheus.Labels{"version": status.Version})
	sink.addFlag("ready", "1 once the server has reached the catalog.", c.Catalog.GetCachedMap() != nil)
	sink.addGauge("config_serial", "Serial of the signed configuration in use.", float64(c.Credentials.GetConfig().Serial), nil)
	sink.addGauge("certificate_expiry_timestamp_seconds", "End of the certificate's validity.", convertToSeconds(status.Certificate.NotAfter), nil)
	sink.addGauge("shares", "Stored shares.", float64(status.ShareCount), nil)
	sink.addGauge("stored_bytes", "Bytes of stored shares.", float64(status.StoredBytes), nil)
	sink.addGauge("disk_free_bytes", "Free bytes of the data directory's file system.", float64(status.FreeBytes), nil)
	sink.addGauge("disk_size_bytes", "Size of the data directory's file system.", float64(status.TotalBytes), nil)
	sink.addFlag("disk_full", "1 while client writes are refused for lack of space.", status.Full)
	sink.addFlag("disk_failed", "1 while the disk counts as lost.", status.DiskFailure != "")
	sink.addGauge("disk_service_time_seconds", "Recent busy time of the disk per unit of work.", status.DiskServiceTime.Seconds(), nil)
	sink.addGauge("scheduling_delay_seconds", "Recent median delay of the server's timers.", status.SchedulingDelay.Seconds(), nil)
	sink.addGauge("incomplete_bytes", "Bytes of the shares of unfinished writes and repairs.", float64(status.IncompleteBytes), nil)
	sink.addCounter("corrupt_shares_total", "Corrupt shares that were dropped for repair.", int64(status.DamageCount), nil)
	sink.addCounter("reported_shares_total", "Wrong shares that clients reported.", c.shares.GetReportCount(), nil)
	usage := c.Store.GetUsage()
	sink.addGauge("quarantined_shares", "Shares that are kept out of service until they are restored or erased.", float64(usage.QuarantinedCount), nil)
	sink.addGauge("quarantined_bytes", "Bytes of quarantined shares.", float64(usage.QuarantinedBytes), nil)
	sink.addGauge("unverified_shares", "Rebuilt shares that no codeword check has verified yet.", float64(status.UnverifiedCount), nil)
	sink.addGauge("scrub_timestamp_seconds", "Start of the last complete scrub, or 0 if none has ended.",
		convertToSeconds(status.ScrubbedAt), nil)
	sink.addGauge("scrub_pass_start_timestamp_seconds", "Start of the scrub in progress, or 0.", convertToSeconds(c.scrubber.GetPassStart()), nil)
}

func (c metricsCollector) collectTraffic(sink metricSink) {
	for operation, counters := range map[string]*shareservice.Counters{"read": &c.shares.Reads, "write": &c.shares.Writes} {
		labels, counts := prometheus.Labels{"operation": operation}, counters.Latency.GetCounts()
		buckets, total := map[float64]uint64{}, uint64(0)
		for bucket, count := range counts[:latency.BucketCount-1] {
			total += count
			buckets[latency.GetUpperBound(bucket).Seconds()] = total
		}
		description := prometheus.NewDesc("share_request_duration_seconds", "Time that the server takes for a share request.", nil, labels)
		sink <- prometheus.MustNewConstHistogram(description, counts.GetTotal(), counters.Latency.GetSum().Seconds(), buckets)
		sink.addCounter("share_request_failures_total", "Share requests that were answered with an error.", counters.FailureCount.Load(), labels)
	}
	for methods, protocol := range protocolNames {
		for link, linkName := range linkNames {
			traffic, labels := transport.SumTraffic(c.TransportServer, c.TransportClient, methods, link), prometheus.Labels{"protocol": protocol, "link": linkName}
			sink.addCounter("sent_bytes_total", "Message bytes sent.", traffic.SentBytes, labels)
			sink.addCounter("received_bytes_total", "Message bytes received.", traffic.ReceivedBytes, labels)
		}
	}
	statistics := c.TransportServer.GetStats()
	sink.addGauge("connections", "Open incoming connections.", float64(statistics.ConnectionCount), nil)
	sink.addGauge("request_memory_bytes", "Memory held by requests, responses and repair jobs.", float64(statistics.RequestMemory), nil)
	sink.addCounter("overload_refusals_total", "Requests refused because of overload.", statistics.RefusalCount, nil)
	sink.addCounter("handshakes_total", "Incoming TLS handshakes.", statistics.HandshakeCount, nil)
}

// collectRoles adds what only a catalog member or a group's coordinator knows.
func (c metricsCollector) collectRoles(sink metricSink) {
	jobs := c.Participant.GetStatistics()
	sink.addGauge("repair_jobs", "Repair jobs in which the server takes part.", float64(jobs.JobCount), nil)
	sink.addGauge("repair_memory_bytes", "Memory reserved for repair jobs.", float64(jobs.ReservedBytes), nil)
	waiting, running := c.throttle.GetStepTimes()
	for limit, duration := range waiting {
		sink.addSeconds("repair_wait_seconds_total", "Time that steps of repair have waited for each limit of the throttle.", duration, prometheus.Labels{"limit": limit})
	}
	for kind, duration := range running {
		sink.addSeconds("repair_step_seconds_total", "Time that steps of repair have taken after that wait.", duration, prometheus.Labels{"kind": kind})
	}
	consensus := c.CatalogService.GetConsensusStatus()
	sink.addFlag("catalog_voter", "1 on a catalog member that has passed the restart gate.", consensus.IsGateOpen)
	sink.addFlag("catalog_leader", "1 on the catalog leader.", consensus.IsLeader)
	catalogStatus := c.CatalogService.GetLocalStatus()
	sink.addGauge("audit_unexported_records", "On the catalog leader, the audit records after the last confirmed export.",
		float64(catalogStatus.UnexportedAuditCount), nil)
	sink.addGauge("retired_disk_exposed_indexes", "On the catalog leader, the most share indexes that retired disks may hold of one existing file.",
		float64(catalogStatus.ExposedIndexCount), nil)
	sink.addGauge("renewal_due_segments", "On the catalog leader, the segments that the running renewal has yet to reach.", float64(catalogStatus.CountDueSegments()), nil)
	sink.addGauge("renewal_idle_seconds", "On the catalog leader, the longest time for which a placement's renewal has made no progress.", catalogStatus.Renewal.IdleDuration.Seconds(), nil)
	sink.addGauge("down_groups", "Groups of the map without a server that is up.", float64(countDownGroups(c.Catalog.GetCachedMap())), nil)
	if !c.Monitor.GetView().IsCoordinator {
		return
	}
	progress := c.Scheduler.GetProgress()
	sink.addGauge("group_degraded_segments", "Segments that lack a share in the group.", float64(progress.DegradedSegmentCount), nil)
	sink.addGauge("group_repair_remaining_bytes", "Share bytes that the group has yet to rebuild.", float64(progress.RemainingBytes), nil)
	sink.addCounter("group_rebuilt_bytes_total", "Share bytes rebuilt under this coordinator.", progress.RebuiltBytes, nil)
	sink.addFlag("group_repair_stalled", "1 while the group's repair cannot proceed.", progress.StallReason != "")
	sink.addFlag("group_repair_late", "1 while the group's rebuild is behind repair_deadline.", progress.IsLate)
	if progress.Bottleneck != "" {
		sink.addGauge("group_repair_bottleneck", "1 for the resource that limits the group's rebuild.", 1, prometheus.Labels{"resource": progress.Bottleneck})
	}
	sink.addGauge("group_inconsistent_segments", "Segments whose shares the scrub found to contradict each other.",
		float64(c.CodewordChecker.GetFindingCount()), nil)
	if progress.DegradedSegmentCount > 0 {
		sink.addGauge("group_minimum_margin", "Lowest rank minus k among the group's degraded segments.", float64(progress.MinimumMargin), nil)
	}
}

func countDownGroups(clusterMap *topology.Map) (count int) {
	if clusterMap == nil {
		return 0
	}
	for _, group := range clusterMap.Groups {
		if !slices.ContainsFunc(group.Servers, func(server topology.ServerStatus) bool { return server.Up }) {
			count++
		}
	}
	return count
}
