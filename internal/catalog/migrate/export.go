package migrate

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/consensus/lineagestore"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/vfsfile"
)

const exportSuffix = ".export"

// export is the header of one server's export file.
type export struct {
	ClusterID    string
	Server       topology.ServerID
	ConfigSerial uint64
	// Lineage is the highest in the chains that the server has stored, or nil.
	Lineage *topology.Lineage
	// Member is nil if the server has no catalog state. Otherwise that state follows the header.
	Member *member
}

// Export writes what Convert needs from the stopped server with the configuration file at configPath into outputDirectory.
// It changes nothing in the server's data directory.
func Export(files vfs.FS, configPath, outputDirectory string) error {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	return runOnStoppedServer(files, configPath, func(s *stoppedServer) error {
		return atomicfile.WriteFrom(filepath.Join(outputDirectory, s.id.String()+exportSuffix), 0o600, s.writeExport)
	})
}

func (s *stoppedServer) writeExport(destination io.Writer) error {
	current := s.credentials.GetConfig()
	header := &export{ClusterID: current.ClusterID, Server: s.id, ConfigSerial: current.Serial, Lineage: s.readLineage()}
	name, err := s.findSourceDatabase()
	if err == nil && name != "" {
		err = readDatabase(s.files, s.getPath(name), func(database *pebble.DB, described *member) error {
			header.Member = described
			return errors.Join(writeHeader(destination, exportKind, header), backupfile.WriteState(destination, database, described.Applied.Position))
		})
	}
	if err != nil || header.Member != nil {
		return err
	}
	return writeHeader(destination, exportKind, header)
}

// readLineage treats a damaged file as a server does: the other servers have the same lineage.
func (s *stoppedServer) readLineage() *topology.Lineage {
	var chains []lineage.Chain
	if contents, err := vfsfile.Read(s.files, s.getPath(lineagestore.FileName)); err != nil || codec.Unmarshal(contents, &chains) != nil {
		chains = nil
	}
	var highest *topology.Lineage
	for _, chain := range chains {
		for _, link := range chain {
			if link.Lineage.Index > highest.GetIndex() {
				highest = &link.Lineage
			}
		}
	}
	return highest
}

// findSourceDatabase returns the name of the server's database, or "". After an Install that no server has used yet, it is the
// former database, so that the whole migration can be repeated.
func (s *stoppedServer) findSourceDatabase() (string, error) {
	hasDatabase, databaseErr := s.hasFile(consensus.DatabaseDirectoryName)
	hasFormer, formerErr := s.hasFile(formerDatabaseName)
	hasRestoreFile, restoreErr := s.hasFile(consensus.RestoreFileName)
	hasRun, storeErr := s.hasRunBoundCatalog()
	switch err := errors.Join(databaseErr, formerErr, restoreErr, storeErr); {
	case err != nil:
		return "", err
	case hasDatabase:
		return consensus.DatabaseDirectoryName, nil
	case hasFormer && !hasRun:
		return formerDatabaseName, nil
	case hasRestoreFile && s.credentials.GetConfig().CatalogFormat < topology.LatestCatalogFormat:
		return "", errcode.New(errcode.Precondition, "%s awaits a start; finish the restore with the release that began it, or remove the file",
			s.getPath(consensus.RestoreFileName))
	default:
		return "", nil
	}
}
