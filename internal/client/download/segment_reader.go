package download

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// decodingChunkRows take about half a millisecond to decode, far more than waking a thread, and usually share a signature.
const decodingChunkRows = segment.MaxRunRows

// rowSpan is a run of rows and, after readSpans, their payload bytes.
type rowSpan struct {
	firstRow, rowCount int64
	// isReadAhead is set if throughput matters more than the latency of this span.
	isReadAhead bool
	plaintext   *buffer.Buffer
	// confirmed is set on the first span of a fetch with isRecovery, and holds the verified shares that it has compared.
	confirmed mrlrc.ShareSet
	// isDisputed is set with confirmed if some key blocks are wrong, and the fetch cannot tell which.
	isDisputed bool
}

// readSpans fetches, decodes and authenticates spans in one round trip. It retries until the
// engine's timeout passes without progress. The caller releases each span's plaintext, also after an error.
func (s *openSegment) readSpans(ctx context.Context, spans []rowSpan) error {
	release, err := s.downloader.readAdmission.Acquire(ctx)
	if err != nil {
		return err
	}
	defer release()
	progress, isRecovery := newReadProgress(s), false
	var backoff wait.Backoff
	for attempt := 0; ; attempt++ {
		// A refresh leaves time to try the known servers again if the catalog does not answer.
		timeout := s.downloader.Timeout
		if attempt > 0 {
			timeout = min(timeout/4, 2*time.Second)
		}
		servers, err := s.resolveServers(ctx, attempt > 0, timeout)
		if err == nil && !isRecovery {
			err = s.tryReadSpans(ctx, servers, spans, false, progress)
			isRecovery = errors.Is(err, errcode.ErrCorrupt)
		}
		if servers != nil && isRecovery {
			err = s.tryReadSpans(ctx, servers, spans, true, progress)
		}
		switch {
		case err == nil:
			s.progressTime.Store(int64(wait.GetMonotonicTime()))
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case !errcode.IsRetryable(err):
			return err
		case err == errOtherHolders && attempt < maxSelectionCount: //nolint:errorlint // errors.Is compares only the code.
			// The search refuses a wrong selection of holders only after about a second, so the timeout applies to each.
			progress.time = wait.GetMonotonicTime()
			continue
		case wait.GetMonotonicTime() > progress.getDeadline():
			return transfer.NewTimeoutError(s.downloader.Timeout, err)
		}
		if err := transfer.WaitBeforeRetry(ctx, &backoff, attempt); err != nil {
			return err
		}
	}
}

// tryReadSpans makes one fetch. With isRecovery it fetches every share and the key blocks, and decodes around wrong ones.
// If that fails, it turns to the holders outside servers.
func (s *openSegment) tryReadSpans(
	ctx context.Context, servers []topology.ServerID, spans []rowSpan, isRecovery bool, progress *readProgress,
) error {
	return s.fetchSpans(ctx, servers, spans, isRecovery, progress, func(f *fetch, recoveryErr error) (err error) {
		if s.tryMixedHolders(ctx, f, func(holders []topology.ServerID) bool {
			err = s.fetchSpans(ctx, holders, spans, true, progress, nil)
			return err == nil || err == errOtherHolders //nolint:errorlint // errors.Is compares only the code.
		}) {
			// The compared shares are not those of servers.
			spans[0].confirmed = mrlrc.ShareSet{}
			return err
		}
		return cmp.Or(s.selectFormerHolders(ctx, servers), recoveryErr)
	})
}

