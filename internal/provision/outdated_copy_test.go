package provision_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
)

func enrolReader(issuer *provision.Issuer) error {
	return issuer.EnrolClients([]provision.ClientEntry{{Name: "lab", Grants: identity.Grants{"a": identity.Read, "b": identity.Read}}})
}

func renewReader(issuer *provision.Issuer) error {
	record, err := issuer.FindRecord("lab")
	if err != nil {
		return err
	}
	return issuer.RenewCertificate(record)
}

func revokeReader(issuer *provision.Issuer) error { return issuer.RevokeCertificates([]string{"lab"}) }

func TestRenewalAndWithdrawalKeepAForgottenRevocation(t *testing.T) {
	f := newFixture(t)
	f.requireChange(enrolReader)
	outdated := f.copyFixture()
	f.requireChange(revokeReader)
	var record provision.Record
	readRecord := func(issuer *provision.Issuer) (err error) {
		record, err = issuer.FindRecord("lab")
		return err
	}
	outdated.requireChange(readRecord)
	outdated.requireChange(func(issuer *provision.Issuer) error { return issuer.RenewCertificate(record) })
	outdated.requireChange(func(issuer *provision.Issuer) error {
		return issuer.SetGrants(provision.ClientEntry{Name: "lab", Grants: identity.Grants{"a": identity.Read}})
	})
	require.ErrorContains(t, f.checkPeer(outdated.loadClient("lab")), "is revoked")
	_, current := f.readConfig()
	_, next := outdated.readConfig()
	require.ErrorContains(t, current.CheckSuccessor(next), "drops the revocation of client/lab")
	outdated.requireChange(func(issuer *provision.Issuer) error { return issuer.AdoptConfig(current) })
	_, next = outdated.readConfig()
	require.NoError(t, current.CheckSuccessor(next))
	outdated.requireChange(readRecord)
	require.True(t, record.IsRevoked)
}

func TestRestoredAuthorityRefusesRevokedKeys(t *testing.T) {
	f, revokedKey := newFixture(t), provision.Options{RequestDirectory: t.TempDir()}
	outdated := f.copyFixture()
	_, err := provision.CreateRequest(revokedKey.RequestDirectory, "lab")
	require.NoError(t, err)
	require.NoError(t, f.commitChange(revokedKey, enrolReader))
	secondKey := provision.Options{RequestDirectory: t.TempDir()}
	_, err = provision.CreateRequest(secondKey.RequestDirectory, "lab")
	require.NoError(t, err)
	require.NoError(t, f.commitChange(secondKey, renewReader))
	f.requireChange(revokeReader)
	_, current := f.readConfig()
	outdated.requireChange(func(issuer *provision.Issuer) error { return issuer.AdoptConfig(current) })
	require.ErrorContains(t, outdated.commitChange(revokedKey, enrolReader), "revoked or replaced")
	require.ErrorContains(t, outdated.commitChange(secondKey, enrolReader), "revoked or replaced")
	outdated.requireChange(enrolReader)
	require.NoError(t, f.checkPeer(outdated.loadClient("lab")))
}

func TestOutdatedRenewalDoesNotRestoreAReplacedKey(t *testing.T) {
	live := newFixture(t)
	replacedKey, currentKey := provision.Options{RequestDirectory: t.TempDir()}, provision.Options{RequestDirectory: t.TempDir()}
	for _, options := range []provision.Options{replacedKey, currentKey} {
		_, err := provision.CreateRequest(options.RequestDirectory, "lab")
		require.NoError(t, err)
	}
	require.NoError(t, live.commitChange(replacedKey, enrolReader))
	outdated := live.copyFixture()
	require.NoError(t, live.commitChange(currentKey, renewReader))
	outdated.requireChange(renewReader)
	outdated.requireChange(renewReader)
	// In the second case, the outdated renewal has been published.
	for _, sources := range [][]fixture{{live}, {live, outdated}} {
		updated := outdated.copyFixture()
		updated.requireChange(func(issuer *provision.Issuer) error {
			for _, source := range sources {
				require.NoError(t, issuer.AdoptCertificate(filepath.Join(source.directory, "clients", "lab", "certificate.pem")))
			}
			return nil
		})
		require.ErrorContains(t, updated.commitChange(replacedKey, renewReader), "revoked or replaced")
		require.NoError(t, updated.commitChange(currentKey, renewReader))
	}
}

func TestOutdatedWithdrawalCertifiesNoWithdrawnGrant(t *testing.T) {
	keepOnlyBucket := func(bucket string) func(*provision.Issuer) error {
		return func(issuer *provision.Issuer) error {
			return issuer.SetGrants(provision.ClientEntry{Name: "lab", Grants: identity.Grants{bucket: identity.Read}})
		}
	}
	live := newFixture(t)
	live.requireChange(enrolReader)
	outdated := live.copyFixture()
	live.requireChange(keepOnlyBucket("a"))
	outdated.requireChange(renewReader)
	require.ErrorContains(t, live.checkPeer(outdated.loadClient("lab")), "is revoked")
	outdated.requireChange(keepOnlyBucket("b"))
	require.ErrorContains(t, live.checkPeer(outdated.loadClient("lab")), "is revoked")
	require.NoError(t, live.checkPeer(live.loadClient("lab")))
}
