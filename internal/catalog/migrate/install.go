package migrate

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// Install applies the file of Convert at migrationPath to the stopped server with the configuration file at configPath.
// The new configuration is its last write, and the server refuses to start without that.
func Install(files vfs.FS, configPath, migrationPath string) error {
	return runOnStoppedServer(files, configPath, func(s *stoppedServer) error {
		header := new(migration)
		return readFile(migrationPath, migrationKind, header, func(restoreFile io.Reader) error { return s.installMigration(header, restoreFile) })
	})
}

func (s *stoppedServer) installMigration(header *migration, restoreFile io.Reader) error {
	next, err := s.credentials.VerifySignedConfig(header.SignedConfig)
	if err != nil {
		return err
	}
	applied, appliedSigned := s.credentials.GetAppliedConfig()
	isInstalled := bytes.Equal(appliedSigned, header.SignedConfig) || applied.Serial > next.Serial && applied.HasCatalogFormat6()
	var current *member
	if hasDatabase, err := s.hasFile(consensus.DatabaseDirectoryName); err != nil {
		return err
	} else if hasDatabase {
		if err := readDatabase(s.files, s.getPath(consensus.DatabaseDirectoryName), func(_ *pebble.DB, m *member) error { current = m; return nil }); err != nil {
			return err
		}
	}
	if !isInstalled {
		if err := s.checkUnchanged(header, next, current); err != nil {
			return err
		}
		if err := s.files.MkdirAll(s.path, 0o700); err != nil {
			return err
		}
	}
	if header.HasState && !isInstalled {
		if err := vfsfile.Replace(s.files, s.getPath(unusedMigrationMarkerName), nil); err != nil {
			return err
		}
		if err := s.prepareNewCatalog(next.Lineage.HasVoter(s.id), restoreFile); err != nil {
			return err
		}
	}
	if current != nil && current.isLegacy() {
		if err := s.moveDatabase(); err != nil {
			return err
		}
	}
	if err := store.ConvertFormat(s.files, s.getPath(config.ShareDirectoryName)); err != nil || isInstalled {
		return err
	}
	return vfsfile.Replace(s.files, s.getPath(config.SignedConfigFileName), header.SignedConfig)
}

// checkUnchanged refuses a server that has run since the exports of header, because the cluster may have acknowledged more changes.
func (s *stoppedServer) checkUnchanged(header *migration, next *topology.Config, current *member) error {
	if own := s.credentials.GetConfig(); own.Serial > next.Serial || own.Serial == next.Serial && !bytes.Equal(s.credentials.GetSignedConfig(), header.SignedConfig) {
		return errcode.New(errcode.Precondition, "the server has configuration %d, and the file %d; repeat the migration from 'coset migrate export' on", own.Serial, next.Serial)
	} else if err := own.CheckSuccessor(next); err != nil || !header.HasState {
		return err
	}
	hasRun, err := s.hasRunBoundCatalog()
	if err != nil {
		return err
	}
	// Release 0.4.0 has bound the shares to the very catalog that the file was converted from.
	isSourceBound := slices.ContainsFunc(header.Exports, func(e export) bool { return e.Member.CatalogFormat == 4 })
	isBoundBySource := isSourceBound && s.credentials.GetConfig().CatalogFormat < topology.PreviousCatalogFormat
	if hasRun && !isBoundBySource || current != nil && !current.isLegacy() {
		return errcode.New(errcode.Precondition, "the server has already run under a later catalog than the file was converted from; install only the file that the other servers have")
	}
	index := slices.IndexFunc(header.Exports, func(e export) bool { return e.Server == s.id })
	if current != nil && index >= 0 && (current.Identity != header.Exports[index].Member.Identity || current.Last != header.Exports[index].Member.Last) {
		return errcode.New(errcode.Precondition, "the catalog has changed since its export; keep all servers stopped, and repeat the migration from 'coset migrate export' on")
	}
	return nil
}

// prepareNewCatalog makes a voter start from restoreFile, and any other server without a catalog.
func (s *stoppedServer) prepareNewCatalog(isVoter bool, restoreFile io.Reader) error {
	path := s.getPath(consensus.RestoreFileName)
	if err := errors.Join(s.files.RemoveAll(s.getPath(consensus.BootstrapFileName)), s.files.RemoveAll(path)); err != nil {
		return err
	}
	if !isVoter {
		return vfsfile.SyncDirectory(s.files, s.path)
	}
	return vfsfile.ReplaceFrom(s.files, path, func(destination io.Writer) error {
		_, err := backupfile.Verify(io.TeeReader(restoreFile, destination))
		return err
	})
}

func (s *stoppedServer) moveDatabase() error {
	if err := s.files.RemoveAll(s.getPath(formerDatabaseName)); err != nil {
		return err
	}
	if err := s.files.Rename(s.getPath(consensus.DatabaseDirectoryName), s.getPath(formerDatabaseName)); err != nil {
		return err
	}
	return vfsfile.SyncDirectory(s.files, s.path)
}
