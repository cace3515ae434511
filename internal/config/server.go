package config

import (
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport/rawtcp"
)

// BootstrapFileName is the empty file, in the data directory of each initial
// voter, that permits it to bootstrap the catalog once.
const BootstrapFileName = "catalog-bootstrap"

// ShareDirectoryName is the share store's directory within the data directory.
const ShareDirectoryName = "shares"

// Server is the configuration file of `coset server`.
type Server struct {
	Common
	// ListenAddress is the host:port for clients and other servers.
	ListenAddress string `toml:"listen_address"`
	// DataDirectory holds all mutable state.
	DataDirectory string `toml:"data_directory"`
	// MetricsAddress is the host:port of the HTTP metrics endpoint. Empty disables it.
	MetricsAddress string `toml:"metrics_address"`
	// PIDFile, if not empty, is locked while the server runs.
	PIDFile  string     `toml:"pid_file"`
	LogLevel slog.Level `toml:"log_level"`
	// ReservedSpace is the free space below which client writes are refused. Zero selects the default.
	ReservedSpace ByteSize `toml:"reserved_space"`
	// RepairDeadline is the time in which the rebuilds that this server coordinates should end. Zero selects the default.
	RepairDeadline time.Duration `toml:"repair_deadline"`
	// RepairCPUShare is the number of cores that repair gets for this server on a host with several, while clients are active. Zero selects the idle cores.
	RepairCPUShare float64 `toml:"repair_cpu_share"`
	// RepairNetworkRate and RepairDiskRate limit the bytes per second that repair sends, and reads or writes. Zero means no limit.
	RepairNetworkRate ByteSize `toml:"repair_network_rate"`
	RepairDiskRate    ByteSize `toml:"repair_disk_rate"`
	// RepairDSCP marks the packets of connections that carry only repair, and lets repair keep a longer queue on the links. If their routers
	// serve that class last, a busy link rebuilds 1.6 times as fast and delays no read. It is off by default, because other routers
	// would put clients behind that queue; see journal/decisions/priority-queue.md.
	RepairDSCP int `toml:"repair_dscp"`

	// Credentials, if not nil, replaces the credential files. In-process clusters set it.
	Credentials *identity.Credentials `toml:"-"`
}

// minServerMemoryLimit holds the largest repair job. Its busiest participant reserves about 60 times the job's 1 MiB.
const minServerMemoryLimit = 128_000_000

// LoadServer reads and validates a server's configuration file. Errors match errcode.ErrConfig.
func LoadServer(path string) (Server, error) {
	var file struct {
		Server
		// RemovedSetting is in files of release 0.4.0. A refusal would stop a rolling upgrade.
		RemovedSetting *bool `toml:"direct_aggregation"`
	}
	file.DataDirectory = "data"
	directory, err := decodeFile(path, &file)
	if err != nil {
		return Server{}, err
	}
	if file.RemovedSetting != nil {
		slog.Warn("the setting direct_aggregation has been removed and is ignored; delete it", "path", path)
	}
	server := file.Server
	server.resolvePaths(directory)
	resolvePaths(directory, &server.DataDirectory, &server.PIDFile)
	if _, _, err := net.SplitHostPort(server.ListenAddress); err != nil {
		return Server{}, errcode.New(errcode.Config, "configuration file %s: listen_address must be HOST:PORT or :PORT, not %q", path, server.ListenAddress)
	}
	if server.RepairDSCP < 0 || server.RepairDSCP > rawtcp.MaxDSCP {
		return Server{}, errcode.New(errcode.Config, "configuration file %s: repair_dscp is %d; expected 0 to %d", path, server.RepairDSCP, rawtcp.MaxDSCP)
	}
	if server.RepairDeadline != 0 && server.RepairDeadline < time.Second {
		return Server{}, errcode.New(errcode.Config, `configuration file %s: repair_deadline is %s; expected at least "1s", such as "72h"`, path, server.RepairDeadline)
	}
	if server.MemoryLimit != 0 && server.MemoryLimit < minServerMemoryLimit {
		return Server{}, errcode.New(errcode.Config, "configuration file %s: memory_limit is %d bytes; a server needs at least 128 MB for one repair job", path, int64(server.MemoryLimit))
	}
	if server.DataDirectory == "" {
		return Server{}, errcode.New(errcode.Config, "configuration file %s: data_directory is empty", path)
	}
	return server, nil
}

// ReadServerSettings reads part of a server's configuration file. It checks the names and types of the settings.
func ReadServerSettings(path string) (map[string]any, error) {
	if _, err := decodeFile(path, new(Server)); err != nil {
		return nil, err
	}
	var settings map[string]any
	_, err := decodeFile(path, &settings)
	return settings, err
}

// LoadCredentials reads the server's credentials. They store newer cluster configurations and certificates in DataDirectory.
func (s Server) LoadCredentials() (*identity.Credentials, error) {
	if s.Credentials != nil {
		return s.Credentials, nil
	}
	return s.loadCredentials(identity.Server, filepath.Join(s.DataDirectory, SignedConfigFileName), filepath.Join(s.DataDirectory, CertificateFileName))
}

func (c Common) loadCredentials(kind identity.Kind, storedConfigFile, storedCertificateFile string) (*identity.Credentials, error) {
	credentials, err := identity.LoadCredentials(identity.Files{
		Certificate:       c.CertificateFile,
		Key:               c.KeyFile,
		SignedConfig:      c.SignedConfigFile,
		StoredConfig:      storedConfigFile,
		StoredCertificate: storedCertificateFile,
	})
	if err != nil {
		return nil, err
	}
	if self := credentials.GetSelf(); self.Kind != kind {
		return nil, errcode.New(errcode.Config, "%s is the certificate of %s; expected a %s certificate", c.CertificateFile, self.GetSubject(), kind)
	}
	return credentials, nil
}
