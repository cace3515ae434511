// Package devcluster runs a cluster of `coset server` processes on one machine,
// on loopback addresses, and injects faults into it.
//
// A target names servers: g03s07 (one server), g03 (a group), z1 (a zone) or all. A spare is g03x00,
// and the larger targets include theirs.
// Every operation returns once its effect holds.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/devcluster/netfault"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// Bucket is the bucket that a new cluster has.
	Bucket = "genomes"
	// DefaultGroupCount is the smallest cluster: one group per zone.
	DefaultGroupCount = 5
	// DefaultSpareCount is the number of spares per group of coset dev start. It heals two deaths in each group.
	DefaultSpareCount = 2
	// MaxGroupCount limits a cluster on one machine.
	MaxGroupCount = 100
	// DefaultBasePort is below the ephemeral ports of Linux, even with MaxGroupCount groups.
	DefaultBasePort = 20000

	faultFileName = "partition-table"
	pidFileName   = "pid"
	logFileName   = "server.log"
	// pendingFileName exists from provisioning until the bucket is created.
	pendingFileName = "bucket-pending"
)

// DefaultTiming is short, so that moves and deletions can be watched.
var DefaultTiming = topology.Timing{
	GracePeriod:   20 * time.Second,
	Retention:     15 * time.Second,
	UploadWindow:  10 * time.Minute,
	UploadExpiry:  24 * time.Hour,
	SweepInterval: 30 * time.Second,
	ScrubInterval: 10 * time.Minute,
}

// Options describe a new cluster. Only Directory is required.
type Options struct {
	Directory string
	// Executable is the coset binary. The default is the running program.
	Executable string
	GroupCount int
	// SpareCount is the number of spares in each group.
	SpareCount int
	// BasePort is the port of g00s00. The other servers follow in order, and then the spares.
	BasePort int
	// MetricsBasePort, if not zero, numbers the servers' metrics endpoints in the same way.
	MetricsBasePort int
	// Timing overrides DefaultTiming with its non-zero fields.
	Timing topology.Timing
	// ServerSettings are added to every server.toml.
	ServerSettings map[string]any
	// ZoneHosts, if set, holds the host address of each zone's servers; see Cluster.EnterZone.
	ZoneHosts []string
	// TimerSlack, if not zero, replaces the timer slack of the servers that the new Cluster starts. It is not stored.
	TimerSlack time.Duration
}

// Cluster is a cluster's directory. It has no other state, so any number of
// Clusters and `coset dev` commands can refer to one directory.
type Cluster struct {
	directory  string
	executable string
	timerSlack time.Duration
	// EnterZone, if set, must call start in the network namespace of zone.
	EnterZone func(zone int, start func() error) error
}

// Open returns the cluster in directory, or errcode.ErrConfig if there is none.
// executable is as in Options.
func Open(directory, executable string) (*Cluster, error) {
	cluster, err := newCluster(directory, executable)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(cluster.directory, faultFileName)); err != nil {
		return nil, errcode.New(errcode.Config, "%s holds no local cluster; create one with 'coset dev start': %w", directory, err)
	}
	return cluster, nil
}

