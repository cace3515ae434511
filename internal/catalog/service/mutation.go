package service

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/service/writerule"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// handleMutation logs the category of a failure but not its message, which may contain an object key.
func (s *Service) handleMutation(ctx context.Context, peer *identity.Peer, mutation *catalog.Mutation) (*catalog.MutationResult, error) {
	result, err := s.executeMutation(ctx, peer, mutation)
	code := errcode.GetCode(err)
	if err == nil {
		code = result.Code
	}
	level := slog.LevelInfo
	if code == errcode.OK || code == errcode.NotLeader || err == nil && result.Ticket.IsReserved {
		level = slog.LevelDebug
	}
	if logger := s.options.Logger; logger.Enabled(ctx, level) {
		logger.Log(ctx, level, "catalog mutation", "request_id", mutation.FormatRequestID(), "caller", peer.GetSubject(), "outcome", code.String())
	}
	return result, err
}

func (s *Service) executeMutation(ctx context.Context, peer *identity.Peer, mutation *catalog.Mutation) (*catalog.MutationResult, error) {
	command, err := commands.NewRequestCommand(s.options.Credentials.GetConfig(), peer, mutation)
	if err != nil {
		return nil, err
	}
	command.Request.Person = catalog.GetPerson(ctx)
	if mutation.NeedsTicket() && mutation.Ticket.Sequence == 0 {
		return nil, errcode.New(errcode.Invalid, "the request has no ticket, so it could undo a later change; replace this client or gateway with release 0.4.0 or later")
	}
	if err := s.verifyCertificates(mutation.PublishCertificates); err != nil {
		return nil, err
	}
	var config *topology.Config
	if mutation.ApplyConfig != nil {
		if config, err = s.options.Credentials.VerifySignedConfig(mutation.ApplyConfig.Signed); err != nil {
			return nil, err
		}
	}
	if err := s.checkServing(); err != nil {
		return nil, err
	}
	// Without a reading of the clock, a change would get the position of the previous term's last command.
	if s.controller.Load() == nil {
		return nil, errNotServing
	}
	if err := s.locks.CheckBackup(); err != nil && (mutation.AcceptLostCommits != nil || mutation.ReleaseLostShares != nil) {
		return nil, err
	}
	if err := s.checkStandbyDisks(mutation.ConfirmDisksDestroyed); err != nil {
		return nil, err
	}
	if err := s.grants.VerifyMutation(peer, mutation); err != nil {
		return nil, err
	}
	if mutation.CreateGrant != nil && s.getMap().HasFormat6() {
		command.Request.PredecessorGrants, err = s.grants.ListPredecessorGrants(ctx, &mutation.CreateGrant.Signed.Grant)
		if err != nil {
			return nil, err
		}
	}
	if source := mutation.GetCopySource(); source != nil {
		if err := s.grants.CheckCopySource(ctx, s.getMap(), peer, source); err != nil {
			return nil, err
		}
	}
	if mutation.UsesFileTimeOrAppend() {
		if err := s.getMap().RequireFormat6("a file time or an append"); err != nil {
			return nil, errcode.New(errcode.Invalid, "%v", err)
		}
	}
	if mutation.HasReplacementProof() {
		if err := s.getMap().RequireFormat6("the replacement of an unacknowledged version"); err != nil {
			return nil, errcode.New(errcode.Invalid, "%v", err)
		}
	}
	// The state machine refuses the others, with a more exact cause.
	if current := s.options.Credentials.GetConfig(); config != nil && config.Serial > current.Serial && current.CheckSuccessor(config) == nil {
		if err := s.host.CheckConfig(config); err != nil {
			return nil, err
		}
		// A leader that has just been cut off could otherwise admit replacements for the servers on the other side.
		if len(current.ListReplacedServers(config)) > 0 && s.host.RenewLease(ctx) != nil {
			return nil, errNotServing
		}
	}
	if mutation.SetLock != nil {
		if err := s.checkVersionLockable(ctx, mutation.SetLock); err != nil {
			return &catalog.MutationResult{Code: errcode.Unavailable, Message: err.Error(), IsProvisional: true}, nil
		}
	}
	var refused []segment.ID
	if move := command.Request.Mutation.Move; move != nil {
		if refused, err = s.confirmMove(ctx, move); err != nil {
			return nil, err
		}
	}
	if mutation.IsForRenewal() {
		if err := s.prepareRenewal(ctx, peer, &command.Request.Mutation); err != nil {
			return nil, err
		}
	}
	if mutation.ConfirmVersions != nil {
		if err := s.getMap().RequireFormat6("the confirmation of a version"); err != nil {
			return nil, errcode.New(errcode.Invalid, "%v", err)
		}
	}
	writeRule := writerule.NewCheck(writerule.Leader{Client: s.options.Client, GetMap: s.getMap, ReadState: s.readState}, command.Request)
	if err := writeRule.PrepareProposal(ctx); err != nil {
		return &catalog.MutationResult{Code: errcode.Unavailable, Message: err.Error(), IsProvisional: true}, nil
	}
	propose := s.proposeRequest
	if mutation.RecordReads != nil {
		propose = s.proposeNewReads
	}
	result, err := propose(ctx, command)
	if err == nil {
		err = s.markDelete(mutation, result)
	}
	if err == nil && (mutation.AcknowledgesLocks(&result.MutationResult) || result.MayHaveLoggedLockedVersion ||
		writeRule.HasLocks && mutation.IsAcknowledgedBy(&result.MutationResult)) {
		err = s.locks.WaitForCopies(ctx)
	}
	if err == nil {
		err = writeRule.ConfirmResult(ctx, &result.MutationResult)
	}
	switch errcode.GetCode(err) {
	case errcode.OK:
		if result.Move != nil {
			result.Move.Refused = append(result.Move.Refused, refused...)
		}
		return &result.MutationResult, nil
	case errcode.OutcomeUnknown, errcode.Overloaded, errcode.Invalid:
		return nil, err
	default:
		return nil, errNotServing
	}
}

