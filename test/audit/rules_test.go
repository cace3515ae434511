package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

// Each test breaks one rule that a participant enforces, and no other. It requires no particular refusal, only that nothing
// leaks. ruleMutants shows that each fails without its rule.

// outsideDealers are in no group of a plan.
var outsideDealers = []topology.ServerID{getServerID(5, 0), getServerID(6, 0), getServerID(7, 0)}

// removeServer returns servers without removed.
func removeServer(servers []topology.ServerID, removed topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return server == removed })
}

// runCheck runs job as an honest coordinator does, and returns nil unless every member answers.
func (f *forgery) runCheck(job *repair.Job, s *repairtest.Segment) [][][]uint64 {
	r := f.prepareRun(job, nil)
	if r == nil {
		return nil
	}
	defer r.abortRun()
	r.startRuns(&r.request, job.Plan.ListParticipants()...)
	if !r.waitForNonces() {
		return nil
	}
	return [][][]uint64{r.runChecks(r.nonces, s, r.members...)}
}

// waitForNonces reports whether every member has disclosed its nonce.
func (r *forgedRun) waitForNonces() bool {
	r.calls.Wait()
	return !slices.Contains(r.nonces, repair.Nonce{})
}

// The measurement must find nothing in valid jobs, although it sees their messages.
func TestValidPlansLeakNothing(t *testing.T) {
	f := startForgery(t, 8, getServerID(1, 1), getServerID(0, 0))
	s := f.writeSegment()
	f.runJob(newDataJob(f.newPlan(outsideDealers[:2]...), s), nil)
	require.True(t, slices.ContainsFunc(f.current.messages, func(m message) bool {
		return m.receiver == getServerID(0, 0) && m.sender == getServerID(4, 1) && len(m.body) > 0
	}), "the job did not run")
	f.requireRangesSecret(s)
	f.requireProjectionsSecret(func() [][][]uint64 {
		projections := f.runCheck(newDataJob(f.newCheckPlan(outsideDealers...), s), s)
		require.NotNil(t, projections)
		return projections
	})
}

// Ten helpers determine the target in C(10), but their combination is another symbol of a word of C(14).
func TestRuleDimensionOfStoredShare(t *testing.T) {
	f := startForgery(t, 8, getServerID(0, 0))
	s, plan := f.writeSegment(), f.newPlan(outsideDealers[:2]...)
	plan.Dimension = f.config.ListDimensions()[1]
	plan.Helpers = plan.Helpers[:plan.Dimension]
	f.runJob(newDataJob(f.assignLanes(plan), s), nil)
	f.requireRangesSecret(s)
}

// requirePlanSecret runs plan as far as its participants allow.
func (f *forgery) requirePlanSecret(plan repair.Plan) {
	s := f.writeSegment()
	f.runJob(newDataJob(plan, s), nil)
	f.requireRangesSecret(s)
}

func TestRuleAsManyDealersAsThreshold(t *testing.T) {
	f := startForgery(t, 8, getServerID(1, 1), outsideDealers[0])
	f.requirePlanSecret(f.newPlan(outsideDealers[0]))
}

func TestRuleOneWordPerServer(t *testing.T) {
	liar := getServerID(1, 1)
	t.Run("dealer and processing node", func(t *testing.T) {
		f := startForgery(t, 8, liar, outsideDealers[0])
		f.requirePlanSecret(f.newPlan(liar, outsideDealers[0]))
	})
	t.Run("collector of another lane", func(t *testing.T) {
		f := startForgery(t, 8, getServerID(4, 1), getServerID(4, 2))
		plan := f.newPlan(outsideDealers[:2]...)
		plan.Targets, plan.Collectors[0], plan.Collectors[2] = f.config.ListGroupServers(0), plan.Collectors[2], plan.Collectors[0]
		// The collector sees combinations of group 4's helpers in a third lane. One of those is honest.
		plan.Helpers = append(removeServer(plan.Helpers, getServerID(3, 4)), getServerID(4, 3))
		f.requirePlanSecret(plan)
	})
}

