package identity_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// limitedFixture has the limited keys first and second. They cover the labs a* and b*, but not admin, and the buckets a* and b*.
type limitedFixture struct {
	*identitytest.Cluster
	t             *testing.T
	first, second *identity.LimitedAuthority
}

func newLimitedFixture(t *testing.T) *limitedFixture {
	f := &limitedFixture{Cluster: identitytest.NewCluster(t, identitytest.NewConfig(5)), t: t}
	f.first, f.second = f.addKey("a"), f.addKey("b")
	return f
}

func newLimitedAuthority(t *testing.T) *identity.LimitedAuthority {
	key, _, err := identity.GenerateKey()
	require.NoError(t, err)
	return identity.NewLimitedAuthority(key)
}

func (f *limitedFixture) addKey(prefix string) *identity.LimitedAuthority {
	authority := newLimitedAuthority(f.t)
	f.UpdateConfig(func(config *topology.Config) {
		config.LimitedKeys = append(config.LimitedKeys, topology.LimitedKey{
			Name: prefix, PublicKey: authority.GetPublicKey(), ExpiresAt: time.Now().Add(time.Hour).Unix(), Labs: []string{prefix + "*"},
			ExcludedLabs: []string{"admin"}, Grants: map[string]uint8{prefix + "*": uint8(identity.Admin), "reference": uint8(identity.Read)},
		})
	})
	return authority
}

func (f *limitedFixture) newLab(name, grants string) identity.Peer {
	parsed, err := identity.ParseGrants(grants)
	require.NoError(f.t, err)
	return identity.NewClientPeer(name, parsed)
}

func (f *limitedFixture) issue(authority *identity.LimitedAuthority, peer identity.Peer) []byte {
	peer.NotAfter, peer.Serial = time.Now().Add(2*time.Hour), max(peer.Serial, 1)
	certificatePEM, err := authority.IssueCertificate(peer, make(ed25519.PublicKey, ed25519.PublicKeySize))
	require.NoError(f.t, err)
	return certificatePEM
}

func (f *limitedFixture) revoke(authority *identity.LimitedAuthority, signed []byte, subjects ...string) []byte {
	var revocations []topology.LabRevocation
	for _, subject := range subjects {
		revocations = append(revocations, topology.LabRevocation{Subject: subject, Serial: 1000, KeyFingerprint: 7})
	}
	signed, err := authority.AddRevocations(signed, revocations)
	require.NoError(f.t, err)
	return signed
}

func TestVerifierEnforcesTheScopeOfALimitedKey(t *testing.T) {
	f := newLimitedFixture(t)
	verifier := f.NewServerCredentials(topology.ServerID{})
	peer, err := verifier.VerifyCertificate(f.issue(f.first, f.newLab("a1", "a:admin,a2:read,reference:list")))
	require.NoError(t, err)
	require.True(t, peer.CanAdminister("a"))

	timed, future := f.newLab("a1", "a:read"), f.newLab("a1", "a:read")
	timed.TimedGrants = []identity.TimedGrant{{Grants: identity.Grants{"b": identity.Read}, EndsAt: time.Now().Add(time.Hour)}}
	future.Serial = math.MaxInt64
	for _, claims := range []identity.Peer{
		identity.NewServerPeer(topology.ServerID{}, 0), f.newLab("b1", "a:read"), f.newLab("admin", "a:read"), f.newLab("a/../b", "a:read"),
		f.newLab("a1", "b:read"), f.newLab("a1", "a:read,reference:write"), f.newLab("a1", "*:read"), f.newLab("a1", "*:admin"),
		f.newLab("a1", "operate"), f.newLab("a1", "audit"), timed, future,
	} {
		_, err := verifier.VerifyCertificate(f.issue(f.first, claims))
		require.ErrorIs(t, err, errcode.ErrPermission, "%s %s", claims.GetSubject(), claims.FormatGrants())
	}
	_, err = verifier.VerifyCertificate(f.issue(newLimitedAuthority(t), f.newLab("a1", "a:read")))
	require.ErrorContains(t, err, "does not list")

	chain, err := identity.ParseCertificates(f.issue(f.first, f.newLab("a1", "a:read")))
	require.NoError(t, err)
	changed := bytes.ReplaceAll(chain[0].Raw, []byte("a1"), []byte("a2"))
	_, err = identity.NewSignerVerifier(verifier).VerifySigner(identity.PublicKey{}, [][]byte{changed})
	require.ErrorContains(t, err, "no valid signature")
}

