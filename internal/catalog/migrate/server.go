package migrate

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/consensus/lineagestore"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/vfsfile"
)

const (
	// formerDatabaseName keeps the catalog database that Install has replaced.
	formerDatabaseName = "catalog-unmigrated"
	// newDirectoryMarkerName is in a data directory that was empty when this release started on it under a legacy configuration.
	newDirectoryMarkerName = "needs-no-migration"
	// unusedMigrationMarkerName is in a data directory from Install until the server's next start.
	unusedMigrationMarkerName = "migration-unused"
)

// dataDirectory is a server's data directory on files.
type dataDirectory struct {
	files vfs.FS
	path  string
}

func (d dataDirectory) getPath(name string) string { return d.files.PathJoin(d.path, name) }

func (d dataDirectory) hasFile(name string) (bool, error) {
	_, err := d.files.Stat(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// hasRunBoundCatalog reports whether the shares are bound to a catalog, and the server has started since the last Install.
func (d dataDirectory) hasRunBoundCatalog() (bool, error) {
	isBound, originErr := store.HasCatalogOrigin(d.files, d.getPath(config.ShareDirectoryName))
	isUnused, markerErr := d.hasFile(unusedMigrationMarkerName)
	return isBound && !isUnused, errors.Join(originErr, markerErr)
}

// RecordStart follows a successful CheckDataDirectory. From then on, the server refuses the file of another migration.
func RecordStart(files vfs.FS, directory string) error {
	err := files.Remove(files.PathJoin(directory, unusedMigrationMarkerName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, vfsfile.SyncDirectory(files, directory))
}

// CheckDataDirectory precedes a server's first write to directory, and refuses one that needs the migration. A server that
// has lost its disk, or only its stored configuration, may start with an installed one from before it, and fetches the current one.
func CheckDataDirectory(files vfs.FS, directory string, current *topology.Config) error {
	if current.CatalogFormat >= topology.PreviousCatalogFormat {
		return nil
	}
	data := dataDirectory{files, directory}
	hasStore, storeErr := data.hasFile(config.ShareDirectoryName)
	hasMarker, markerErr := data.hasFile(newDirectoryMarkerName)
	hasStoredConfig, configErr := data.hasFile(config.SignedConfigFileName)
	// Only a catalog of format 5 or later has an arbiter record.
	hasArbiters, arbitersErr := data.hasFile(lineagestore.ArbiterFileName)
	if err := errors.Join(storeErr, markerErr, configErr, arbitersErr); err != nil {
		return err
	}
	if !hasStoredConfig && (hasMarker || hasArbiters) {
		return nil
	}
	if hasStore {
		return topology.NewLegacyFormatError(directory)
	}
	if err := files.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return vfsfile.Replace(files, data.getPath(newDirectoryMarkerName), nil)
}

// stoppedServer is a server whose share store this process has locked.
type stoppedServer struct {
	dataDirectory
	id          topology.ServerID
	credentials *identity.Credentials
}

// runOnStoppedServer calls run for the server with the configuration file at configPath, and fails if that server runs.
func runOnStoppedServer(files vfs.FS, configPath string, run func(*stoppedServer) error) error {
	settings, err := config.LoadServer(configPath)
	if err != nil {
		return err
	}
	credentials, err := settings.LoadCredentials()
	if err != nil {
		return err
	}
	s := &stoppedServer{dataDirectory{files, settings.DataDirectory}, credentials.GetSelf().Server, credentials}
	lock := io.Closer(io.NopCloser(nil))
	hasStore, err := s.hasFile(config.ShareDirectoryName)
	if hasStore {
		lock, err = store.LockDirectory(files, s.getPath(config.ShareDirectoryName))
	}
	if err == nil {
		err = errors.Join(run(s), lock.Close())
	}
	if err != nil {
		return fmt.Errorf("server %s: %w", s.id, err)
	}
	return nil
}
