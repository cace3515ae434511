package repair_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func removeServers(servers []topology.ServerID, removed ...topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return slices.Contains(removed, server) })
}

func listPlacementServers(config *topology.Config) []topology.ServerID {
	return config.ListServers()[:config.CountShares()]
}

// newCheckedPlan is newGlobalPlan with all other servers of groups 1 to 4 as witnesses.
func newCheckedPlan(config *topology.Config) repair.Plan {
	plan := newGlobalPlan(config)
	plan.Witnesses = removeServers(listPlacementServers(config), plan.ListMembers()...)
	return plan
}

// newScrubPlan checks groups 0 to 4.
func newScrubPlan(config *topology.Config, verifiers ...topology.ServerID) repair.Plan {
	plan := newCheckedPlan(config)
	plan.Witnesses, plan.Targets, plan.Verifiers = append(plan.Witnesses, plan.Targets...), nil, verifiers
	return assignRoles(config, plan)
}

func writeToHolders(fleet *repairtest.Fleet, plan repair.Plan) *repairtest.Segment {
	return fleet.WriteSegment(plan.Dimension, shareLength, slices.Concat(plan.Helpers, plan.Witnesses))
}

func countUnverified(fleet *repairtest.Fleet, servers []topology.ServerID) (count int) {
	for _, server := range servers {
		count += int(fleet.Nodes[server].Store.GetUsage().UnverifiedCount)
	}
	return count
}

// storeUnverified makes share the unverified share of server.
func storeUnverified(t *testing.T, fleet *repairtest.Fleet, server topology.ServerID, written *repairtest.Segment, share []byte) {
	require.NoError(t, fleet.Nodes[server].Store.Delete(written.ID))
	_, err := fleet.Nodes[server].Store.WriteRepaired(written.Descriptor, 0, share, int64(len(share)), store.Unverified)
	require.NoError(t, err)
}

func requireMismatch(t *testing.T, err error) *repair.MismatchError {
	t.Helper()
	mismatch, isMismatch := errors.AsType[*repair.MismatchError](err)
	require.True(t, isMismatch, "error is %v", err)
	return mismatch
}

func TestOnlyEnoughHoldersVerifyShares(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{})
		all := newCheckedPlan(fleet.Config)
		// The helpers are 4, 4, 4 and 2 servers of groups 1 to 4.
		for _, test := range []struct {
			name       string
			plan       repair.Plan
			witnesses  []topology.ServerID
			isVerified bool
		}{
			{"local repair", newLocalPlan(fleet.Config), nil, false},
			{"rank k", all, nil, false},
			{"rank k + 1", all, removeServers(all.Witnesses, getServer(4, 0), getServer(4, 3)), false},
			{"rank k + 2", all, []topology.ServerID{getServer(4, 3), getServer(4, 4)}, true},
			{"rank k and the source of a move", all, []topology.ServerID{getServer(5, 0), getServer(5, 1)}, true},
			{"rank k and servers outside the placement", all, []topology.ServerID{getServer(10, 0), getServer(10, 1)}, false},
			{"rank k and copies of two helpers", all, []topology.ServerID{getServer(6, 1), getServer(6, 2)}, false},
		} {
			test.plan.Witnesses = test.witnesses
			written := writeToHolders(fleet, test.plan)
			require.NoError(t, runJob(t, fleet, newWholeShareJob(test.plan, written)), test.name)
			require.NoError(t, fleet.CheckShares(test.plan.Targets, written), test.name)
			for _, target := range test.plan.Targets {
				info, _ := fleet.Nodes[target].Store.Stat(written.ID)
				require.Equal(t, test.isVerified, info.UnverifiedSince.IsZero(), test.name)
			}
		}
	})
}

func TestCheckRejectsAndLocatesLies(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, testCheckRejectsAndLocatesLies)
}

