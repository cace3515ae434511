package provision_test

import (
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