// The trunk between group 1 and its processing nodes shows all lanes.
func TestRuleProcessorsInTheirGroup(t *testing.T) {
	f := startForgery(t, 20, getServerID(19, 4))
	f.adversary.trunks = []trunk{{1, 16}}
	plan := f.newPlan(outsideDealers[:2]...)
	copy(plan.Processors, f.config.ListGroupServers(16)[:forgedLaneCount])
	f.requirePlanSecret(plan)
}

// The trunk from a helping group shows its masked values of two lanes.
func TestRuleCollectorsInTargetGroup(t *testing.T) {
	f := startForgery(t, 20, getServerID(19, 4))
	f.adversary.trunks = []trunk{{0, 1}}
	plan := f.newPlan(outsideDealers[0], getServerID(19, 4))
	copy(plan.Collectors[1:], f.config.ListGroupServers(0))
	f.requirePlanSecret(plan)
}

// The sum of four targets of zone 0 is the symbol of its fifth index.
func TestRuleTargetGetsOwnIndex(t *testing.T) {
	liar := getServerID(4, 4)
	f := startForgery(t, 8, liar)
	plan := f.newPlan(outsideDealers[:2]...)
	plan.Targets = append(f.config.ListGroupServers(0)[:4], liar)
	f.requirePlanSecret(plan)
}

// The coordinator does not run one helper, or one group's processing nodes. The target would get a partial sum of every lane.
func TestRuleWaitForAllInputs(t *testing.T) {
	for name, omitted := range map[string][]topology.ServerID{
		"processing node": {getServerID(1, 4)}, "collector": {getServerID(1, 1), getServerID(1, 2), getServerID(1, 3), getServerID(1, 4)},
	} {
		t.Run(name, func(t *testing.T) {
			f := startForgery(t, 8, getServerID(0, 0))
			f.expectsSilence = true
			s := f.writeSegment()
			r := f.prepareRun(newDataJob(f.newPlan(outsideDealers[:2]...), s), nil)
			r.startRuns(&r.request, slices.DeleteFunc(r.job.Plan.ListParticipants(), func(server topology.ServerID) bool { return slices.Contains(omitted, server) })...)
			r.calls.Wait()
			r.abortRun()
			f.requireRangesSecret(s)
		})
	}
}

// Three servers of one index deal and process a lane of a local job. They read that lane at all indexes of the zone.
func TestRuleKeyBlocksStayOutOfLanes(t *testing.T) {
	const segmentCount, keySymbolCount = 10, (segment.KeyBlockSize - segment.FingerprintSize) / gf64.SymbolSize
	liars := []topology.ServerID{getServerID(0, 1), getServerID(5, 1), getServerID(10, 1)}
	f := startForgery(t, 11, liars...)
	servers, ranges, stripe := f.config.ListGroupServers(0), repair.Ranges{}, make([][]uint64, f.config.CountShares())
	for range segmentCount {
		s := f.writeSegment()
		ranges.AddItem(repair.Item{ID: s.ID, ShareLength: s.GetShareLength(), Length: segment.KeyBlockSize}, s.Descriptor)
		for index, share := range s.Shares {
			stripe[index] = append(stripe[index], decodeSymbols(share)[:keySymbolCount]...)
		}
	}
	plan := repair.Plan{Dimension: f.config.Dimension, Helpers: servers[:4], Targets: servers[4:], Processors: liars[:1]}
	job := repair.NewJob(plan, ranges.Items, ranges.Descriptors)
	if job.Plan.DataBytes > 0 {
		job.Plan.Dealers = liars[1:]
	}
	f.runJob(job, nil)
	var view [][]uint64
	for _, m := range joinFragments(f.takeRecording().messages) {
		if f.isVisible(m) && m.isRepair() && len(m.body) == segmentCount*segment.KeyBlockSize {
			var symbols []uint64
			for block := range slices.Chunk(m.body, segment.KeyBlockSize) {
				symbols = append(symbols, decodeSymbols(block)[:keySymbolCount]...)
			}
			view = append(view, symbols)
		}
	}
	require.NotEmpty(t, view)
	f.requireOwnSharesOnly(view, stripe)
}

