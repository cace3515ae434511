package provision_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

// fixture is a provisioned cluster of 5 groups.
type fixture struct {
	*testing.T
	directory string
}

func newFixture(t *testing.T) fixture {
	directory := t.TempDir()
	plan := provision.ClusterPlan{Servers: readServers(t, formatInventory(0, 5)), ServerSettings: map[string]any{"memory_limit": "1 GiB"}}
	issuer, err := provision.InitCluster(directory, plan, provision.Options{})
	require.NoError(t, err)
	require.NoError(t, issuer.Commit(directory))
	return fixture{t, directory}
}

func (f fixture) commitChange(options provision.Options, change func(*provision.Issuer) error) error {
	issuer, err := provision.OpenIssuer(filepath.Join(f.directory, "ca"), options)
	require.NoError(f, err)
	defer issuer.Close()
	if err := change(issuer); err != nil {
		return err
	}
	return issuer.Commit(f.directory)
}

func (f fixture) requireChange(change func(*provision.Issuer) error) {
	f.Helper()
	require.NoError(f, f.commitChange(provision.Options{}, change))
}

// loadServer returns credentials that reload their files. Use GetSelf at once to keep the present certificate.
func (f fixture) loadServer(name string) (config.Server, *identity.Credentials) {
	settings, err := config.LoadServer(filepath.Join(f.directory, "servers", name, "server.toml"))
	require.NoError(f, err)
	credentials, err := settings.LoadCredentials()
	require.NoError(f, err)
	return settings, credentials
}

// loadClient returns the claims of the client's present certificate.
func (f fixture) loadClient(name string) *identity.Peer {
	settings, err := config.LoadClient(filepath.Join(f.directory, "clients", name, "client.toml"))
	require.NoError(f, err)
	credentials, err := settings.LoadCredentials()
	require.NoError(f, err)
	return credentials.GetSelf()
}

// checkPeer returns the verdict of a server that has the newest configuration.
func (f fixture) checkPeer(peer *identity.Peer) error {
	signed, _, err := provision.ReadSignedConfig(filepath.Join(f.directory, "ca", "cluster.signed"))
	require.NoError(f, err)
	_, server := f.loadServer("g00s00")
	require.NoError(f, server.ApplySignedConfig(signed))
	return server.CheckPeer(peer)
}

func (f fixture) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.directory, pattern))
	require.NoError(f, err)
	return paths
}

func TestInitCluster(t *testing.T) {
	f := newFixture(t)
	settings, credentials := f.loadServer("g03s07")
	require.Equal(t, ":7400", settings.ListenAddress)
	require.EqualValues(t, 1<<30, settings.MemoryLimit)
	require.Equal(t, 3, credentials.GetSelf().Zone)
	require.True(t, f.loadClient("admin").IsAdministrator())
	require.Len(t, f.listFiles("servers/*/data/catalog-bootstrap"), 10)
	require.Len(t, f.listFiles("servers/g03s07/*"), 4, "a server gets no file of the CA")
	for _, path := range append(f.listFiles("ca/*key.pem"), settings.KeyFile) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm())
	}
	_, err := provision.InitCluster(f.directory, provision.ClusterPlan{Servers: readServers(t, formatInventory(0, 5))}, provision.Options{})
	require.ErrorContains(t, err, "not empty")
}

func TestEnrolmentBySigningRequest(t *testing.T) {
	f := newFixture(t)
	labDirectory := filepath.Join(f.directory, "clients", "lab1")
	options := provision.Options{RequestDirectory: labDirectory}
	enrol := func(issuer *provision.Issuer) error {
		return issuer.EnrolClients([]provision.ClientEntry{{Name: "lab1", Grants: identity.Grants{"a": identity.Read}}})
	}
	require.ErrorContains(t, f.commitChange(options, enrol), "no signing request")

	otherRequest, err := provision.CreateRequest(labDirectory, "lab2")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(labDirectory, "lab1.csr"), otherRequest, 0o600))
	require.ErrorContains(t, f.commitChange(options, enrol), `made for "lab2"`)

	_, err = provision.CreateRequest(labDirectory, "Lab1")
	require.NoError(t, err)
	require.NoError(t, f.commitChange(options, enrol))
	first := f.loadClient("lab1")
	require.NoError(t, f.checkPeer(first))
	require.ErrorIs(t, f.commitChange(options, enrol), errcode.ErrExists)

	f.requireChange(func(issuer *provision.Issuer) error { return issuer.RevokeCertificates([]string{"lab1"}) })
	require.ErrorContains(t, f.commitChange(options, enrol), "key of its revoked certificate")
	f.requireChange(enrol)
	require.NoError(t, f.checkPeer(f.loadClient("lab1")))
	require.ErrorContains(t, f.checkPeer(first), "revoked")
}

