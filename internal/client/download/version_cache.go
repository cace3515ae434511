package download

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// The cache holds the engine's MemoryLimit divided by cacheMemoryDivisor, or one version if that is larger.
	cacheMemoryDivisor = 8
	// An entry holds segment keys and metadata, so it is dropped after cacheIdleTimeout to twice that without a read.
	cacheIdleTimeout = 5 * time.Minute
)

// VersionCache remembers the version that each key had at its last lookup: its parts, its trailer and the keys of its
// segments, but no file bytes. Only Open, which needs a new lookup's answer, says that a version is current. The cache is
// safe for concurrent use.
type VersionCache struct {
	downloader *Downloader
	// ctx governs the loading of pages in the background.
	ctx    context.Context
	cancel context.CancelFunc

	mutex       sync.Mutex
	entries     *simplelru.LRU[objectName, *cacheEntry]
	totalBytes  int64
	expiryTimer *time.Timer // nil while the cache is empty
}

type objectName struct{ bucket, key string }

type cacheEntry struct {
	CachedVersion
	byteCount int64
	useTime   time.Duration
	// isLoadingPages is set once the remaining pages have been requested.
	isLoadingPages bool
}

// CachedVersion is a version that may have been overwritten or deleted since.
type CachedVersion struct {
	Version *Version
	Summary catalog.VersionSummary
	// IsStable is false if the last lookup found the key overwritten, which makes another change likely.
	IsStable bool
}

// NewVersionCache returns an empty cache, which the caller must close.
func NewVersionCache(downloader *Downloader) *VersionCache {
	c := &VersionCache{downloader: downloader}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ objectName, entry *cacheEntry) { c.totalBytes -= entry.byteCount })
	return c
}

// Find returns the entry of a key. Its Version is nil if there is none.
func (c *VersionCache) Find(bucket, key string) CachedVersion {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, exists := c.entries.Peek(objectName{bucket, key}); exists && !entry.Version.hasFailed.Load() {
		return entry.CachedVersion
	}
	return CachedVersion{}
}

// Remove drops the entry of a key.
func (c *VersionCache) Remove(bucket, key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(objectName{bucket, key})
}

// Open returns the version that a lookup has answered with record. That is cached, which Find returned before the
// lookup and may be nil, if record confirms it.
func (c *VersionCache) Open(bucket, key string, record *catalog.Version, cached *Version) (version *Version, err error) {
	if version = cached; cached == nil || !cached.mergeRecord(record) {
		if version, err = c.downloader.OpenVersion(bucket, key, record); err != nil {
			c.Remove(bucket, key)
			return nil, err
		}
	}
	entry := &cacheEntry{
		CachedVersion: CachedVersion{version, record.VersionSummary, cached == nil || cached.GetID() == record.ID},
		byteCount:     version.estimateMemory(), useTime: wait.GetMonotonicTime(),
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous, exists := c.entries.Peek(objectName{bucket, key}); exists {
		c.totalBytes -= previous.byteCount
		entry.isLoadingPages = previous.Version == version && previous.isLoadingPages
	}
	c.entries.Add(objectName{bucket, key}, entry)
	for c.totalBytes += entry.byteCount; c.totalBytes > c.downloader.MemoryLimit/cacheMemoryDivisor && c.entries.Len() > 1; {
		c.entries.RemoveOldest()
	}
	// A client that returns to other regions of a file would otherwise wait for a lookup before most fetches.
	if !entry.isLoadingPages && version == cached && version.hasScatteredPages() {
		entry.isLoadingPages = true
		go c.loadAllPages(version)
	}
	if c.expiryTimer == nil && c.ctx.Err() == nil {
		c.expiryTimer = time.AfterFunc(cacheIdleTimeout, c.removeIdleEntries)
	}
	return version, nil
}

// loadAllPages stops at the first error, because a read loads the pages that it needs itself.
func (c *VersionCache) loadAllPages(version *Version) {
	offset := version.findMissingOffset(0, version.size)
	for offset < version.size && version.loadPages(c.ctx, offset, version.size) == nil {
		offset = version.findMissingOffset(offset+1, version.size)
	}
}

func (c *VersionCache) removeIdleEntries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		_, oldest, exists := c.entries.GetOldest()
		if !exists {
			c.expiryTimer = nil
			return
		}
		if wait.GetMonotonicTime()-oldest.useTime < cacheIdleTimeout {
			c.expiryTimer.Reset(cacheIdleTimeout)
			return
		}
		c.entries.RemoveOldest()
	}
}

// Close empties the cache and stops its background work.
func (c *VersionCache) Close() {
	c.cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.expiryTimer != nil {
		c.expiryTimer.Stop()
	}
	c.entries.Purge()
}
