// Package gateway serves the S3 protocol on top of a coset.Client.
//
// The gateway sees plaintext, so it runs on a lab's machine and writes nothing to disk. It has no
// durable state: any number of gateways can serve one cluster, and any of them can continue a
// multipart upload. Apart from CORS rules, its caches hold only immutable data under random IDs, and
// every read starts with a linearizable lookup of the current version.
package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/accesslog"
	"github.com/tinmoor/coset/internal/gateway/admission"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/metrics"
	"github.com/tinmoor/coset/internal/gateway/readpin"
	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/gateway/sts"
	"github.com/tinmoor/coset/internal/gateway/virtualhost"
	"github.com/tinmoor/coset/internal/httpserver"
	"github.com/tinmoor/coset/internal/wait"
)

// Defaults and limits of Options.
const (
	DefaultMemoryLimit  = 1_000_000_000
	MinMemoryLimit      = 64_000_000
	DefaultMD5SizeLimit = math.MaxInt64
	DefaultMinPartSize  = 5 << 20
)

// Options configures a Gateway. A zero field selects its default; Credentials or KeysFile is required.
type Options struct {
	// Credentials is a key pair without limits.
	Credentials signature.Credentials
	// KeysFile lists key pairs and roles with their limits. It is reloaded when it changes.
	KeysFile string
	// SessionSecret authenticates the temporary keys of people. The roles of KeysFile need it.
	SessionSecret []byte
	// AccessLog, if not nil, receives one record per request.
	AccessLog *slog.Logger
	// AccessLogFile is the file behind AccessLog, which then also records the running requests. If it is nil, Logger does.
	AccessLogFile *accesslog.File
	// MemoryLimit is the budget in bytes of the gateway and its client together.
	// The client must be opened with GetClientMemoryLimit(MemoryLimit).
	MemoryLimit int64
	// MD5SizeLimit is the size in bytes up to which an object is stored with its MD5. That limits an upload to the speed of MD5,
	// and its parts are read back. A larger object is read when rclone or s3cmd asks for it.
	MD5SizeLimit int64
	// MinPartSize is the least size in bytes of every part of a multipart object but the last.
	MinPartSize int64
	// DescriptorLimit is the number of files that the process may open. Peers without credentials get at most half.
	DescriptorLimit int
	// DisableCache makes every read fetch from the servers. Benchmarks and fault tests set it.
	DisableCache bool
	// Domains are the names of the gateway, beside localhost. A request for BUCKET.DOMAIN is virtual-hosted.
	Domains []string
	Logger  *slog.Logger
}

// Gateway serves path-style and virtual-hosted S3 requests.
type Gateway struct {
	client      *coset.Client
	options     Options
	caches      *caches
	metrics     *metrics.Metrics
	hosts       *virtualhost.Resolver
	readChecker *readpin.Checker
	keys        *auth.Keyring
	signIn      *sts.Service
	accessLog   accesslog.Log
	connections *httpserver.ConnectionTable
	digestSeed  maphash.Seed

	// Reads and writes are admitted separately, so that stalled uploads cannot block reads.
	readBudget, writeBudget *admission.Budget
	longDownloadCount       atomic.Int64
	// stalledDownloads holds the other downloads while they are suspended.
	stalledDownloads *lru.Cache[*download, net.Conn]
}

// GetClientMemoryLimit returns the part of a gateway's memory limit that belongs to its client's transfers.
func GetClientMemoryLimit(memoryLimit int64) int64 {
	return cmp.Or(memoryLimit, DefaultMemoryLimit) / 4
}

// New returns a gateway that serves the buckets of client. The caller keeps ownership of client.
func New(client *coset.Client, options Options) (*Gateway, error) {
	options.MemoryLimit = cmp.Or(options.MemoryLimit, DefaultMemoryLimit)
	options.MD5SizeLimit = cmp.Or(options.MD5SizeLimit, DefaultMD5SizeLimit)
	options.MinPartSize = cmp.Or(options.MinPartSize, DefaultMinPartSize)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Domains = append([]string{"localhost"}, options.Domains...)
	if err := options.Validate(); err != nil {
		return nil, err
	}
	keys, err := auth.NewKeyring(options.Credentials, options.KeysFile, options.SessionSecret, options.Logger)
	if err != nil {
		return nil, err
	}
	connectionLimit := int(min(maxConnectionCount, options.MemoryLimit/memoryPerConnection))
	stalledDownloads, _ := lru.New[*download, net.Conn](maxConnectionCount) // It fails only for a size below 1.
	return &Gateway{
		keys:        keys,
		signIn:      sts.NewService(keys),
		accessLog:   accesslog.Log{Records: options.AccessLog, File: options.AccessLogFile, Starts: options.Logger},
		connections: httpserver.NewConnectionTable(connectionLimit, cmp.Or(options.DescriptorLimit/2, connectionLimit)),
		digestSeed:  maphash.MakeSeed(),
		client:      client,
		options:     options,
		caches:      newCaches(options),
		metrics:     metrics.New(client),
		hosts:       virtualhost.NewResolver(client, options.Domains),
		readChecker: readpin.NewChecker(client),
		readBudget:  admission.NewBudget(options.MemoryLimit / 6),
		writeBudget: admission.NewBudget(options.MemoryLimit / 6),

		stalledDownloads: stalledDownloads,
	}, nil
}