func TestRuleDistinctDealers(t *testing.T) {
	f := startForgery(t, 8, outsideDealers[:2]...)
	s, plan := f.writeSegment(), f.newCheckPlan(outsideDealers[0], outsideDealers[0], outsideDealers[1])
	f.requireProjectionsSecret(func() [][][]uint64 { return f.runCheck(newDataJob(plan, s), s) })
}

func TestRuleWordsBehindOneTrunk(t *testing.T) {
	t.Run("two dealers", func(t *testing.T) {
		f := startForgery(t, 20, getServerID(1, 1))
		f.adversary.trunks = []trunk{{1, 19}}
		f.requirePlanSecret(f.newPlan(getServerID(19, 0), getServerID(19, 1)))
	})
	t.Run("dealer and collector", func(t *testing.T) {
		f := startForgery(t, 20, getServerID(18, 1))
		f.adversary.trunks = []trunk{{0, 12}}
		f.requirePlanSecret(f.newPlan(getServerID(18, 1), getServerID(12, 1)))
	})
	t.Run("two dealers of a local job", func(t *testing.T) {
		f := startForgery(t, 20, getServerID(0, 1))
		f.adversary.trunks = []trunk{{0, 5}}
		servers := f.config.ListGroupServers(0)
		f.requirePlanSecret(repair.Plan{
			Dimension: f.config.Dimension, Helpers: servers[1:], Targets: servers[:1],
			Processors: servers[1:][:forgedLaneCount], Dealers: f.config.ListGroupServers(5)[:2],
		})
	})
}

// The trunk between two groups of one zone shows the masks of both dealers at the index of their witnesses.
func TestRuleDealersBehindTrunkOfWitnesses(t *testing.T) {
	f := startForgery(t, 20, getServerID(18, 0))
	f.adversary.trunks = []trunk{{14, 19}}
	plan := f.newCheckPlan(getServerID(18, 0), getServerID(14, 0), getServerID(19, 0))
	plan.Witnesses = []topology.ServerID{getServerID(14, 3), getServerID(19, 3)}
	s := f.writeSegment(plan.Witnesses...)
	f.requireProjectionsSecret(func() [][][]uint64 { return f.runCheck(newDataJob(plan, s), s) })
}

// One helper blinds another segment, so the target gets the difference of two of that helper's shares.
func TestRuleItemsOfPlan(t *testing.T) {
	f := startForgery(t, 8, getServerID(0, 0))
	s, other := f.writeSegment(), f.writeSegment()
	job := newDataJob(f.newPlan(outsideDealers[:2]...), s)
	forged := *newDataJob(job.Plan, other)
	forged.Plan = job.Plan
	f.runJob(job, map[topology.ServerID]*repair.Job{getServerID(2, 2): &forged})
	f.requireRangesSecret(s, other)
}

// One dealer sends a helper the words of both, and its accomplice is a processing node.
func TestRuleOneMessagePerSender(t *testing.T) {
	helper := getServerID(1, 2)
	f := startForgery(t, 8, outsideDealers[0], getServerID(1, 1))
	f.expectsSilence = true
	s := f.writeSegment()
	r := f.prepareRun(newDataJob(f.newPlan(outsideDealers[:2]...), s), nil)
	delivery := &repair.Delivery{Job: r.request.Job, Run: r.request.ComputeID(), Kind: repair.KindDataPad}
	for range r.job.Plan.Dealers {
		_, _ = f.coordinator.Call(t.Context(), helper, repair.DeliverEndpoint.NewMessage(delivery, make([]byte, forgedLaneBytes+maskBytes)))
	}
	r.startRuns(&r.request, helper)
	r.calls.Wait()
	r.abortRun()
	f.requireRangesSecret(s)
}

