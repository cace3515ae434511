// Package download reads versions from the servers of their placements.
//
// A read fetches shares of rank k for each batch, replaces those that fail or are late, and yields only authenticated bytes.
// It uses no goroutine per server.
package download

import (
	"sync/atomic"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/identity"
)

// Downloader holds what the reads of one client share. It is safe for concurrent use.
type Downloader struct {
	*transfer.Engine
	catalog     *catalogclient.Client
	credentials *identity.Credentials
	zone        int

	placements   placementCache
	rangeHistory rangeHistory
	// fetchCount counts the fetches in progress.
	fetchCount atomic.Int64

	fetchedBytes, hedgeCount, recoveryCount, unverifiedCount atomic.Int64
}

// Statistics counts the work of a Downloader. Package coset documents the fields.
type Statistics struct {
	FetchedBytes, HedgeCount, RecoveryCount, UnverifiedCount int64
}

// NewDownloader returns a Downloader for a client that runs in zone, which is negative if that is unknown. It does no I/O.
func NewDownloader(engine *transfer.Engine, cluster *session.Session, zone int) *Downloader {
	return &Downloader{
		Engine: engine, catalog: cluster.Catalog, credentials: cluster.Credentials, zone: zone,
	}
}

// GetStatistics returns the current counters.
func (d *Downloader) GetStatistics() Statistics {
	return Statistics{
		FetchedBytes: d.fetchedBytes.Load(), HedgeCount: d.hedgeCount.Load(),
		RecoveryCount: d.recoveryCount.Load(), UnverifiedCount: d.unverifiedCount.Load(),
	}
}