func TestOpenConnectionFollowsItsLimitedKey(t *testing.T) {
	for name, change := range map[string]func(*topology.Config){
		"does not list":  func(config *topology.Config) { config.LimitedKeys = config.LimitedKeys[1:] },
		"does not cover": func(config *topology.Config) { config.LimitedKeys[0].ExcludedLabs = []string{"a1"} },
		"expired":        func(*topology.Config) { time.Sleep(61 * time.Minute) },
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newLimitedFixture(t)
			verifier := f.NewServerCredentials(topology.ServerID{})
			peer, err := verifier.VerifyCertificate(f.issue(f.first, f.newLab("a1", "a:read")))
			require.NoError(t, err)
			require.NoError(t, verifier.ApplySignedConfig(f.UpdateConfig(change)))
			require.ErrorContains(t, verifier.CheckPeer(peer), name)
		})
	}
}

func TestRevocationsOfLimitedKeysMergeInAnyOrder(t *testing.T) {
	f := newLimitedFixture(t)
	var verifiers []*identity.Credentials
	for range 4 {
		verifiers = append(verifiers, f.NewServerCredentials(topology.ServerID{}))
	}
	base := f.GetSignedConfig()
	earlier := f.revoke(f.first, base, "client/a1", "client/b2", "client/admin", "server/g00s00", "limited-key/b")
	// The third is from an outdated copy of the first key, and the root key knows none of them.
	updates := [][]byte{earlier, f.revoke(f.first, earlier, "client/a2"), f.revoke(f.first, base, "client/a3"), f.revoke(f.second, base, "client/b1"),
		f.UpdateConfig(func(config *topology.Config) { config.Revocations = map[string]uint64{"client/c": 5} })}
	for index, verifier := range verifiers {
		for step := range updates {
			if err := verifier.ApplySignedConfig(updates[(step+1)*(index+1)%len(updates)]); err != nil {
				require.ErrorIs(t, err, errcode.ErrStale)
			}
		}
		applied, signed := verifier.GetAppliedConfig()
		require.Equal(t, verifiers[0].GetSignedConfig(), signed)
		require.Equal(t, map[string]uint64{"client/a1": 1000, "client/a2": 1000, "client/a3": 1000, "client/b1": 1000, "client/c": 5}, applied.Revocations)
		require.Equal(t, applied, verifier.GetConfig())
		require.Equal(t, f.GetConfig().Serial, applied.Serial)
	}
	_, err := verifiers[0].VerifyCertificate(f.issue(f.first, f.newLab("a3", "a:read")))
	require.ErrorContains(t, err, "revoked")

	require.NoError(t, verifiers[0].ApplySignedConfig(f.UpdateConfig(func(config *topology.Config) { config.LimitedKeys = config.LimitedKeys[1:] })))
	require.ErrorIs(t, verifiers[0].ApplySignedConfig(earlier), errcode.ErrStale)
	require.Equal(t, map[string]uint64{"client/b1": 1000, "client/c": 5}, verifiers[0].GetConfig().Revocations, "a removed key revokes nothing")
}

func TestRevocationListNeedsItsKeyAndStaysWithinLimits(t *testing.T) {
	f := newLimitedFixture(t)
	base := f.GetSignedConfig()
	_, err := newLimitedAuthority(t).AddRevocations(base, []topology.LabRevocation{{Subject: "client/a1", Serial: 1}})
	require.ErrorIs(t, err, errcode.ErrInvalid)
	_, err = identity.ParseSignedConfig(bytes.Replace(f.revoke(f.first, base, "client/a1"), []byte("client/a1"), []byte("client/a2"), 1))
	require.ErrorIs(t, err, errcode.ErrInvalid)

	var oneLab, manyLabs []topology.LabRevocation
	for index := range uint64(20_000) {
		oneLab = append(oneLab, topology.LabRevocation{Subject: "client/a1", Withdrawal: index})
		manyLabs = append(manyLabs, topology.LabRevocation{Subject: fmt.Sprintf("client/a%060d", index), Serial: 1})
	}
	for _, revocations := range [][]topology.LabRevocation{oneLab, manyLabs} {
		_, err = f.first.AddRevocations(base, revocations)
		require.ErrorContains(t, err, "replace the key")
	}

	// Diverging lists of one key block neither another key nor the root key.
	verifier := f.NewServerCredentials(topology.ServerID{})
	for index := range 20 {
		require.NoError(t, verifier.ApplySignedConfig(f.revoke(f.first, base, fmt.Sprint("client/a", index))))
	}
	next := f.revoke(f.first, f.revoke(f.second, f.UpdateConfig(func(*topology.Config) {}), "client/b1"), "client/a99")
	require.NoError(t, verifier.ApplySignedConfig(next))
	require.Equal(t, f.GetConfig().Serial, verifier.GetConfig().Serial)
	require.Len(t, verifier.GetConfig().Revocations, 8+1)
	require.Subset(t, verifier.GetConfig().Revocations, map[string]uint64{"client/a0": 1000, "client/a7": 1000, "client/b1": 1000})
}
