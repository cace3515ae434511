package audit

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// The linear analysis explains the messages of well-formed jobs. A forged request has no such form, so the tests of the rules
// measure leakage from the symbols alone: if a linear combination of what the adversary sees equals one of the shares in far
// more independent trials than there are unknowns, the adversary has learned that combination.

const (
	// A forged job has one lane more than the threshold, each of 256 columns.
	forgedLaneCount = 3
	forgedLaneBytes = 2 * segment.BlockSize
	forgedDataBytes = forgedLaneCount * forgedLaneBytes
	// refusalTimeout ends a run in which an honest participant waits for a message that never comes.
	refusalTimeout = 2 * time.Second
	leakMessage    = "the adversary learned shares of other indexes"
)

// forgery is a lying coordinator and its accomplices, on the small code: threshold 2, groups of 5 and k = 14.
type forgery struct {
	*testing.T
	*recorder
	config *topology.Config
	// coordinator is the first of the adversary's servers.
	adversary   adversary
	coordinator *transport.Client
	fleet       *repairtest.Fleet
	// expectsSilence is set if honest participants refuse by waiting.
	expectsSilence bool
}

func getServerID(group, slot int) topology.ServerID {
	return topology.ServerID{Group: topology.GroupID(group), Slot: uint8(slot)}
}

// startForgery starts a fleet, which has the trunk guarantee from 20 groups on.
func startForgery(t *testing.T, groupCount int, liars ...topology.ServerID) *forgery {
	t.Parallel()
	f := &forgery{T: t, recorder: newRecorder(), config: repairtest.NewSmallConfig(groupCount), adversary: adversary{servers: liars}}
	f.fleet = repairtest.NewFleet(t, f.config, repairtest.Options{Tap: f.recordMessage})
	f.coordinator = f.fleet.Nodes[liars[0]].Client
	return f
}

// writeSegment stores a random codeword on groups 0 to 4, and on others.
func (f *forgery) writeSegment(others ...topology.ServerID) *repairtest.Segment {
	return f.fleet.WriteSegment(f.config.Dimension, segment.KeyBlockSize+forgedDataBytes, append(f.config.ListServers()[:f.config.CountShares()], others...))
}

// newPlan returns a repair of g00s00 from groups 1 to 4. It is valid for 2 dealers that have no other role.
func (f *forgery) newPlan(dealers ...topology.ServerID) repair.Plan {
	plan := repair.Plan{Dimension: f.config.Dimension, Targets: []topology.ServerID{getServerID(0, 0)}, Dealers: dealers}
	for position := range plan.Dimension {
		plan.Helpers = append(plan.Helpers, getServerID(1+position/4, 1+position%4))
	}
	return f.assignLanes(plan)
}

// assignLanes makes the slots 1 to 3 of each helping group its processing nodes. The collectors are in the groups 10 to 12 if the
// cluster has the trunk guarantee, and otherwise the last group's processing nodes.
func (f *forgery) assignLanes(plan repair.Plan) repair.Plan {
	plan.Processors = nil
	for _, helper := range plan.Helpers {
		if !slices.ContainsFunc(plan.Processors, isInGroup(helper.Group)) {
			plan.Processors = append(plan.Processors, f.config.ListGroupServers(helper.Group)[1:][:forgedLaneCount]...)
		}
	}
	if plan.Collectors = slices.Clone(plan.Processors[len(plan.Processors)-forgedLaneCount:]); f.config.TrunkGuarantee {
		plan.Collectors = []topology.ServerID{getServerID(10, 0), getServerID(11, 0), getServerID(12, 0)}
	}
	return plan
}

// newCheckPlan returns a check with the helpers of newPlan, and group 0 as its witnesses. It is valid for 3 dealers.
func (f *forgery) newCheckPlan(dealers ...topology.ServerID) repair.Plan {
	plan := f.newPlan(dealers...)
	plan.Witnesses, plan.Targets, plan.Processors, plan.Collectors = f.config.ListGroupServers(0), nil, nil, nil
	return plan
}

func newDataJob(plan repair.Plan, s *repairtest.Segment) *repair.Job {
	item := repair.Item{ID: s.ID, ShareLength: s.GetShareLength(), Offset: segment.KeyBlockSize, Length: forgedDataBytes}
	return repair.NewJob(plan, []repair.Item{item}, []segment.Descriptor{s.Descriptor})
}

