package catalogclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// maxImmediateRepetitionCount is how often a mutation is sent again with a new Ticket before the call's backoff applies.
const maxImmediateRepetitionCount = 4

func fetchValue[Request, Value any](ctx context.Context, call *call[Request, Value]) (*Value, error) {
	reply, err := call.run(ctx)
	if err != nil {
		return nil, err
	}
	return reply.Value, nil
}

// queryVoter believes one voter. It is for answers that are authenticated otherwise, or on which no action depends.
func queryVoter[Request, Value any](ctx context.Context, client *Client, endpoint transport.Endpoint[Request, catalog.Reply[Value]], request *Request) (*Value, error) {
	return fetchValue(ctx, newCall(client, endpoint, request, toAnyVoter))
}

// executeMutation executes mutation at most once and returns its result if that is a success.
func (c *Client) executeMutation(ctx context.Context, mutation *catalog.Mutation) (*catalog.MutationResult, error) {
	if err := mutation.Validate(c.credentials.GetConfig()); err != nil {
		return nil, err
	}
	if err := mutation.Authorize(c.credentials.GetSelf()); err != nil && !mutation.MayUseGrant() {
		c.ReportDenial(ctx, mutation.DescribeAccess())
		return nil, err
	}
	if err := attachChangeLimits(ctx, mutation); err != nil {
		return nil, err
	}
	needsRequestID := mutation.GetWrittenSegment() == nil
	for {
		if needsRequestID {
			clusterMap, err := c.GetMap(ctx)
			if err != nil {
				return nil, err
			}
			mutation.RequestID = catalog.NewRequestID(clusterMap)
		}
		reply, err := c.sendConfirmedMutation(ctx, mutation)
		if err != nil {
			return nil, addRequestID(err, mutation)
		}
		result := reply.Value
		if result.Code == errcode.OK {
			return result, nil
		}
		if result.IsUnfinished {
			continue
		}
		if result.Code != errcode.Stale {
			return nil, addRequestID(result.GetError(), mutation)
		}
		clusterMap, err := c.FetchMapVersion(ctx, reply.MapVersion)
		if err != nil || !needsRequestID || !result.IsProvisional || clusterMap.UploadEpoch == mutation.RequestID.UploadEpoch {
			return nil, addRequestID(result.GetError(), mutation)
		}
	}
}

func addRequestID(err error, mutation *catalog.Mutation) error {
	return fmt.Errorf("%w (request ID %s)", err, mutation.FormatRequestID())
}

// sendConfirmedMutation returns a provisional refusal, or a result that a second voter has in its applied state. It sends the
// mutation to another server if two voters have none. A server's own mutations are not confirmed, because it acts only on
// later queries.
func (c *Client) sendConfirmedMutation(ctx context.Context, mutation *catalog.Mutation) (*catalog.Reply[catalog.MutationResult], error) {
	call := newCall(c, catalog.MutateEndpoint, mutation, toLeader)
	if mutation.NeedsTicket() {
		c.waitForFirstTicket(ctx)
	}
	if err := attachTicket(ctx, call, c.getTicket()); err != nil {
		return nil, err
	}
	isDegraded := false
	if ctx.Value(awaitedCommitKey{}) == nil && (mutation.Commit != nil || mutation.CompleteUpload != nil) {
		call.isFinalError = func(err error) bool {
			isDegraded = errors.Is(err, errcode.ErrOutcomeUnknown) && catalog.IsDegradedSourcesError(err)
			return isDegraded
		}
	}
	early := c.startEarlyConfirmation(ctx, mutation)
	for {
		reply, err := sendMutation(ctx, call)
		switch {
		case isDegraded:
			if commit := c.findDegradedCommit(ctx, mutation, err); commit != nil {
				return nil, commit
			}
			isDegraded = false
			call.isFinalError = nil
			call.isAmbiguous = true
			continue
		case c.credentials.GetSelf().IsServer() || err == nil && reply.Value.IsProvisional && reply.Value.Code == errcode.Stale:
			return reply, err
		case errors.Is(err, errcode.ErrPermission) || errors.Is(err, errcode.ErrInvalid) || err != nil && !isRefusal(err):
			return nil, err
		case err != nil: // The other refusals are stored results, so this server has not executed the mutation.
			c.leader.Store(nil)
			continue
		}
		if early.confirmsResult(ctx, call.executors[len(call.executors)-1], reply.Value) {
			return reply, nil
		}
		query := &confirmedQuery[catalog.StoredResult]{decide: findEqualValue[catalog.StoredResult]}
		query.answers = []voterAnswer[catalog.StoredResult]{{voter: call.executors[len(call.executors)-1], value: &catalog.StoredResult{Result: reply.Value}}}
		// No latency is known yet that would keep the client away from a voter with a slow disk.
		if !c.hasQueriedResult.Swap(true) {
			query.spareCount = 1
		}
		stored, err := runQuery(ctx, c, catalog.ResultEndpoint, mutation.GetResultReference(), query)
		if err != nil {
			return nil, newUnknownOutcomeError(err)
		}
		if stored.Result != nil {
			reply.Value = stored.Result
			return reply, nil
		}
		call.isAmbiguous = true // The result may have been dropped with its upload epoch.
	}
}

