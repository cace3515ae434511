package download

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
)

func newTestCache(t *testing.T, memoryLimit int64) *VersionCache {
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewAdministratorCredentials()
	engine := transfer.NewEngine(transfer.Options{MemoryLimit: memoryLimit})
	cache := NewVersionCache(NewDownloader(engine, &session.Session{Credentials: credentials}, -1))
	t.Cleanup(cache.Close)
	return cache
}

// lookUp acts as a lookup of key that returns the version with the given nonce.
func lookUp(t *testing.T, cache *VersionCache, key string, nonce byte) *Version {
	head := catalog.SegmentRecord{
		Descriptor: segment.Descriptor{Bucket: "genomes", Dimension: 54, Nonce: [16]byte{nonce}}, TrailerLength: transfer.TrailerAlignment,
	}
	version, err := cache.Open("genomes", key, NewVersionRecord(head), cache.Find("genomes", key).Version)
	require.NoError(t, err)
	return version
}

func listCachedNames(cache *VersionCache) []objectName {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.entries.Keys()
}

func TestCacheReusesOnlyConfirmedVersionsThatDidNotFail(t *testing.T) {
	cache := newTestCache(t, 1<<20)
	first := lookUp(t, cache, "key", 1)
	require.Same(t, first, lookUp(t, cache, "key", 1))
	second := lookUp(t, cache, "key", 2)
	require.NotEqual(t, first.GetID(), second.GetID())
	require.False(t, cache.Find("genomes", "key").IsStable)
	require.Same(t, second, lookUp(t, cache, "key", 2))
	require.True(t, cache.Find("genomes", "key").IsStable)
	second.recordFailure(transfer.ErrTimeout)
	require.NotSame(t, second, lookUp(t, cache, "key", 2))
}

func TestCacheIsBoundedInMemoryAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 10
		cache := newTestCache(t, entryCount*(openSegmentBytes+transfer.TrailerAlignment)*cacheMemoryDivisor)
		for index := range 3 * entryCount {
			lookUp(t, cache, fmt.Sprint(index), 1)
		}
		require.Len(t, listCachedNames(cache), entryCount)
		for range 2 {
			time.Sleep(cacheIdleTimeout - time.Second)
			lookUp(t, cache, "busy", 1)
		}
		require.Equal(t, []objectName{{"genomes", "busy"}}, listCachedNames(cache))
		time.Sleep(2 * cacheIdleTimeout)
		require.Empty(t, listCachedNames(cache))
		require.Zero(t, cache.totalBytes)
	})
}