func testCheckRejectsAndLocatesLies(t *testing.T) {
	var liars *repairtest.Liars
	var mutex sync.Mutex
	fleet := repairtest.NewFleet(t, identitytest.NewConfig(5), repairtest.Options{Tap: func(event transport.TapEvent) {
		mutex.Lock()
		defer mutex.Unlock()
		liars.ChangeMessage(event)
	}})
	plan := newCheckedPlan(fleet.Config)
	helper, witness := plan.Helpers[20], plan.Witnesses[2]
	for _, test := range []struct {
		name             string
		lie              repairtest.Lie
		liar             topology.ServerID
		holders, helpers []topology.ServerID
	}{
		{"dealer", repairtest.WrongPads, plan.Dealers[0], nil, nil},
		{"helper", repairtest.WrongBlindedShares, helper, nil, []topology.ServerID{helper}},
		{"collector", repairtest.WrongSums, plan.Collectors[2], nil, nil},
		{"holder", repairtest.WrongProjections, witness, []topology.ServerID{witness}, nil},
		{"equivocating holder", repairtest.Equivocation, witness, []topology.ServerID{witness}, nil},
	} {
		mutex.Lock()
		liars = &repairtest.Liars{}
		liars.AddLiar(test.liar, test.lie)
		mutex.Unlock()
		job := newWholeShareJob(plan, writeToHolders(fleet, plan))
		mismatch := requireMismatch(t, runJob(t, fleet, job))
		requireNothingStored(t, fleet, job)
		require.Equal(t, repair.MismatchError{Rejecters: plan.Targets, WrongHolders: test.holders, WrongHelpers: test.helpers}, *mismatch, test.name)
	}
}

// The lie is in the masked value of the first target, from which the collector also computes that of the last.
func TestLyingProcessorFailsTargetsOfItsChoice(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		liars := &repairtest.Liars{}
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{Tap: liars.ChangeMessage})
		plan := newCheckedPlan(fleet.Config)
		liars.AddLiar(plan.Processors[0], repairtest.WrongSums)
		written, rejecters := writeToHolders(fleet, plan), []topology.ServerID{plan.Targets[0], plan.Targets[4]}
		require.Equal(t, repair.MismatchError{Rejecters: rejecters}, *requireMismatch(t, runJob(t, fleet, newWholeShareJob(plan, written))))
		require.NoError(t, fleet.CheckShares(plan.Targets[1:4], written))
		for _, rejecter := range rejecters {
			require.Zero(t, fleet.Nodes[rejecter].Store.GetUsage().ShareCount)
		}
	})
}

func TestLyingTargetFailsOnlyItself(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		liars := &repairtest.Liars{}
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{Tap: liars.ChangeMessage})
		plan := newCheckedPlan(fleet.Config)
		liars.AddLiar(plan.Targets[1], repairtest.WrongResults)
		written := writeToHolders(fleet, plan)
		require.Equal(t, plan.Targets[1:2], requireMismatch(t, runJob(t, fleet, newWholeShareJob(plan, written))).Rejecters)
		require.NoError(t, fleet.CheckShares(removeServers(plan.Targets, plan.Targets[1]), written))
		require.Zero(t, countUnverified(fleet, plan.Targets))
	})
}

func TestScrubFindsErrorInEveryBlock(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan := newScrubPlan(fleet.Config)
		const rowCount = 9
		length := int(segment.GetRowOffset(rowCount))
		right := fleet.WriteSegment(plan.Dimension, length, plan.ListMembers())
		require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, right)))
		for row := range int64(rowCount + 1) {
			wrong, holder := fleet.WriteSegment(plan.Dimension, length, plan.ListMembers()), plan.ListMembers()[2*row]
			repairtest.PlantWrongShare(t, fleet.Nodes[holder].Store, wrong.ID, max(0, segment.GetRowOffset(row-1)))
			require.Equal(t, []topology.ServerID{holder}, requireMismatch(t, runJob(t, fleet, newWholeShareJob(plan, right, wrong))).WrongHolders)
		}
	})
}

func TestShareIsVerifiedOnceAllRangesAre(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		verifier := getServer(0, 2)
		plan := newScrubPlan(fleet.Config, verifier)
		written := writeToHolders(fleet, plan)
		storeUnverified(t, fleet, verifier, written, written.Shares[2])
		checkRange := func(start, end int64) int {
			item := repair.Item{ID: written.ID, ShareLength: shareLength, Offset: start, Length: end - start}
			require.NoError(t, runJob(t, fleet, repair.NewJob(plan, []repair.Item{item}, nil)))
			return countUnverified(fleet, plan.Verifiers)
		}
		require.Equal(t, 1, checkRange(0, segment.GetRowOffset(1)))
		require.Equal(t, 1, checkRange(segment.GetRowOffset(2), shareLength))
		storeUnverified(t, fleet, verifier, written, written.Shares[2])
		require.Equal(t, 1, checkRange(segment.GetRowOffset(1), shareLength), "a range of the earlier share counts")
		require.Zero(t, checkRange(0, segment.GetRowOffset(1)))
	})
}

