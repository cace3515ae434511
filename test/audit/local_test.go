package audit

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// At the local repair threshold 6 a link shows combinations of 9 lanes, so their leakage must be measured jointly. Each lane of
// all blocks of all repairs counts as one stripe.

const (
	reducedLaneCount = 9
	runBytes         = 14 * gf64.SymbolSize
	// fullBlockCount gives the 3 lanes of the blocks' last 2 symbols enough columns for the regression.
	fullBlockCount = 81
)

// laneCampaign follows adversaries through local repairs of one segment at the threshold 6.
type laneCampaign struct {
	*campaign
	original *writtenSegment
	// spans holds, for each view, the combinations of the 9 lanes' shares that its adversary has learned.
	spans   []*gf64.Basis
	learned [][][]uint64
}

func startLaneCampaign(t *testing.T) *laneCampaign {
	config := identitytest.NewConfig(5)
	config.TrunkGuarantee, config.LocalRepairThreshold = true, 6
	c := &laneCampaign{campaign: startFleet(t, config, nil).newEncodedCampaign(12)}
	shares := allocateBuffers(config.CountShares(), int(segment.GetRowOffset(fullBlockCount)))
	require.NoError(t, c.code.NewSampler(config.Shape.GetAllShares()).Sample(shares, entropy.New(nil)))
	c.original = &writtenSegment{descriptor: c.batch[0].descriptor, groups: c.batch[0].groups, shares: shares}
	return c
}

// storeLanes makes the batch a new segment whose lane l is lane order[l] of the original, or zero if order has no entry for it.
func (c *laneCampaign) storeLanes(order []int) {
	stored := *c.original
	stored.descriptor.Nonce = [16]byte(c.drawBytes(16))
	stored.id, stored.shares = stored.descriptor.ComputeID(), nil
	for index, original := range c.original.shares {
		share := slices.Clone(original)
		for offset := segment.KeyBlockSize; offset < len(share); offset += segment.BlockSize {
			clear(share[offset:][:reducedLaneCount*runBytes])
			for lane, source := range order {
				copy(share[offset+lane*runBytes:][:runBytes], original[offset+source*runBytes:])
			}
		}
		require.NoError(c, segment.WriteFingerprints(c.code, stored.id, index, 0, share))
		stored.shares = append(stored.shares, share)
	}
	c.batch, c.segments = []*writtenSegment{&stored}, map[segment.ID]*writtenSegment{stored.id: &stored}
	c.storeShares(c.batch, c.config.ListGroupServers(stored.groups[0]))
}

func (c *laneCampaign) addLaneAdversaries(adversaries ...*adversary) {
	c.addAdversaries(adversaries...)
	shareCount := c.config.CountShares()
	for _, a := range adversaries {
		c.spans, c.learned = append(c.spans, &gf64.Basis{PivotWidth: reducedLaneCount * shareCount}), append(c.learned, nil)
		for index := range a.listOwnShares(c.config).All() {
			for lane := range reducedLaneCount {
				c.addLaneCombination(len(c.spans)-1, newVariable(clientID, lane*shareCount+index, reducedLaneCount*shareCount)[clientID])
			}
		}
	}
}

func (c *laneCampaign) addLaneCombination(position int, combination []uint64) {
	if c.spans[position].Insert(combination) {
		c.learned[position] = append(c.learned[position], combination)
	}
}

// repairSlot rebuilds the data blocks of one slot of zone 0. order is that of storeLanes.
func (c *laneCampaign) repairSlot(slot int, order []int) {
	plan, servers := c.newLocalPlan(), c.config.ListGroupServers(c.batch[0].groups[0])
	plan.Targets, plan.Helpers = servers[slot:slot+1], slices.Delete(slices.Clone(servers), slot, slot+1)
	c.completeJob(plan, segment.KeyBlockSize, func() {})
	c.waitUntilIdle()
	transcripts, err := splitRecording(c.config, c.segments, c.takeRecording())
	require.NoError(c, err)
	require.Len(c, transcripts, 2)
	for t := range maps.Values(transcripts) {
		require.NoError(c, t.recoverForms(c.config))
		if len(t.lanes) != reducedLaneCount {
			c.addTranscript(t, false)
			continue
		}
		shareCount := c.config.CountShares()
		for position, l := range c.views {
			for _, combination := range l.observeTranscript(c.config, t).laneCombinations {
				original := make([]uint64, len(combination))
				for lane, source := range order {
					copy(original[source*shareCount:][:shareCount], combination[lane*shareCount:])
				}
				c.addLaneCombination(position, original)
			}
		}
	}
	c.counts["local jobs"]++
}