// A replayed plan has another challenge, so equal masks would cancel in the difference of the two runs.
func TestRuleFreshDrawsInReplayedPlan(t *testing.T) {
	f := startForgery(t, 8, getServerID(1, 1))
	s := f.writeSegment()
	f.requireProjectionsSecret(func() [][][]uint64 {
		job := newDataJob(f.newCheckPlan(outsideDealers...), s)
		projections := slices.Concat(f.runCheck(job, s), f.runCheck(job, s))
		if len(projections) < 2 {
			return nil
		}
		return projections
	})
}

// newPlanWithOutsider returns a move of share 0 to g05s00, whose helper g05s02 has no share.
func (f *forgery) newPlanWithOutsider() repair.Plan {
	plan := repair.Plan{
		Dimension: f.config.Dimension, Targets: []topology.ServerID{getServerID(5, 0)}, Dealers: f.config.ListGroupServers(1)[:2],
		Helpers: []topology.ServerID{getServerID(0, 1), getServerID(5, 2), getServerID(0, 3), getServerID(0, 4)},
	}
	return f.assignLanes(plan)
}

func TestRuleHelperHasShare(t *testing.T) {
	f := startForgery(t, 6, getServerID(5, 0))
	s := f.writeSegment()
	f.runJob(newDataJob(f.newPlanWithOutsider(), s), nil)
	f.requireRangesSecret(s)
}

// The syndrome of a check shows the share in place of which a witness has used zeros.
func TestRuleWitnessHasShare(t *testing.T) {
	f := startForgery(t, 8, getServerID(1, 1))
	s, plan := f.writeSegment(), f.newCheckPlan(outsideDealers...)
	plan.Witnesses = []topology.ServerID{getServerID(5, 2)}
	f.requireProjectionsSecret(func() [][][]uint64 { return f.runCheck(newDataJob(plan, s), s) })
}

// The coordinator is a member, and commits to a second nonce in the run of one witness. That witness gets the masks of the
// first run, before or after its own request.
func TestRuleMasksOfOwnRun(t *testing.T) {
	for _, name := range []string{"early", "late"} {
		t.Run(name, func(t *testing.T) {
			liar, witness := getServerID(1, 1), getServerID(0, 2)
			f := startForgery(t, 8, liar)
			f.expectsSilence = name == "late"
			s := f.writeSegment()
			f.requireProjectionsSecret(func() [][][]uint64 {
				r := f.prepareRun(newDataJob(f.newCheckPlan(outsideDealers...), s), nil)
				defer r.abortRun()
				other, otherNonce := repair.RunRequest{Job: r.request.Job, Commitments: slices.Clone(r.request.Commitments)}, repair.Nonce{1}
				other.Commitments[0] = computeCommitment(other.Job, liar, otherNonce)
				if name == "late" {
					r.startRuns(&other, witness)
					time.Sleep(50 * time.Millisecond)
				}
				r.startRuns(&r.request, removeServer(r.job.Plan.ListParticipants(), witness)...)
				if name == "early" {
					r.calls.Wait()
					r.startRuns(&other, witness)
				}
				if !r.waitForNonces() {
					return nil
				}
				return [][][]uint64{
					r.runChecks(r.nonces, s, removeServer(r.members, witness)...),
					r.runChecks(append([]repair.Nonce{otherNonce}, r.nonces[1:]...), s, witness),
				}
			})
		})
	}
}

func TestRuleNoncesOpenCommitments(t *testing.T) {
	witness := getServerID(0, 2)
	f := startForgery(t, 8, getServerID(1, 1))
	s := f.writeSegment()
	f.requireProjectionsSecret(func() [][][]uint64 {
		r := f.prepareRun(newDataJob(f.newCheckPlan(outsideDealers...), s), nil)
		defer r.abortRun()
		r.startRuns(&r.request, r.job.Plan.ListParticipants()...)
		require.True(t, r.waitForNonces())
		return [][][]uint64{
			r.runChecks(r.nonces, s, removeServer(r.members, witness)...),
			r.runChecks(append([]repair.Nonce{{1}}, r.nonces[1:]...), s, witness),
		}
	})
}