// addCodeword returns the shares of written plus a codeword that is zero at the k-1 independent indexes zeros.
func addCodeword(t *testing.T, config *topology.Config, written *repairtest.Segment, zeros mrlrc.ShareSet) (shares [][]byte) {
	code, err := config.GetCode(written.Descriptor.Dimension)
	require.NoError(t, err)
	basis := config.Shape.SelectIndependent(append(zeros.ListIndexes(), config.Shape.GetAllShares().ListIndexes()...), code.GetDimension())
	matrix, err := code.GetRepairMatrix(basis, config.Shape.GetAllShares())
	require.NoError(t, err)
	var inputs [][]byte
	for index := range basis.All() {
		if inputs = append(inputs, make([]byte, shareLength)); !zeros.Has(index) {
			repairtest.AddUndetectedError(inputs[len(inputs)-1])
		}
	}
	for range written.Shares {
		shares = append(shares, make([]byte, shareLength))
	}
	matrix.Apply(shares, inputs)
	for index, share := range shares {
		gf64.Add(share, written.Shares[index])
	}
	return shares
}

// The wrong shares of group 1 form a codeword with the right ones of groups 2 to 4, so all 20 holders agree.
func TestUnverifiedSharesVerifyNoOthers(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan, shape := newCheckedPlan(fleet.Config), fleet.Config.Shape
		written := writeToHolders(fleet, plan)
		wrong := addCodeword(t, fleet.Config, written, shape.GetZoneShares(2).Union(shape.GetZoneShares(3)).Union(shape.GetZoneShares(4)))
		for slot, server := range fleet.Config.ListGroupServers(1) {
			storeUnverified(t, fleet, server, written, wrong[shape.GetIndex(1, slot)])
		}
		require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, written)))
		require.Error(t, fleet.CheckShares(plan.Targets, written))
		require.Equal(t, len(plan.Targets), countUnverified(fleet, plan.Targets))
	})
}

func TestCompleteCheckAcceptsSharesAfterScrubInterval(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		for _, interval := range []time.Duration{time.Hour, time.Nanosecond} {
			config := repairtest.NewSmallConfig(5)
			config.Timing.ScrubInterval = interval
			fleet := repairtest.NewFleet(t, config, repairtest.Options{})
			unverified := config.ListServers()[:8]
			plan := newScrubPlan(config, unverified...)
			written := writeToHolders(fleet, plan)
			for index, server := range unverified {
				storeUnverified(t, fleet, server, written, written.Shares[index])
			}
			incomplete := plan
			incomplete.Witnesses = removeServers(plan.Witnesses, getServer(4, 0))
			require.NoError(t, runJob(t, fleet, newWholeShareJob(incomplete, written)))
			require.Equal(t, len(unverified), countUnverified(fleet, unverified))
			require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, written)))
			require.Equal(t, interval == time.Hour, countUnverified(fleet, unverified) > 0)
		}
	})
}

// Four servers of one zone can present the other 56 holders with another codeword. They must not overwrite the fifth zone with it.
func TestFourLiarsCannotReplaceVerifiedShares(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, testFourLiarsCannotReplaceVerifiedShares)
}

func testFourLiarsCannotReplaceVerifiedShares(t *testing.T) {
	fleet := repairtest.NewFleet(t, identitytest.NewConfig(5), repairtest.Options{})
	plan, shape := newCheckedPlan(fleet.Config), fleet.Config.Shape
	plan.IsReplacement = true
	written := fleet.WriteSegment(plan.Dimension, shareLength, fleet.Config.ListServers())
	honest := shape.GetAllShares().Subtract(shape.GetZoneShares(0)).Subtract(mrlrc.NewShareSet(15, 16, 17, 18))
	wrong := addCodeword(t, fleet.Config, written, honest)
	for slot := range 4 {
		repairtest.StoreVerifiedShare(t, fleet.Nodes[getServer(1, slot)].Store, written.Descriptor, wrong[15+slot])
	}
	require.ErrorContains(t, runJob(t, fleet, newWholeShareJob(plan, written)), "only coset admin check")
	require.NoError(t, fleet.CheckShares(plan.Targets, written))
}

