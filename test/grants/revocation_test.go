package grants

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
)

// promisedDelay is the time within which a revoked or expired grant must stop working.
const promisedDelay = 5 * time.Second

// requireAccessEnds runs end while the visitor has open connections, an open version and an unfinished write.
func (f *fixture) requireAccessEnds(lifetime string, end func(id string)) {
	f.Helper()
	f.owner.putLarge("A/large")
	id, segments := f.createGrant("A", "read,list,write", lifetime), f.listSegments("A/large")
	version, err := f.visitor.client.PinVersion(f.Context(), bucket, "A/large", coset.PinOptions{})
	require.NoError(f, err)
	defer version.Close()
	_, err = version.ReadAt(make([]byte, 1), 0)
	require.NoError(f, err)
	f.owner.runCommand(0, "put - genomes/A/small")
	buffered, err := f.visitor.client.Get(f.Context(), bucket, "A/small")
	require.NoError(f, err)
	defer buffered.Close()
	_, err = buffered.Read(make([]byte, 1))
	require.NoError(f, err)
	input, inputWriter := io.Pipe()
	putErrors := make(chan error)
	go func() {
		_, err := f.visitor.client.Put(f.Context(), bucket, "A/unfinished", input, coset.PutOptions{})
		putErrors <- err
	}()
	_, err = inputWriter.Write(make([]byte, largeSize))
	require.NoError(f, err)
	f.requireServed(75, segments...)

	end(id)
	endedAt := time.Now()
	f.requireServed(0, segments...)
	_, err = version.ReadAt(make([]byte, 1), largeSize-1)
	require.ErrorIs(f, err, coset.ErrPermission)
	require.NoError(f, inputWriter.Close())
	require.ErrorIs(f, <-putErrors, coset.ErrPermission)
	time.Sleep(time.Until(endedAt.Add(grant.LeaseDuration + time.Millisecond)))
	_, err = buffered.WriteTo(io.Discard)
	require.ErrorIs(f, err, coset.ErrPermission)
	for _, command := range []string{"stat genomes/A/large", "ls genomes/A/", "put - genomes/A/new", "rm genomes/A/large"} {
		f.visitor.runCommand(5, command)
	}
}

func TestRevocationAndExpiryEndOpenTransfers(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireAccessEnds("1h", func(id string) {
			startTime := time.Now()
			f.owner.runCommand(0, "grant revoke genomes "+id)
			require.Less(f, time.Since(startTime), promisedDelay)
			f.owner.runCommand(0, "grant revoke genomes "+id)
			require.Empty(f, f.owner.runCommand(0, "grant list genomes"))
			require.Contains(f, f.owner.runCommand(0, "grant list --all genomes"), id+" revoked")
		})
		f.requireAccessEnds("10s", func(string) { time.Sleep(10 * time.Second) })
		require.Contains(f, f.visitor.runCommand(5, "get genomes/A/large -"), "expired at")
	})
}

func parseRevocation(f *fixture, text string) grant.Revocation {
	id, err := grant.ParseID(text)
	require.NoError(f, err)
	return grant.Revocation{Bucket: bucket, ID: id, ExpiresAt: time.Now().Add(time.Hour).Unix()}
}

// Each of the two ways must suffice: a client may die after its commit, and a lying leader may drop it.
func TestCatalogOrServersAloneEndAGrant(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireAccessEnds("1h", func(id string) {
			require.NoError(f, f.owner.session.Catalog.RevokeGrant(f.Context(), parseRevocation(f, id)))
			for deadline := time.Now().Add(grant.RevocationDelay); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
				f.visitor.countServedShares(f.GetConfig().ListServers(), f.listSegments("A/large")[0]) // This renews every lease that can be.
			}
		})
		f.requireAccessEnds("1h", func(id string) {
			revocation := parseRevocation(f, id)
			for _, server := range f.GetConfig().ListServers() {
				_, err := shareapi.StoreRevocation.Call(f.Context(), f.visitor.session.Transport, server, &revocation)
				require.ErrorIs(f, err, errcode.ErrPermission)
				_, err = shareapi.StoreRevocation.Call(f.Context(), f.owner.session.Transport, server, &revocation)
				require.NoError(f, err)
			}
		})
		f.CutPowerAndDropWrites(clustertest.AllServers)
		f.Start(clustertest.AllServers)
		f.visitor.runCommand(5, "get genomes/A/large -")
		f.requireServed(0, f.listSegments("A/large")...)
	})
}

func TestServersThatMissARevocationStopToo(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "put - genomes/A/x")
		id, head := f.createGrant("A", "read", "1h"), f.listSegments("A/x")[0]
		f.requireServed(75, head)
		f.Partition("z1", "visitor")
		isolated := f.ResolveTargets("z1")
		require.Equal(f, len(isolated), f.visitor.countServedShares(isolated, head))
		f.owner.runCommand(0, "grant revoke genomes "+id)
		require.Zero(f, f.visitor.countServedShares(isolated, head))

		f.Heal()
		id = f.createGrant("A", "read", "1h")
		f.DropTraffic([]string{"owner"}, f.listNonVoters(38))
		require.Contains(f, f.owner.runCommand(4, "grant revoke genomes --timeout 5s "+id), "repeat the command")
		f.requireServed(0, head)
		f.Heal()
		f.owner.runCommand(0, "grant revoke genomes "+id)

		// A new disk gets the revocations from the catalog.
		server := f.listNonVoters(1)[0]
		f.Kill(server)
		f.Wipe(server)
		f.Start(server)
		time.Sleep(time.Minute)
		page, err := shareapi.ListRevocations.Call(f.Context(), f.GetServer(isolated[0]).TransportClient, f.ResolveTargets(server)[0], new(0))
		require.NoError(f, err)
		require.Len(f, page.Revocations, 2)
	})
}

