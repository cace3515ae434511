package recoveryplan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	surveyTimeout = 3 * time.Second
	// TermStep puts the terms after a recovery above any that a missing voter has seen.
	TermStep = 1 << 32
)

// Plan describes the recovery of a Raft cluster that has no leader from its surviving voters.
type Plan struct {
	Survivors, Missing []topology.ServerID
	// HasQuorum reports whether the survivors are a quorum, and only their restart gates keep them from serving.
	HasQuorum bool
	// IsLossless reports whether the survivors hold every commit, even if one group's disks were rolled back.
	IsLossless bool
	// FollowsLossyRecovery reports whether the survivors are the catalog of an unfinished recovery that may have lost commits.
	FollowsLossyRecovery bool
	// IsAddingVoters reports whether the only survivor leads the catalog of an earlier recovery. Execute would restart the
	// transfers to its new voters.
	IsAddingVoters bool
	// NewerLineage is set if the servers know a lineage whose commits the survivors may lack.
	NewerLineage *topology.Lineage
	// Census has the servers that answered. Half of the voters can be lossless on both sides of a partition, but only one
	// side has a quorum of the arbiters.
	Census *lineage.Census
	// LastIndex and LastCommandTime describe the end of the most up-to-date log. The time is zero if it is unknown.
	LastIndex       uint64
	LastCommandTime time.Time
	// Request is what Execute sends to the survivors.
	Request Request

	client  *transport.Client
	tracker *lineage.Tracker
	link    lineage.Link
}

// MakePlan asks all servers for their state and changes nothing. client and tracker must have an administrator's
// certificate. It fails with errcode.ErrUnavailable if a leader exists.
func MakePlan(ctx context.Context, client *transport.Client, tracker *lineage.Tracker) (*Plan, error) {
	census, states, err := surveyCluster(ctx, client, tracker)
	if err != nil {
		return nil, err
	}
	if len(states) == 0 {
		return nil, errcode.New(errcode.Precondition, "no server that answers holds catalog state; start the voters, or restore a backup")
	}
	for _, state := range states {
		if first := states[0]; state.ClusterID != first.ClusterID || state.CatalogID != first.CatalogID &&
			topology.CountRecoveries(state.Membership.Index) == topology.CountRecoveries(first.Membership.Index) {
			return nil, errcode.New(errcode.Precondition, "%s and %s hold different catalogs; stop the voters of the one that is to be discarded",
				first.Member.GetServer(), state.Member.GetServer())
		}
	}
	plan := &Plan{client: client, tracker: tracker, Census: census}
	return plan, plan.selectSurvivors(states, tracker.GetState())
}

// CheckRestore returns an error if a voter hears from a leader, or too few servers answer for a restore. client and tracker
// must have an administrator's certificate.
func CheckRestore(ctx context.Context, client *transport.Client, tracker *lineage.Tracker) error {
	census, _, err := surveyCluster(ctx, client, tracker)
	if err != nil {
		return err
	}
	return census.CheckAnswerCount(lineage.CountLeaseEndingQuorum)
}

// GetThreshold returns the number of servers that the recovery needs, even a confirmed one.
func (p *Plan) GetThreshold() lineage.Threshold {
	if p.GetLeaseDelay() > 0 {
		return lineage.CountLeaseEndingQuorum
	}
	return lineage.CountQuorum
}

