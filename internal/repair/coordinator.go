package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// ErrMismatch means that a rebuilt range failed its fingerprint check: an unknown participant sent wrong symbols.
var ErrMismatch = errors.New("a participant sent wrong symbols")

// JobError is the first failure of a job.
type JobError struct {
	// Server is the participant that failed, or that another one could not reach.
	Server topology.ServerID
	Cause  error
}

func (e *JobError) Error() string { return fmt.Sprintf("repair participant %s: %v", e.Server, e.Cause) }

// Unwrap returns Cause.
func (e *JobError) Unwrap() error { return e.Cause }

// Coordinator starts jobs on their participants.
type Coordinator struct {
	// Client must have a server's certificate.
	Client *transport.Client
}

// RunJob prepares job on all its participants and runs it. When it returns nil, every target has stored its
// ranges, and the shares that these complete are durable. A failure is a *JobError and aborts all participants;
// a retry needs a new Job.
func (c Coordinator) RunJob(ctx context.Context, job *Job) error {
	participants := job.Plan.ListParticipants()
	reference := &JobReference{Job: job.Plan.ComputeID()}
	err := c.prepareJob(ctx, job, participants)
	if err == nil {
		err = c.startJob(ctx, reference, participants)
	}
	if err != nil {
		for _, server := range participants {
			// A participant that misses the message ends the job after startTimeout.
			_ = AbortEndpoint.Send(c.Client, server, reference)
		}
	}
	return err
}

func (c Coordinator) prepareJob(ctx context.Context, job *Job, participants []topology.ServerID) error {
	targetMessage := PrepareEndpoint.NewMessage(job, nil)
	helperMessage := PrepareEndpoint.NewMessage(&Job{Plan: job.Plan, Priority: job.Priority, Items: job.Items}, nil)
	dealerMessage := PrepareEndpoint.NewMessage(&Job{Plan: job.Plan, Priority: job.Priority}, nil)
	getMessage := func(server topology.ServerID) transport.Message {
		switch {
		case slices.Contains(job.Plan.Targets, server):
			return targetMessage
		case slices.Contains(job.Plan.Helpers, server):
			return helperMessage
		default:
			return dealerMessage
		}
	}
	// An Abort that overtook its Prepare would leave the reservation until startTimeout, so no call is cancelled.
	var firstErr error
	_ = c.callParticipants(ctx, participants, getMessage, func(call *transport.Call) error {
		if call.Err != nil && firstErr == nil {
			firstErr = &JobError{call.Server, call.Err}
		}
		return nil
	})
	return firstErr
}

func (c Coordinator) startJob(ctx context.Context, reference *JobReference, participants []topology.ServerID) error {
	message := RunEndpoint.NewMessage(reference, nil)
	var storeErr error
	err := c.callParticipants(ctx, participants, func(topology.ServerID) transport.Message { return message }, func(call *transport.Call) error {
		if call.Err != nil {
			return &JobError{call.Server, call.Err}
		}
		outcome, err := RunEndpoint.DecodeResponse(call.Response.Header)
		switch {
		case err != nil:
			return &JobError{call.Server, err}
		case outcome.Unreachable != nil:
			return &JobError{*outcome.Unreachable, errcode.New(cmp.Or(outcome.Code, errcode.Unavailable), "%s: %.300s", call.Server, outcome.Failure)}
		case outcome.HasMismatch:
			storeErr = &JobError{call.Server, fmt.Errorf("%w: %.300s", ErrMismatch, outcome.Failure)}
		case outcome.Failure != "" && storeErr == nil:
			storeErr = &JobError{call.Server, errcode.New(errcode.Unavailable, "%.300s", outcome.Failure)}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return storeErr
}

// callParticipants calls all servers concurrently. The first error of handleReply cancels the remaining calls.
func (c Coordinator) callParticipants(ctx context.Context, servers []topology.ServerID,
	getMessage func(topology.ServerID) transport.Message, handleReply func(*transport.Call) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan *transport.Call, len(servers))
	for _, server := range servers {
		c.Client.Go(ctx, server, &transport.Call{Request: getMessage(server)}, done)
	}
	for range servers {
		call := <-done
		call.Response.Body.Release()
		if err := handleReply(call); err != nil {
			return err
		}
	}
	return nil
}