// sendMutation returns a reply that is the mutation's one outcome, or an error.
func sendMutation(ctx context.Context, call *call[catalog.Mutation, catalog.MutationResult]) (*catalog.Reply[catalog.MutationResult], error) {
	var deferral error
	repetitionCount := 0
	call.checkReply = func(executor topology.ServerID, reply *catalog.Reply[catalog.MutationResult]) error {
		ticket := reply.Value.Ticket
		deferral, reply.Value.Ticket = nil, catalog.Ticket{}
		call.client.storeTicket(ticket)
		if ticket.IsReserved && attachTicket(ctx, call, ticket) == nil && repetitionCount < maxImmediateRepetitionCount {
			repetitionCount++
			return errRepeatAttempt
		}
		if reply.Value.IsProvisional && reply.Value.Code == errcode.Unavailable {
			deferral = reply.Value.GetError()
		}
		// Only an administrator can end that block. A follower may not have applied its end yet.
		if catalog.IsPermanentBlockError(deferral) && reply.Leader != nil && *reply.Leader == executor {
			if leader, err := call.client.confirmLeader(ctx, executor); err == nil && leader == executor {
				return nil
			}
		}
		return deferral
	}
	// A server acts only on later queries, so it gains nothing from waiting for a definite refusal.
	if !call.client.credentials.GetSelf().IsServer() {
		call.isStoredResult = func(result *catalog.MutationResult) bool { return !result.IsProvisional }
	}
	reply, err := call.run(ctx)
	switch {
	case err == nil && !reply.Value.IsProvisional:
		return reply, nil
	case call.isAmbiguous:
		if err == nil {
			err = cmp.Or(reply.Value.GetError(), errcode.ErrInternal)
		}
		return nil, newUnknownOutcomeError(err)
	case err != nil || deferral != nil:
		return nil, cmp.Or(deferral, err)
	default:
		return reply, nil
	}
}

func newUnknownOutcomeError(cause error) error {
	return errcode.New(errcode.OutcomeUnknown, "the outcome is unknown, so read the current state before relying on it: %w", cause)
}

// startQuery gives the requests under ctx a catalog.CallID, unless they have one. The queries of servers are not audited.
func (c *Client) startQuery(ctx context.Context) context.Context {
	id := catalog.GetCallID(ctx)
	if id != (catalog.CallID{}) || c.credentials.GetSelf().IsServer() {
		return ctx
	}
	_, _ = rand.Read(id[:]) // Read never returns an error.
	return catalog.WithCallID(ctx, id)
}

// encodeRequestBody returns the lineage, the catalog.CallID and the person of a request, as far as it has them.
func (c *Client) encodeRequestBody(ctx context.Context) []byte {
	body, id := c.encodeRequestLineage(), catalog.GetCallID(ctx)
	if person := catalog.GetPerson(ctx); person != "" {
		return catalog.JoinRequestBody(body, id, person)
	}
	if id == (catalog.CallID{}) {
		return body
	}
	return append(body, id[:]...)
}

func (c *Client) encodeRequestLineage() []byte {
	current := c.lineage.GetState().Current
	if topology.CountRecoveries(current.GetIndex()) == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, current.CatalogID), current.Index)
}

// DegradedCommitError is the errcode.ErrOutcomeUnknown of a Commit or CompleteUpload whose servers were lost between the commit and
// its reply. The version is visible, but violates the write rule. Its writer rewrites it, or calls WaitForRepair.
type DegradedCommitError struct {
	// Version is the result of the commit, on which two voters agree.
	Version catalog.VersionSummary

	client   *Client
	mutation catalog.Mutation
	cause    error
}

// awaitedCommitKey marks the context of WaitForRepair.
type awaitedCommitKey struct{}

// GetDegradedCommit returns the DegradedCommitError in the chain of err, or nil.
func GetDegradedCommit(err error) *DegradedCommitError {
	var commit *DegradedCommitError
	errors.As(err, &commit)
	return commit
}

// findDegradedCommit follows the leader's error cause. It returns nil unless mutation itself has stored a version.
func (c *Client) findDegradedCommit(ctx context.Context, mutation *catalog.Mutation, cause error) *DegradedCommitError {
	stored, err := queryVoters(ctx, c, catalog.ResultEndpoint, mutation.GetResultReference(), findEqualValue[catalog.StoredResult])
	if err != nil || stored.Result == nil || stored.Result.Code != errcode.OK {
		return nil
	}
	version := stored.Result.Version
	if version == nil || version.ID != catalog.GetTag(mutation.GetWrittenSegment().Record.Descriptor.ComputeID()) {
		return nil
	}
	return &DegradedCommitError{Version: *version, client: c, mutation: *mutation, cause: newUnknownOutcomeError(cause)}
}

func (e *DegradedCommitError) Error() string { return e.cause.Error() }
func (e *DegradedCommitError) Unwrap() error { return e.cause }

// SignReplacement gives head, which belongs to a rewrite of the version, its catalog.WrittenSegment.ReplacementProof.
func (e *DegradedCommitError) SignReplacement(head *catalog.WrittenSegment) {
	if e.client.GetCachedMap().HasFormat6() {
		head.ReplacementProof = e.mutation.GetWrittenSegment().WriteKey.SignReplacement(head.Record.Descriptor.ComputeID())
	}
}

// WaitForRepair repeats the commit until the leader acknowledges it, because its shares are back or its version was destroyed.
// Every error is errcode.ErrOutcomeUnknown.
func (e *DegradedCommitError) WaitForRepair(ctx context.Context) error {
	_, err := e.client.executeMutation(context.WithValue(ctx, awaitedCommitKey{}, true), &e.mutation)
	if err != nil {
		return errcode.New(errcode.OutcomeUnknown, "version %x is committed, but servers were lost before its acknowledgement: %v", e.Version.ID, err)
	}
	return nil
}