// forgedRun sends each request of one job by itself, and goes on after refusals.
type forgedRun struct {
	*forgery
	job     *repair.Job
	members []topology.ServerID
	request repair.RunRequest
	// nonces holds the members' replies to Run.
	nonces []repair.Nonce
	calls  sync.WaitGroup
	ctx    context.Context
	cancel context.CancelFunc
}

// prepareRun sends each participant job, or its entry in exceptions. It returns nil if one refuses.
func (f *forgery) prepareRun(job *repair.Job, exceptions map[topology.ServerID]*repair.Job) *forgedRun {
	r := &forgedRun{forgery: f, job: job, members: job.Plan.ListMembers(), request: repair.RunRequest{Job: job.Plan.ComputeID()}}
	r.request.Commitments, r.nonces = make([]repair.Commitment, len(r.members)), make([]repair.Nonce, len(r.members))
	for _, server := range job.Plan.ListParticipants() {
		sent := job
		if exceptions[server] != nil {
			sent = exceptions[server]
		}
		preparation, err := repair.PrepareEndpoint.Call(f.Context(), f.coordinator, server, sent)
		if err != nil {
			f.Log(err)
			return nil
		}
		if position := slices.Index(r.members, server); position >= 0 {
			r.request.Commitments[position] = preparation.Commitment
		}
	}
	if job.Plan.IsLocal() {
		r.request.Commitments = nil
	}
	timeout := waitTimeout
	if f.expectsSilence {
		timeout = refusalTimeout
	}
	r.ctx, r.cancel = context.WithTimeout(f.Context(), timeout)
	return r
}

// startRuns sends request to servers. calls waits for the replies.
func (r *forgedRun) startRuns(request *repair.RunRequest, servers ...topology.ServerID) {
	for _, server := range servers {
		r.calls.Go(func() {
			outcome, err := repair.RunEndpoint.Call(r.ctx, r.coordinator, server, request)
			if position := slices.Index(r.members, server); err == nil && outcome.Nonce != nil {
				r.nonces[position] = *outcome.Nonce
			}
		})
	}
}

// runChecks sends nonces to servers, and returns the projections of each under that challenge, by share index.
func (r *forgedRun) runChecks(nonces []repair.Nonce, s *repairtest.Segment, servers ...topology.ServerID) (projections [][]uint64) {
	request := &repair.CheckRequest{Job: r.request.Job, Nonces: nonces}
	for _, server := range servers {
		_, _ = repair.CheckEndpoint.Call(r.Context(), r.coordinator, server, request) // The recording has any answer.
	}
	for _, share := range s.Shares {
		projections = append(projections, projectSymbols(computeChallenge(request), decodeSymbols(share[segment.KeyBlockSize:])))
	}
	return projections
}

func (r *forgedRun) abortRun() {
	r.cancel()
	r.calls.Wait()
	for _, server := range r.job.Plan.ListParticipants() {
		_, _ = repair.AbortEndpoint.Call(r.Context(), r.coordinator, server, &repair.JobReference{Job: r.request.Job}) // Most have ended.
	}
}

// runJob runs job as far as its participants allow.
func (f *forgery) runJob(job *repair.Job, exceptions map[topology.ServerID]*repair.Job) {
	if r := f.prepareRun(job, exceptions); r != nil {
		r.startRuns(&r.request, job.Plan.ListParticipants()...)
		r.calls.Wait()
		r.abortRun()
	}
}

// messageSlot identifies the messages that play the same part in the repetitions of a forgery.
type messageSlot struct {
	sender, receiver topology.ServerID
	kind             repair.Kind
	// ordinal counts the earlier messages of the slot in one repetition.
	ordinal int
}

func (f *forgery) isVisible(m message) bool {
	return slices.Contains(f.adversary.servers, m.sender) || slices.Contains(f.adversary.servers, m.receiver) ||
		slices.Contains(f.adversary.trunks, trunk{m.sender.Group, m.receiver.Group}) ||
		slices.Contains(f.adversary.trunks, trunk{m.receiver.Group, m.sender.Group})
}