// proposeRequest proposes the mutation in command, unless its ticket does not show that the sender still waits for it.
func (s *Service) proposeRequest(ctx context.Context, command *commands.Command) (*commands.Result, error) {
	attempt := s.ordering.StartAttempt(&command.Request.Mutation)
	defer attempt.Close()
	if err := attempt.WaitForPredecessors(ctx); err != nil {
		return nil, errNotServing
	}
	command.Request.Mutation.Ticket = catalog.Ticket{}
	result, err := s.proposeCommandIf(ctx, command, attempt.Admit)
	if attempt.NextTicket.IsReserved {
		result = &commands.Result{MutationResult: catalog.MutationResult{
			Code: errcode.Unavailable, Message: "a later change of the same key or setting overtook the request; try again", IsProvisional: true,
		}}
	} else if err != nil {
		return nil, err
	}
	result.Ticket = attempt.NextTicket
	return result, nil
}

const (
	// resultWaitTimeout is how long a voter waits for the leader's commit to reach it before it uses ReadIndex.
	resultWaitTimeout = 100 * time.Millisecond
	// earlyResultWaitTimeout is how long it waits for a mutation that the client has sent at the same time.
	earlyResultWaitTimeout = 500 * time.Millisecond
)

// handleResult confirms the leader's reply to a mutation. An applied result is committed, so only its absence needs ReadIndex.
func (s *Service) handleResult(ctx context.Context, peer *identity.Peer, reference *catalog.ResultReference) (*catalog.StoredResult, error) {
	if stored, err := s.waitForResult(ctx, peer, reference, resultWaitTimeout); err != nil || stored.Result != nil {
		return stored, err
	}
	return readLinearizable(ctx, s, func(view *queries.View) (*catalog.StoredResult, error) {
		return view.GetResult(peer.Name, reference), nil
	})
}

func (s *Service) handleAwaitResult(ctx context.Context, peer *identity.Peer, reference *catalog.ResultReference) (*catalog.StoredResult, error) {
	return s.waitForResult(ctx, peer, reference, earlyResultWaitTimeout)
}

// waitForResult returns the result in this voter's own state, which is absent after timeout.
func (s *Service) waitForResult(ctx context.Context, peer *identity.Peer, reference *catalog.ResultReference, timeout time.Duration) (*catalog.StoredResult, error) {
	if peer.IsServer() || reference.Descriptor != nil && reference.Descriptor.Writer != peer.Name {
		return nil, errcode.New(errcode.Permission, "%s may ask only for the results of its own mutations as a client", peer.GetSubject())
	}
	if err := s.checkServing(); err != nil {
		return nil, err
	}
	getResult := func(view *queries.View) (*catalog.StoredResult, error) {
		return view.GetResult(peer.Name, reference), nil
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		var stored *catalog.StoredResult
		changed := s.machine.WatchState()
		err := s.host.ReadLocal(func(reader pebble.Reader) (err error) {
			stored, err = queries.Read(reader, getResult)
			return err
		})
		if err != nil || stored.Result != nil {
			return stored, err
		}
		select {
		case <-changed:
		case <-waitContext.Done():
			return stored, nil
		}
	}
}
