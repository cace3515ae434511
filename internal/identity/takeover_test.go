package identity_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func signTakeover(cluster *identitytest.Cluster, claim identity.SpareClaim) *identity.Takeover {
	takeover := &identity.Takeover{Claim: claim}
	for _, server := range cluster.GetConfig().ListGroupServers(claim.Spare.Group) {
		if server.Slot != claim.Slot && len(takeover.Signatures) < 13 {
			takeover.Signatures = append(takeover.Signatures, cluster.NewServerCredentials(server).SignTakeover(&claim))
		}
	}
	return takeover
}

// getPresentedPeer returns what verifier makes of the certificates that presenter sends in a handshake.
func getPresentedPeer(t *testing.T, verifier, presenter *identity.Credentials) (*identity.Peer, error) {
	presented, err := presenter.NewClientTLSConfig(topology.ServerID{}).GetClientCertificate(nil)
	require.NoError(t, err)
	chain, err := x509.ParseCertificates(slices.Concat(presented.Certificate...))
	require.NoError(t, err)
	return verifier.GetPeer(tls.ConnectionState{PeerCertificates: chain})
}

func TestSpareHasAShareIndexOnlyByItsOwnTakeover(t *testing.T) {
	cluster := identitytest.NewCluster(t, identitytest.NewConfig(5))
	id, slot := topology.NewSpareID(3, 0), topology.ServerID{Group: 3, Slot: 7}
	spare, otherSpare := cluster.AddSpare(id, "g03x00..invalid:1")(), cluster.AddSpare(topology.NewSpareID(3, 1), "g03x01..invalid:1")()
	verifier := cluster.NewServerCredentials(topology.ServerID{})
	peer, err := getPresentedPeer(t, verifier, spare)
	require.NoError(t, err)
	assert.False(t, peer.IsServer())

	takeover := signTakeover(cluster, spare.SignSpareClaim(slot.Slot))
	require.ErrorIs(t, otherSpare.SetTakeover(takeover), errcode.ErrPermission)
	require.NoError(t, spare.SetTakeover(takeover))
	peer, err = getPresentedPeer(t, verifier, spare)
	require.NoError(t, err)
	assert.True(t, peer.IsServer())
	assert.Equal(t, []any{slot, id, 3, "server/g03x00"}, []any{peer.Server, peer.GetMachine(), peer.Zone, peer.GetSubject()})

	require.NoError(t, verifier.ApplySignedConfig(cluster.RevokePeer(peer)))
	_, err = getPresentedPeer(t, verifier, spare)
	require.ErrorContains(t, err, "revoked")
}

func TestTakeoverNeedsThirteenOtherPrimariesOfTheGroup(t *testing.T) {
	cluster := identitytest.NewCluster(t, identitytest.NewConfig(10))
	revoked := cluster.NewServerCredentials(topology.ServerID{Group: 3, Slot: 14})
	cluster.RevokePeer(revoked.GetSelf())
	spare, successor := cluster.AddSpare(topology.NewSpareID(3, 0), "g03x00..invalid:1")(), cluster.AddSpare(topology.NewSpareID(3, 1), "g03x01..invalid:1")()
	require.NoError(t, successor.SetTakeover(signTakeover(cluster, successor.SignSpareClaim(14))))
	claim, otherClaim := spare.SignSpareClaim(7), spare.SignSpareClaim(8)
	valid := signTakeover(cluster, claim)
	require.NoError(t, valid.Verify(cluster.GetConfig()))

	lastMember := cluster.NewServerCredentials(topology.ServerID{Group: 3, Slot: 14})
	for name, signatures := range map[string][]identity.Signature{
		"12 signers":                {},
		"a repeated signer":         {valid.Signatures[1]},
		"the claimed slot":          {cluster.NewServerCredentials(claim.GetServer()).SignTakeover(&claim)},
		"another group of the zone": {cluster.NewServerCredentials(topology.ServerID{Group: 8, Slot: 14}).SignTakeover(&claim)},
		"a spare with a takeover":   {successor.SignTakeover(&claim)},
		"a client":                  {cluster.NewAdministratorCredentials().SignTakeover(&claim)},
		"an earlier revocation":     {revoked.SignTakeover(&claim)},
		"another claim":             {lastMember.SignTakeover(&otherClaim)},
	} {
		invalid := identity.Takeover{Claim: claim, Signatures: slices.Concat(signatures, valid.Signatures[1:])}
		require.ErrorIs(t, invalid.Verify(cluster.GetConfig()), errcode.ErrPermission, name)
	}
	valid.Signatures[0] = lastMember.SignTakeover(&claim)
	require.NoError(t, valid.Verify(cluster.GetConfig()))
	valid.Claim.Signature = make([]byte, ed25519.SignatureSize)
	require.ErrorIs(t, valid.Verify(cluster.GetConfig()), errcode.ErrPermission)
}