// takeView returns the data symbols that the adversary has seen since the last call: those of lanes or, with isCheck,
// the masks and projections.
func (f *forgery) takeView(isCheck bool) map[messageSlot][]uint64 {
	view := map[messageSlot][]uint64{}
	for _, m := range joinFragments(f.takeRecording().messages) {
		if !f.isVisible(m) {
			continue
		}
		slot, body := messageSlot{sender: m.sender, receiver: m.receiver, kind: repair.KindProjection}, m.body
		if m.method == repair.DeliverEndpoint.Method && !m.isResponse {
			delivery, err := repair.DeliverEndpoint.DecodeRequest(m.header)
			require.NoError(f, err)
			slot.kind = delivery.Kind
		}
		switch {
		case !isCheck && len(body) >= forgedLaneBytes:
			body = body[:len(body)/forgedLaneBytes*forgedLaneBytes]
		case isCheck && slot.kind == repair.KindProjection && m.isRepair() && len(body) >= 2*maskBytes:
			body = body[maskBytes : 2*maskBytes]
		case isCheck && slot.kind == repair.KindDataMask && len(body) == maskBytes:
		default:
			continue
		}
		for view[slot] != nil {
			slot.ordinal++
		}
		view[slot] = decodeSymbols(body)
	}
	return view
}

// requireOwnSharesOnly fails if the span of view holds a combination of stripes that the adversary's own shares do not
// determine. Each of stripes holds a vector for each share index.
func (f *forgery) requireOwnSharesOnly(view [][]uint64, stripes ...[][]uint64) {
	var own, all [][]uint64
	for _, stripe := range stripes {
		all = append(all, stripe...)
		for index := range f.adversary.listOwnShares(f.config).All() {
			own = append(own, stripe[index])
		}
	}
	known, width := slices.Concat(view, own), len(all[0])
	knownRank, jointRank := computeRank(known, width), computeRank(slices.Concat(known, all), width)
	require.Less(f, jointRank+minSpareColumnCount, width, "too few columns to measure")
	require.Zero(f, knownRank+computeRank(all, width)-jointRank-computeRank(own, width), leakMessage)
}

// minSpareColumnCount makes a chance relation less likely than 2^-256.
const minSpareColumnCount = 4

// requireRangesSecret is requireOwnSharesOnly for the recorded jobs on segments. It leaves out the fingerprints, whose
// public part is not linear.
func (f *forgery) requireRangesSecret(segments ...*repairtest.Segment) {
	const blockWidth = segment.BlockSize / gf64.SymbolSize
	removeFingerprints := func(symbols []uint64) (remaining []uint64) {
		for block := range slices.Chunk(symbols, blockWidth) {
			remaining = append(remaining, block[:blockWidth-1]...)
		}
		return remaining
	}
	var view [][]uint64
	const laneWidth = forgedLaneBytes / gf64.SymbolSize
	for _, symbols := range f.takeView(false) {
		for vector := range slices.Chunk(symbols, laneWidth) {
			view = append(view, removeFingerprints(vector))
		}
	}
	stripes := make([][][]uint64, forgedLaneCount*len(segments))
	for position := range stripes {
		for _, share := range segments[position/forgedLaneCount].Shares {
			symbols := decodeSymbols(share[segment.KeyBlockSize:])[position%forgedLaneCount*laneWidth:][:laneWidth]
			stripes[position] = append(stripes[position], removeFingerprints(symbols))
		}
	}
	f.requireOwnSharesOnly(view, stripes...)
}

// requireProjectionsSecret is requireOwnSharesOnly for the repetitions of forgeCheck. That returns the results of runChecks
// for each of its challenges, or nil if the honest servers have refused. Three refusals in a row end the forgery.
func (f *forgery) requireProjectionsSecret(forgeCheck func() [][][]uint64) {
	var stripes [][][]uint64
	view, width := map[messageSlot][]uint64{}, 0
	for refusalCount := 0; width <= len(view)+len(stripes)*f.config.Dimension+minSpareColumnCount; {
		f.takeRecording()
		projections := forgeCheck()
		if projections == nil {
			if refusalCount++; refusalCount == 3 {
				require.Zero(f, width, "only some repetitions were refused")
				return
			}
			continue
		}
		for slot, symbols := range f.takeView(true) {
			view[slot] = append(view[slot], symbols...)
		}
		if stripes == nil {
			stripes = projections
		} else {
			for position := range stripes {
				for index := range stripes[position] {
					stripes[position][index] = append(stripes[position][index], projections[position][index]...)
				}
			}
		}
		refusalCount, width = 0, width+maskWidth
	}
	var vectors [][]uint64
	for _, symbols := range view {
		require.Len(f, symbols, width, "the repetitions differ")
		vectors = append(vectors, symbols)
	}
	f.requireOwnSharesOnly(vectors, stripes...)
}
