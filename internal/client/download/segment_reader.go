package download

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
)

// decodingChunkRows take about half a millisecond to decode, far more than waking a thread, and usually share a signature.
const decodingChunkRows = segment.MaxRunRows

// rowSpan is a run of rows and, after readSpans, their payload bytes.
type rowSpan struct {
	firstRow, rowCount int64
	// isReadAhead is set if throughput matters more than the latency of this span.
	isReadAhead bool
	plaintext   *buffer.Buffer
	// confirmed is set on the first span of a recovery, and holds the verified shares that it has compared.
	confirmed mrlrc.ShareSet
	// isDisputed is set with confirmed if some key blocks are wrong, and the fetch cannot tell which.
	isDisputed bool
}

// readSpans fetches, decodes and authenticates spans in one round trip. It retries until the
// timeout passes without progress. The caller releases each span's plaintext, also after an error.
func (s *openSegment) readSpans(ctx context.Context, spans []rowSpan) error {
	return s.continueRead(ctx, spans, nil)
}

// continueRead is readSpans after the attempts that progress has recorded, unless that is nil.
func (s *openSegment) continueRead(ctx context.Context, spans []rowSpan, progress *readProgress) error {
	retry := readRetry{progress: progress}
	if progress == nil {
		retry.progress = newReadProgress(s)
	}
	for {
		servers, err := retry.resolveServers(ctx)
		if err == nil {
			if err = s.fetchSpans(ctx, servers, spans, retry.progress); errors.Is(err, errcode.ErrCorrupt) {
				return s.recoverSpans(ctx, servers, spans, &retry)
			}
		}
		if isDone, err := retry.finishAttempt(ctx, err); isDone {
			return err
		}
	}
}

// fetchSpans fills spans from shares of rank k, in one fetch. It returns errcode.ErrCorrupt if one of them is wrong.
func (s *openSegment) fetchSpans(ctx context.Context, servers []topology.ServerID, spans []rowSpan, progress *readProgress) error {
	decoder := s.findDecoder()
	f := newFetch(s, servers, s.listRanges(spans, decoder == nil), false)
	defer f.release()
	if err := s.runFetch(ctx, f, spans, progress); err != nil {
		return err
	}
	return s.decodeFetch(ctx, f, decoder, spans)
}

func (s *openSegment) runFetch(ctx context.Context, f *fetch, spans []rowSpan, progress *readProgress) error {
	if err := f.run(ctx, !spans[0].isReadAhead, progress.getDeadline); err != nil {
		progress.recordShares(f.received, f.responseTime)
		return err
	}
	s.holders.AddFailedShares(f.refused)
	return nil
}

// decodeFetch fills spans from the bodies of f, which must start with the key block if decoder is nil.
func (s *openSegment) decodeFetch(ctx context.Context, f *fetch, decoder *segment.Decoder, spans []rowSpan) (err error) {
	shares, isNewDecoder := slices.Clone(f.bodies), decoder == nil
	if isNewDecoder {
		if decoder, err = s.takeKeyBlocks(shares); err != nil {
			return err
		}
	}
	if err := s.decodeSpans(spans, shares, func(span *rowSpan) error { return decodeInParallel(decoder, span, shares) }); err != nil {
		return err
	}
	if f.digestSources != nil {
		if err := s.verifyUnsigned(ctx, f, mrlrc.ShareSet{}); err != nil {
			return err
		}
	}
	if isNewDecoder && s.decoder.Load() == nil {
		s.storeDecoder(decoder)
	}
	return nil
}

// takeKeyBlocks returns the decoder of the key blocks that start shares, and advances shares past them.
func (s *openSegment) takeKeyBlocks(shares [][]byte) (*segment.Decoder, error) {
	defer transfer.SkipShareBytes(shares, segment.KeyBlockSize)
	return s.newDecoder(shares)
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

// decodeSpans allocates the plaintext of each of spans and calls decode, during which shares start at that span's first row.
func (s *openSegment) decodeSpans(spans []rowSpan, shares [][]byte, decode func(*rowSpan) error) error {
	for i := range spans {
		span := &spans[i]
		if span.plaintext == nil {
			_, length := s.layout.GetPayloadRange(span.firstRow, span.rowCount)
			span.plaintext = buffer.GetPlaintext(int(length))
		}
		if err := decode(span); err != nil {
			return err
		}
		_, length := s.layout.GetShareRange(span.firstRow, span.rowCount)
		transfer.SkipShareBytes(shares, int(length))
	}
	return nil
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
