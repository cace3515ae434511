// Package upload writes segments to the servers of a placement.
//
// A write encodes batches of rows on all cores, and is ready to commit as soon as the write rule holds. It uses no goroutine
// per server. Package writestate makes its decisions.
package upload

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// Uploader holds what the writes of one client share. It is safe for concurrent use.
type Uploader struct {
	*transfer.Engine
	catalog          *catalogclient.Client
	credentials      *identity.Credentials
	entropy          entropy.Source
	getPlacementSeed func(bucket, key string) uint64

	writeGroups writeGroups
	// uploads holds the state of the latest multipart uploads.
	uploads *lru.Cache[catalog.UploadReference, *Upload]
	// closing ends with Close, which then waits for the goroutines of background.
	closing    context.Context
	close      context.CancelFunc
	background sync.WaitGroup
	// mapRefreshTime is when mapRefresh last succeeded.
	mapRefresh     singleflight.Group
	mapRefreshTime atomic.Int64
	// confirmedMap is the last result of mapRefresh, which also owns unwritableUntil.
	confirmedMap    atomic.Pointer[topology.Map]
	unwritableUntil map[topology.ServerID]time.Duration

	sentBytes, retryCount, degradedCount atomic.Int64
}

// Statistics counts the work of an Uploader. Package coset documents the fields.
type Statistics struct {
	SentBytes, RetryCount, DegradedCount int64
}

// NewUploader returns an Uploader. It does no I/O.
func NewUploader(engine *transfer.Engine, cluster *session.Session, source entropy.Source) *Uploader {
	uploads, _ := lru.NewWithEvict(maxUploadCount, func(_ catalog.UploadReference, upload *Upload) { upload.end() }) // Fails only for a size below 1.
	closing, cancel := context.WithCancel(context.Background())
	return &Uploader{
		uploads: uploads, closing: closing, close: cancel,
		Engine: engine, catalog: cluster.Catalog, credentials: cluster.Credentials, entropy: source, getPlacementSeed: cluster.GetPlacementSeed,
		unwritableUntil: map[topology.ServerID]time.Duration{},
	}
}

// Close closes the open extents. All writes must have returned.
func (u *Uploader) Close() {
	u.close()
	u.uploads.Purge()
	u.background.Wait()
}

// GetStatistics returns the current counters.
func (u *Uploader) GetStatistics() Statistics {
	return Statistics{SentBytes: u.sentBytes.Load(), RetryCount: u.retryCount.Load(), DegradedCount: u.degradedCount.Load()}
}