func TestOnlyUnverifiedShareIsReplacedAndOnlyAfterPassedCheck(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		liars := &repairtest.Liars{}
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{Tap: liars.ChangeMessage})
		plan := newCheckedPlan(fleet.Config)
		plan.IsReplacement, plan.Targets, plan.Witnesses = true, plan.Targets[:1], append(plan.Witnesses, plan.Targets[1:]...)
		written, target := fleet.WriteSegment(plan.Dimension, shareLength, plan.ListMembers()), plan.Targets[0]
		require.ErrorIs(t, runJob(t, fleet, newWholeShareJob(plan, written)), errcode.ErrPrecondition)

		wrong := slices.Clone(written.Shares[0])
		repairtest.AddUndetectedError(wrong)
		storeUnverified(t, fleet, target, written, wrong)
		require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, written)))
		require.NoError(t, fleet.CheckShares(plan.Targets, written))
		require.Zero(t, countUnverified(fleet, plan.Targets))

		storeUnverified(t, fleet, target, written, written.Shares[0])
		liars.AddLiar(plan.Dealers[0], repairtest.WrongPads)
		require.ErrorIs(t, runJob(t, fleet, newWholeShareJob(plan, written)), repair.ErrMismatch)
		require.NoError(t, fleet.CheckShares(plan.Targets, written))
	})
}

func TestReplacementNeedsMoreHoldersOutsidePlacement(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{})
		plan := newGlobalPlan(fleet.Config)
		plan.IsReplacement, plan.Targets = true, plan.Targets[:1]
		// The helpers have rank k, and each witness adds 1.
		for witnessCount, isReplaced := range map[int]bool{2: false, 3: true} {
			plan.Witnesses = fleet.Config.ListGroupServers(10)[:witnessCount]
			written := writeToHolders(fleet, plan)
			storeUnverified(t, fleet, plan.Targets[0], written, written.Shares[0])
			err := runJob(t, fleet, newWholeShareJob(plan, written))
			require.Equal(t, isReplaced, err == nil, "%d witnesses: %v", witnessCount, err)
			info, _ := fleet.Nodes[plan.Targets[0]].Store.Stat(written.ID)
			require.NotZero(t, info.UnverifiedSince)
		}
	})
}

func TestTargetOutsidePlacementStoresUnverifiedShare(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{})
		plan := newCheckedPlan(fleet.Config)
		plan.Targets = fleet.Config.ListGroupServers(10)
		require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, writeToHolders(fleet, plan))))
		require.Equal(t, len(plan.Targets), countUnverified(fleet, plan.Targets))
	})
}

// manualRun is a coordinator that sends each request itself.
type manualRun struct {
	t      *testing.T
	client *transport.Client
	plan   *repair.Plan
	run    repair.RunRequest
}

func prepareManualRun(t *testing.T, fleet *repairtest.Fleet, job *repair.Job) *manualRun {
	m := &manualRun{t: t, client: fleet.Nodes[getServer(0, 0)].Client, plan: &job.Plan, run: repair.RunRequest{Job: job.Plan.ComputeID()}}
	for _, server := range slices.Concat(job.Plan.ListMembers(), job.Plan.Dealers) {
		preparation, err := repair.PrepareEndpoint.Call(t.Context(), m.client, server, job)
		require.NoError(t, err)
		m.run.Commitments = append(m.run.Commitments, preparation.Commitment)
	}
	m.run.Commitments = m.run.Commitments[:len(job.Plan.ListMembers())]
	return m
}

// startRun returns the channel of the outcome, which is nil after an error.
func (m *manualRun) startRun(server topology.ServerID, run *repair.RunRequest) <-chan *repair.Outcome {
	result := make(chan *repair.Outcome, 1)
	go func() {
		outcome, _ := repair.RunEndpoint.Call(m.t.Context(), m.client, server, run)
		result <- outcome
	}()
	return result
}

