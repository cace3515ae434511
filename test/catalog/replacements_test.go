package catalog_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

// loadInstalledCredentials returns credentials whose configuration, the CA's newest, is installed and not known to be applied.
func loadInstalledCredentials(t *testing.T, cluster *clustertest.Cluster, id topology.ServerID) *identity.Credentials {
	directory := t.TempDir()
	writeFile := func(name string, contents []byte) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), contents, 0o600))
		return filepath.Join(directory, name)
	}
	certificate, key := cluster.Identity.IssueKeyPair(identity.NewServerPeer(id, cluster.Identity.GetConfig().FindGroup(id.Group).Zone))
	credentials, err := identity.LoadCredentials(identity.Files{
		Certificate: writeFile("certificate", certificate), Key: writeFile("key", key),
		SignedConfig: writeFile("installed", cluster.Identity.GetSignedConfig()), StoredConfig: filepath.Join(directory, "stored"),
	})
	require.NoError(t, err)
	return credentials
}

// startReplacements starts a second server with an empty disk and a new address for each of servers, and gives the administrator their addresses.
func startReplacements(t *testing.T, cluster *clustertest.Cluster, servers []topology.ServerID) {
	cluster.Identity.UpdateConfig(func(config *topology.Config) {
		config.Groups = slices.Clone(config.Groups)
		for _, id := range servers {
			group := config.FindGroup(id.Group)
			group.Addresses = slices.Clone(group.Addresses)
			group.Addresses[id.Slot] = "new-" + id.String() + ":7000"
		}
	})
	startAtConfiguredAddresses(t, cluster, servers)
}

// startAtConfiguredAddresses starts each of servers with an empty disk, on a new host with its address in the CA's newest configuration.
func startAtConfiguredAddresses(t *testing.T, cluster *clustertest.Cluster, servers []topology.ServerID) {
	for _, id := range servers {
		endpoint := cluster.NewLab(clustertest.LabOptions{Name: cluster.Identity.GetConfig().GetHost(id)}).NewEndpoint()
		listener, err := endpoint.Listen(7000)
		require.NoError(t, err)
		settings := config.Server{DataDirectory: clustertest.DataDirectory, Credentials: loadInstalledCredentials(t, cluster, id)}
		started, err := server.Start(settings, server.Options{
			Logger: slog.New(slog.DiscardHandler), FS: memdisk.New().GetFS(), Listener: listener,
			Dial: func(ctx context.Context, _ topology.ServerID, address string) (net.Conn, error) {
				return endpoint.Dial(ctx, address)
			},
		})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, started.Wait(t.Context())) })
	}
	cluster.Administrator = cluster.NewLab(clustertest.LabOptions{})
	cluster.Session = cluster.Administrator.OpenSession()
}

func TestRecoveryAndRestoreWithReplacementsAtNewAddresses(t *testing.T) {
	t.Parallel()
	t.Run("recovery", func(t *testing.T) {
		runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
			cluster.Kill("g00", "g01", "g02", "g03")
			startReplacements(t, cluster, cluster.ResolveTargets("g00", "g01", "g02", "g03"))
			f := &fixture{T: t, Cluster: cluster}
			require.Contains(t, f.runCommand(2, "admin", "recover-catalog", "--confirm"), "60 replacements answer too")
			require.Contains(t, f.runCommand(2, "admin", "recover-catalog", "--confirm", "--fenced", "g00,g01,g02"), "also replaces or revokes g03s00,")
			f.runCommand(0, "admin", "recover-catalog", "--confirm", "--fenced", "g00,g01,g02,z3")
			waitForAllVoters(t, cluster)
		})
	})
	t.Run("lease", func(t *testing.T) {
		runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
			lost := slices.DeleteFunc(cluster.ResolveTargets("all"), func(id topology.ServerID) bool { return slices.Contains(voters, id.String()) })[:50]
			cluster.Kill(clustertest.FormatTargets(lost...)...)
			startReplacements(t, cluster, lost)
			time.Sleep(15 * time.Second)
			output := (&fixture{T: t, Cluster: cluster}).runCommand(0, "admin", "recover-catalog", "--fenced", "all")
			require.Contains(t, output, "which replaces 50 servers")
			require.Contains(t, output, "Nothing needs to be recovered")
		})
	})
	t.Run("restore", func(t *testing.T) {
		runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
			f, backupPath := &fixture{T: t, Cluster: cluster}, filepath.Join(t.TempDir(), "backup")
			f.runCommand(0, "admin", "backup-catalog", backupPath)
			cluster.Kill("g00", "g01", "g02")
			cluster.Wipe(voters...)
			cluster.Launch(voters...)
			// The new voters are original servers, and fewer than a lineage quorum keep their addresses.
			newVoters := cluster.ResolveTargets(voters...)
			startReplacements(t, cluster, slices.DeleteFunc(cluster.ResolveTargets("g00", "g01", "g02"),
				func(id topology.ServerID) bool { return slices.Contains(newVoters, id) }))
			f.runCommand(2, "admin", "restore-catalog", "--confirm", backupPath, backupPath+".restore")
			f.runCommand(0, "admin", "restore-catalog", "--confirm", "--fenced", "g00,g01,g02", "--voters", strings.Join(voters, ","), backupPath, backupPath+".restore")
			restoreFile, err := os.ReadFile(backupPath + ".restore")
			require.NoError(t, err)
			cluster.Kill(voters...)
			installRestoreFile(t, cluster, newVoters, restoreFile)
			cluster.Launch(voters...)
			f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		})
	})
}

