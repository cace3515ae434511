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

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

// startReplacements starts a second server with an empty disk and a new address for each of servers, and gives the administrator their addresses.
func startReplacements(t *testing.T, cluster *clustertest.Cluster, servers []topology.ServerID) {
	var hostNames []string
	cluster.Identity.UpdateConfig(func(config *topology.Config) {
		config.Groups = slices.Clone(config.Groups)
		for index, id := range servers {
			hostNames = append(hostNames, "new-"+id.String())
			group := config.FindGroup(id.Group)
			group.Addresses = slices.Clone(group.Addresses)
			group.Addresses[id.Slot] = hostNames[index] + ":7000"
		}
	})
	for index, id := range servers {
		endpoint := cluster.NewLab(clustertest.LabOptions{Name: hostNames[index]}).NewEndpoint()
		listener, err := endpoint.Listen(7000)
		require.NoError(t, err)
		settings := config.Server{DataDirectory: clustertest.DataDirectory, Credentials: cluster.Identity.NewServerCredentials(id)}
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
	t.Run("recovery", func(t *testing.T) {
		runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
			cluster.Kill("g00", "g01", "g02", "g03")
			startReplacements(t, cluster, cluster.ResolveTargets("g00", "g01", "g02", "g03"))
			requireRecovery(t, cluster, true)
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
			f.runCommand(0, "admin", "restore-catalog", "--confirm", "--voters", strings.Join(voters, ","), backupPath, backupPath+".restore")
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
func TestKnownBugReplacementsOfRunningServersMakeTwoCatalogs(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		cluster.Partition("g04")
		time.Sleep(10 * time.Second)
		lab := cluster.NewLab(clustertest.LabOptions{})
		cluster.Partition("g00", "g01", "g02", "g03", lab.Name)
		startReplacements(t, cluster, cluster.ResolveTargets("g00", "g01", "g02s00"))
		output, err := recoverCatalog(t, cluster, true)
		require.NoError(t, err, output)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, cluster.Session.Catalog.CreateBucket(ctx, "other", false))
		err = lab.OpenSession().Catalog.CreateBucket(ctx, "other", false)
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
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
