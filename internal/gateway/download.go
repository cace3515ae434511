package gateway

import (
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/gateway/admission"
	"github.com/tinmoor/coset/internal/gateway/byterange"
	"github.com/tinmoor/coset/internal/httpserver"
	"github.com/tinmoor/coset/internal/transport/rawtcp"
)

const (
	// firstBlockSize is how much of a response is read before its status is sent, and then cached.
	firstBlockSize = 64 << 10

	// A download of at least longDownloadSize can stall for long, and keeps its connection's memory
	// meanwhile. At most one runs per memoryPerLongDownload of the memory limit.
	longDownloadSize      = 1 << 20
	memoryPerLongDownload = 512_000
	// A shorter download rarely stalls, and is never refused. Beyond one per memoryPerStalledDownload, the longest stall ends in a reset.
	memoryPerStalledDownload = 1_000_000

	// The first largeBlockDownloadCount long downloads use large blocks, which need fewer system calls.
	// Others use small blocks, because a stalled download keeps its block.
	largeBlockSize          = 256 << 10
	smallBlockSize          = 32 << 10
	largeBlockDownloadCount = 64

	// For the first slowStartSize bytes of an open-ended response, writes are small and block once the kernel holds
	// maxUnsentSize unsent bytes. Otherwise it accepts megabytes of a range that htslib is about to drop,
	// and the read-ahead grows as if they had been consumed. See journal/decisions/gateway.md.
	slowStartSize = 2 << 20
	maxUnsentSize = 32 << 10

	// stallTimeout is how long a write to the client may block before its download is suspended.
	stallTimeout = time.Second
	// timeSlice is how long a download starts fetches while other requests wait for memory. It then keeps its reservation until
	// it has sent what it has fetched, or until its writes to the client have taken drainTimeout.
	timeSlice    = time.Second
	drainTimeout = 2 * time.Second
)

// download streams a range of a pinned version to the client.
//
// While the client does not read, the download is suspended: it releases its read-ahead and its
// reservation, and later continues from the same version. So idle responses, which htslib leaves
// open, cannot starve other requests, and no long one has to be cut off. Likewise, downloads take turns
// when more of them run than the budget admits.
type download struct {
	gateway    *Gateway
	request    *request
	object     *coset.PinnedVersion
	info       coset.ObjectInfo
	remaining  byterange.Range // not yet read from the cluster or the cache
	reader     *coset.Reader   // at remaining.Offset; nil while suspended
	openedAt   time.Time       // of reader
	drainTime  time.Duration   // spent in writes after the time slice of reader
	firstBlock []byte
	rank       int64 // number of long downloads, with this one, at its start; 0 for a short download
}

func (d *download) getFirstBlockKey() blockKey {
	return blockKey{getVersionKey(d.info), d.remaining.Offset, min(d.remaining.Length, firstBlockSize)}
}

// start begins to fetch what is not cached of the range. It does not wait for data.
func (d *download) start() error {
	if d.remaining.Length == 0 {
		return nil
	}
	if d.remaining.Length >= longDownloadSize {
		d.rank = d.gateway.longDownloadCount.Add(1)
		if limit := d.gateway.options.MemoryLimit / memoryPerLongDownload; d.rank > limit {
			return admission.NewRefusal(fmt.Sprintf("The gateway already serves %d long downloads.", limit))
		}
	}
	if d.takeCachedBlock(); d.remaining.Length == 0 {
		return nil
	}
	return d.openReader()
}

func (d *download) takeCachedBlock() {
	if block, ok := d.gateway.caches.firstBlocks.get(d.getFirstBlockKey()); ok {
		d.firstBlock = block
		d.consumeBytes(len(block))
	}
}

func (d *download) readFirstBlock() error {
	if d.reader == nil || d.firstBlock != nil {
		return nil
	}
	key := d.getFirstBlockKey()
	// The parts of a parallel download are read once, and would only displace the blocks that queries read again.
	isCached := d.getReadLength() < longDownloadSize
	d.firstBlock = make([]byte, key.length)
	if err := d.readBlock(d.firstBlock); err != nil {
		return err
	}
	if isCached {
		d.gateway.caches.firstBlocks.add(key, d.firstBlock)
	}
	return nil
}

// writeBlocks sends the first block and the rest of the range.
func (d *download) writeBlocks() error {
	if err := d.writeBlock(d.firstBlock); err != nil || d.remaining.Length == 0 {
		return err
	}
	d.firstBlock = nil
	blockSize := smallBlockSize
	if d.rank > 0 && d.rank <= largeBlockDownloadCount {
		blockSize = largeBlockSize
	}
	storage := buffer.GetPlaintext(blockSize)
	defer storage.Release()
	if d.getReadLength() < 0 {
		d.limitUnsentBytes(maxUnsentSize)
		if err := d.copyBytes(slowStartSize, storage.Bytes[:smallBlockSize]); err != nil {
			return err
		}
		d.limitUnsentBytes(0)
	}
	return d.copyBytes(d.remaining.Length, storage.Bytes)
}