func TestWithdrawnGrantRevokesEarlierCertificates(t *testing.T) {
	f := newFixture(t)
	setGrants := func(grants identity.Grants) *identity.Peer {
		f.requireChange(func(issuer *provision.Issuer) error {
			return issuer.SetGrants(provision.ClientEntry{Name: "admin", Grants: grants})
		})
		return f.loadClient("admin")
	}
	administrator := f.loadClient("admin")
	reader := setGrants(identity.Grants{"a": identity.Read})
	writer := setGrants(identity.Grants{"a": identity.Read | identity.Write})
	require.ErrorContains(t, f.checkPeer(administrator), "revoked")
	require.NoError(t, f.checkPeer(reader))
	require.NoError(t, f.checkPeer(writer))
}

func TestFleetChanges(t *testing.T) {
	f := newFixture(t)
	_, credentials := f.loadServer("g02s14")
	replaced := credentials.GetSelf()
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "servers", "g02s14")))
	f.requireChange(func(issuer *provision.Issuer) error {
		return issuer.ReplaceServer(provision.ServerEntry{ID: replaced.Server, Address: "192.0.2.1:7400"})
	})
	settings, replacement := f.loadServer("g02s14")
	require.Equal(t, "192.0.2.1:7400", settings.ListenAddress)
	require.NoDirExists(t, settings.DataDirectory, "a replacement never bootstraps the catalog")
	require.ErrorContains(t, f.checkPeer(replaced), "revoked")
	require.NoError(t, f.checkPeer(replacement.GetSelf()))

	entries := readServers(t, formatInventory(5, 1))
	addGroup := func(issuer *provision.Issuer) error { return issuer.AddGroups(entries) }
	removeGroup := func(group topology.GroupID) error {
		return f.commitChange(provision.Options{}, func(issuer *provision.Issuer) error {
			require.ErrorContains(t, issuer.RemoveGroup(group, ""), "--receipt")
			return issuer.RemoveGroup(group, provision.ComputeDrainReceipt(issuer.GetConfig(), group))
		})
	}
	f.requireChange(addGroup)
	settings, added := f.loadServer("g05s00")
	require.EqualValues(t, 1<<30, settings.MemoryLimit)
	require.ErrorContains(t, f.commitChange(provision.Options{}, addGroup), "already in the cluster")
	require.ErrorContains(t, removeGroup(1), "zone 1 has no group")
	require.NoError(t, removeGroup(5))
	require.ErrorContains(t, f.checkPeer(added.GetSelf()), "revoked")
	for index := range entries {
		entries[index].Zone = 1
	}
	require.ErrorContains(t, f.commitChange(provision.Options{}, addGroup), "was in zone 0")
}

func TestRotationFinishesOnlyAfterRenewal(t *testing.T) {
	f := newFixture(t)
	before := f.loadClient("admin")
	f.requireChange((*provision.Issuer).BeginRotation)
	require.NoError(t, f.checkPeer(before))
	require.ErrorContains(t, f.commitChange(provision.Options{}, (*provision.Issuer).FinishRotation), "no certificate from the new CA")
	f.requireChange(func(issuer *provision.Issuer) error {
		records, err := issuer.ListRecords(nil)
		for _, record := range records {
			require.NoError(t, issuer.RenewCertificate(record))
		}
		return err
	})
	f.requireChange((*provision.Issuer).FinishRotation)
	require.ErrorContains(t, f.checkPeer(before), "retired CA")
	require.NoError(t, f.checkPeer(f.loadClient("admin")))
}
