package gateway

import (
	"hash/maphash"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tinmoor/coset"
)

const (
	// maxTrackedDownloadCount exceeds maxConnectionCount, so a full table always has a download without a request in progress.
	maxTrackedDownloadCount = 2 * maxConnectionCount
	maxDownloadsPerKey      = 256
	maxListedVersionCount   = 1 << 15
	evictionSlotCount       = 1 << 16
	maxProgramNameLength    = 32
)

// downloadClient is the sender of a request. signerKey and processID identify it. program and connection only tell which of
// its downloads a request continues or ends.
type downloadClient struct {
	signerKey
	// processID is the result of findArrowProcess.
	processID int
	// program is the first product name in the User-Agent.
	program    string
	connection net.Conn
	// socket is the request's own connection if connection is a processConnections, and otherwise nil.
	socket net.Conn
}

// versionEvidence is what a downloadGuard knows about the version that a client is reading.
type versionEvidence int

const (
	noEvidence versionEvidence = iota
	readsThisVersion
	readsOtherVersion
)

// downloadGuard records which versions each client has opened and read within the retention, and its paused downloads.
type downloadGuard struct {
	seed maphash.Seed

	mutex sync.Mutex
	// downloads is indexed by hashKey. Each list is in the order of creation.
	downloads     *simplelru.LRU[uint64, []*trackedDownload]
	downloadCount int
	// listings is separate from downloads, so that a large listing evicts no download.
	listings *simplelru.LRU[listingKey, listedVersion]
	// evictedActivityTimes holds, by hashKey modulo evictionSlotCount, the last activity of an evicted unfinished download.
	evictedActivityTimes map[uint64]time.Time
}

type listingKey struct {
	keyHash uint64
	program string
}

type listedVersion struct {
	version  coset.VersionID
	size     int64
	listedAt time.Time
}

// isSizeUsedBy reports whether read takes the listed size for that of a longer version.
func (l listedVersion) isSizeUsedBy(read objectRead) bool {
	return l.size < read.info.Size && l.size == read.bytes.offset+read.bytes.length && time.Since(l.listedAt) <= maxPauseDuration
}

func newDownloadGuard() *downloadGuard {
	g := &downloadGuard{seed: maphash.MakeSeed(), evictedActivityTimes: map[uint64]time.Time{}}
	// NewLRU fails only for a size below 1. evictDownloads keeps the first below its size.
	g.downloads, _ = simplelru.NewLRU[uint64, []*trackedDownload](2*maxTrackedDownloadCount, nil)
	g.listings, _ = simplelru.NewLRU[listingKey, listedVersion](maxListedVersionCount, nil)
	return g
}

// hashKey identifies a client and an object. A collision can only cause a refusal, because no two keys share a version ID.
func (g *downloadGuard) hashKey(client downloadClient, read objectRead) uint64 {
	return maphash.Comparable(g.seed, struct {
		signerKey
		processID       int
		bucket, key     string
		selectedVersion coset.VersionID
	}{client.signerKey, client.processID, read.info.Bucket, read.info.Key, read.selectedVersion})
}

// getSharedListingKey selects the last opening by any Arrow process of client, which may pass the size on to its workers.
func (g *downloadGuard) getSharedListingKey(client downloadClient, read objectRead) listingKey {
	return listingKey{g.hashKey(downloadClient{signerKey: client.signerKey}, read), strings.Clone(client.program)}
}

func (g *downloadGuard) shareOpening(client downloadClient, read objectRead) {
	if client.processID != 0 && read.kind == openingRead {
		g.listings.Add(g.getSharedListingKey(client, read), listedVersion{read.info.Version, read.info.Size, time.Now()})
	}
}

// findEvidence takes a range without a validator. After readsOtherVersion the caller must refuse it.
func (g *downloadGuard) findEvidence(client downloadClient, read objectRead, retention time.Duration) versionEvidence {
	keyHash := g.hashKey(client, read)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	downloads, _ := g.downloads.Peek(keyHash)
	if client.program == arrowProgram {
		abandonRestartedDownloads(downloads, read)
	}
	downloads = g.removeDownloads(keyHash, func(d *trackedDownload) bool { return d.hasEnded(retention) })
	listed, isListed := g.listings.Peek(listingKey{keyHash, client.program})
	if !isListed {
		listed, _ = g.listings.Peek(g.getSharedListingKey(client, read))
	}
	isOpenedByProgram := listed.version == read.info.Version && time.Since(listed.listedAt) < retention
	var isOpenedOnConnection, hasOtherVersion bool
	var outdatedDownloads []*trackedDownload
	for _, d := range downloads {
		if d.isPaused(retention) && (d.version == read.info.Version || !mayShareDownload(d.program, client.program) || !d.mayBeResumedBy(client, read, listed)) {
			continue
		}
		if d.version == read.info.Version {
			// Another program's opening does not show that this one knows the current size.
			isOpenedByProgram = isOpenedByProgram || d.program == client.program
			isOpenedOnConnection = isOpenedOnConnection || slices.Contains(d.connections, client.connection)
		} else if hasOtherVersion = true; d.program == client.program {
			outdatedDownloads = append(outdatedDownloads, d)
		}
	}
	switch {
	case len(outdatedDownloads) > 0 || hasOtherVersion && !isOpenedByProgram || listed.isSizeUsedBy(read):
		recordRefusal(outdatedDownloads, client.connection, isOpenedByProgram)
		return readsOtherVersion
	case (isOpenedByProgram || isOpenedOnConnection) && time.Since(g.evictedActivityTimes[keyHash%evictionSlotCount]) > retention:
		return readsThisVersion
	default:
		return noEvidence
	}
}

