package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	surveyTimeout = 3 * time.Second
	// recoveryTermStep puts the terms after a recovery above any that a missing voter has seen.
	recoveryTermStep = 1 << 32
)

// RecoveryPlan describes the recovery of a Raft cluster that has no leader from its surviving voters.
type RecoveryPlan struct {
	Survivors, Missing []topology.ServerID
	// HasQuorum reports whether the survivors are a quorum, and only their restart gates keep them from serving.
	HasQuorum bool
	// IsLossless reports whether the survivors hold every commit, even if one group's disks were rolled back.
	IsLossless bool
	// ReachesMostServers reports whether more than half of all servers answered. Half of the voters can be lossless on both
	// sides of a partition, but only one side has most servers.
	ReachesMostServers bool
	// LastIndex and LastCommandTime describe the end of the most up-to-date log. The time is zero if it is unknown.
	LastIndex       uint64
	LastCommandTime time.Time

	client  *transport.Client
	request recoveryRequest
}

// PlanRecovery asks servers for their state and changes nothing. client must have an administrator's certificate.
// It fails with errcode.ErrUnavailable if a leader exists.
func PlanRecovery(ctx context.Context, client *transport.Client, servers []topology.ServerID) (*RecoveryPlan, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var states []*surveyResponse
	answerCount := 0
	callServers(ctx, client, surveyEndpoint, servers, &struct{}{}, func(server topology.ServerID, state *surveyResponse, err error) bool {
		if err == nil {
			answerCount++
		}
		if err == nil && state.Member != 0 && state.Member.GetServer() == server {
			states = append(states, state)
		}
		return true
	})
	if len(states) == 0 {
		return nil, errcode.New(errcode.Precondition, "no server that answers holds catalog state; start the voters, or restore a backup")
	}
	for _, state := range states {
		if state.IsLeader {
			return nil, errcode.New(errcode.Unavailable, "%s leads the catalog; check that it is reachable, and try again", state.Member.GetServer())
		}
		if state.ClusterID != states[0].ClusterID {
			return nil, errcode.New(errcode.Precondition,
				"%s and %s hold different catalogs; stop the servers whose state predates the last restore",
				states[0].Member.GetServer(), state.Member.GetServer())
		}
	}
	plan := newRecoveryPlan(states)
	plan.client, plan.ReachesMostServers = client, 2*answerCount > len(servers)
	return plan, nil
}

func newRecoveryPlan(states []*surveyResponse) *RecoveryPlan {
	membership := slices.MaxFunc(states,
		func(a, b *surveyResponse) int { return cmp.Compare(a.Membership.Index, b.Membership.Index) }).Membership
	source := selectSource(states)
	var answers []gate.Answer
	var survivors []quorum.MemberID
	var term, recoveryCount uint64
	for _, state := range states {
		term, recoveryCount = max(term, state.Term), max(recoveryCount, countRecoveries(max(state.KnownIndex, state.Last.Index)))
		if membership.HasVoter(state.Member) || state == source {
			answers, survivors = append(answers, state.Answer), append(survivors, state.Member)
		}
	}
	slices.Sort(survivors)
	position := quorum.LogPosition{Term: term + recoveryTermStep, Index: (recoveryCount + 1) * recoveryIndexStep}
	missing := slices.DeleteFunc(membership.ListMembers(), func(member quorum.MemberID) bool {
		return !membership.HasVoter(member) || slices.Contains(survivors, member)
	})
	plan := &RecoveryPlan{
		Survivors: quorum.ListServers(survivors), Missing: quorum.ListServers(missing),
		HasQuorum: membership.HasQuorum(survivors), IsLossless: gate.IncludesEveryCommit(membership, answers),
		LastIndex: source.Last.Index, LastCommandTime: source.LastCommandTime,
	}
	plan.request.ClusterID = source.ClusterID
	plan.request.Applied = storage.Applied{Position: position, Membership: quorum.Membership{Index: position.Index, Voters: survivors}}
	if !plan.IsLossless {
		plan.MarkLossy()
	}
	return plan
}

// MarkLossy makes the recovery start a new history, because the survivors may lack a commit.
func (p *RecoveryPlan) MarkLossy() {
	p.IsLossless, p.request.Applied.HistoryID = false, rand.Uint64()|1<<63
}

// selectSource returns the state with the most up-to-date log, which holds every commit that any of states holds.
func selectSource(states []*surveyResponse) *surveyResponse {
	return slices.MaxFunc(states, func(a, b *surveyResponse) int {
		return cmp.Or(cmp.Compare(a.Last.Term, b.Last.Term), cmp.Compare(a.Last.Index, b.Last.Index))
	})
}

// Execute fences the missing voters, and makes the survivors the only voters. After an error it is safe to plan again.
func (p *RecoveryPlan) Execute(ctx context.Context) error {
	var states []*surveyResponse
	var errs []error
	callServers(ctx, p.client, fenceEndpoint, p.Survivors, &p.request, func(server topology.ServerID, state *surveyResponse, err error) bool {
		if err == nil && state.Member.GetServer() != server {
			err = errcode.New(errcode.Invalid, "it answered as member %s", state.Member)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("fence the catalog member on %s: %w", server, err))
		}
		states = append(states, state)
		return true
	})
	if len(errs) > 0 {
		return errors.Join(errs...)
	}
	source := selectSource(states).Member.GetServer()
	if _, err := rebuildEndpoint.Call(ctx, p.client, source, &p.request); err != nil {
		return fmt.Errorf("rebuild the catalog on %s: %w", source, err)
	}
	return nil
}
