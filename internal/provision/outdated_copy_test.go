package provision_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
)

func enrolReader(issuer *provision.Issuer) error {
	return issuer.EnrolClients([]provision.ClientEntry{{Name: "lab", Grants: identity.Grants{"a": identity.Read, "b": identity.Read}}})
}

func revokeReader(issuer *provision.Issuer) error { return issuer.RevokeCertificates([]string{"lab"}) }

func (f fixture) copyDirectory() fixture {
	copied := fixture{f.T, f.TempDir()}
	require.NoError(f, os.CopyFS(copied.directory, os.DirFS(f.directory)))
	return copied
}

func TestKnownBugRenewalAndWithdrawalUndoAForgottenRevocation(t *testing.T) {
	f := newFixture(t)
	f.requireChange(enrolReader)
	outdated := f.copyDirectory()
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
	verdict := f.checkPeer(outdated.loadClient("lab"))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, verdict) })
}

func TestKnownBugRestoredAuthorityForgetsRevokedKeys(t *testing.T) {
	f, revokedKey := newFixture(t), provision.Options{RequestDirectory: t.TempDir()}
	outdated := f.copyDirectory()
	_, err := provision.CreateRequest(revokedKey.RequestDirectory, "lab")
	require.NoError(t, err)
	require.NoError(t, f.commitChange(revokedKey, enrolReader))
	f.requireChange(revokeReader)
	_, current, err := provision.ReadSignedConfig(filepath.Join(f.directory, "ca", "cluster.signed"))
	require.NoError(t, err)
	outdated.requireChange(func(issuer *provision.Issuer) error { return issuer.AdoptConfig(current) })
	err = outdated.commitChange(revokedKey, enrolReader)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
}