// surveyCluster returns the servers that answer and the trusted states. It fails with errcode.ErrUnavailable if a leader exists.
func surveyCluster(ctx context.Context, client *transport.Client, tracker *lineage.Tracker) (census *lineage.Census,
	states []*Survey, err error) {
	var exchange sync.WaitGroup
	config := tracker.GetState().Config
	exchange.Go(func() { census = tracker.TakeAdministratorCensus(ctx, client) })
	states = surveyServers(ctx, client, config.ListServers())
	exchange.Wait()
	if len(census.Answered)+len(census.Replacements) == 0 {
		return nil, nil, errcode.New(errcode.Unavailable, "no server answers; check that the servers run and can be reached from here, "+
			"and that this certificate is neither revoked nor expired")
	}
	known := tracker.GetState()
	if known.Config != config {
		states = surveyServers(ctx, client, known.Config.ListServers())
	}
	states = selectTrustedStates(states, known)
	// A catalog without two voters of its lineage runs, but nobody can follow it.
	isFollowed := 1 < len(slices.DeleteFunc(slices.Clone(states),
		func(state *Survey) bool { return !known.Current.HasVoter(state.Member.GetServer()) }))
	for _, state := range states {
		// A follower does not learn that its leader has stepped down, so it counts only for a leader that does not answer.
		hasHiddenLeader := state.Leader != 0 && !slices.ContainsFunc(states, func(other *Survey) bool { return other.Member == state.Leader })
		if (state.IsLeader || hasHiddenLeader) && isFollowed {
			return nil, nil, errcode.New(errcode.Unavailable, "%s leads the catalog, as %s reports; check that it is reachable, and try again",
				cmp.Or(state.Leader, state.Member).GetServer(), state.Member.GetServer())
		}
	}
	// The other survivors could not reach an unapplied replacement, even one that has its predecessor's disk.
	isReplacement := func(state *Survey) bool {
		return slices.Contains(census.Replacements, state.Member.GetServer())
	}
	return census, slices.DeleteFunc(states, isReplacement), nil
}

// surveyServers returns the states of the servers that run a member.
func surveyServers(ctx context.Context, client *transport.Client, servers []topology.ServerID) (states []*Survey) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	SurveyEndpoint.CallServers(ctx, client, servers, &struct{}{}, func(server topology.ServerID, state *Survey, err error) bool {
		if err == nil && state.Member != 0 && state.Member.GetServer() == server {
			states = append(states, state)
		}
		return true
	})
	return states
}

// selectTrustedStates returns the states of the lineage's voters and of the members that they name. If none of those
// voters has one, it returns all.
func selectTrustedStates(states []*Survey, known *lineage.State) []*Survey {
	isVoter := func(state *Survey) bool { return known.Current.HasVoter(state.Member.GetServer()) }
	if known.HasConflict() || !slices.ContainsFunc(states, isVoter) {
		return states
	}
	return slices.DeleteFunc(slices.Clone(states), func(state *Survey) bool {
		return !isVoter(state) && !slices.ContainsFunc(states, func(voter *Survey) bool {
			return isVoter(voter) && voter.Membership.HasMember(state.Member)
		})
	})
}

// selectSurvivors completes the plan, and signs its lineage.
func (p *Plan) selectSurvivors(states []*Survey, known *lineage.State) (err error) {
	membership := slices.MaxFunc(states,
		func(a, b *Survey) int { return cmp.Compare(a.Membership.Index, b.Membership.Index) }).Membership
	source := selectSource(states)
	var answers []gate.Answer
	var survivors []quorum.MemberID
	var term, logIndex uint64
	for _, state := range states {
		term, logIndex = max(term, state.Term), max(logIndex, state.KnownIndex, state.Last.Index)
		if membership.HasVoter(state.Member) || state == source {
			answers, survivors = append(answers, state.Answer), append(survivors, state.Member)
		}
	}
	slices.Sort(survivors)
	missing := slices.DeleteFunc(membership.ListMembers(), func(member quorum.MemberID) bool {
		return !membership.HasVoter(member) || slices.Contains(survivors, member)
	})
	p.Survivors, p.Missing = quorum.ListServers(survivors), quorum.ListServers(missing)
	p.HasQuorum = membership.HasQuorum(survivors) && known.Current.CatalogID == source.CatalogID
	p.FollowsLossyRecovery = known.Current.IsRecovery() && source.HistoryID == source.CatalogID
	p.LastIndex, p.LastCommandTime = source.Last.Index, source.LastCommandTime
	// A later lineage is harmless if all its voters survive, as after an interrupted recovery: none of them has its state.
	if current := known.Current; known.HasConflict() || current.GetIndex() > membership.Index &&
		slices.ContainsFunc(current.Voters, func(voter topology.ServerID) bool { return !slices.Contains(p.Survivors, voter) }) {
		p.NewerLineage = current
	}
	p.IsAddingVoters = len(survivors) == 1 && source.IsLeader && source.IsOpen && p.NewerLineage == nil &&
		known.Current.CatalogID == source.CatalogID
	p.IsLossless = p.NewerLineage == nil && gate.IncludesEveryCommit(membership, answers)
	if p.link, err = p.tracker.SignRecovery(logIndex, p.Survivors); err != nil {
		return err
	}
	index := p.link.Lineage.Index
	p.Request = Request{ClusterID: source.ClusterID, Applied: storage.Applied{
		Position:   quorum.LogPosition{Term: term + TermStep, Index: index},
		Membership: quorum.Membership{Index: index, Voters: survivors}, CatalogID: p.link.Lineage.CatalogID,
	}}
	if !p.IsLossless {
		p.Request.Applied.HistoryID = p.link.Lineage.CatalogID
	}
	return nil
}