func newCluster(directory, executable string) (cluster *Cluster, err error) {
	if executable == "" {
		if executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	cluster = new(Cluster)
	if cluster.executable, err = filepath.Abs(executable); err != nil {
		return nil, err
	}
	cluster.directory, err = filepath.Abs(directory)
	return cluster, err
}

// Create provisions a cluster, starts it and waits until it accepts writes to Bucket.
func Create(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := Provision(options)
	if err != nil {
		return nil, err
	}
	return cluster, cluster.Start(ctx)
}

// Provision writes the files of a new cluster and starts nothing.
func Provision(options Options) (*Cluster, error) {
	cluster, err := newCluster(options.Directory, options.Executable)
	if err != nil {
		return nil, err
	}
	cluster.timerSlack = options.TimerSlack
	servers, err := planServers(options)
	if err != nil {
		return nil, err
	}
	settings := map[string]any{"pid_file": pidFileName, "network_fault_file": "../../" + faultFileName}
	maps.Copy(settings, options.ServerSettings)
	plan := provision.ClusterPlan{Servers: servers, Timing: DefaultTiming, ServerSettings: settings}
	issuer, err := provision.InitCluster(cluster.directory, plan, provision.Options{AllowSharedHosts: options.ZoneHosts != nil, StoresPlainKey: true})
	if err != nil {
		return nil, err
	}
	issuer.SetTiming(options.Timing)
	if err := issuer.Commit(cluster.directory); err != nil {
		return nil, err
	}
	administrator := provision.GetBundleDirectory("", identity.Client, provision.AdministratorName)
	client, err := toml.Marshal(map[string]string{
		"certificate_file":   filepath.Join(administrator, config.CertificateFileName),
		"key_file":           filepath.Join(administrator, config.KeyFileName),
		"signed_config_file": filepath.Join(administrator, config.SignedConfigFileName),
		"network_fault_file": faultFileName,
	})
	if err := errors.Join(err,
		atomicfile.Write(cluster.GetClientConfigPath(), client, 0o644),
		atomicfile.Write(filepath.Join(cluster.directory, pendingFileName), nil, 0o644),
	); err != nil {
		return nil, err
	}
	return cluster, netfault.CreateTable(filepath.Join(cluster.directory, faultFileName))
}

func planServers(options Options) ([]provision.ServerEntry, error) {
	shape := topology.NewConfig(nil).Shape
	groupCount, basePort := cmp.Or(options.GroupCount, DefaultGroupCount), cmp.Or(options.BasePort, DefaultBasePort)
	if groupCount < shape.ZoneCount || groupCount > MaxGroupCount {
		return nil, errcode.New(errcode.Invalid, "the group count is %d; it must be from %d to %d", groupCount, shape.ZoneCount, MaxGroupCount)
	}
	if options.SpareCount < 0 || options.SpareCount > topology.MaxSpareCount {
		return nil, errcode.New(errcode.Invalid, "the spare count is %d; it must be from 0 to %d", options.SpareCount, topology.MaxSpareCount)
	}
	servers := make([]provision.ServerEntry, groupCount*(shape.GroupSize+options.SpareCount))
	if err := checkPortsFree(basePort, len(servers)); err != nil {
		return nil, fmt.Errorf("%w; choose other ports with --base-port", err)
	}
	if options.MetricsBasePort != 0 {
		if err := checkPortsFree(options.MetricsBasePort, len(servers)); err != nil {
			return nil, fmt.Errorf("%w; choose other ports with --metrics-base-port", err)
		}
	}
	for index := range servers {
		id := topology.ServerID{Group: topology.GroupID(index / shape.GroupSize), Slot: uint8(index % shape.GroupSize)}
		if position := index - groupCount*shape.GroupSize; position >= 0 {
			id = topology.NewSpareID(topology.GroupID(position/options.SpareCount), position%options.SpareCount)
		}
		servers[index] = provision.ServerEntry{
			ID:      id,
			Zone:    int(id.Group) % shape.ZoneCount,
			Address: formatAddress(basePort + index),
		}
		if options.ZoneHosts != nil {
			servers[index].Address = net.JoinHostPort(options.ZoneHosts[servers[index].Zone], strconv.Itoa(basePort+index))
		}
		if options.MetricsBasePort != 0 {
			servers[index].MetricsAddress = formatAddress(options.MetricsBasePort + index)
		}
	}
	return servers, nil
}

// GetDirectory returns the cluster's absolute directory.
func (c *Cluster) GetDirectory() string { return c.directory }

// GetExecutable returns the coset binary that runs the servers.
func (c *Cluster) GetExecutable() string { return c.executable }

// GetClientConfigPath returns the client configuration with an administrator's grant.
func (c *Cluster) GetClientConfigPath() string {
	return filepath.Join(c.directory, provision.ClientConfigFileName)
}

// GetAuthorityDirectory returns the CA directory, for provision.OpenIssuer.
func (c *Cluster) GetAuthorityDirectory() string {
	return filepath.Join(c.directory, provision.AuthorityDirectoryName)
}

// GetServerDirectory returns the directory of a server's identity, configuration, log and PID file.
func (c *Cluster) GetServerDirectory(server topology.ServerID) string {
	return provision.GetBundleDirectory(c.directory, identity.Server, server.String())
}

// GetDataDirectory returns the directory of all of a server's mutable state.
func (c *Cluster) GetDataDirectory(server topology.ServerID) string {
	return filepath.Join(c.GetServerDirectory(server), "data")
}

// GetLogPath returns the file that receives a server's output.
func (c *Cluster) GetLogPath(server topology.ServerID) string {
	return filepath.Join(c.GetServerDirectory(server), logFileName)
}

// ReadConfig returns the newest configuration that the cluster's CA has signed.
func (c *Cluster) ReadConfig() (*topology.Config, error) {
	_, parsed, err := provision.ReadSignedConfig(filepath.Join(c.GetAuthorityDirectory(), config.SignedConfigFileName))
	return parsed, err
}

func (c *Cluster) isBucketPending() bool {
	_, err := os.Stat(filepath.Join(c.directory, pendingFileName))
	return !errors.Is(err, fs.ErrNotExist)
}
