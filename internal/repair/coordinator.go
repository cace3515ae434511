package repair

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// A coordinator starts callsPerInterval calls per callInterval. Otherwise a hundred participants would wake at once in each
// phase, and their projections would reach the links as one burst. A job of minUnpacedBytes has much larger bursts, which the
// throttle spreads, and the intervals would double its round trips.
const (
	callsPerInterval = 3
	callInterval     = time.Millisecond
	minUnpacedBytes  = 1 << 20
)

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
	// Throttle, if set, admits the calls of Prepare and Check.
	Throttle Throttle
	// ObserveWait, if set, receives the waits that participants report. Its calls are not concurrent.
	ObserveWait func(server topology.ServerID, wait Wait)
	// ObserveStep, if set, receives the slowest step of each participant, once that has exchanged its symbols. Its calls are not concurrent.
	ObserveStep func(server topology.ServerID, step Step)
	// ObserveExchangeEnd, if set, is called once the targets have all symbols. From then on, a participant holds only its ranges.
	ObserveExchangeEnd func()

	isUnpaced bool
	// callDuration is the time over which the throttle spreads the calls of a phase.
	callDuration time.Duration
}

// RunJob prepares job on all its participants, runs it and checks it. When it returns nil, every target has stored its
// ranges, and the shares that these complete are durable. A failure is a *JobError or a *MismatchError, and aborts all
// participants; a retry needs a new Job.
func (c Coordinator) RunJob(ctx context.Context, job *Job) error {
	c.isUnpaced = job.Plan.DataBytes >= minUnpacedBytes
	participants := job.Plan.ListParticipants()
	run, err := c.prepareJob(ctx, job, participants)
	if err == nil {
		runContext, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			c.extendJob(runContext, run.Job, participants)
		}()
		err = c.runPhases(runContext, job, run, participants)
		cancel()
	}
	if err != nil {
		for _, server := range participants {
			// A participant that misses the message ends the job after a timeout.
			_ = AbortEndpoint.Send(c.Client, server, &JobReference{Job: run.Job})
		}
	}
	return err
}

func (c Coordinator) prepareJob(ctx context.Context, job *Job, participants []topology.ServerID) (*RunRequest, error) {
	ctx, cancel := context.WithTimeout(ctx, MaxJobDuration)
	defer cancel()
	members := job.Plan.ListMembers()
	targetMessage := PrepareEndpoint.NewMessage(job, nil)
	holderMessage := PrepareEndpoint.NewMessage(&Job{Plan: job.Plan, Priority: job.Priority, IsLate: job.IsLate, Items: job.Items, Decisions: job.Decisions}, nil)
	dealerMessage := PrepareEndpoint.NewMessage(&Job{Plan: job.Plan, Priority: job.Priority}, nil)
	getMessage := func(server topology.ServerID) transport.Message {
		switch {
		case slices.Contains(job.Plan.Targets, server):
			return targetMessage
		case slices.Contains(members, server):
			return holderMessage
		default:
			return dealerMessage
		}
	}
	run := &RunRequest{Job: job.Plan.ComputeID(), Commitments: make([]Commitment, len(members))}
	var firstErr error
	c.callDuration, firstErr = AdmitCalls(ctx, c.Throttle, len(participants), len(members)*len(job.Items))
	if firstErr != nil {
		return run, firstErr
	}
	// An Abort that overtook its Prepare would leave the reservation until startTimeout, so no failure cancels a call.
	_ = c.callParticipants(ctx, participants, getMessage, func(call *transport.Call) error {
		preparation, err := decodeReply(PrepareEndpoint, call)
		if position := slices.Index(members, call.Server); err == nil && position >= 0 {
			run.Commitments[position] = preparation.Commitment
		}
		firstErr = cmp.Or(firstErr, err)
		return nil
	})
	return run, firstErr
}

func decodeReply[In, Out any](endpoint transport.Endpoint[In, Out], call *transport.Call) (reply *Out, err error) {
	if err = call.Err; err == nil {
		reply, err = endpoint.DecodeResponse(call.Response.Header)
	}
	if err != nil {
		return nil, &JobError{call.Server, err}
	}
	return reply, nil
}

