package service

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// readLogDelay is how long a voter collects reads before it sends them to the leader.
	readLogDelay = 250 * time.Millisecond
	// readLogBatchSize bounds the time for which one batch delays other commands.
	readLogBatchSize = 1024
	// maxPendingReadCount is the number of unrecorded reads at which a voter refuses further ones.
	maxPendingReadCount = 100_000
	// readLogCloseTimeout bounds the last attempt to record reads when the server stops.
	readLogCloseTimeout = 500 * time.Millisecond
)

// readLog holds the audit records of the reads that this voter has answered, until they are replicated.
type readLog struct {
	mutex   sync.Mutex
	pending []catalog.AuditRecord
	wake    chan struct{}
	spool   readSpool
}

func (l *readLog) addRecord(record catalog.AuditRecord) error {
	err := l.queueRecord(record)
	if err == nil {
		l.waitForSpool()
	}
	return err
}

func (l *readLog) queueRecord(record catalog.AuditRecord) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.pending) >= maxPendingReadCount {
		return errcode.New(errcode.Overloaded, "%d reads wait for the audit log", len(l.pending))
	}
	l.pending = append(l.pending, record)
	wait.SendSignal(l.wake)
	return nil
}

func (l *readLog) getBatch() []catalog.AuditRecord {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pending[:min(len(l.pending), readLogBatchSize)]
}

func (l *readLog) removeRecords(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending, l.spool.writtenCount = l.pending[count:], 0
	wait.SendSignal(l.spool.wake)
}

func (s *Service) runReadLog() {
	stopSpool := make(chan struct{})
	defer close(stopSpool)
	s.workers.Go(func() { s.runReadSpool(stopSpool) })
	for s.ctx.Err() == nil {
		select {
		case <-s.reads.wake:
			if wait.Sleep(s.ctx, readLogDelay) == nil && !s.flushReads(s.ctx) {
				wait.SendSignal(s.reads.wake)
			}
		case <-s.ctx.Done():
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), readLogCloseTimeout)
	defer cancel()
	s.flushReads(ctx)
}

// flushReads sends the pending records up to the first short batch, and reports whether it succeeded.
func (s *Service) flushReads(ctx context.Context) bool {
	for batch := s.reads.getBatch(); len(batch) > 0; batch = s.reads.getBatch() {
		if err := s.options.Catalog.RecordReads(ctx, batch); err != nil {
			s.options.Logger.Warn("cannot add reads to the audit log", "count", len(batch), "error", err)
			if s.host.GetStatus().Member != 0 {
				return false
			}
		}
		s.reads.removeRecords(len(batch))
		if len(batch) < readLogBatchSize {
			break
		}
	}
	return true
}
