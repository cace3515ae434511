package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// decodingChunkRows take about half a millisecond to decode, far more than waking a thread.
const decodingChunkRows = 16

// openSegment reads rows of one segment. It is safe for concurrent use.
type openSegment struct {
	engine  *Engine
	record  catalog.SegmentRecord
	binding segment.Binding
	id      segment.ID
	code    *mrlrc.Code
	layout  segment.Layout
	// isUnregistered is set for a segment that the catalog does not know, and so cannot locate.
	isUnregistered bool
	// decoder is set once a row has authenticated under its key. Until then, every fetch includes
	// the key block, so that no batch waits for another.
	decoder atomic.Pointer[segment.Decoder]
	// progressTime is when a batch last completed.
	progressTime atomic.Int64

	mutex     sync.Mutex
	placement topology.PlacementID
	servers   []topology.ServerID // nil until placement is resolved
	// failedShares holds the shares that were missing or wrong.
	failedShares mrlrc.ShareSet
}

// rowSpan is a run of rows and, after readSpans, their payload bytes.
type rowSpan struct {
	firstRow, rowCount int64
	plaintext          *buffer.Buffer
}

// checkRecord verifies what can be verified of a catalog record before any share is read.
func (e *Engine) checkRecord(record *catalog.SegmentRecord, bucket string) (*mrlrc.Code, error) {
	if record.Descriptor.Bucket != bucket {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned a segment of bucket %q for bucket %q", record.Descriptor.Bucket, bucket)
	}
	if record.TrailerLength < trailerAlignment || record.TrailerLength > maxTrailerLength ||
		record.DataLength < 0 || record.DataLength > segment.MaxPayloadLength-record.TrailerLength {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned a segment with data length %d and trailer length %d", record.DataLength, record.TrailerLength)
	}
	code, err := e.Credentials.GetConfig().GetCode(record.Descriptor.Dimension)
	if err != nil {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned an invalid segment: %v", err)
	}
	return code, nil
}

// newOpenSegment takes a record that has passed checkRecord.
func (e *Engine) newOpenSegment(record catalog.SegmentRecord, code *mrlrc.Code, binding segment.Binding) *openSegment {
	return &openSegment{
		engine: e, record: record, binding: binding, id: record.Descriptor.ComputeID(), code: code,
		layout: segment.NewLayout(code, record.Descriptor, record.DataLength+record.TrailerLength), placement: record.Placement,
	}
}

func (s *openSegment) getFailedShares() mrlrc.ShareSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failedShares
}

func (s *openSegment) addFailedShares(shares mrlrc.ShareSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failedShares = s.failedShares.Union(shares)
}

// resolveServers returns the servers of the segment's placement. With isRefresh, it first asks the
// catalog whether the segment has moved.
func (s *openSegment) resolveServers(ctx context.Context, isRefresh bool, timeout time.Duration) ([]topology.ServerID, error) {
	s.mutex.Lock()
	placementID, servers := s.placement, s.servers
	s.mutex.Unlock()
	if servers != nil && (!isRefresh || s.isUnregistered) {
		return servers, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, ErrTimeout)
	defer cancel()
	if isRefresh {
		placementIDs, err := s.engine.Catalog.GetSegments(ctx, []segment.ID{s.id})
		switch {
		case err != nil && servers != nil:
			// A read in progress does not depend on the catalog.
			return servers, nil
		case err != nil:
			return nil, err
		case placementIDs[0] == 0 && s.binding.Role == segment.RoleUploadMetadata:
			return nil, errcode.New(errcode.UploadNotFound, "the upload has ended")
		case placementIDs[0] == 0:
			// NotFound would be wrong, because the key may have a newer version.
			return nil, fmt.Errorf("%w; read the key again", errcode.ErrVersionExpired)
		}
		placementID = placementIDs[0]
	}
	// GetPlacement checks the zones of the groups against the signed configuration.
	placement, err := s.engine.Catalog.GetPlacement(ctx, placementID)
	if err != nil {
		return nil, err
	}
	servers = placement.ListServers(s.engine.Credentials.GetConfig())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if placementID != s.placement {
		s.failedShares = mrlrc.ShareSet{}
	}
	s.placement, s.servers = placementID, servers
	return servers, nil
}

// readSpans fetches, decodes and authenticates spans in one round trip. It retries until the
// engine's timeout passes without progress. The caller releases each span's plaintext, also after an error.
func (s *openSegment) readSpans(ctx context.Context, spans []rowSpan) error {
	release, err := s.engine.readAdmission.Acquire(ctx)
	if err != nil {
		return err
	}
	defer release()
	startTime := wait.GetMonotonicTime()
	getDeadline := func() time.Duration {
		return max(startTime, time.Duration(s.progressTime.Load())) + s.engine.Timeout
	}
	isRecovery := false
	for attempt := 0; ; attempt++ {
		// A refresh leaves time to try the known servers again if the catalog does not answer.
		timeout := s.engine.Timeout
		if attempt > 0 {
			timeout = min(timeout/4, 2*time.Second)
		}
		servers, err := s.resolveServers(ctx, attempt > 0, timeout)
		if err == nil && !isRecovery {
			err = s.tryReadSpans(ctx, servers, spans, false, getDeadline)
			isRecovery = errors.Is(err, errcode.ErrCorrupt)
		}
		if servers != nil && isRecovery {
			err = s.tryReadSpans(ctx, servers, spans, true, getDeadline)
		}
		switch {
		case err == nil:
			s.progressTime.Store(int64(wait.GetMonotonicTime()))
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case !errcode.IsRetryable(err):
			return err
		case wait.GetMonotonicTime() > getDeadline():
			return newTimeoutError(s.engine.Timeout, err)
		}
		if err := waitBeforeRetry(ctx, attempt); err != nil {
			return err
		}
	}
}

