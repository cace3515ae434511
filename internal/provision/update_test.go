package provision_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

func (f fixture) copyFixture() fixture {
	copied := fixture{f.T, f.TempDir()}
	require.NoError(f, os.CopyFS(copied.directory, os.DirFS(f.directory)))
	return copied
}

func (f fixture) readConfig() ([]byte, *topology.Config) {
	signed, parsed, err := provision.ReadSignedConfig(filepath.Join(f.directory, "ca", "cluster.signed"))
	require.NoError(f, err)
	return signed, parsed
}

func (f fixture) enrolLab(name string) {
	f.requireChange(func(issuer *provision.Issuer) error {
		return issuer.EnrolClients([]provision.ClientEntry{{Name: name, Grants: identity.Grants{"genomes": identity.Read}}})
	})
}

func (f fixture) renewCertificate(name string) {
	f.requireChange(func(issuer *provision.Issuer) error {
		record, err := issuer.FindRecord(name)
		require.NoError(f, err)
		return issuer.RenewCertificate(record)
	})
}

func (f fixture) revokeName(name string) {
	f.requireChange(func(issuer *provision.Issuer) error { return issuer.RevokeCertificates([]string{name}) })
}

func TestRestoredAuthorityCannotUndoARevocation(t *testing.T) {
	live := newFixture(t)
	live.enrolLab("withdrawn")
	restored := live.copyFixture()
	live.revokeName("withdrawn")
	live.enrolLab("later")
	signed, current := live.readConfig()
	_, server := live.loadServer("g00s00")
	require.NoError(t, server.ApplySignedConfig(signed))

	restored.renewCertificate("withdrawn")
	renewed := restored.loadClient("withdrawn")
	require.ErrorContains(t, server.CheckPeer(renewed), "revoked")
	restored.revokeName("g01s01")
	restored.revokeName("g01s02")
	signed, forked := restored.readConfig()
	require.Greater(t, forked.Serial, current.Serial)
	require.ErrorContains(t, server.ApplySignedConfig(signed), "drops the revocation of client/withdrawn")
	// Installing the file by hand does not undo it either.
	require.NoError(t, os.WriteFile(filepath.Join(live.directory, "servers", "g00s00", "cluster.signed"), signed, 0o600))
	_, server = live.loadServer("g00s00")
	require.Equal(t, current.Serial, server.GetConfig().Serial)

	restored.requireChange(func(issuer *provision.Issuer) error {
		require.NoError(t, issuer.AdoptConfig(current))
		return issuer.AdoptCertificate(filepath.Join(live.directory, "clients", "later", "certificate.pem"))
	})
	restored.renewCertificate("later")
	signed, merged := restored.readConfig()
	require.Greater(t, merged.Serial, forked.Serial)
	require.Len(t, merged.Revocations, 3)
	require.NoError(t, server.ApplySignedConfig(signed))
	require.ErrorContains(t, server.CheckPeer(renewed), "revoked")
	restored.enrolLab("withdrawn")
	require.NoError(t, server.CheckPeer(restored.loadClient("withdrawn")))
}

func TestRestoredAuthorityAdoptsTheNewestCertificateInAnyOrder(t *testing.T) {
	live := newFixture(t)
	restoredCopies := []fixture{live.copyFixture(), live.copyFixture()}
	var paths []string
	var requests []provision.Options
	for _, change := range []func(*provision.Issuer) error{enrolReader, renewReader} {
		options := provision.Options{RequestDirectory: t.TempDir()}
		_, err := provision.CreateRequest(options.RequestDirectory, "lab")
		require.NoError(t, err)
		require.NoError(t, live.commitChange(options, change))
		paths, requests = append(paths, filepath.Join(live.copyFixture().directory, "clients", "lab", "certificate.pem")), append(requests, options)
	}
	for index, restored := range restoredCopies {
		restored.requireChange(func(issuer *provision.Issuer) error {
			require.NoError(t, issuer.AdoptCertificate(paths[index]))
			return issuer.AdoptCertificate(paths[1-index])
		})
		require.ErrorContains(t, restored.commitChange(requests[0], renewReader), "revoked or replaced")
		require.NoError(t, restored.commitChange(requests[1], renewReader))
	}
}

func TestRestoredAuthorityCannotUndoARotation(t *testing.T) {
	live := newFixture(t)
	beforeRotation := live.copyFixture()
	live.requireChange((*provision.Issuer).BeginRotation)
	duringRotation := live.copyFixture()
	_, rotating := duringRotation.readConfig()
	_, finished := live.readConfig()
	finished.Authorities = finished.Authorities[:1]
	require.NoError(t, rotating.CheckSuccessor(finished))
	require.ErrorContains(t, finished.CheckSuccessor(rotating), "retired")

	adopt := func(issuer *provision.Issuer) error { return issuer.AdoptConfig(finished) }
	require.ErrorContains(t, beforeRotation.commitChange(provision.Options{}, adopt), "restore a later copy")
	require.ErrorIs(t, newFixture(t).commitChange(provision.Options{}, adopt), errcode.ErrConfig)
}

func TestUpdateKeepsWithdrawalOfEarlierRelease(t *testing.T) {
	setGrants := func(f fixture, grants identity.Grants) {
		f.requireChange(func(issuer *provision.Issuer) error {
			return issuer.SetGrants(provision.ClientEntry{Name: "lab", Grants: grants})
		})
	}
	live := newFixture(t)
	live.enrolLab("lab")
	setGrants(live, identity.Grants{"genomes": identity.Read, "runs": identity.Read})
	restored := live.copyFixture()
	setGrants(live, identity.Grants{"runs": identity.Read})
	_, current := live.readConfig()
	current.Withdrawals = nil // Earlier releases lack this field.

	restored.renewCertificate("lab")
	setGrants(restored, identity.Grants{"genomes": identity.Read})
	restored.requireChange(func(issuer *provision.Issuer) error { return issuer.AdoptConfig(current) })
	_, merged := restored.readConfig()
	require.True(t, restored.loadClient("lab").IsRevoked(merged))
}

func TestWithdrawalsOnBothSidesBeforeFormat4(t *testing.T) {
	live := newFixture(t)
	live.requireChange(enrolReader)
	restored := live.copyFixture()
	restored.renewCertificate("lab")
	for bucket, f := range map[string]fixture{"a": live, "b": restored} {
		f.requireChange(func(issuer *provision.Issuer) error {
			return issuer.SetGrants(provision.ClientEntry{Name: "lab", Grants: identity.Grants{bucket: identity.Read}})
		})
	}
	_, current := live.readConfig()
	_, outdated := restored.readConfig()
	current.CatalogFormat = 3
	require.NoError(t, current.CheckSuccessor(outdated))
	restored.requireChange(func(issuer *provision.Issuer) error {
		current.Withdrawals, issuer.GetConfig().Withdrawals = nil, nil // Earlier releases lack this field.
		return issuer.AdoptConfig(current)
	})
	_, merged := restored.readConfig()
	require.True(t, restored.loadClient("lab").IsRevoked(merged))
}

func TestUpdateKeepsSecondReplacementOfServer(t *testing.T) {
	f := newFixture(t)
	replaceServer := func(issuer *provision.Issuer) error { return issuer.ReplaceServer(provision.ServerEntry{}) }
	f.requireChange(replaceServer)
	_, current := f.readConfig()
	f.requireChange(replaceServer)
	f.requireChange(func(issuer *provision.Issuer) error { return issuer.AdoptConfig(current) })
	_, merged := f.readConfig()
	_, credentials := f.loadServer("g00s00")
	require.False(t, credentials.GetSelf().IsRevoked(merged))
}