// startRequest records a read that will be served. The caller must call finish with the number of bytes sent.
func (g *downloadGuard) startRequest(client downloadClient, read objectRead, retention time.Duration) (finish func(sentBytes int64)) {
	keyHash := g.hashKey(client, read)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	listing := listingKey{keyHash, client.program}
	if listed, _ := g.listings.Peek(listing); read.kind == openingRead && listed.version != read.info.Version {
		g.listings.Remove(listing)
	}
	g.shareOpening(client, read)
	download := g.recordRead(keyHash, client, read, retention)
	download.requestCount++
	g.evictDownloads(keyHash)
	return func(sentBytes int64) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		download.finishRequest(byteRange{read.bytes.offset + sentBytes, read.bytes.length - sentBytes})
	}
}

// recordListing records that client has opened each of the current versions objects.
func (g *downloadGuard) recordListing(client downloadClient, retention time.Duration, objects ...coset.ObjectInfo) {
	program := strings.Clone(client.program)
	for _, info := range objects {
		read := objectRead{kind: openingRead, info: info}
		keyHash := g.hashKey(client, read)
		g.mutex.Lock()
		g.shareOpening(client, read)
		g.listings.Add(listingKey{keyHash, program}, listedVersion{info.Version, info.Size, time.Now()})
		if downloads, _ := g.downloads.Peek(keyHash); slices.ContainsFunc(downloads, func(d *trackedDownload) bool { return d.version != info.Version }) {
			g.recordRead(keyHash, client, read, retention)
			g.evictDownloads(keyHash)
		}
		g.mutex.Unlock()
	}
}

// recordOverwrite sets isOverwrittenByReader in the program's downloads of the key of info that were active after connectedAt.
func (g *downloadGuard) recordOverwrite(client downloadClient, info coset.ObjectInfo, connectedAt time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	downloads, _ := g.downloads.Peek(g.hashKey(client, objectRead{info: info}))
	for _, d := range downloads {
		d.isOverwrittenByReader = d.isOverwrittenByReader || d.program == client.program && d.activeAt.After(connectedAt)
	}
}

// recordRead returns the download that read starts or continues.
func (g *downloadGuard) recordRead(keyHash uint64, client downloadClient, read objectRead, retention time.Duration) *trackedDownload {
	if downloads, _ := g.downloads.Peek(keyHash); read.kind == openingRead && client.program == arrowProgram {
		recordFullScans(downloads)
	}
	downloads := g.removeDownloads(keyHash, func(d *trackedDownload) bool {
		if read.kind == openingRead && d.program == client.program {
			d.recordReopening(client.connection, read.info)
		} else if d.program == client.program && d.version != read.info.Version && d.isPaused(retention) && !d.hasOpeningRead && read.bytes.offset == 0 {
			// A program that never opens a key starts again with its first byte.
			d.isAbandoned = true
		}
		return d.hasEnded(retention)
	})
	download := findContinuedDownload(downloads, client, read)
	if download == nil {
		download = newTrackedDownload(client.program, read)
		g.downloads.Add(keyHash, append(downloads, download))
		g.downloadCount++
	}
	download.recordRequest(client, read)
	return download
}

// removeDownloads returns the downloads of keyHash that remain.
func (g *downloadGuard) removeDownloads(keyHash uint64, shouldRemove func(*trackedDownload) bool) []*trackedDownload {
	downloads, _ := g.downloads.Get(keyHash)
	remaining := slices.DeleteFunc(downloads, shouldRemove)
	if g.downloadCount -= len(downloads) - len(remaining); len(remaining) == 0 {
		g.downloads.Remove(keyHash)
	} else {
		g.downloads.Add(keyHash, remaining)
	}
	return remaining
}

// evictDownloads applies the table's limits after an addition under keyHash.
func (g *downloadGuard) evictDownloads(keyHash uint64) {
	if downloads, _ := g.downloads.Peek(keyHash); len(downloads) > maxDownloadsPerKey {
		g.evictIdleDownloads(keyHash)
	}
	for attemptCount := g.downloads.Len(); attemptCount > 0 && g.downloadCount > maxTrackedDownloadCount; attemptCount-- {
		oldest, _, _ := g.downloads.GetOldest()
		g.evictIdleDownloads(oldest)
	}
}

func (g *downloadGuard) evictIdleDownloads(keyHash uint64) {
	slot := keyHash % evictionSlotCount
	g.removeDownloads(keyHash, func(d *trackedDownload) bool {
		if d.requestCount == 0 && d.isUnfinished() && d.activeAt.After(g.evictedActivityTimes[slot]) {
			g.evictedActivityTimes[slot] = d.activeAt
		}
		return d.requestCount == 0
	})
}
