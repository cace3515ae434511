package audit

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// The negative controls break the production code from outside, through its entropy source or its code
// parameters. The audit must find a leak in each. TestCluster has the controls that need a catalog.

// stuckSource returns zeros, and has no health tests.
type stuckSource struct{}

func (stuckSource) Fill(p []byte) error {
	clear(p)
	return nil
}

// replayingSource repeats its first output for each length, so a retry gets the pads of the first attempt.
type replayingSource struct{ outputs sync.Map }

func (s *replayingSource) Fill(p []byte) error {
	err := entropy.New(nil).Fill(p)
	first, _ := s.outputs.LoadOrStore(len(p), bytes.Clone(p))
	copy(p, first.([]byte))
	return err
}

// newLocalPlan returns a local repair of slot 14 of zone 0. Slot 0 is the processing node of its one lane, and the next ones deal.
func (c *campaign) newLocalPlan() repair.Plan {
	servers := c.config.ListGroupServers(c.batch[0].groups[0])
	return repair.Plan{
		Dimension: c.code.GetDimension(), Helpers: servers[:14], Targets: servers[14:], Processors: servers[:1], Dealers: servers[1:][:c.config.RandomCount],
	}
}

// newMovePlan is newLocalPlan with the target in group 5, in a cluster of 6 groups. The processing node is also the collector.
func (c *campaign) newMovePlan() repair.Plan {
	plan := c.newLocalPlan()
	plan.Targets, plan.Collectors = []topology.ServerID{{Group: 5, Slot: 14}}, plan.Processors
	return plan
}

func (c *campaign) addFirstSlotsAdversary(name string, serverCount int) {
	c.addAdversaries(&adversary{name: name, servers: c.listServers(serverCount, func(i int) (int, int) { return 0, i })})
}

func TestControlNoBlinding(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(6), func() entropy.Source { return stuckSource{} }).newEncodedCampaign(12)
		c.addFirstSlotsAdversary("processing node", 1)
		c.runRepair(c.newMovePlan())
		require.Equal(t, 2, c.measureLeakage()["processing node"])
	})
}

func TestControlLocalRepairWithoutBlinding(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(5), func() entropy.Source { return stuckSource{} }).newEncodedCampaign(12)
		c.addFirstSlotsAdversary("processing node", 1)
		c.runRepair(c.newLocalPlan())
		require.Equal(t, 2, c.measureLeakage()["processing node"])
	})
}

func TestControlPadReusedByRetry(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(6), func() entropy.Source { return &replayingSource{} }).newEncodedCampaign(12)
		c.addFirstSlotsAdversary("processing node", 1)
		plan, reordered := c.newMovePlan(), slices.Concat(c.batch[1:], c.batch[:1])
		for _, segments := range [][]*writtenSegment{c.batch, reordered} {
			require.NoError(t, c.runJob(t.Context(), newJob(plan, segments)))
		}
		c.analyseRecording()
		require.Equal(t, 2, c.measureLeakage()["processing node"])
	})
}

func TestControlPadNotDrawnForItsJob(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(6), nil).newEncodedCampaign(12)
		require.NoError(t, c.runJob(t.Context(), newJob(c.newLocalPlan(), c.batch)))
		// This is the recording of a dealer that expands a seed, or that kept its pads from an earlier job.
		c.waitUntilIdle()
		delete(c.current.draws, c.getServer(0, 12))
		c.analyseRecording()
		require.ErrorIs(t, c.analyses.Wait(), errUnexplained)
	})
}

func TestControlPadOnDisk(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(6), nil).newEncodedCampaign(12)
		require.NoError(t, c.runJob(t.Context(), newJob(c.newMovePlan(), c.batch)))
		c.waitUntilIdle()
		dealer := c.getServer(0, 5)
		recordingFS{recorder: c.recorder, server: dealer}.recordWrite(append([]byte("log"), c.current.draws[dealer][0][:8]...))
		c.analyseRecording()
		require.ErrorContains(t, c.analyses.Wait(), "to its disk")
	})
}

func TestControlDealerThreshold6(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		// The servers take their threshold from this configuration, while the stripes keep 12 random symbols.
		config := identitytest.NewConfig(6)
		config.RandomCount = 6
		c := startFleet(t, config, nil).newEncodedCampaign(12)
		c.addFirstSlotsAdversary("6 dealers and the processing node", 7)
		c.runRepair(c.newMovePlan())
		c.addGreedyAdversary("12 servers from a greedy search", 12, 0)
		require.Equal(t, map[string]int{"6 dealers and the processing node": 2, "12 servers from a greedy search": 2}, c.measureLeakage())
	})
}