// One group and 31 replacements are 46 servers, and so are the 60 that are only cut off.
func TestReplacementsOfRunningServersMakeNoSecondCatalog(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		cluster.Partition("g04")
		time.Sleep(10 * time.Second)
		lab := cluster.NewLab(clustertest.LabOptions{})
		cluster.Partition("g00", "g01", "g02", "g03", lab.Name)
		startReplacements(t, cluster, cluster.ResolveTargets("g00", "g01", "g02s00"))
		_, err := recoverCatalog(t, cluster, true)
		require.ErrorContains(t, err, "15 of 75 servers answer, and 46 must")
		requireOneCatalog(t, cluster, lab.OpenSession().Catalog)
	})
}

// requireOneCatalog creates one bucket through the administrator, who is cut off, and through client. Only client may succeed.
func requireOneCatalog(t *testing.T, cluster *clustertest.Cluster, client *catalogclient.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.Error(t, cluster.Session.Catalog.CreateBucket(ctx, "other", false))
	ctx, cancel = context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, client.CreateBucket(ctx, "other", false))
}

// The replacements have the addresses of their predecessors, and the administrator's copy of the configuration is outdated.
func TestReplacementsWithRevokedPredecessorsCountOnlyIfFenced(t *testing.T) {
	var replacementCredentials sync.Map
	runWithOldVersion(t, clustertest.Options{ConfigureServer: func(id topology.ServerID, settings *config.Server, _ *server.Options) {
		if credentials, isReplaced := replacementCredentials.Load(id); isReplaced {
			settings.Credentials = credentials.(*identity.Credentials)
		}
	}}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		lost := cluster.ResolveTargets("g00", "g01", "g02")
		cluster.Wipe("g00", "g01", "g02")
		cluster.Identity.UpdateConfig(func(config *topology.Config) {
			config.Revocations = map[string]uint64{}
			for _, id := range lost {
				config.Revocations["server/"+id.String()] = 1
			}
		})
		for _, id := range lost {
			replacementCredentials.Store(id, loadInstalledCredentials(t, cluster, id))
		}
		cluster.Launch("all")
		_, err := recoverCatalog(t, cluster, true)
		require.ErrorContains(t, err, "45 replacements answer too")
		cluster.Administrator = cluster.NewLab(clustertest.LabOptions{})
		cluster.Session = cluster.Administrator.OpenSession()
		(&fixture{T: t, Cluster: cluster}).runCommand(0, "admin", "recover-catalog", "--confirm", "--fenced", "g00,g01,g02")
		waitForAllVoters(t, cluster)
	})
}

func TestRecoveryIgnoresVotersWithUntrustedCertificates(t *testing.T) {
	var untrusted sync.Map
	options := clustertest.Options{ConfigureServer: func(id topology.ServerID, settings *config.Server, _ *server.Options) {
		if authority, isUntrusted := untrusted.Load(id); isUntrusted {
			settings.Credentials = authority.(*identitytest.Cluster).NewServerCredentials(id)
		}
	}}
	runWithOldVersion(t, options, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		authority := identitytest.NewCluster(t, new(*cluster.GetConfig()))
		for _, voter := range cluster.ResolveTargets(voters[:6]...) {
			untrusted.Store(voter, authority)
		}
		cluster.Wipe(voters[:6]...)
		cluster.Launch(voters[:6]...)
		cluster.Kill(voters[6])
		time.Sleep(5 * time.Second)
		requireRecovery(t, cluster, true)
	})
}

// The configuration is the one that coset cluster replace-zone signs.
func TestLostZoneIsRebuiltOnItsReplacements(t *testing.T) {
	if testing.Short() {
		t.Skip("it rebuilds a zone")
	}
	options := clustertest.Options{GroupCount: 6, ConfigureCluster: repairtest.SelectSmallCode, Timing: topology.Timing{GracePeriod: 20 * time.Second}}
	runWithOptions(t, options, func(t *testing.T, f *fixture) {
		f.putObjects("a", "b", "c", "d")
		f.Wipe("z0")
		time.Sleep(90 * time.Second) // The catalog replaces the zone's voters.
		f.putObjects("reduced")
		lost, path := f.ResolveTargets("z0"), filepath.Join(t.TempDir(), "cluster.signed")
		require.NoError(t, os.WriteFile(path, f.Identity.UpdateConfig(func(config *topology.Config) {
			config.Groups, config.Revocations = slices.Clone(config.Groups), map[string]uint64{}
			for _, id := range lost {
				group := config.FindGroup(id.Group)
				group.Addresses = slices.Clone(group.Addresses)
				group.Addresses[id.Slot], config.Revocations["server/"+id.String()] = "new-"+id.String()+":7000", 1
			}
		}), 0o600))
		require.Contains(t, f.runCommand(0, "admin", "apply-config", path), "revoke server/g05s04")
		startAtConfiguredAddresses(t, f.Cluster, lost)

		f.runCommand(0, "admin", "wait-healthy", "--timeout", "10m")
		f.Kill("z1", "g02s00", "g03s01")
		f.WaitUntil(time.Minute, "the catalog answers", func() bool { return f.FetchReport().CatalogError == "" })
		f.requireContents()
	})
}
