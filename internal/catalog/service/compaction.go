package service

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/wait"
)

// compactionDelay precedes each requested compaction. It lets the snapshot of the slow read end, which
// could keep deleted records, and bounds the rate of compactions.
const compactionDelay = 500 * time.Millisecond

// requestCompaction asks for the compaction of a range in which a read met many deleted records, unless
// the range is nil or another request is waiting. journal/decisions/catalog-scale.md has the measurements.
func (s *Service) requestCompaction(sparse *queries.KeyRange) {
	if sparse == nil {
		return
	}
	select {
	case s.sparseRanges <- sparse:
	default:
	}
}

func (s *Service) runCompactions() {
	for {
		select {
		case sparse := <-s.sparseRanges:
			if wait.Sleep(s.ctx, compactionDelay) != nil {
				return
			}
			if err := s.host.CompactRange(sparse.Start, sparse.End); err != nil && s.ctx.Err() == nil {
				s.options.Logger.Warn("cannot compact the catalog's deleted records", "error", err)
			}
		case <-s.ctx.Done():
			return
		}
	}
}