// measureWriteLeakage returns what the shares of the last 12 slots of a zone reveal of a stripe that code encoded.
func measureWriteLeakage(t *testing.T, randomCount int, source entropy.Source) int {
	config := identitytest.NewConfig(5)
	code, err := mrlrc.GetCode(config.Shape, config.Dimension, randomCount)
	require.NoError(t, err)
	segments, draws := encodeSegments(t, config, code, source)
	forms, err := recoverStripeForms(code, segments, draws)
	require.NoError(t, err)
	_, leakedRank := forms[payloadSecret].measureLeakage(newAdversaryView(config, &adversary{servers: config.ListGroupServers(2)[3:]}).combinations)
	t.Logf("12 servers: %d leaked dimensions", leakedRank)
	return leakedRank
}

func TestControl6RandomSymbols(t *testing.T) {
	t.Parallel()
	require.Equal(t, 6, measureWriteLeakage(t, 6, entropy.New(nil)))
}

// stuckAfterKeySource has no health tests. It yields good segment keys, and zeros for the random symbols.
type stuckAfterKeySource struct{}

func (stuckAfterKeySource) Fill(p []byte) error {
	if len(p) == segment.KeyBlockSize-segment.FingerprintSize {
		return entropy.New(nil).Fill(p)
	}
	return stuckSource{}.Fill(p)
}

func TestControlStuckEntropySource(t *testing.T) {
	t.Parallel()
	require.Equal(t, 12, measureWriteLeakage(t, 12, stuckAfterKeySource{}))
}

// runRepairWithOneLane runs a global repair, and returns its 12 dealers and 4 processing nodes.
func (c *campaign) runRepairWithOneLane() []topology.ServerID {
	plan := repairtest.AssignMostLanes(c.config, c.newGroupPlan(), repair.RoleOptions{MismatchCount: 4})
	c.runDataJob(plan)
	return slices.Concat(plan.Dealers, plan.Processors)
}

// TestControlKeyPadAtThreshold12 takes what 16 servers learn of the stripes under the data pad, and
// evaluates it for key stripes. The protocol is the same linear map whatever a stripe holds.
func TestControlKeyPadAtThreshold12(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(5), nil).newEncodedCampaign(12)
		c.addAdversaries(&adversary{name: "16 servers", servers: c.runRepairWithOneLane()})
		_, leakedRank := c.forms[keySecret].measureLeakage(c.views[0].combinations)
		t.Logf("16 servers: %d of 1 key dimension leaked", leakedRank)
		require.Equal(t, 1, leakedRank)
	})
}

// TestSharedFingerprintWouldLeakKey attacks a format that Coset does not use: one fingerprint over a share's
// key symbols and its first data block, blinded by the data pad.
func TestSharedFingerprintWouldLeakKey(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		b := startFleet(t, identitytest.NewConfig(5), nil)
		code, err := b.config.GetCode(b.config.Dimension)
		require.NoError(t, err)
		segments, draws := encodeSegments(t, b.config, code, entropy.New(nil))
		c := b.newCampaign(code, segments, draws)

		// The last data symbol of each share becomes that fingerprint. Fingerprints form a codeword, so repair carries it.
		const keySize, hashedSize = 32, 17 * gf64.SymbolSize
		weights := gf64.DeriveConstants("shared fingerprint", (keySize+hashedSize)/gf64.SymbolSize)
		keyWeights, dataWeights := weights[:keySize/gf64.SymbolSize], weights[keySize/gf64.SymbolSize:]
		for _, s := range segments {
			for index, share := range s.shares {
				data := share[segment.KeyBlockSize:]
				binary.LittleEndian.PutUint64(data[hashedSize:], gf64.Dot(keyWeights, share[:keySize])^gf64.Dot(dataWeights, data[:hashedSize]))
				require.NoError(t, segment.WriteFingerprints(code, s.id, index, 0, share))
			}
		}
		b.storeShares(segments, b.listHolders(segments[0]))

		// The audit shows that the view of 16 servers determines every data symbol, this fingerprint included.
		c.addAdversaries(&adversary{name: "16 servers", servers: c.runRepairWithOneLane()})
		learnedRank, _ := c.forms[payloadSecret].measureLeakage(c.views[0].combinations)
		require.Equal(t, code.GetDimension(), learnedRank)

		// Those symbols alone, without any key symbol, give 64 bits of the key.
		keyHashes := allocateBuffers(len(segments[0].shares), gf64.SymbolSize)
		for index, share := range segments[0].shares {
			data := share[segment.KeyBlockSize:]
			binary.LittleEndian.PutUint64(keyHashes[index], binary.LittleEndian.Uint64(data[hashedSize:])^gf64.Dot(dataWeights, data[:hashedSize]))
		}
		key := decodeSecret(code, keySecret, segments[0].listBlocks(keySecret)[0])[0]
		require.Equal(t, gf64.Dot(keyWeights, key), decodeSymbols(decodeSecret(code, keySecret, keyHashes)[0])[0])
	})
}