// selectSource returns the state with the most up-to-date log, which holds every commit that any of states holds.
func selectSource(states []*Survey) *Survey {
	return slices.MaxFunc(states, func(a, b *Survey) int {
		return cmp.Or(cmp.Compare(a.Last.Term, b.Last.Term), cmp.Compare(a.Last.Index, b.Last.Index))
	})
}

// GetLeaseDelay returns the time for which Execute waits. The survivors of a lossless recovery leave the others no quorum.
func (p *Plan) GetLeaseDelay() time.Duration {
	if p.IsLossless || p.HasQuorum && p.NewerLineage == nil {
		return 0
	}
	return LeaseExpiryDelay
}

// waitForLeases also checks that the holders of the recovery have kept it meanwhile, so that no lease can have been renewed.
func (p *Plan) waitForLeases(ctx context.Context, holders *lineage.Census, threshold lineage.Threshold) error {
	if p.GetLeaseDelay() == 0 {
		return nil
	}
	if err := wait.Sleep(ctx, p.GetLeaseDelay()); err != nil {
		return errcode.New(errcode.Unavailable, "wait for the leases of the missing voters; run the command again: %w", err)
	}
	tally := p.tracker.TakeCensus(ctx, p.client, lineage.CensusOptions{
		Applied: p.Census.Applied, Previous: holders, IsComplete: func(census *lineage.Census) bool { return census.Count(threshold).IsSufficient() },
	}).Count(threshold)
	if !tally.IsSufficient() {
		return errcode.New(errcode.Unavailable, "%d servers have kept running since they stored the recovery, and %d must; run the command again",
			tally.AnswerCount, tally.RequiredCount)
	}
	return nil
}

// Execute has the new lineage stored by the survivors and by threshold of the arbiters, which stops the old
// catalog for good. If the missing voters may be a quorum, it waits for their leases. It then makes the survivors the only
// voters. After an error it is safe to plan again.
func (p *Plan) Execute(ctx context.Context, threshold lineage.Threshold) error {
	holders := p.tracker.TakeCensus(ctx, p.client, lineage.CensusOptions{Applied: p.Census.Applied, Recovery: &p.link})
	lacksRecovery := func(survivor topology.ServerID) bool { return !slices.Contains(holders.Answered, survivor) }
	if tally := holders.Count(threshold); !tally.IsSufficient() || slices.ContainsFunc(p.Survivors, lacksRecovery) {
		return errcode.New(errcode.Unavailable, "%d servers have stored the recovery, which needs %d and every survivor; run the command again",
			tally.AnswerCount, tally.RequiredCount)
	}
	if err := p.waitForLeases(ctx, holders, threshold); err != nil {
		return err
	}
	var states []*Survey
	var errs []error
	FenceEndpoint.CallServers(ctx, p.client, p.Survivors, &p.Request, func(server topology.ServerID, state *Survey, err error) bool {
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
	if _, err := RebuildEndpoint.Call(ctx, p.client, source, &p.Request); err != nil {
		return fmt.Errorf("rebuild the catalog on %s: %w", source, err)
	}
	return nil
}
