package service

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/readlog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// openReadLog precedes the start of the voter, which replays its log into the result.
func (s *Service) openReadLog() *readlog.Log {
	return readlog.Open(readlog.Options{
		FS: s.options.FS, Directory: s.options.DataDirectory, Logger: s.options.Logger,
		Commit:   s.options.Catalog.RecordCalls,
		IsMember: func() bool { return s.host.GetBriefStatus().Member != 0 },
	})
}

// readKind says how the audit record of a request reaches a quorum of the voters.
type readKind int

const (
	// The client of a leaderless lookup asks a quorum itself: one voter for the version, and the others for its digest.
	versionRead readKind = iota
	digestRead
	// The voter of a query with ReadIndex sends copies.
	queryRead
	// A partsRead is a queryRead whose record does not name the segments that it discloses, so it is never a repetition.
	partsRead
	// The record of a denial or a backup stays with its voter until the commit.
	localRead
)

// addReadRecord returns once record is stored. A copy needs a catalog.CallID, without which it could not be matched.
func (s *Service) addReadRecord(ctx context.Context, record catalog.AuditRecord, kind readKind) error {
	record.Caller = catalog.FormatCaller(record.Caller, catalog.GetPerson(ctx))
	entry := readlog.Entry{Record: record, IsCopy: kind == digestRead, CallID: catalog.GetCallID(ctx)}
	hasCallID := entry.CallID != catalog.CallID{}
	if entry.IsCopy && !hasCallID {
		return nil
	}
	if kind != partsRead && kind != localRead {
		if isRepetition, err := s.reads.AddRepetition(entry); isRepetition {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return errcode.New(errcode.Unavailable, "the audit record is not stored: %w", err)
	}
	if !hasCallID || kind != queryRead && kind != partsRead {
		return s.reads.Add(ctx, entry)
	}
	var writes errgroup.Group
	writes.Go(func() error { return s.reads.Add(ctx, entry) })
	writes.Go(func() error {
		return s.sendRecordCopies(ctx, &catalog.RecordCopy{Record: record, CallID: entry.CallID})
	})
	return writes.Wait()
}

// sendRecordCopies returns nil once the other voters that have stored the record make a quorum with this one.
func (s *Service) sendRecordCopies(ctx context.Context, request *catalog.RecordCopy) error {
	voters := quorum.ListServers(s.host.GetBriefStatus().Membership.Voters)
	others := slices.DeleteFunc(slices.Clone(voters), func(voter topology.ServerID) bool { return voter == s.getSelf() })
	missingCount := quorum.GetSize(len(voters)) - (len(voters) - len(others))
	catalog.RecordCopyEndpoint.CallServers(ctx, s.options.Client, others, request, func(_ topology.ServerID, _ *catalog.Empty, err error) bool {
		if err == nil {
			missingCount--
		}
		return missingCount > 0
	})
	if missingCount > 0 {
		return errcode.New(errcode.Unavailable, "the audit record lacks %d voters of a quorum", missingCount)
	}
	return nil
}

func (s *Service) handleRecordCopy(ctx context.Context, peer *identity.Peer, request *catalog.RecordCopy) (*catalog.Empty, error) {
	if !peer.IsServer() || !slices.Contains(quorum.ListServers(s.host.GetBriefStatus().Membership.ListMembers()), peer.Server) {
		return nil, errcode.New(errcode.Unavailable, "%s does not know %s as a member of the catalog", s.getSelf(), peer.GetSubject())
	}
	if err := request.Validate(); err != nil {
		return nil, err
	}
	return new(catalog.Empty), s.reads.Add(ctx, readlog.Entry{Record: request.Record, CallID: request.CallID, IsCopy: true})
}

// proposeNewReads omits the records that another voter has committed.
func (s *Service) proposeNewReads(ctx context.Context, command *commands.Command) (*commands.Result, error) {
	mutation := &command.Request.Mutation
	records, ids, finish, err := s.reads.StartProposal(ctx, *mutation.RecordReads, mutation.CallIDs)
	if err != nil {
		return nil, errNotServing
	}
	defer finish()
	mutation.RecordReads, mutation.CallIDs = &records, ids
	return s.proposeRequest(ctx, command)
}