func (f *fixture) listNonVoters(count int) (targets []string) {
	clusterMap, err := f.Session.Catalog.RefreshMap(f.Context())
	require.NoError(f, err)
	isVoter := map[topology.ServerID]bool{}
	for _, voter := range clusterMap.Voters {
		isVoter[voter] = true
	}
	for _, server := range f.GetConfig().ListServers() {
		if !isVoter[server] && len(targets) < count {
			targets = append(targets, server.String())
		}
	}
	return targets
}

func (f *fixture) applyConfig(signed []byte) {
	require.NoError(f, f.Session.Catalog.ApplyConfig(f.Context(), signed))
	time.Sleep(promisedDelay)
}

func TestGrantDoesNotReturnAfterTemporaryAdminAccess(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "put - genomes/A/file")
		serial := uint64(1 << 20)
		publishSigner := func(claims identity.Peer, lifetime time.Duration) {
			serial++
			claims.Serial, claims.NotAfter = serial, time.Now().Add(lifetime).Truncate(time.Second)
			certificatePEM, err := f.Identity.Authority.IssueCertificate(claims, new(f.owner.session.Credentials.GetPublicKey())[:])
			require.NoError(f, err)
			require.NoError(f, f.Session.Catalog.PublishCertificates(f.Context(), []catalog.PublishedCertificate{
				{Subject: claims.GetSubject(), Serial: serial, NotAfter: catalog.NewTimestamp(claims.NotAfter), PEM: certificatePEM},
			}))
			time.Sleep(promisedDelay)
		}
		permanent := identity.NewClientPeer("owner", identity.Grants{bucket: identity.Admin})
		withoutAdmin := identity.NewClientPeer("owner", identity.Grants{"home": identity.Read})
		publishTimedGrant := func() {
			timed := withoutAdmin
			timed.TimedGrants = []identity.TimedGrant{{Grants: permanent.Grants, EndsAt: time.Now().Add(20 * time.Second).Truncate(time.Second)}}
			publishSigner(timed, time.Hour)
		}
		waitForEnd := func() { time.Sleep(20 * time.Second) }
		for _, test := range []struct{ limitAccess, endAccess func() }{
			{publishTimedGrant, waitForEnd},
			{func() { publishSigner(permanent, 20*time.Second) }, waitForEnd},
			{publishTimedGrant, func() { publishSigner(withoutAdmin, time.Hour) }},
		} {
			f.createGrant("A", "read", "1h")
			test.limitAccess()
			f.visitor.runCommand(0, "get genomes/A/file -")
			test.endAccess()
			f.visitor.runCommand(5, "get genomes/A/file -")
			publishSigner(permanent, time.Hour)
			f.visitor.runCommand(5, "get genomes/A/file -")
		}
	})
}

func TestGrantEndsWithItsSignerRecipientOrBucket(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.createGrant("A", "list", "1h")
		f.owner.runCommand(0, "bucket delete genomes")
		f.owner.runCommand(0, "bucket create genomes")
		f.visitor.runCommand(5, "ls genomes/A/")

		// The certificate stands for that of a lab which was enrolled again under the name.
		f.requireAccessEnds("1h", func(string) {
			f.applyConfig(f.Identity.UpdateConfig(func(config *topology.Config) {
				config.Revocations, config.RevokedKeys = map[string]uint64{"client/visitor": 0}, map[string][]uint64{"client/visitor": {1}}
			}))
		})
		f.requireAccessEnds("1h", func(string) { f.applyConfig(f.Identity.RevokePeer(f.owner.session.Credentials.GetSelf())) })
		require.Contains(f, f.visitor.runCommand(0, "grant list genomes"), " void ")

		serial := uint64(1 << 20)
		publishRenewal := func(grants identity.Grants) {
			renewed := identity.NewClientPeer("owner", grants)
			serial++
			renewed.Serial, renewed.NotAfter = serial, time.Now().Add(time.Hour)
			certificatePEM, err := f.Identity.Authority.IssueCertificate(renewed, new(f.owner.session.Credentials.GetPublicKey())[:])
			require.NoError(f, err)
			peer, err := f.Session.Credentials.VerifyCertificate(certificatePEM)
			require.NoError(f, err)
			require.NoError(f, f.Session.Catalog.PublishCertificates(f.Context(), []catalog.PublishedCertificate{
				{Subject: peer.GetSubject(), Serial: peer.Serial, NotAfter: catalog.NewTimestamp(peer.NotAfter), PEM: certificatePEM},
			}))
			time.Sleep(promisedDelay)
		}
		// A published renewal of the signer's key, as after the withdrawal of another grant, brings its grants back.
		for _, administered := range []string{bucket, identity.AllBuckets, bucket} {
			publishRenewal(identity.Grants{administered: identity.Admin})
			f.requireServed(75, f.listSegments("A/large")...)
		}
		// One without the bucket's admin grant ends them for good.
		for _, permission := range []identity.Permission{identity.Read, identity.Admin} {
			publishRenewal(identity.Grants{bucket: permission})
			f.requireServed(0, f.listSegments("A/large")...)
		}
	})
}