func TestCoordinatorCannotChooseChallenge(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{})
		plan := newScrubPlan(fleet.Config)
		m := prepareManualRun(t, fleet, newWholeShareJob(plan, writeToHolders(fleet, plan)))
		members := plan.ListMembers()
		var results []<-chan *repair.Outcome
		for _, server := range slices.Concat(members, plan.Dealers) {
			results = append(results, m.startRun(server, &m.run))
		}
		check := repair.CheckRequest{Job: m.run.Job}
		for _, result := range results[:len(members)] {
			check.Nonces = append(check.Nonces, *(<-result).Nonce)
		}
		chosen := repair.CheckRequest{Job: check.Job, Nonces: slices.Clone(check.Nonces)}
		chosen.Nonces[3][0]++
		response, err := m.client.Call(t.Context(), members[0], repair.CheckEndpoint.NewMessage(&chosen, nil))
		require.NoError(t, err)
		require.Empty(t, response.Body.GetBytes())

		response, err = m.client.Call(t.Context(), members[1], repair.CheckEndpoint.NewMessage(&check, nil))
		require.NoError(t, err)
		require.NotEmpty(t, response.Body.GetBytes())
		_, err = repair.CheckEndpoint.Call(t.Context(), m.client, members[1], &check)
		require.ErrorIs(t, err, errcode.ErrNotFound, "a member answered twice under one mask")
	})
}

// A coordinator that could replace all commitments would know the challenge before the ranges and masks are fixed.
func TestMemberRejectsRunWithoutOwnCommitment(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{})
		plan := newScrubPlan(fleet.Config)
		m := prepareManualRun(t, fleet, newWholeShareJob(plan, writeToHolders(fleet, plan)))
		clear(m.run.Commitments)
		var results []<-chan *repair.Outcome
		for _, server := range slices.Concat(plan.ListMembers(), plan.Dealers) {
			results = append(results, m.startRun(server, &m.run))
		}
		for _, result := range results[:len(plan.ListMembers())] {
			require.Nil(t, <-result)
		}
	})
}

func TestMemberRejectsRunWithOtherCommitments(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{})
		plan := newScrubPlan(fleet.Config)
		m := prepareManualRun(t, fleet, newWholeShareJob(plan, writeToHolders(fleet, plan)))
		other := repair.RunRequest{Job: m.run.Job, Commitments: slices.Clone(m.run.Commitments)}
		other.Commitments[0][0]++
		require.Nil(t, <-m.startRun(plan.Helpers[0], &other), "a member ran without its own commitment")

		// The witness has its own commitment, but would share the dealer's mask with members that have another challenge.
		_, err := fleet.Nodes[plan.Dealers[0]].Client.Call(t.Context(), plan.Witnesses[0], repair.DeliverEndpoint.NewMessage(
			&repair.Delivery{Job: m.run.Job, Run: m.run.ComputeID(), Kind: repair.KindDataMask}, make([]byte, 16)))
		require.NoError(t, err)
		outcome := <-m.startRun(plan.Witnesses[0], &other)
		require.Equal(t, plan.Dealers[0], *outcome.Culprit)
		require.Nil(t, outcome.Nonce)
	})
}

func TestNonceFollowsLastMask(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(20), repairtest.Options{})
		plan := newScrubPlan(fleet.Config)
		m := prepareManualRun(t, fleet, newWholeShareJob(plan, writeToHolders(fleet, plan)))
		nonces := make(chan *repair.Outcome, len(plan.ListMembers()))
		for _, member := range plan.ListMembers() {
			go func() { nonces <- <-m.startRun(member, &m.run) }()
		}
		for _, dealer := range plan.Dealers[1:] {
			require.NotNil(t, <-m.startRun(dealer, &m.run))
		}
		time.Sleep(100 * time.Millisecond)
		require.Empty(t, nonces)
		_, err := repair.CheckEndpoint.Call(t.Context(), m.client, plan.Helpers[0], &repair.CheckRequest{Job: m.run.Job})
		require.ErrorIs(t, err, errcode.ErrExists)
		m.startRun(plan.Dealers[0], &m.run)
		for range plan.ListMembers() {
			require.NotNil(t, (<-nonces).Nonce)
		}
	})
}

func TestWitnessWithoutValidShareDoesNotAnswer(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan := newCheckedPlan(fleet.Config)
		written, witness := writeToHolders(fleet, plan), plan.Witnesses[0]
		fleet.CorruptShare(witness, written)
		fleet.Nodes[witness].SkipsVerification = false
		require.NotErrorIs(t, runJob(t, fleet, newWholeShareJob(plan, written)), repair.ErrMismatch)
		fleet.WaitUntilIdle()
		require.Equal(t, witness, requireFailure(t, fleet, newWholeShareJob(plan, written), errcode.ErrNotFound))
	})
}
