package migrate

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

// migration is the header of the file that Convert writes.
type migration struct {
	SignedConfig []byte
	// HasState means that the restore file of a new catalog follows. A catalog of the previous release keeps its voters' databases.
	HasState bool
	// Exports are those of the servers with a member.
	Exports []export
}

// ConvertOptions are the arguments of Convert.
type ConvertOptions struct {
	AuthorityDirectory, ExportDirectory, OutputPath string
	// LostTargets names the servers that need no export, as topology.Config.ResolveTargets reads them.
	LostTargets []string
}

// Convert writes the file for Install from the exports of all servers, and gives the CA the configuration in that file.
// It returns the server whose state it has used.
func Convert(options ConvertOptions) (sourceServer topology.ServerID, err error) {
	if _, err := os.Stat(options.OutputPath); !errors.Is(err, fs.ErrNotExist) {
		return sourceServer, cmp.Or[error](err, errcode.New(errcode.Exists, "%s exists; install it, or remove it to convert again", options.OutputPath))
	}
	issuer, err := provision.OpenIssuer(options.AuthorityDirectory, provision.Options{})
	if err != nil {
		return sourceServer, err
	}
	defer issuer.Close()
	exports, err := readExports(issuer.GetConfig(), options)
	if err != nil {
		return sourceServer, err
	}
	source, err := selectSource(exports)
	if err != nil {
		return sourceServer, err
	}
	header := &migration{HasState: source.Member.isLegacy(), Exports: slices.DeleteFunc(slices.Clone(exports), func(e export) bool { return e.Member == nil })}
	conversion := state.Conversion{}
	var anchor *topology.Lineage
	if header.HasState {
		anchor = drawAnchor(issuer.GetConfig(), source.Member, exports)
		conversion.FormerClusterID, conversion.ClusterID = cmp.Or(source.Member.Applied.HistoryID, source.Member.Identity.ClusterID), anchor.CatalogID
	}
	if header.SignedConfig, err = issuer.SignMigration(anchor); err != nil {
		return sourceServer, err
	}
	conversion.SignedConfig = header.SignedConfig
	return source.Server, atomicfile.WriteFrom(options.OutputPath, 0o600, func(destination io.Writer) error {
		err := readFile(filepath.Join(options.ExportDirectory, source.Server.String()+exportSuffix), exportKind, new(export), func(stream io.Reader) error {
			// Without HasState, this only checks that the catalog will accept the configuration.
			return convertState(stream, options.OutputPath, conversion, func(reader pebble.Reader, position quorum.LogPosition) error {
				if err := writeHeader(destination, migrationKind, header); err != nil || !header.HasState {
					return err
				}
				return backupfile.WriteAnchoredState(destination, reader, position.Term, anchor)
			})
		})
		if err != nil {
			return err
		}
		// The file gets its name afterwards, so no server installs a configuration that the CA lacks.
		return issuer.Commit(options.AuthorityDirectory)
	})
}

// readExports returns the exports of the servers of config, in their order.
func readExports(config *topology.Config, options ConvertOptions) (exports []export, err error) {
	var lost, missing []topology.ServerID
	if len(options.LostTargets) > 0 {
		if lost, _, err = config.ResolveTargets(options.LostTargets); err != nil {
			return nil, err
		}
	}
	for _, server := range config.ListServers() {
		var header export
		path := filepath.Join(options.ExportDirectory, server.String()+exportSuffix)
		switch err := readFile(path, exportKind, &header, nil); {
		case errors.Is(err, fs.ErrNotExist) && slices.Contains(lost, server):
		case errors.Is(err, fs.ErrNotExist):
			missing = append(missing, server)
		case err != nil:
			return nil, err
		case header.ClusterID != config.ClusterID || header.Server != server:
			return nil, errcode.New(errcode.Invalid, "%s is from server %s of cluster %s, and the CA is that of cluster %s", path, header.Server, header.ClusterID, config.ClusterID)
		case header.ConfigSerial > config.Serial:
			return nil, errcode.New(errcode.Precondition, "server %s has configuration %d, and the CA only %d; run 'coset cluster update-ca' with that server's cluster.signed",
				server, header.ConfigSerial, config.Serial)
		default:
			exports = append(exports, header)
		}
	}
	if len(missing) > 0 {
		return nil, errcode.New(errcode.Precondition, "%s lacks the exports of %d servers, such as %v; run 'coset migrate export' on them, or name them with --lost",
			options.ExportDirectory, len(missing), missing[:min(len(missing), maxListedServerCount)])
	}
	return exports, nil
}

// drawAnchor returns the lineage of a new catalog that replaces every one that the CA or a server knows.
func drawAnchor(config *topology.Config, source *member, exports []export) *topology.Lineage {
	voters := slices.DeleteFunc(quorum.ListServers(source.Applied.Membership.Voters), func(voter topology.ServerID) bool {
		return !slices.ContainsFunc(exports, func(e export) bool { return e.Server == voter })
	})
	recoveryCount := max(source.countRecoveries(), topology.CountRecoveries(config.Lineage.GetIndex())) + 1
	// Unlike a recovery, which has the first index of its range, it need not wait for the leases of running voters.
	return topology.NewLineage(rand.Uint64()|1<<63, recoveryCount*topology.RecoveryIndexStep+1, voters)
}
