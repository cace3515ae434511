package coset

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"net"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
)

// The defaults of Options.
const (
	DefaultTimeout     = 30 * time.Second
	DefaultMemoryLimit = 256 << 20
)

// maxTimeout keeps the sum of a monotonic time and Options.Timeout from overflowing.
const maxTimeout = 10 * 365 * 24 * time.Hour

// Options configures a Client. A zero field selects the configuration file's value, or the default.
type Options struct {
	// Zone is where the client runs. Reads prefer the shares in that zone.
	Zone *int
	// Timeout is how long an operation retries without progress.
	Timeout time.Duration
	// MemoryLimit bounds the buffers of all transfers together, in bytes. A write waits until its shares fit.
	// Buffers that wait for the caller can exceed the limit, so that a caller that stalls stops no other transfer.
	MemoryLimit int64
	// Entropy is a hardware source, in place of entropy_device. It is XORed into the default generator at full length.
	Entropy io.Reader
	// DialContext replaces the TCP dialer, for example with that of a proxy. The client adds TLS to its connections.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client is a connection to one cluster. It is safe for concurrent use.
type Client struct {
	cluster    *session.Session
	engine     *transfer.Engine
	uploader   *upload.Uploader
	downloader *download.Downloader
	versions   *download.VersionCache
	dialer     *download.EarlyDialer
	// knownBuckets holds the names of buckets that existed when last written to.
	knownBuckets sync.Map
	// createdUploads holds the metadata of the uploads that this client created.
	createdUploads *lru.Cache[Upload, Metadata]
	// sentCompletions maps Completion.PartsHash to PartIDsHash for the completions that this client has sent.
	sentCompletions *lru.Cache[partListHash, partListHash]
	cachedTags      *lru.Cache[tagsReference, Tags]
	// listAllPageLimit is the Limit of the pages of ListAll and ListAllVersions. Only tests change it from 0.
	listAllPageLimit int
}

// Open reads the client configuration file at configPath. It contacts no server, so it succeeds while
// the cluster is down. The caller must close the Client.
func Open(ctx context.Context, configPath string, options Options) (*Client, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if options.Timeout < 0 || options.MemoryLimit < 0 || options.Zone != nil && *options.Zone < 0 {
		return nil, errcode.New(errcode.Invalid, "the options Timeout, MemoryLimit and Zone must not be negative")
	}
	settings, err := config.LoadClient(configPath)
	if err != nil {
		return nil, err
	}
	settings.DialContext = options.DialContext
	if options.Zone != nil {
		settings.Zone = *options.Zone
	}
	timeout := min(cmp.Or(options.Timeout, DefaultTimeout), maxTimeout)
	source := entropy.New(options.Entropy)
	if options.Entropy == nil {
		if source, err = entropy.OpenWithTimeout(settings.EntropyDevice, timeout); err != nil {
			return nil, errcode.New(errcode.Config, "configuration file %s: %w", configPath, err)
		}
	}
	connections, err := session.Open(settings)
	if err != nil {
		return nil, err
	}
	createdUploads, _ := lru.New[Upload, Metadata](maxCreatedUploadCount) // Fails only for a size below 1.
	sentCompletions, _ := lru.New[partListHash, partListHash](maxSentCompletionCount)
	cachedTags, _ := lru.New[tagsReference, Tags](maxCachedTagsCount)
	engine := transfer.NewEngine(transfer.Options{
		Transport: connections.Transport, Timeout: timeout,
		MemoryLimit: cmp.Or(options.MemoryLimit, int64(settings.MemoryLimit), DefaultMemoryLimit),
	})
	downloader := download.NewDownloader(engine, connections, settings.Zone)
	return &Client{
		cluster: connections, engine: engine, downloader: downloader, uploader: upload.NewUploader(engine, connections, source),
		versions:       download.NewVersionCache(downloader),
		dialer:         download.NewEarlyDialer(connections, settings.Zone),
		createdUploads: createdUploads, sentCompletions: sentCompletions, cachedTags: cachedTags,
	}, nil
}

// Close waits briefly for the last shares of acknowledged writes, which saves the cluster from
// repairing them, and closes every connection. End all operations first.
func (c *Client) Close() error {
	c.versions.Close()
	c.uploader.Close()
	c.engine.Drain(c.cluster)
	c.cluster.Close()
	return nil
}

// Admit precedes an operation whose caller prefers a quick ErrOverloaded to a wait, as a service does. It fails if the cluster or this
// machine is overloaded and the client has a backlog, or if the catalog's cores are saturated. Without it, operations wait in order for up to the timeout.
//
// A read under admitted also fails if the servers refuse it, until confirm is called. Call that before using the first bytes: it
// returns any such refusal, and later there is none.
func (c *Client) Admit(ctx context.Context) (admitted context.Context, confirm func() error, err error) {
	admitted, confirm, err = c.engine.Admit(ctx)
	if err != nil {
		return nil, nil, err
	}
	admitted, err = c.cluster.Catalog.Admit(admitted)
	if err != nil {
		return nil, nil, err
	}
	return admitted, confirm, nil
}

// GetMemoryLimit returns the effective Options.MemoryLimit, in bytes.
func (c *Client) GetMemoryLimit() int64 { return c.engine.MemoryLimit }

// GetCertificateExpiry returns when the client's certificate expires. The client installs a published renewal by itself.
func (c *Client) GetCertificateExpiry() time.Time { return c.cluster.Credentials.GetSelf().NotAfter }

// DeriveLocalSecret returns a key for data that a program keeps on this machine. It depends only on purpose, the cluster and the client's
// private key, without which nobody can compute it.
func (c *Client) DeriveLocalSecret(purpose string) [32]byte {
	// Ed25519 signatures are deterministic, and nothing else signs a message with this label.
	return sha256.Sum256(c.cluster.Credentials.SignMessage([]byte("coset local secret v1\x00" + c.GetClusterID() + "\x00" + purpose)).Value)
}

// GetStatistics returns the client's counters.
func (c *Client) GetStatistics() Statistics {
	reads, writes := c.downloader.GetStatistics(), c.uploader.GetStatistics()
	return Statistics{
		FetchedBytes: reads.FetchedBytes, HedgeCount: reads.HedgeCount, RecoveryCount: reads.RecoveryCount, UnverifiedCount: reads.UnverifiedCount,
		SentBytes: writes.SentBytes, RetryCount: writes.RetryCount, DegradedCount: writes.DegradedCount,
		BufferedBytes: c.engine.Budget.GetUsedBytes(), PeakBufferedBytes: c.engine.Budget.GetPeakBytes(),
	}
}

// callCatalog runs one catalog request under the client's timeout.
func callCatalog[Request, Result any](ctx context.Context, c *Client, call func(context.Context, Request) (Result, error), request Request) (result Result, err error) {
	slot, err := c.engine.CatalogLimiter.Acquire(ctx)
	if err != nil {
		return result, err
	}
	defer func() { slot.Release(ctx.Err() == nil && !errcode.IsRetryable(err)) }()
	timeoutContext, cancel := context.WithTimeoutCause(ctx, c.engine.Timeout, transfer.ErrTimeout)
	defer cancel()
	result, err = call(timeoutContext, request)
	if err != nil && ctx.Err() != nil && errcode.GetCode(err) != errcode.OutcomeUnknown {
		err = ctx.Err()
	}
	return result, err
}

// runCatalog is callCatalog for a request without a result.
func runCatalog[Request any](ctx context.Context, c *Client, call func(context.Context, Request) error, request Request) error {
	_, err := callCatalog(ctx, c, func(ctx context.Context, request Request) (struct{}, error) { return struct{}{}, call(ctx, request) }, request)
	return err
}
