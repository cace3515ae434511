package identity

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/textfile"
)

// Files names the files of one process's credentials.
type Files struct {
	Certificate string
	Key         string
	// SignedConfig is the trust anchor that the operator installed.
	SignedConfig string
	// StoredConfig receives newer configurations. It may be equal to SignedConfig.
	StoredConfig string
	// StoredCertificate receives renewed certificates. It may be equal to Certificate.
	StoredCertificate string
}

// fileSource holds the files behind credentials.
type fileSource struct {
	files    Files
	reloader *textfile.Reloader
}

// LoadCredentials reads credentials from files. Of SignedConfig and
// StoredConfig, the one with the higher serial applies, unless SignedConfig drops a revocation.
func LoadCredentials(files Files) (*Credentials, error) {
	state, err := readNewestConfig(files)
	if err != nil {
		return nil, errcode.New(errcode.Config, "load credentials: %v", err)
	}
	credentials := new(Credentials)
	credentials.trust.Store(state)
	if stored, err := readTrustState(files.StoredConfig); err == nil {
		credentials.applied.Store(stored)
	}
	reloader, err := textfile.NewReloader(func(contents [][]byte) error {
		return credentials.replaceKeyPair(contents[0], contents[1], credentials.keyPair.Load() == nil)
	}, files.Certificate, files.Key)
	if errors.Is(err, errcode.ErrPermission) {
		return nil, err
	} else if err != nil {
		return nil, errcode.New(errcode.Config, "load credentials: %v", err)
	}
	if renewed, err := os.ReadFile(files.StoredCertificate); err == nil && files.StoredCertificate != files.Certificate {
		_, _ = credentials.InstallRenewal(renewed) // It stores nothing while source is nil.
	}
	credentials.source = &fileSource{files, reloader}
	return credentials, nil
}

func readNewestConfig(files Files) (*trustState, error) {
	installed, err := readTrustState(files.SignedConfig)
	if err != nil {
		return nil, err
	}
	if files.StoredConfig == files.SignedConfig {
		return installed, nil
	}
	stored, err := readTrustState(files.StoredConfig)
	switch {
	// A damaged copy is fetched again, as after the loss of the disk.
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errcode.ErrInvalid), errors.Is(err, syscall.EIO):
		return installed, nil
	case err != nil:
		return nil, err
	case stored.config.ClusterID != installed.config.ClusterID:
		return nil, errors.New(files.StoredConfig + " and " + files.SignedConfig + " belong to different clusters")
	case stored.config.Serial > installed.config.Serial || stored.config.CheckSuccessor(installed.config) != nil:
		return stored.withRevocationsOf(installed), nil
	}
	return installed.withRevocationsOf(stored), nil
}

func readTrustState(path string) (*trustState, error) {
	signed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	state, err := parseTrustState(signed)
	if err != nil {
		return nil, &fs.PathError{Op: "parse", Path: path, Err: err}
	}
	return state, nil
}

func (s *fileSource) storeConfig(signed []byte) error {
	if err := os.MkdirAll(filepath.Dir(s.files.StoredConfig), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(s.files.StoredConfig, signed, 0o644)
}