func newTimeoutError(timeout time.Duration, cause error) error {
	return errcode.New(errcode.Unavailable, "no progress for %s: %v; check 'coset status' and try again", timeout, cause)
}

// tryReadSpans makes one fetch. With isRecovery it fetches every share and decodes around wrong ones.
func (s *openSegment) tryReadSpans(ctx context.Context, servers []topology.ServerID, spans []rowSpan, isRecovery bool, getDeadline func() time.Duration) error {
	decoder := s.decoder.Load()
	ranges := make([]shareapi.Range, 0, shareapi.MaxRangeCount)
	if decoder == nil {
		ranges = append(ranges, shareapi.Range{Length: segment.KeyBlockSize})
	}
	for _, span := range spans {
		offset, length := s.layout.GetShareRange(span.firstRow, span.rowCount)
		if last := len(ranges) - 1; last >= 0 && ranges[last].Offset+ranges[last].Length == offset {
			ranges[last].Length += length
		} else {
			ranges = append(ranges, shareapi.Range{Offset: offset, Length: length})
		}
	}
	f := newFetch(s, servers, ranges, isRecovery)
	defer f.release()
	if err := f.run(ctx, getDeadline); err != nil {
		return err
	}
	s.addFailedShares(f.refused)
	shares := f.bodies
	var keyBlocks [][]byte
	if decoder == nil {
		var err error
		if decoder, err = segment.NewDecoder(s.code, s.record.Descriptor, s.binding, s.layout.GetPayloadLength(), shares); err != nil {
			return err
		}
		if isRecovery {
			keyBlocks = append(keyBlocks, shares...)
		}
		skipBytes(shares, segment.KeyBlockSize)
	}
	var wrong mrlrc.ShareSet
	for i := range spans {
		span := &spans[i]
		if span.plaintext == nil {
			_, length := s.layout.GetPayloadRange(span.firstRow, span.rowCount)
			span.plaintext = buffer.GetPlaintext(int(length))
		}
		if isRecovery {
			spanWrong, err := decoder.RecoverRows(span.plaintext.Bytes, shares, keyBlocks, span.firstRow)
			if err != nil {
				return fmt.Errorf("no subset of %d shares is authentic, so the shares or the catalog's record are wrong: %w", f.received.Count(), err)
			}
			wrong = wrong.Union(spanWrong)
		} else if err := decodeInParallel(decoder, span, shares); err != nil {
			return err
		}
		_, length := s.layout.GetShareRange(span.firstRow, span.rowCount)
		skipBytes(shares, int(length))
	}
	s.decoder.CompareAndSwap(nil, decoder)
	if isRecovery {
		s.reportWrongShares(servers, wrong)
	}
	return nil
}

// decodeInParallel decodes span in chunks of decodingChunkRows.
func decodeInParallel(decoder *segment.Decoder, span *rowSpan, shares [][]byte) error {
	if span.rowCount <= decodingChunkRows {
		return decoder.DecodeRows(span.plaintext.Bytes, shares, span.firstRow)
	}
	var chunks errgroup.Group
	row := int64(0)
	for plaintext := range slices.Chunk(span.plaintext.Bytes, decodingChunkRows*int(decoder.GetLayout().GetRowPayloadSize())) {
		firstRow, chunkShares := span.firstRow+row, slices.Clone(shares)
		skipBytes(chunkShares, int(row)*segment.BlockSize)
		chunks.Go(func() error { return decoder.DecodeRows(plaintext, chunkShares, firstRow) })
		row += decodingChunkRows
	}
	return chunks.Wait()
}

func skipBytes(shares [][]byte, byteCount int) {
	for index, share := range shares {
		if share != nil {
			shares[index] = share[byteCount:]
		}
	}
}

// reportWrongShares avoids the shares that differ from an authenticated decode, and asks their
// servers to drop them so that they are repaired.
func (s *openSegment) reportWrongShares(servers []topology.ServerID, wrong mrlrc.ShareSet) {
	e := s.engine
	e.recoveryCount.Add(1)
	s.addFailedShares(wrong)
	message := shareapi.ReportCorrupt.NewMessage(&shareapi.ReportCorruptRequest{Segment: s.id}, nil)
	for index := range wrong.All() {
		e.health.readPenalties.add(servers[index], wrongSharePenalty)
		e.backgroundCount.Add(1)
		e.Transport.Go(context.Background(), servers[index], &transport.Call{Request: message, OnDone: func(call *transport.Call) {
			call.Response.Body.Release()
			e.backgroundCount.Add(-1)
		}}, nil)
	}
}