// fetchSpans fills spans from servers alone. If no subset of a recovery is authentic, it returns the result of onUnauthentic, unless that is nil.
func (s *openSegment) fetchSpans(
	ctx context.Context, servers []topology.ServerID, spans []rowSpan, isRecovery bool, progress *readProgress,
	onUnauthentic func(*fetch, error) error,
) (err error) {
	decoder := s.decoder.Load()
	if isRecovery {
		decoder = nil
	}
	ranges := s.listRanges(spans, decoder == nil)
	f := newFetch(s, servers, ranges, isRecovery)
	defer f.release()
	if !s.record.Descriptor.IsSigned {
		f.digestSources = newDigestQuery(s, servers, ranges)
	}
	if err := f.run(ctx, !spans[0].isReadAhead, progress.getDeadline); err != nil {
		progress.recordShares(f.received, f.responseTime)
		return err
	}
	s.addFailedShares(f.refused)
	shares := slices.Clone(f.bodies)
	if decoder == nil {
		if decoder, err = segment.NewDecoder(s.code, s.record.Descriptor, s.binding, s.layout.GetPayloadLength(), shares); err != nil {
			return err
		}
		transfer.SkipShareBytes(shares, segment.KeyBlockSize)
	}
	wrong, err := s.decodeSpans(decoder, spans, shares, f)
	if isRecovery && onUnauthentic != nil && errors.Is(err, errcode.ErrCorrupt) {
		return onUnauthentic(f, err)
	}
	var wrongKeys, disputed mrlrc.ShareSet
	if err == nil && isRecovery {
		wrongKeys, disputed = decoder.CompareKeyBlocks(f.bodies, f.unverified)
		wrong = wrong.Union(wrongKeys)
	}
	if disagreeing := wrong.Union(disputed); err == nil && f.digestSources != nil {
		f.digestSources.unverified = f.unverified
		err = s.verifyUnsigned(ctx, f.digestSources, f.bodies, f.received.Subtract(disagreeing), disagreeing)
	}
	if err != nil {
		return err
	}
	if isRecovery {
		s.decoder.Store(decoder)
		s.reportWrongShares(servers, wrong)
		spans[0].confirmed, spans[0].isDisputed = f.received.Subtract(f.unverified), !disputed.Subtract(wrong).IsEmpty()
	}
	s.decoder.CompareAndSwap(nil, decoder)
	return nil
}

func (s *openSegment) listRanges(spans []rowSpan, includesKeyBlock bool) []shareapi.Range {
	ranges := make([]shareapi.Range, 0, shareapi.MaxRangeCount)
	if includesKeyBlock {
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
	return ranges
}

// decodeSpans fills spans from shares, the rows that f has fetched. After an exhaustive fetch it returns the wrong shares.
func (s *openSegment) decodeSpans(decoder *segment.Decoder, spans []rowSpan, shares [][]byte, f *fetch) (wrong mrlrc.ShareSet, err error) {
	for i := range spans {
		span := &spans[i]
		if span.plaintext == nil {
			_, length := s.layout.GetPayloadRange(span.firstRow, span.rowCount)
			span.plaintext = buffer.GetPlaintext(int(length))
		}
		if f.isExhaustive {
			spanWrong, err := decoder.RecoverRows(span.plaintext.Bytes, shares, f.bodies, span.firstRow)
			if err != nil {
				return wrong, fmt.Errorf("no subset of %d shares is authentic, so the shares or the catalog's record are wrong: %w",
					f.received.Count(), err)
			}
			wrong = wrong.Union(spanWrong)
		} else if err := decodeInParallel(decoder, span, shares); err != nil {
			return wrong, err
		}
		_, length := s.layout.GetShareRange(span.firstRow, span.rowCount)
		transfer.SkipShareBytes(shares, int(length))
	}
	return wrong, nil
}

// decodeInParallel decodes span in chunks that end at multiples of decodingChunkRows.
func decodeInParallel(decoder *segment.Decoder, span *rowSpan, shares [][]byte) error {
	if span.rowCount <= decodingChunkRows {
		return decoder.DecodeRows(span.plaintext.Bytes, shares, span.firstRow)
	}
	var chunks errgroup.Group
	for row, rest := span.firstRow, span.plaintext.Bytes; len(rest) > 0; {
		firstRow, rowCount := row, decodingChunkRows-row%decodingChunkRows
		_, length := decoder.GetLayout().GetPayloadRange(firstRow, rowCount)
		plaintext, chunkShares := rest[:min(len(rest), int(length))], slices.Clone(shares)
		transfer.SkipShareBytes(chunkShares, int(firstRow-span.firstRow)*segment.BlockSize)
		chunks.Go(func() error { return decoder.DecodeRows(plaintext, chunkShares, firstRow) })
		row, rest = row+rowCount, rest[len(plaintext):]
	}
	return chunks.Wait()
}

// reportWrongShares avoids the shares that differ from an authenticated decode, and asks their
// servers to drop them so that they are repaired.
func (s *openSegment) reportWrongShares(servers []topology.ServerID, wrong mrlrc.ShareSet) {
	d := s.downloader
	d.recoveryCount.Add(1)
	s.addFailedShares(wrong)
	message := shareapi.ReportCorrupt.NewMessage(&shareapi.ReportCorruptRequest{Segment: s.id}, nil)
	for index := range wrong.All() {
		d.Health.RecordSevereFault(servers[index], transfer.ReadOperation)
		d.StartBackgroundWork()
		d.Transport.Go(context.Background(), servers[index], &transport.Call{Request: message, OnDone: func(call *transport.Call) {
			call.Response.Body.Release()
			d.FinishBackgroundWork()
		}}, nil)
	}
}