// measureLaneLeakage returns the leaked dimensions of the 9 stripes for each adversary by name.
func (c *laneCampaign) measureLaneLeakage() map[string]int {
	stripe, shareCount := c.forms[payloadSecret], c.config.CountShares()
	secretCount := len(stripe.forms[0]) - stripe.randomCount
	joint := &stripeForms{randomCount: reducedLaneCount * stripe.randomCount}
	for variable := range reducedLaneCount * shareCount {
		lane, own, form := variable/shareCount, stripe.forms[variable%shareCount], make([]uint64, reducedLaneCount*len(stripe.forms[0]))
		copy(form[lane*stripe.randomCount:], own[:stripe.randomCount])
		copy(form[joint.randomCount+lane*secretCount:], own[stripe.randomCount:])
		joint.forms = append(joint.forms, form)
	}
	leakage := map[string]int{}
	for position, l := range c.views {
		learnedRank, leakedRank := joint.measureLeakage(c.learned[position])
		c.Logf("%s, after %d repairs: learned rank %d, %d leaked dimensions", l.name, c.counts["local jobs"], learnedRank, leakedRank)
		leakage[l.name] = leakedRank
	}
	return leakage
}

// newGroupAdversary has serverCount servers of zone 0 from slot 0 on, and the links between the given pairs of slots.
func (c *campaign) newGroupAdversary(name string, serverCount int, slots ...int) *adversary {
	a := &adversary{name: name, servers: c.listServers(serverCount, func(i int) (int, int) { return 0, i })}
	for pair := range slices.Chunk(slots, 2) {
		a.links = append(a.links, link{c.getServer(0, pair[0]), c.getServer(0, pair[1])})
	}
	return a
}

var fixedOrder = []int{0, 1, 2, 3, 4, 5, 6, 7, 8}

func (c *campaign) newStarAdversary() *adversary {
	return c.newGroupAdversary("6 servers and a star of 6 links", 6, 14, 6, 14, 7, 14, 8, 14, 9, 14, 10, 14, 11)
}

func TestLocalRepairAtThreshold6(t *testing.T) {
	c := startLaneCampaign(t)
	mixed := c.newGroupAdversary("6 servers, 3 links and 3 client links", 6, 14, 6, 14, 7, 14, 8)
	for slot := 9; slot < 12; slot++ {
		mixed.links = append(mixed.links, link{clientID, c.getServer(0, slot)})
	}
	spread := c.newGroupAdversary("3 servers, 6 links and 3 servers elsewhere", 3, 14, 6, 14, 7, 14, 8, 14, 9, 14, 10, 14, 11)
	spread.servers = append(spread.servers, c.getServer(1, 0), c.getServer(2, 5), c.getServer(0, 12))
	c.addLaneAdversaries(c.newStarAdversary(), mixed, spread,
		c.newGroupAdversary("6 servers and a path of 6 links", 6, 6, 7, 7, 8, 8, 9, 9, 10, 10, 11, 11, 12),
		c.newGroupAdversary("6 servers and 6 links that touch all other slots", 6, 6, 7, 6, 8, 6, 9, 6, 10, 11, 12, 13, 14),
		c.newGroupAdversary("6 servers and two triangles", 6, 6, 7, 7, 8, 8, 6, 9, 10, 10, 11, 11, 9))
	c.storeLanes(fixedOrder)
	for repairIndex := range selectCount(15, 2000) {
		c.repairSlot(repairIndex%15, fixedOrder)
	}
	for name, leakedRank := range c.measureLaneLeakage() {
		require.Zero(t, leakedRank, name)
	}
	// A fingerprint depends on all 9 lanes, so the links must show nothing at all of the blocks' last symbols.
	c.requireSecrecy()
	for _, l := range c.views {
		learnedRank, _ := c.forms[payloadSecret].measureLeakage(l.combinations)
		require.Equal(t, l.listOwnShares(c.config).Count(), learnedRank, l.name)
	}
}

// TestThreshold6ExposesCiphertextTo7Servers demonstrates a stated limit.
func TestThreshold6ExposesCiphertextTo7Servers(t *testing.T) {
	c := startLaneCampaign(t)
	c.addLaneAdversaries(c.newGroupAdversary("7 servers", 7))
	c.storeLanes(fixedOrder)
	c.repairSlot(14, fixedOrder)
	require.Equal(t, 2, c.measureLaneLeakage()["7 servers"])
}

func TestControlShuffledLanes(t *testing.T) {
	c := startLaneCampaign(t)
	c.addLaneAdversaries(c.newStarAdversary())
	for range 4 {
		order := c.random.Perm(reducedLaneCount)
		c.storeLanes(order)
		c.repairSlot(13, order)
	}
	require.Positive(t, c.measureLaneLeakage()[c.views[0].name])
}

func TestControlZeroFilledLanes(t *testing.T) {
	c := startLaneCampaign(t)
	c.addLaneAdversaries(c.newStarAdversary())
	c.storeLanes(fixedOrder[:1])
	c.repairSlot(13, fixedOrder[:1])
	require.Equal(t, 1, c.measureLaneLeakage()[c.views[0].name])
}

func TestControlLocalRepairWithoutRandomValues(t *testing.T) {
	c := startFleet(t, identitytest.NewConfig(5), func() entropy.Source { return stuckSource{} }).newEncodedCampaign(12)
	c.addAdversaries(&adversary{name: "slot 13", servers: []topology.ServerID{c.getServer(0, 13)}})
	c.runRepair(c.newLocalPlan())
	require.Equal(t, 2, c.measureLeakage()["slot 13"])
}
