package service

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/readlog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
)

// openReadLog precedes the start of the voter, which replays its log into the result.
func (s *Service) openReadLog() *readlog.Log {
	return readlog.Open(readlog.Options{
		FS: s.options.FS, Directory: s.options.DataDirectory, Logger: s.options.Logger,
		Commit:   s.options.Catalog.RecordCalls,
		IsMember: func() bool { return s.host.GetStatus().Member != 0 },
	})
}

// addReadRecord returns once record is stored. A copy needs a catalog.CallID and format 5, without which it could not be matched.
func (s *Service) addReadRecord(ctx context.Context, record catalog.AuditRecord, isCopy bool) error {
	record.Caller = catalog.FormatCaller(record.Caller, catalog.GetPerson(ctx))
	entry := readlog.Entry{Record: record, IsCopy: isCopy}
	if summary := s.machine.GetSummary(); summary != nil && summary.Map.HasFormat5() {
		entry.CallID = catalog.GetCallID(ctx)
	}
	if isCopy && entry.CallID == (catalog.CallID{}) {
		return nil
	}
	return s.reads.Add(ctx, entry)
}

// proposeNewReads omits the records that another voter has committed. One batch is in flight at a time, so none is missed.
func (s *Service) proposeNewReads(ctx context.Context, command *commands.Command) (*commands.Result, error) {
	if err := s.readCommits.Acquire(ctx, 1); err != nil {
		return nil, errNotServing
	}
	defer s.readCommits.Release(1)
	mutation := &command.Request.Mutation
	records, ids := s.reads.RemoveCommitted(*mutation.RecordReads, mutation.CallIDs)
	mutation.RecordReads, mutation.CallIDs = &records, ids
	return s.proposeRequest(ctx, command)
}
