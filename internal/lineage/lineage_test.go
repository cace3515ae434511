package lineage_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
)

type fixture struct {
	*identitytest.Cluster
	test   *testing.T
	anchor *topology.Lineage
}

func newFixture(t *testing.T) *fixture {
	cluster := identitytest.NewCluster(t, identitytest.NewConfig(5))
	return &fixture{Cluster: cluster, test: t, anchor: cluster.GetConfig().Lineage}
}

// listSlot returns the servers of one slot. The anchor's voters are those of slots 13 and 14.
func listSlot(slot uint8) (servers []topology.ServerID) {
	for group := range topology.GroupID(5) {
		servers = append(servers, topology.ServerID{Group: group, Slot: slot})
	}
	return servers
}

func (f *fixture) newTracker() *lineage.Tracker {
	return lineage.NewTracker(f.NewClientCredentials("lab", "genomes:read"))
}

func (f *fixture) signAsServers(next *topology.Lineage, signers ...topology.ServerID) lineage.Link {
	link := lineage.Link{Lineage: *next}
	for _, signer := range signers {
		link.Signatures = append(link.Signatures, lineage.NewTracker(f.NewServerCredentials(signer)).SignLineage(next))
	}
	return link
}

func signAs(credentials *identity.Credentials, next *topology.Lineage) lineage.Link {
	return lineage.Link{Lineage: *next, Signatures: []identity.Signature{lineage.NewTracker(credentials).SignLineage(next)}}
}

func (f *fixture) signRecovery(logIndex uint64, voters []topology.ServerID) lineage.Link {
	link, err := lineage.NewTracker(f.NewAdministratorCredentials()).SignRecovery(logIndex, voters)
	require.NoError(f.test, err)
	return link
}

// signChange returns a link that adds the servers of slot 0 to those of previous.
func (f *fixture) signChange(previous *topology.Lineage) lineage.Link {
	return f.signAsServers(topology.NewLineage(previous.CatalogID, previous.Index+10, slices.Concat(previous.Voters, listSlot(0))), previous.Voters[:2]...)
}

func TestInvalidLinksAreIgnored(t *testing.T) {
	f := newFixture(t)
	voters, outsiders := f.anchor.Voters, listSlot(1)
	change := topology.NewLineage(f.anchor.CatalogID, 10, outsiders)
	recovery := topology.NewLineage(7, topology.RecoveryIndexStep, outsiders)
	altered := f.signAsServers(change, voters[:2]...)
	altered.Lineage.Voters = listSlot(2)
	revoked := f.NewClientCredentials("former", "*:admin")
	f.RevokePeer(revoked.GetSelf())
	for name, link := range map[string]lineage.Link{
		"no signature":             {Lineage: *change},
		"one voter":                f.signAsServers(change, voters[0]),
		"two keys of one voter":    f.signAsServers(change, voters[0], voters[0]),
		"a voter and another":      f.signAsServers(change, voters[0], outsiders[0]),
		"altered voters":           altered,
		"another cluster's voters": newFixture(t).signAsServers(change, voters[:2]...),
		"voters change the ID":     f.signAsServers(topology.NewLineage(7, 10, outsiders), voters[:2]...),
		"voters raise the count":   f.signAsServers(topology.NewLineage(f.anchor.CatalogID, topology.RecoveryIndexStep+1, outsiders), voters[:2]...),
		"voters sign a recovery":   f.signAsServers(recovery, voters[:2]...),
		"repeated voter":           f.signAsServers(topology.NewLineage(f.anchor.CatalogID, 10, slices.Repeat(outsiders[:1], 2)), voters[:2]...),
		"a lab signs a recovery":   signAs(f.NewClientCredentials("lab", "*:read+write"), recovery),
		"an operator":              signAs(f.NewClientCredentials("operator", "operate"), recovery),
		"a revoked administrator":  signAs(revoked, recovery),
	} {
		require.Equal(t, f.anchor, f.newTracker().AddChains(lineage.Chain{link}).Current, name)
	}
	require.Equal(t, change, f.newTracker().AddChains(lineage.Chain{f.signAsServers(change, voters[:2]...)}).Current)
	require.Equal(t, recovery, f.newTracker().AddChains(lineage.Chain{signAs(f.NewAdministratorCredentials(), recovery)}).Current)
}

func TestChainOutlastsExpiryAndReplacedVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		recovery := f.signRecovery(0, listSlot(1))
		chain := lineage.Chain{recovery, f.signChange(&recovery.Lineage)}
		f.RevokePeer(f.NewServerCredentials(recovery.Lineage.Voters[0]).GetSelf())
		time.Sleep(1000 * time.Hour)
		require.Equal(t, &chain[1].Lineage, f.newTracker().AddChains(chain).Current)
	})
}

func TestNewAnchorEndsThePowerOfFormerVoters(t *testing.T) {
	f := newFixture(t)
	credentials := f.NewAdministratorCredentials()
	tracker, anchor := lineage.NewTracker(credentials), topology.NewLineage(f.anchor.CatalogID, 10, listSlot(1))
	chain := lineage.Chain{f.signAsServers(topology.NewLineage(f.anchor.CatalogID, 20, listSlot(2)), f.anchor.Voters[:2]...)}
	require.Equal(t, &chain[0].Lineage, tracker.AddChains(chain).Current)
	require.NoError(t, credentials.ApplySignedConfig(f.UpdateConfig(func(config *topology.Config) { config.Lineage = anchor })))
	require.Equal(t, anchor, tracker.GetState().Current)
	require.Equal(t, anchor, tracker.AddChains(chain).Current)
	require.Error(t, credentials.ApplySignedConfig(f.UpdateConfig(func(config *topology.Config) { config.Lineage = nil })))
}

func TestConflictLastsUntilTheNextRecovery(t *testing.T) {
	f := newFixture(t)
	first, second := f.signRecovery(0, listSlot(1)), f.signRecovery(0, listSlot(2))
	firstChain, secondChain := lineage.Chain{first, f.signChange(&first.Lineage)}, lineage.Chain{second, f.signChange(&second.Lineage)}
	tracker := f.newTracker()
	require.True(t, tracker.AddChains(firstChain[:1], secondChain[:1]).HasConflict())
	state := tracker.AddChains(secondChain)
	require.False(t, state.HasConflict(), "the first recovery may have been interrupted")
	require.Equal(t, &secondChain[1].Lineage, state.Current)
	require.False(t, tracker.AddChains(firstChain[:1]).HasConflict())
	require.True(t, tracker.AddChains(firstChain).HasConflict())

	other := f.newTracker()
	other.AddChains(secondChain)
	require.NoError(t, other.ApplyUpdate(new(tracker.AnswerQuery(new(other.NewQuery())))))
	require.True(t, other.GetState().HasConflict(), "the conflict spreads")
	require.False(t, tracker.AddChains(lineage.Chain{f.signRecovery(first.Lineage.Index, listSlot(3))}).HasConflict())
}

func TestChainGrowsOnlyWhenTheVotersTurnOver(t *testing.T) {
	f := newFixture(t)
	tracker, voters := f.newTracker(), slices.Clone(f.anchor.Voters)
	for index, added := range slices.Concat(listSlot(0), listSlot(1), listSlot(2)) {
		voters = append(voters[1:], added)
		next, signatures := topology.NewLineage(f.anchor.CatalogID, uint64(index+2), voters), map[topology.ServerID]identity.Signature{}
		for _, voter := range voters {
			signatures[voter] = f.signAsServers(next, voter).Signatures[0]
		}
		require.NoError(t, tracker.ExtendChain(next, signatures))
		chains := tracker.GetState().ListChains()
		require.Len(t, chains[0], 1+index/8)
		require.Equal(t, next, f.newTracker().AddChains(chains...).Current)
	}
}

func TestSoleSurvivorCannotSignAChange(t *testing.T) {
	f := newFixture(t)
	survivor := f.anchor.Voters[0]
	recovery := f.signRecovery(0, []topology.ServerID{survivor})
	next := topology.NewLineage(recovery.Lineage.CatalogID, recovery.Lineage.Index+10, append(listSlot(1), survivor))
	for _, signers := range [][]topology.ServerID{{survivor}, {survivor, survivor}, {survivor, next.Voters[0]}} {
		require.Equal(t, &recovery.Lineage, f.newTracker().AddChains(lineage.Chain{recovery, f.signAsServers(next, signers...)}).Current, signers)
	}
}
