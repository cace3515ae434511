package gateway

import (
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	// downloadIdleTimeout ends a tracked download that has no request in progress.
	downloadIdleTimeout = 5 * time.Minute
	// concurrentDownloadTimeout is how long a download without a request in progress is taken to run beside a new one.
	concurrentDownloadTimeout = 5 * time.Second

	maxTrackedKeyCount      = 1 << 15
	maxDownloadsPerKey      = 16
	maxRangeCountInDownload = 64
)

var errVersionChanged = s3error.PreconditionFailed.Errorf("The key was overwritten during this download. Start the download again.")

// downloadGuard keeps a client that sends HEAD and then ranges without If-Match, as older versions of the AWS CLI do,
// from joining two versions. A download starts with the HEAD and ends once all its bytes are sent.
type downloadGuard struct {
	mutex     sync.Mutex
	downloads *simplelru.LRU[downloadKey, []*trackedDownload]
}

// downloadKey identifies a client, as far as HTTP allows, and an object.
type downloadKey struct {
	accessKey, host, userAgent, bucket, key string
	// selectedVersion is zero unless the requests name one.
	selectedVersion coset.VersionID
}

type trackedDownload struct {
	version coset.VersionID
	// missing holds the ranges that have not been sent, in order.
	missing []byteRange
	// isOpen reports whether the connection of the HEAD is still open.
	isOpen       func() bool
	address      string // of that connection's client end
	requestCount int    // in progress
	activeAt     time.Time
}

func newDownloadGuard() *downloadGuard {
	downloads, _ := simplelru.NewLRU[downloadKey, []*trackedDownload](maxTrackedKeyCount, nil) // Fails only for a size below 1.
	return &downloadGuard{downloads: downloads}
}

func (r *request) getDownloadKey() downloadKey {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return downloadKey{r.accessKey, host, r.UserAgent(), r.bucket, r.key, r.version}
}

// trackRequest takes a GET or HEAD that will be answered from info. It refuses a range that may belong to a download
// of another version. Otherwise the caller must call finish with the bytes that it sent.
func (g *downloadGuard) trackRequest(r *request, info coset.ObjectInfo) (finish func(sent byteRange), err error) {
	key, now := r.getDownloadKey(), time.Now()
	isUnconditionalRange := (r.Header.Get("Range") != "" || r.query.Has("partNumber")) &&
		r.Header.Get("If-Match") == "" && r.Header.Get("If-Range") == ""
	g.mutex.Lock()
	defer g.mutex.Unlock()
	downloads, _ := g.downloads.Get(key)
	defer func() { g.storeDownloads(key, downloads) }()
	downloads = slices.DeleteFunc(downloads, func(d *trackedDownload) bool {
		return d.hasEnded(now) || r.Method == http.MethodHead && !d.isRunningBeside(r, now)
	})
	if r.Method == http.MethodHead {
		downloads = append(downloads[max(0, len(downloads)+1-maxDownloadsPerKey):], &trackedDownload{
			version: info.Version, missing: []byteRange{{0, info.Size}}, isOpen: r.newConnectionProbe(), address: r.RemoteAddr, activeAt: now,
		})
	}
	if r.Method == http.MethodHead || len(downloads) == 0 {
		return func(byteRange) {}, nil
	}
	isOtherVersion := func(d *trackedDownload) bool { return d.version != info.Version }
	if isUnconditionalRange && slices.ContainsFunc(downloads, isOtherVersion) {
		return nil, errVersionChanged
	}
	// The range may belong to any download of this version.
	candidates := slices.DeleteFunc(slices.Clone(downloads), isOtherVersion)
	for _, d := range candidates {
		d.requestCount++
	}
	return func(sent byteRange) { g.finishRequest(candidates, sent) }, nil
}

func (g *downloadGuard) storeDownloads(key downloadKey, downloads []*trackedDownload) {
	if len(downloads) == 0 {
		g.downloads.Remove(key)
	} else {
		g.downloads.Add(key, downloads)
	}
}

// finishRequest credits sent to the oldest download that lacks some of it.
func (g *downloadGuard) finishRequest(candidates []*trackedDownload, sent byteRange) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isCredited := false
	for _, d := range candidates {
		d.requestCount, d.activeAt = d.requestCount-1, time.Now()
		if remainder := subtractRange(d.missing, sent); !isCredited && !slices.Equal(remainder, d.missing) && len(remainder) <= maxRangeCountInDownload {
			d.missing, isCredited = remainder, true
		}
	}
}

func (d *trackedDownload) hasEnded(now time.Time) bool {
	return len(d.missing) == 0 || d.requestCount == 0 && now.Sub(d.activeAt) > downloadIdleTimeout
}

// isRunningBeside reports whether d may be another process's download, and not one that the sender of r has abandoned.
func (d *trackedDownload) isRunningBeside(r *request, now time.Time) bool {
	return d.address != r.RemoteAddr && (d.requestCount > 0 || now.Sub(d.activeAt) < concurrentDownloadTimeout && d.isOpen())
}
