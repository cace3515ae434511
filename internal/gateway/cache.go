package gateway

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"github.com/tinmoor/coset"
)

const (
	// readCacheLifetime bounds how long plaintext stays cached after a read.
	readCacheLifetime = 10 * time.Second
	// uploadCacheLifetime covers a multipart upload. A miss costs one read of sealed metadata, which needs the read grant.
	uploadCacheLifetime = 7 * 24 * time.Hour
	// recentWriteLifetime covers a client's retries.
	recentWriteLifetime = 10 * time.Minute
	// corsCacheLifetime is the time for which a gateway may apply rules that were replaced through another.
	corsCacheLifetime = 2 * time.Second
	corsCacheSize     = 128
	uploadCacheSize   = 4096
	recentWriteCount  = 1024
	partCacheSize     = 2 * coset.MaxPartNumber
)

// caches holds data in memory. What reads use is immutable and under random IDs, so it cannot become stale.
type caches struct {
	// firstBlocks serves the repeated reads of a region query: header, index and end marker.
	firstBlocks cache[blockKey, []byte]
	// versionHashers serves the versions that have no sealed MD5.
	versionHashers cache[versionKey, *versionHasher]
	// uploads and parts let CompleteMultipartUpload verify checksums without reading each part's metadata.
	uploads      cache[coset.Upload, uploadSettings]
	parts        cache[coset.PartID, coset.Metadata]
	recentWrites cache[recentWriteKey, recentWrite]
	corsRules    cache[string, []coset.CORSRule]
}

type versionKey struct {
	bucket, key string
	version     coset.VersionID
}

type blockKey struct {
	versionKey
	offset, length int64
}

func getVersionKey(info coset.ObjectInfo) versionKey {
	return versionKey{info.Bucket, info.Key, info.Version}
}

func newCaches(options Options) *caches {
	c := &caches{
		uploads:        newCache[coset.Upload, uploadSettings](uploadCacheSize, uploadCacheLifetime),
		parts:          newCache[coset.PartID, coset.Metadata](partCacheSize, uploadCacheLifetime),
		versionHashers: newCache[versionKey, *versionHasher](int(options.MemoryLimit/memoryPerVersionHasher), uploadCacheLifetime),
		recentWrites:   newCache[recentWriteKey, recentWrite](recentWriteCount, recentWriteLifetime),
		corsRules:      newCache[string, []coset.CORSRule](corsCacheSize, corsCacheLifetime),
	}
	if !options.DisableCache {
		entryCount := int(options.MemoryLimit / 16 / firstBlockSize)
		c.firstBlocks = newCache[blockKey, []byte](entryCount, readCacheLifetime)
	}
	return c
}

// cache is a bounded map whose entries expire. Callers must not modify its values. The zero cache stores nothing.
type cache[Key comparable, Value any] struct {
	entries *expirable.LRU[Key, Value]
}

func newCache[Key comparable, Value any](entryCount int, lifetime time.Duration) cache[Key, Value] {
	return cache[Key, Value]{expirable.NewLRU[Key, Value](entryCount, nil, lifetime)}
}

func (c cache[Key, Value]) get(key Key) (value Value, ok bool) {
	if c.entries == nil {
		return value, false
	}
	return c.entries.Get(key)
}

func (c cache[Key, Value]) add(key Key, value Value) {
	if c.entries != nil {
		c.entries.Add(key, value)
	}
}

func (c cache[Key, Value]) getOrLoad(key Key, load func() (Value, error)) (Value, error) {
	if value, ok := c.get(key); ok {
		return value, nil
	}
	value, err := load()
	if err == nil {
		c.add(key, value)
	}
	return value, err
}
