package catalog_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRevokedGrantStaysRevokedAfterARestore(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: time.Hour}, func(t *testing.T, f *fixture) {
		f.putObjects("A/x", "B/x")
		words := strings.Fields(f.runCommand(0, "grant", "create", bucket+"/A", "--to=visitor", "--actions=read,list", "--expires=30d"))
		f.runCommand(0, "grant", "create", bucket+"/B", "--to=visitor", "--actions=read", "--expires=30d")
		file := f.writeBackup()

		// No voter of the restored catalog keeps the revocation on its own disk.
		voters := clustertest.FormatTargets(listVoters(t, f.Cluster)...)
		f.runCommand(0, "grant", "revoke", bucket, words[len(words)-1])
		f.Kill(clustertest.AllServers)
		for _, voter := range f.ResolveTargets(voters...) {
			require.NoError(t, f.GetDisk(voter).GetFiles().Remove(clustertest.DataDirectory+"/revoked-grants"))
		}
		f.Start(clustertest.AllServers)
		f.restoreBackup(file)

		visitor := clienttest.OpenOnLab(t, f.NewLab(clustertest.LabOptions{Name: "visitor", Grants: "home:read"}), coset.Options{})
		_, err := visitor.List(t.Context(), bucket, coset.ListOptions{Prefix: "A/"})
		require.ErrorIs(t, err, coset.ErrPermission)
		_, err = clienttest.ReadData(t.Context(), visitor, "A/x")
		require.ErrorIs(t, err, coset.ErrPermission)
		_, err = clienttest.ReadData(t.Context(), visitor, "B/x")
		require.NoError(t, err)
		require.Contains(t, f.runCommand(0, "grant", "list", "--all", bucket), words[len(words)-1]+" revoked")
		require.Contains(t, f.runCommand(0, "admin", "audit-log", "--action=revoke-grant"), "(catalog)")
	})
}

func TestGrantThatEndedWithItsBucketStaysRevokedAfterARestore(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		words := strings.Fields(f.runCommand(0, "grant", "create", bucket+"/A", "--to=visitor", "--actions=read,list", "--expires=30d"))
		file := f.writeBackup()
		f.runCommand(0, "bucket", "delete", bucket)
		time.Sleep(3 * time.Second)
		f.restoreBackup(file)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")

		visitor := clienttest.OpenOnLab(t, f.NewLab(clustertest.LabOptions{Name: "visitor", Grants: "home:read"}), coset.Options{})
		_, err := visitor.List(t.Context(), bucket, coset.ListOptions{Prefix: "A/"})
		require.ErrorIs(t, err, coset.ErrPermission)
		require.Contains(t, f.runCommand(0, "grant", "list", "--all", bucket), words[len(words)-1]+" revoked")
	})
}
