package clustertest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// Bucket exists in every cluster.
	Bucket = "genomes"
	// AllServers is the target that names every server.
	AllServers = "all"
	// DataDirectory is every server's data directory, on its own disk.
	DataDirectory = "/data"
	// LogVariable names the environment variable that, set to a level such as info, prints the servers' logs.
	LogVariable = "COSET_TEST_LOG"

	serverPort          = 7000
	certificateLifetime = 365 * 24 * time.Hour
)

// Options describe a cluster. The zero value gives 5 groups with the production durations and unlimited links.
type Options struct {
	GroupCount int
	// SpareCount is the number of spares in each group. A target that is a group or a zone includes them.
	SpareCount int
	// Network holds the delays. Its Seed also selects what a power loss keeps.
	Network memnet.Options
	// Timing overrides the production durations with its non-zero fields.
	Timing topology.Timing
	// RestartDelay, if not zero, restarts a server that has stopped itself or failed to start, as systemd does.
	RestartDelay time.Duration
	// Logger receives the servers' logs. The default depends on LogVariable.
	Logger *slog.Logger
	// ConfigureCluster, if set, may change the configuration before it is signed.
	ConfigureCluster func(*topology.Config)
	// ConfigureServer, if set, is called before each start of a server, and for a spare after its takeover, concurrently. It may wrap options.FS and options.Dial.
	ConfigureServer func(id topology.ServerID, settings *config.Server, options *server.Options)
}

// Cluster is a running cluster. Calls that start or stop the same server must not overlap.
type Cluster struct {
	Network *memnet.Network
	// Identity is the CA and the signed configuration.
	Identity *identitytest.Cluster
	// Administrator is the lab "admin", outside all zones and with every grant. Session is one of its sessions.
	Administrator *Lab
	Session       *session.Session

	test    testing.TB
	options Options
	config  *topology.Config
	nodes   map[topology.ServerID]*node
	// labDirectory holds a directory for each lab, on the real disk.
	labDirectory string

	// mutex guards the fields below, and the processes of the nodes.
	mutex  sync.Mutex
	random *rand.Rand
	labs   []*Lab
	cuts   []cut
}

// Start returns a cluster that accepts writes to Bucket. It stops when the test ends. Outside RunBubble it runs in real
// time, for a test that also needs real sockets or devices.
func Start(test testing.TB, options Options) *Cluster {
	test.Helper()
	c := New(test, options)
	// A server that starts before the catalog dials many others for the map, and TLS handshakes are most of a start's cost.
	c.Launch(FormatTargets(c.config.InitialVoters...)...)
	c.WaitForLeader()
	c.Start(AllServers)
	ctx, cancel := context.WithTimeout(test.Context(), startTimeout)
	defer cancel()
	require.NoError(test, c.Session.Catalog.CreateBucket(ctx, Bucket, false))
	// A follower refuses queries until it has the state and a lease. A test's options may keep one from ever serving.
	PollUntil(firstLeaseTimeout, func() bool {
		return !slices.ContainsFunc(c.config.InitialVoters, func(voter topology.ServerID) bool {
			running := c.GetServer(voter)
			return running != nil && !running.CatalogService.IsServing()
		})
	})
	return c
}

// New returns a provisioned cluster in which no server has run yet.
func New(test testing.TB, options Options) *Cluster {
	buffer.EnablePoisoning()
	options.Logger = cmp.Or(options.Logger, newLogger(test))
	c := &Cluster{
		Network: memnet.New(options.Network), test: test, options: options, config: newConfig(options),
		nodes: map[topology.ServerID]*node{}, random: rand.New(rand.NewPCG(options.Network.Seed, 0)),
	}
	c.Identity = identitytest.NewCluster(test, c.config)
	for _, id := range c.config.ListServers() {
		c.nodes[id] = &node{id: id, host: c.Network.AddHost(getHostName(id), c.config.FindGroup(id.Group).Zone), disk: memdisk.New()}
	}
	for _, group := range c.config.Groups {
		for number := range options.SpareCount {
			id := topology.NewSpareID(group.ID, number)
			c.nodes[id] = &node{id: id, host: c.Network.AddHost(getHostName(id), group.Zone), disk: memdisk.New()}
			c.nodes[id].newSpareCredentials = c.Identity.AddSpare(id, fmt.Sprintf("%s:%d", getHostName(id), serverPort))
		}
	}
	if options.SpareCount > 0 {
		c.config = c.Identity.GetConfig()
	}
	for _, id := range c.config.InitialVoters {
		require.NoError(test, c.nodes[id].disk.CreateDirectory(DataDirectory, config.BootstrapFileName))
	}
	c.labDirectory = test.TempDir()
	test.Cleanup(func() {
		c.Kill(AllServers)
		time.Sleep(time.Millisecond) // The goroutines of closed connections end before the labs' files are removed.
	})
	c.Administrator = c.NewLab(LabOptions{Name: "admin"})
	c.Session = c.Administrator.OpenSession()
	return c
}

// getHostName returns a name with an empty label. If a test forgets DialContext, its dial fails without a DNS query.
func getHostName(id topology.ServerID) string { return id.String() + "..invalid" }

func newConfig(options Options) *topology.Config {
	config := identitytest.NewConfig(max(options.GroupCount, 5))
	for _, id := range config.ListServers() {
		config.FindGroup(id.Group).Addresses[id.Slot] = fmt.Sprintf("%s:%d", getHostName(id), serverPort)
	}
	config.Timing = config.Timing.Override(options.Timing)
	if options.ConfigureCluster != nil {
		options.ConfigureCluster(config)
	}
	return config
}

func newLogger(test testing.TB) *slog.Logger {
	var level slog.Level
	if level.UnmarshalText([]byte(os.Getenv(LogVariable))) != nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("test", test.Name())
}

// GetConfig returns the cluster's first signed configuration, or that of the last AddGroups.
func (c *Cluster) GetConfig() *topology.Config { return c.config }

// ResolveTargets returns the servers that targets name, in ascending order.
func (c *Cluster) ResolveTargets(targets ...string) []topology.ServerID {
	servers, _, err := c.config.ResolveMachineTargets(targets)
	require.NoError(c.test, err)
	return servers
}

// FormatTargets returns the targets that name servers.
func FormatTargets(servers ...topology.ServerID) []string {
	targets := make([]string, len(servers))
	for index, id := range servers {
		targets[index] = id.String()
	}
	return targets
}

func (c *Cluster) listNodes(targets []string) []*node {
	var nodes []*node
	for _, id := range c.ResolveTargets(targets...) {
		nodes = append(nodes, c.nodes[id])
	}
	return nodes
}

// AddGroups applies a configuration with groupCount further groups, and starts them. No other call may overlap.
func (c *Cluster) AddGroups(groupCount int) {
	c.test.Helper()
	options := c.options
	options.GroupCount = len(c.config.Groups) + groupCount
	added := newConfig(options).Groups[len(c.config.Groups):]
	signed := c.Identity.UpdateConfig(func(config *topology.Config) { config.Groups = append(config.Groups, added...) })
	c.config = c.Identity.GetConfig()
	var targets []string
	for _, group := range added {
		targets = append(targets, group.ID.String())
		for _, id := range c.config.ListGroupServers(group.ID) {
			c.nodes[id] = &node{id: id, host: c.Network.AddHost(getHostName(id), group.Zone), disk: memdisk.New()}
		}
	}
	require.NoError(c.test, c.Session.Catalog.ApplyConfig(c.test.Context(), signed))
	c.Start(targets...)
}
