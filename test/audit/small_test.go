package audit

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// newTinyConfig returns a code with 5 zones of 4 slots, dimension 9 and 2 random symbols.
func newTinyConfig(groupCount int, hasTrunkGuarantee bool) *topology.Config {
	config := identitytest.NewConfig(groupCount)
	config.Shape.GroupSize, config.Dimension, config.RandomCount, config.TrunkGuarantee = 4, 9, 2, hasTrunkGuarantee
	for i := range config.Groups {
		config.Groups[i].Addresses = config.Groups[i].Addresses[:config.Shape.GroupSize]
	}
	config.InitialVoters = config.SelectInitialVoters()
	return config
}

func startSmallCampaign(t *testing.T, groupCount int, hasTrunkGuarantee bool, runRepairs func(*campaign)) *campaign {
	return runSmallCampaign(t, newTinyConfig(groupCount, hasTrunkGuarantee), runRepairs)
}

func runSmallCampaign(t *testing.T, config *topology.Config, runRepairs func(*campaign)) *campaign {
	c := startFleet(t, config, nil).newEncodedCampaign(config.RandomCount)
	c.addAdversaries(&adversary{name: "no server"})
	runRepairs(c)
	require.NoError(t, c.analyses.Wait())
	return c
}

func runRandomRepairs(c *campaign) { c.runRepairs(selectCount(10, 30)) }

func (c *campaign) getLeakedRank(a *adversary) int {
	l, _ := observeAll(c.config, a, c.transcripts)
	_, leakedRank := c.forms[a.target].measureLeakage(l.combinations)
	return leakedRank
}

// requireNoLeakage checks adversaries against all transcripts, in parallel.
func (c *campaign) requireNoLeakage(adversaries []*adversary) {
	require.NotEmpty(c, adversaries)
	for _, a := range adversaries {
		c.analyses.Go(func() error {
			if leakedRank := c.getLeakedRank(a); leakedRank != 0 {
				return fmt.Errorf("%d dimensions leak to servers %v and trunks %v", leakedRank, a.servers, a.trunks)
			}
			return nil
		})
	}
	require.NoError(c, c.analyses.Wait())
}

func TestSmallCodeWithEveryServerSet(t *testing.T) {
	t.Parallel()
	c := startSmallCampaign(t, 5, false, runRandomRepairs)
	servers := c.config.ListServers()
	var counts [secretKindCount]int
	var adversaries []*adversary
	// The short form takes every 64th set for the key.
	keyStride := selectCount(64, 1)
	for mask := range uint64(1) << len(servers) {
		a, indexes := &adversary{seesBlinded: true}, mrlrc.ShareSet{mask}
		if bits.OnesCount64(mask) != c.config.RandomCount {
			if a.target = keySecret; !c.isLargestSetBelowDimension(indexes) {
				continue
			}
		}
		if counts[a.target]++; a.target == keySecret && counts[keySecret]%keyStride != 0 {
			continue
		}
		for index := range indexes.All() {
			a.servers = append(a.servers, servers[index])
		}
		adversaries = append(adversaries, a)
	}
	c.requireNoLeakage(adversaries)
	t.Logf("no leak to %d pairs of servers (payload) or to %d maximal sets of rank k-1 (key)", counts[payloadSecret], counts[keySecret]/keyStride)
	require.Positive(t, c.getLeakedRank(&adversary{servers: servers[:3]}), "the threshold is not tight")
}

// isLargestSetBelowDimension reports whether indexes has rank k-1 and any further share would raise it.
func (c *campaign) isLargestSetBelowDimension(indexes mrlrc.ShareSet) bool {
	shape := c.config.Shape
	for zone := range shape.ZoneCount {
		if indexes.Intersect(shape.GetZoneShares(zone)).Count() == shape.GroupSize-1 {
			return false
		}
	}
	return shape.GetRank(indexes) == c.config.Dimension-1
}

func TestSmallCodeWithTrunks(t *testing.T) {
	t.Parallel()
	c := startSmallCampaign(t, 11, true, runRandomRepairs)
	var observers []adversary
	for _, server := range c.config.ListServers() {
		observers = append(observers, adversary{servers: []topology.ServerID{server}})
	}
	for second := range c.config.Groups {
		for first := range second {
			observers = append(observers, adversary{trunks: []trunk{{c.config.Groups[first].ID, c.config.Groups[second].ID}}})
		}
	}
	var pairs []*adversary
	for i, first := range observers {
		for _, second := range observers[:i] {
			pairs = append(pairs, &adversary{servers: slices.Concat(first.servers, second.servers), trunks: slices.Concat(first.trunks, second.trunks), seesBlinded: true})
		}
	}
	c.requireNoLeakage(pairs)
	t.Logf("no leak to any of the %d pairs of servers and trunks", len(pairs))
}