func (d *download) limitUnsentBytes(limit int) {
	if connection, isTCP := d.request.getConnection().(*net.TCPConn); isTCP {
		rawtcp.LimitUnsentBytes(connection, limit)
	}
}

// copyBytes sends the next byteCount bytes, or fewer if the range ends, through storage.
func (d *download) copyBytes(byteCount int64, storage []byte) error {
	for endOffset := d.remaining.Offset + min(byteCount, d.remaining.Length); d.remaining.Offset < endOffset; {
		block := storage[:min(int64(len(storage)), endOffset-d.remaining.Offset)]
		drainBytes := d.enforceTimeSlice()
		if drainBytes > 0 {
			block = block[:min(int64(len(block)), drainBytes)]
		}
		if d.reader == nil {
			if err := d.openReader(); err != nil {
				return err
			}
		}
		if err := d.readBlock(block); err != nil {
			return err
		}
		writeStart := time.Now()
		if err := d.writeBlock(block); err != nil {
			return err
		}
		if drainBytes > 0 {
			d.drainTime += time.Since(writeStart)
		}
	}
	return nil
}

// enforceTimeSlice returns the fetched bytes that a download whose time slice has ended may still send. If there are
// none, it closes the reader. During the time slice it returns 0.
func (d *download) enforceTimeSlice() (drainBytes int64) {
	if d.reader == nil || !d.request.reservation.Budget.HasWaiters() || time.Since(d.openedAt) <= timeSlice {
		return 0
	}
	if drainBytes = d.reader.PauseReadAhead(); drainBytes > 0 && d.drainTime < drainTimeout {
		return drainBytes
	}
	d.closeReader()
	return 0
}

func (d *download) readBlock(block []byte) error {
	if _, err := io.ReadFull(d.reader, block); err != nil {
		return err
	}
	d.consumeBytes(len(block))
	return nil
}

func (d *download) consumeBytes(byteCount int) {
	d.remaining.Offset += int64(byteCount)
	d.remaining.Length -= int64(byteCount)
}

// writeBlock suspends the download if the write blocks for stallTimeout. The timer's goroutine may
// use d meanwhile, because this goroutine does not until the timer has stopped or finished.
func (d *download) writeBlock(block []byte) error {
	if len(block) == 0 {
		return nil
	}
	suspended := make(chan struct{})
	timer := time.AfterFunc(stallTimeout, func() {
		d.closeReader()
		d.request.reservation.Release()
		if d.rank == 0 {
			d.gateway.addStalledDownload(d)
		}
		close(suspended)
	})
	err := d.request.writeBody(block)
	if !timer.Stop() {
		<-suspended
		d.gateway.stalledDownloads.Remove(d)
	}
	return err
}

func (g *Gateway) addStalledDownload(d *download) {
	if g.stalledDownloads.Add(d, d.request.getConnection()); int64(g.stalledDownloads.Len()) > g.options.MemoryLimit/memoryPerStalledDownload {
		if _, connection, _ := g.stalledDownloads.RemoveOldest(); connection != nil {
			httpserver.CloseWithReset(connection)
		}
	}
}

func (d *download) openReader() (err error) {
	if err := d.reserveMemory(); err != nil {
		return err
	}
	d.openedAt, d.drainTime = time.Now(), 0
	d.reader, err = d.object.NewRangeReader(d.request.Context(), d.remaining.Offset, d.getReadLength())
	return err
}

// reserveMemory counts a cached block too, so that its expiry during a prefetch needs no larger reservation.
func (d *download) reserveMemory() error {
	return d.request.reserveMemory(min(int64(len(d.firstBlock))+d.remaining.Length, admission.MaxBufferedSize))
}

// getReadLength returns the length for the reader of the remaining range. htslib abandons ranges that reach the end of
// the object, and a negative length keeps their read-ahead small.
func (d *download) getReadLength() int64 {
	if d.remaining.Length > largeBlockSize && d.remaining.Offset+d.remaining.Length == d.info.Size {
		return -1
	}
	return d.remaining.Length
}

func (d *download) close() {
	d.closeReader()
	if d.rank > 0 {
		d.gateway.longDownloadCount.Add(-1)
	}
}

func (d *download) closeReader() {
	if d.reader != nil {
		_ = d.reader.Close()
		d.reader = nil
	}
}