// Validate returns an error that wraps coset.ErrConfig if New would reject the options.
func (o Options) Validate() error {
	if _, err := auth.NewKeyring(o.Credentials, o.KeysFile, o.SessionSecret, o.Logger); err != nil {
		return err
	}
	if o.MemoryLimit != 0 && o.MemoryLimit < MinMemoryLimit {
		return fmt.Errorf("%w: the gateway's memory limit is %d bytes and must be at least %d", coset.ErrConfig, o.MemoryLimit, MinMemoryLimit)
	}
	return nil
}

func (g *Gateway) handleRequest(writer http.ResponseWriter, httpRequest *http.Request) {
	// The library polls before it sends a mutation, so a request that its client has abandoned changes nothing.
	r := newRequest(writer, httpRequest)
	ctx, cancel := wait.WithCancellationPoll(httpRequest.Context(), r.isAbandoned)
	defer cancel()
	r.Request, r.cancel = httpRequest.WithContext(ctx), cancel
	var err error
	defer func() {
		r.reservation.Release()
		g.accessLog.RecordEnd(r.Context(), r.getAccessRecord(), getErrorName(err), time.Since(r.startedAt))
		g.metrics.RecordRequest(r.operation, r.status, time.Since(r.startedAt))
	}()
	// net/http reads the rest of a body that the handler has left, and sets no deadline for that.
	if r.ContentLength != 0 {
		_ = http.NewResponseController(writer).SetReadDeadline(r.startedAt.Add(bodyTimeout))
	}
	if int64(g.connections.GetCount()) > g.options.MemoryLimit/memoryPerIdleConnection {
		r.setHeader("Connection", "close")
	}
	err = g.dispatchRequest(r)
	if err != nil && r.Context().Err() == nil && !errors.Is(err, errClientGone) {
		g.logFailure(r, err)
	}
	isUploadLost := g.recordRefusedUpload(r, err)
	switch {
	case isUploadLost || err != nil && r.status != 0:
		r.resetConnection()
	case errors.Is(err, admission.ErrQueueFull):
		r.writeRefusal(err)
	case err != nil:
		r.writeError(err)
	}
}

// writeRefusal is writeError that also ends the connection, within refusalTimeout, because no reservation covers its memory.
func (r *request) writeRefusal(err error) {
	r.setHeader("Connection", "close")
	r.writeError(err)
	controller := http.NewResponseController(r.writer)
	_ = controller.SetWriteDeadline(time.Now().Add(refusalTimeout))
	if controller.Flush() != nil {
		r.resetConnection()
	}
}

func (g *Gateway) dispatchRequest(r *request) error {
	if err := r.parseTarget(); err != nil {
		return err
	}
	if sts.IsRequest(r.Request, r.query) {
		return g.assumeRole(r)
	}
	if err := g.applyCORS(r); err != nil || r.Method == http.MethodOptions {
		return err
	}
	if err := r.authenticate(g.keys); err != nil {
		return err
	}
	g.connections.MarkAuthenticated(r.getConnection())
	if bucket, err := g.hosts.FindBucket(r.Context(), r.Host); err != nil {
		return err
	} else if bucket != "" {
		r.bucket, r.key = bucket, strings.TrimPrefix(r.URL.Path, "/")
	}
	selected, err := findRoute(r)
	if err != nil {
		return err
	}
	r.operation = selected.getOperation(r)
	if err := cmp.Or(r.authorize(selected), r.validate(), g.parseSession(r)); err != nil {
		return err
	}
	stopChecks, err := g.startAccess(r)
	if err != nil {
		return err
	}
	defer stopChecks()
	g.accessLog.RecordStart(r.Context(), r.getAccessRecord())
	if err := g.limitChanges(r); err != nil {
		return err
	}
	if err := g.admitRequest(r); err != nil {
		return err
	}
	return selected.handle(g, r)
}

// NewMetricsHandler returns a handler that serves the gateway's metrics in Prometheus format.
func (g *Gateway) NewMetricsHandler() http.Handler {
	return g.metrics.NewHandler()
}

// admitRequest reserves memory for r. A download resizes its reservation once it knows its length.
func (g *Gateway) admitRequest(r *request) error {
	if err := g.checkCapacity(r); err != nil {
		return err
	}
	r.reservation.Budget = g.writeBudget
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		r.reservation.Budget = g.readBudget
	}
	// A part first waits until the upload's MD5 can take it.
	if r.operation == "UploadPart" {
		return r.reservation.Defer(r.Request)
	}
	return r.reserveBodyMemory()
}

func (r *request) reserveBodyMemory() error {
	if r.ContentLength < 0 || r.key == "" || r.hasCopySource() {
		return r.reserveMemory(admission.MaxBufferedSize)
	}
	return r.reserveMemory(min(r.ContentLength, admission.MaxBufferedSize))
}
