package service

import (
	"context"
	"log/slog"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

// handleMutation logs the category of a failure but not its message, which may contain an object key.
func (s *Service) handleMutation(ctx context.Context, peer *identity.Peer, mutation *catalog.Mutation) (*catalog.MutationResult, error) {
	result, err := s.executeMutation(ctx, peer, mutation)
	code := errcode.GetCode(err)
	if err == nil {
		code = result.Code
	}
	level := slog.LevelInfo
	if code == errcode.OK || code == errcode.NotLeader {
		level = slog.LevelDebug
	}
	if logger := s.options.Logger; logger.Enabled(ctx, level) {
		logger.Log(ctx, level, "catalog mutation", "request_id", mutation.FormatRequestID(), "caller", peer.GetSubject(), "outcome", code.String())
	}
	return result, err
}

func (s *Service) executeMutation(ctx context.Context, peer *identity.Peer, mutation *catalog.Mutation) (*catalog.MutationResult, error) {
	command, err := state.NewRequestCommand(s.options.Credentials.GetConfig(), peer, mutation)
	if err != nil {
		return nil, err
	}
	if mutation.ApplyConfig != nil {
		if _, err := s.options.Credentials.VerifySignedConfig(mutation.ApplyConfig.Signed); err != nil {
			return nil, err
		}
	}
	if err := s.checkServing(); err != nil {
		return nil, err
	}
	var refused []segment.ID
	if move := command.Request.Mutation.Move; move != nil {
		if refused, err = s.confirmMove(ctx, move); err != nil {
			return nil, err
		}
	}
	result, err := s.proposeCommand(ctx, command)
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
