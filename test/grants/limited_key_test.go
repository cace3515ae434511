package grants

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// addLimitedKey puts a key into force that covers the visitor, and the buckets of grants.
func (f *fixture) addLimitedKey(grants map[string]uint8) *identity.LimitedAuthority {
	key, _, err := identity.GenerateKey()
	require.NoError(f, err)
	authority := identity.NewLimitedAuthority(key)
	f.applyConfig(f.Identity.UpdateConfig(func(config *topology.Config) {
		config.LimitedKeys = []topology.LimitedKey{{
			Name: "desk", PublicKey: authority.GetPublicKey(), ExpiresAt: time.Now().Add(time.Hour).Unix(), Labs: []string{"visitor"}, Grants: grants,
		}}
	}))
	return authority
}

func TestRevocationByALimitedKeyHoldsWithinTheDelay(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		authority := f.addLimitedKey(map[string]uint8{bucket: uint8(identity.Read)})
		f.owner.putLarge("A/large")
		f.createGrant("A", "read", "1h")
		f.WaitUntilHealthy()
		segments := f.listSegments("A/large")
		f.requireServed(75, segments...)

		f.Kill("g02s03")
		visitor := f.visitor.session.Credentials.GetSelf()
		signed, err := authority.AddRevocations(f.Identity.GetSignedConfig(), []topology.LabRevocation{{Subject: visitor.GetSubject(), Serial: visitor.Serial}})
		require.NoError(f, err)
		f.applyConfig(signed)
		f.requireServed(0, segments...)

		// A server that was down has the configuration's serial, but not the revocation.
		f.Start("g02s03")
		f.WaitUntilHealthy()
		for _, server := range f.GetConfig().ListServers() {
			require.ErrorContains(f, f.GetServer(server).Credentials.CheckPeer(visitor), "revoked", server)
		}
	})
}

func TestLimitedKeyReachesNoGrantOfAnotherBucket(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.putLarge("A/large")
		f.createGrant("A", "read", "1h")
		f.WaitUntilHealthy()
		segments := f.listSegments("A/large")
		f.requireServed(75, segments...)
		authority := f.addLimitedKey(map[string]uint8{"home": uint8(identity.Admin)})
		f.requireServed(0, segments...)
		f.owner.runCommand(0, "grant create genomes/A --to visitor --actions read --expires 1h --trust-limited-keys")
		f.requireServed(75, segments...)

		// A certificate for the owner's public key must not become the one by which the owner's grants count.
		claims := identity.NewClientPeer("visitor", identity.Grants{"home": identity.Admin})
		claims.Serial, claims.NotAfter = 1<<20, time.Now().Add(time.Hour).Truncate(time.Second)
		certificatePEM, err := authority.IssueCertificate(claims, new(f.owner.session.Credentials.GetPublicKey())[:])
		require.NoError(f, err)
		chain, err := identity.ParseCertificates(certificatePEM)
		require.NoError(f, err)
		status, err := f.Session.Catalog.GetStatus(f.Context())
		require.NoError(f, err)
		_, err = catalog.MutateEndpoint.Call(f.Context(), f.visitor.session.Transport, status.Leader, &catalog.Mutation{
			RequestID: catalog.NewRequestID(status.Map),
			AddNames: &catalog.AddNamesRequest{
				Bucket: "home", Names: []catalog.SegmentName{{Key: "x", Signature: make([]byte, ed25519.SignatureSize)}}, Certificates: identity.EncodeSignerChain(chain),
			},
		})
		require.ErrorIs(f, err, errcode.ErrPermission)
		require.NoError(f, f.Session.Catalog.PublishCertificates(f.Context(), []catalog.PublishedCertificate{
			{Subject: claims.GetSubject(), Serial: claims.Serial, NotAfter: catalog.NewTimestamp(claims.NotAfter), PEM: certificatePEM},
		}))
		time.Sleep(promisedDelay)
		f.requireServed(75, segments...)
	})
}