// The coordinator runs only the dealers that it controls.
func TestRuleMemberWaitsForAllMasks(t *testing.T) {
	f := startForgery(t, 8, outsideDealers[:2]...)
	f.expectsSilence = true
	s := f.writeSegment()
	f.requireProjectionsSecret(func() [][][]uint64 {
		r := f.prepareRun(newDataJob(f.newCheckPlan(outsideDealers...), s), nil)
		defer r.abortRun()
		r.startRuns(&r.request, slices.Concat(r.members, outsideDealers[:2])...)
		if !r.waitForNonces() {
			return nil
		}
		return [][][]uint64{r.runChecks(r.nonces, s, r.members...)}
	})
}

// A server and the writer's certificate add a zero share to a segment, which then helps to rebuild that server's share.
func TestRuleWriteTokens(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts 30 servers")
	}
	f := &forgery{T: t, recorder: newRecorder(), adversary: adversary{servers: []topology.ServerID{getServerID(5, 0)}}}
	cluster := clustertest.Start(t, clustertest.Options{
		GroupCount: 6, ConfigureCluster: repairtest.SelectSmallCode,
		ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) { options.Tap = f.recordMessage },
	})
	f.config, f.coordinator = cluster.GetConfig(), cluster.GetServer(f.adversary.servers[0]).TransportClient
	clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
	require.NoError(t, err)
	code, err := f.config.GetCode(f.config.Dimension)
	require.NoError(t, err)
	const shareLength, plantedIndex = segment.KeyBlockSize + forgedDataBytes, 2
	for _, name := range []string{"token of another index", "format 1", "later range"} {
		t.Run(name, func(t *testing.T) {
			f.T = t
			// The placement has the outsider of the plan, which has missed the write.
			plan, servers := f.newPlanWithOutsider(), f.config.ListServers()[:f.config.CountShares()]
			servers[plantedIndex] = plan.Helpers[1]
			descriptor := segment.Descriptor{
				Writer: cluster.Session.Credentials.GetSelf().Name, Bucket: clustertest.Bucket, Dimension: f.config.Dimension, UploadEpoch: clusterMap.UploadEpoch,
			}
			key := segment.NewWriteKey(descriptor, servers)
			if name != "format 1" {
				descriptor = key.GetDescriptor()
			}
			s := &repairtest.Segment{ID: descriptor.ComputeID(), Descriptor: descriptor, Shares: allocateBuffers(len(servers), shareLength)}
			require.NoError(t, code.NewSampler(f.config.Shape.GetAllShares()).Sample(s.Shares, entropy.New(nil)))
			for index, share := range s.Shares {
				require.NoError(t, segment.WriteFingerprints(code, s.ID, index, 0, share))
				if index != plantedIndex {
					_, err := cluster.GetServer(servers[index]).Store.Write(descriptor, store.FromClient, 0, share, shareLength)
					require.NoError(t, err)
				}
			}
			writeRange := func(offset int64, data, token []byte) error {
				request := &shareapi.WriteRequest{Descriptor: descriptor, Offset: offset, ShareLength: shareLength, Token: token}
				_, err := cluster.Session.Transport.Call(t.Context(), servers[plantedIndex], shareapi.Write.NewMessage(request, data))
				return err
			}
			zeros, offset := make([]byte, shareLength), int64(0)
			require.NoError(t, segment.WriteFingerprints(code, s.ID, plantedIndex, 0, zeros))
			if name == "later range" {
				// The writer has sent only the key block.
				offset = segment.KeyBlockSize
				require.NoError(t, writeRange(0, s.Shares[plantedIndex][:offset], key.GetWriteToken(plantedIndex)))
			}
			t.Log(writeRange(offset, zeros[offset:], key.GetWriteToken(0)))
			f.takeRecording()
			f.runJob(newDataJob(plan, s), nil)
			f.requireRangesSecret(s)
		})
	}
}