func (c Coordinator) runPhases(ctx context.Context, job *Job, run *RunRequest, participants []topology.ServerID) error {
	plan, err := validatePlan(c.Client.GetCredentials().GetConfig(), &job.Plan)
	if err != nil {
		return err
	}
	if plan.isLocal {
		run.Commitments = nil
	}
	// The target of a local job replies only when its ranges are stored.
	senderCount := len(participants) - len(plan.Targets)
	outcomes, err := c.runPhase(ctx, RunEndpoint.NewMessage(run, nil), participants, plan.members, func(server topology.ServerID, outcome *Outcome) bool {
		if !slices.Contains(plan.Targets, server) {
			if senderCount--; senderCount == 0 && c.ObserveExchangeEnd != nil {
				c.ObserveExchangeEnd()
			}
		}
		position := slices.Index(plan.members, server)
		return plan.isLocal || position < 0 || outcome.Nonce != nil && computeCommitment(run.Job, server, *outcome.Nonce) == run.Commitments[position]
	})
	if err != nil {
		return err
	}
	if !plan.isLocal {
		check, messageBytes := &CheckRequest{Job: run.Job}, getProjectionMessageBytes(len(job.Items))
		for _, outcome := range outcomes {
			check.Nonces = append(check.Nonces, *outcome.Nonce)
		}
		c.callDuration, err = AdmitCalls(ctx, c.Throttle, len(plan.members)+len(plan.holders)*len(plan.verifiers), 0)
		if err != nil {
			return err
		}
		outcomes, err = c.runPhase(ctx, CheckEndpoint.NewMessage(check, nil), plan.members, plan.members, func(_ topology.ServerID, outcome *Outcome) bool {
			return len(outcome.Projections) >= messageBytes
		})
		if err != nil {
			return err
		}
		if mismatch := plan.diagnoseCheck(outcomes, messageBytes); mismatch != nil {
			return mismatch
		}
	}
	return plan.findStoreFailure(outcomes)
}

// findStoreFailure returns the failure of the members that have accepted a job's check, or that had none.
func (p *validPlan) findStoreFailure(outcomes []*Outcome) (err error) {
	var rejecters []topology.ServerID
	for position, outcome := range outcomes {
		if member := p.members[position]; outcome.HasMismatch && slices.Contains(p.Targets, member) {
			rejecters = append(rejecters, member)
		} else if outcome.Failure != "" && err == nil {
			err = &JobError{member, errcode.New(cmp.Or(outcome.Code, errcode.Unavailable), "%.300s", outcome.Failure)}
		}
	}
	if len(rejecters) > 0 {
		return &MismatchError{Rejecters: rejecters}
	}
	return err
}

// runPhase sends message, whose reply is an Outcome, to servers. It returns the outcome of each of members, if acceptOutcome accepts all.
func (c Coordinator) runPhase(ctx context.Context, message transport.Message, servers, members []topology.ServerID,
	acceptOutcome func(topology.ServerID, *Outcome) bool) ([]*Outcome, error) {
	outcomes := make([]*Outcome, len(members))
	getMessage := func(topology.ServerID) transport.Message { return message }
	return outcomes, c.callParticipants(ctx, servers, getMessage, func(call *transport.Call) error {
		outcome, err := decodeReply(RunEndpoint, call)
		if err != nil {
			return err
		}
		if outcome.Culprit != nil {
			return &JobError{*outcome.Culprit, errcode.New(cmp.Or(outcome.Code, errcode.Unavailable), "%s: %.300s", call.Server, outcome.Failure)}
		}
		if outcome.Wait != nil && c.ObserveWait != nil {
			c.ObserveWait(call.Server, *outcome.Wait)
		}
		if outcome.SlowestStep != nil && c.ObserveStep != nil {
			c.ObserveStep(call.Server, *outcome.SlowestStep)
		}
		outcome.Projections = bytes.Clone(call.Response.Body.GetBytes())
		if !acceptOutcome(call.Server, outcome) {
			return &JobError{call.Server, errcode.New(errcode.Unavailable, "the reply lacks the committed nonce or the projections")}
		}
		if position := slices.Index(members, call.Server); position >= 0 {
			outcomes[position] = outcome
		}
		return nil
	})
}

// callParticipants calls all servers concurrently. The first error of handleReply cancels the remaining calls.
func (c Coordinator) callParticipants(ctx context.Context, servers []topology.ServerID,
	getMessage func(topology.ServerID) transport.Message, handleReply func(*transport.Call) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan *transport.Call, len(servers))
	for position, server := range wait.IterateEvenly(ctx, servers, c.callDuration) {
		if !c.isUnpaced && position > 0 && position%callsPerInterval == 0 {
			// An ended context fails the remaining calls.
			_ = wait.Sleep(ctx, callInterval)
		}
		c.Client.Go(ctx, server, &transport.Call{Request: getMessage(server)}, done)
	}
	for range servers {
		call := <-done
		err := handleReply(call)
		if call.Response.Body.Release(); err != nil {
			return err
		}
	}
	return nil
}
