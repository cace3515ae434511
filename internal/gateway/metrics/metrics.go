// Package metrics exports a gateway's Prometheus metrics.
package metrics

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tinmoor/coset"
)

// Metrics holds the metrics of one gateway.
type Metrics struct {
	registry       *prometheus.Registry
	requests       *prometheus.CounterVec
	durations      *prometheus.HistogramVec
	refusedUploads prometheus.Counter
}

// New registers the metrics of a gateway that serves client.
func New(client *coset.Client) *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	factory := promauto.With(registry)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "coset_gateway_fetched_bytes_total", Help: "Share bytes received from servers.",
	}, func() float64 { return float64(client.GetStatistics().FetchedBytes) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "coset_gateway_unverified_reads_total", Help: "Batches of share format 1 that too few reachable shares confirmed.",
	}, func() float64 { return float64(client.GetStatistics().UnverifiedCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coset_gateway_buffered_bytes", Help: "Memory that running transfers hold.",
	}, func() float64 { return float64(client.GetStatistics().BufferedBytes) })
	return &Metrics{
		registry: registry,
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "coset_gateway_requests_total", Help: "Finished requests. The status is 0 if the connection ended first.",
		}, []string{"operation", "status"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "coset_gateway_request_duration_seconds", Help: "Time from a request's header to the end of its response.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}, []string{"operation"}),
		refusedUploads: factory.NewCounter(prometheus.CounterOpts{
			Name: "coset_gateway_refused_htslib_uploads_total", Help: "Failed upload requests of htslib programs, which may have exited 0.",
		}),
	}
}

// RecordRequest counts a finished request.
func (m *Metrics) RecordRequest(operation string, status int, duration time.Duration) {
	m.requests.WithLabelValues(operation, strconv.Itoa(status)).Inc()
	m.durations.WithLabelValues(operation).Observe(duration.Seconds())
}

// RecordRefusedUpload counts a failed upload request of htslib.
func (m *Metrics) RecordRefusedUpload() { m.refusedUploads.Inc() }

// NewHandler returns a handler that serves the metrics.
func (m *Metrics) NewHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}
