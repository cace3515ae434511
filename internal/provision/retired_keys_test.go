package provision_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
)

func TestRevokedKeyIsNeverCertifiedAgain(t *testing.T) {
	f := newFixture(t)
	createRequests := func() provision.Options {
		options := provision.Options{RequestDirectory: t.TempDir()}
		for _, name := range []string{"lab", "other"} {
			_, err := provision.CreateRequest(options.RequestDirectory, name)
			require.NoError(t, err)
		}
		return options
	}
	revokedKey, currentKey := createRequests(), createRequests()
	entry := provision.ClientEntry{Name: "lab", Grants: identity.Grants{"a": identity.Read}}
	enrolLab := func(issuer *provision.Issuer) error { return issuer.EnrolClients([]provision.ClientEntry{entry}) }
	revokeLab := func(issuer *provision.Issuer) error { return issuer.RevokeCertificates([]string{"lab"}) }
	renewLab := func(issuer *provision.Issuer) error {
		record, err := issuer.FindRecord("lab")
		require.NoError(t, err)
		return issuer.RenewCertificate(record)
	}
	withdrawGrant := func(issuer *provision.Issuer) error {
		return issuer.SetGrants(provision.ClientEntry{Name: "lab", Grants: identity.Grants{"b": identity.Read}})
	}
	require.NoError(t, f.commitChange(revokedKey, enrolLab))
	f.requireChange(revokeLab)
	require.ErrorContains(t, f.commitChange(revokedKey, func(issuer *provision.Issuer) error {
		return issuer.EnrolClients([]provision.ClientEntry{{Name: "other", Grants: entry.Grants}})
	}), "revoked")
	require.NoError(t, f.commitChange(currentKey, enrolLab))
	for _, change := range []func(*provision.Issuer) error{renewLab, withdrawGrant} {
		require.ErrorContains(t, f.commitChange(revokedKey, change), "revoked")
		require.NoError(t, f.commitChange(currentKey, change))
	}
	f.requireChange(revokeLab)
	require.ErrorContains(t, f.commitChange(revokedKey, enrolLab), "revoked")
}

func TestRepeatedSetGrantsSignsTheInterruptedRevocation(t *testing.T) {
	f := newFixture(t)
	f.requireChange(func(issuer *provision.Issuer) error {
		return issuer.EnrolClients([]provision.ClientEntry{{Name: "lab", Grants: identity.Grants{"a": identity.Read}}})
	})
	earlier, configPath := f.loadClient("lab"), filepath.Join(f.directory, "ca", "cluster.signed")
	earlierConfig, err := os.ReadFile(configPath)
	require.NoError(t, err)
	withdrawGrant := func(issuer *provision.Issuer) error {
		return issuer.SetGrants(provision.ClientEntry{Name: "lab", Grants: identity.Grants{"b": identity.Read}})
	}
	f.requireChange(withdrawGrant)
	require.NoError(t, os.WriteFile(configPath, earlierConfig, 0o644)) // Commit writes this file last.
	f.requireChange(withdrawGrant)
	require.ErrorContains(t, f.checkPeer(earlier), "revoked")
	require.NoError(t, f.checkPeer(f.loadClient("lab")))
}

func TestOutdatedCopyCannotUndoARevocationBySettingGrants(t *testing.T) {
	f, outdated := newFixture(t), fixture{t, t.TempDir()}
	f.requireChange(func(issuer *provision.Issuer) error {
		return issuer.EnrolClients([]provision.ClientEntry{{Name: "lab", Grants: identity.Grants{"a": identity.Read, "b": identity.Read}}})
	})
	require.NoError(t, os.CopyFS(outdated.directory, os.DirFS(f.directory)))
	f.requireChange(func(issuer *provision.Issuer) error { return issuer.RevokeCertificates([]string{"lab"}) })
	outdated.requireChange(func(issuer *provision.Issuer) error {
		return issuer.SetGrants(provision.ClientEntry{Name: "lab", Grants: identity.Grants{"a": identity.Read}})
	})
	outdated.requireChange(func(issuer *provision.Issuer) error {
		record, err := issuer.FindRecord("lab")
		require.ErrorContains(t, f.checkPeer(&record.Peer), "revoked")
		return err
	})
}
