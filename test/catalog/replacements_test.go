package catalog_test

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

// startReplacements starts a second server with an empty disk and a new address for each of servers.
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
}

// One group and 31 replacements are 46 servers, and so are the 60 that are only cut off.
func TestKnownBugReplacementsOfRunningServersMakeTwoCatalogs(t *testing.T) {
	var credentials sync.Map
	options := clustertest.Options{ConfigureServer: func(id topology.ServerID, settings *config.Server, _ *server.Options) {
		credentials.Store(id, settings.Credentials)
	}}
	runWithOldVersion(t, options, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		cluster.Partition("g04")
		time.Sleep(10 * time.Second)
		lab := cluster.NewLab(clustertest.LabOptions{})
		cluster.Partition("g00", "g01", "g02", "g03", lab.Name)
		startReplacements(t, cluster, cluster.ResolveTargets("g00", "g01", "g02s00"))
		for _, id := range cluster.ResolveTargets("g04") {
			survivor, _ := credentials.Load(id)
			require.NoError(t, survivor.(*identity.Credentials).ApplySignedConfig(cluster.Identity.GetSignedConfig()))
		}
		administrator := cluster.NewLab(clustertest.LabOptions{}).OpenSession()
		cluster.Session = administrator
		output, err := recoverCatalog(t, cluster, true)
		require.NoError(t, err, output)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, administrator.Catalog.CreateBucket(ctx, "other", false))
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
