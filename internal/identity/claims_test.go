package identity

import (
	"crypto/x509"
	"math/big"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

func parseTestClaims(t *testing.T, claims *url.URL, lifetime time.Duration) *Peer {
	peer, err := ParseClaims(&x509.Certificate{
		URIs: []*url.URL{claims}, SerialNumber: big.NewInt(1), NotBefore: time.Now().Add(-clockSkewAllowance), NotAfter: time.Now().Add(lifetime),
	})
	require.NoError(t, err)
	return peer
}

func TestClaimsOfEarlierReleases(t *testing.T) {
	claims := &url.URL{Scheme: claimsScheme, Host: "client", Path: "/lab", RawQuery: "grants=a:read"}
	for lifetime, isTemporary := range map[time.Duration]bool{time.Hour: true, DefaultLifetime: false, 2 * DefaultLifetime: true} {
		peer := parseTestClaims(t, claims, lifetime)
		require.Equal(t, isTemporary, peer.IsTemporary, lifetime)
		require.False(t, peer.IsRevoked(&topology.Config{Withdrawals: map[string][]uint64{"client/lab": {7}}}))
	}
}

func TestCertificateMustListEveryRecentWithdrawal(t *testing.T) {
	for _, count := range []uint64{0, 1, maxListedWithdrawalCount, 1000} {
		peer := NewClientPeer("lab", Grants{"a": Read})
		for index := range count {
			peer.Withdrawals = append(peer.Withdrawals, 2*index)
		}
		parsed := parseTestClaims(t, peer.encodeClaims(), time.Hour)
		require.Len(t, parsed.Withdrawals, int(min(count, maxListedWithdrawalCount)))
		isRevoked := func(withdrawals ...uint64) bool {
			return parsed.IsRevoked(&topology.Config{Withdrawals: map[string][]uint64{"client/lab": withdrawals}})
		}
		require.False(t, isRevoked(peer.Withdrawals...) || isRevoked(peer.Withdrawals[:count/2]...))
		require.True(t, isRevoked(2*count+1) && isRevoked(2*max(count, 2)-3))
	}
}
