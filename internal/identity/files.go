package identity

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/errcode"
)

// ReloadInterval is the longest time for which a process uses a certificate
// after its file has been replaced.
const ReloadInterval = time.Second

// Files names the files of one process's credentials.
type Files struct {
	Certificate string
	Key         string
	// SignedConfig is the trust anchor that the operator installed.
	SignedConfig string
	// StoredConfig receives newer configurations. It may be equal to SignedConfig.
	StoredConfig string
}

// fileSource reloads a certificate from its files on demand, so an idle process does no work.
type fileSource struct {
	files     Files
	createdAt time.Time
	// nextReload is a time.Duration after createdAt.
	nextReload atomic.Int64

	mutex sync.Mutex
	// certificatePEM and keyPEM are the contents in use.
	certificatePEM, keyPEM []byte
	lastFailure            string
}

// LoadCredentials reads credentials from files. Of SignedConfig and
// StoredConfig, the one with the higher serial applies, unless SignedConfig drops a revocation.
func LoadCredentials(files Files) (*Credentials, error) {
	source := &fileSource{files: files, createdAt: time.Now()}
	source.nextReload.Store(int64(ReloadInterval))
	signed, err := readNewestConfig(files)
	if err == nil {
		source.certificatePEM, source.keyPEM, err = readKeyPair(files)
	}
	if err != nil {
		return nil, errcode.New(errcode.Config, "load credentials: %v", err)
	}
	credentials, err := NewCredentials(source.certificatePEM, source.keyPEM, signed)
	if err != nil {
		return nil, errcode.New(errcode.GetCode(err), "%s: %v", files.Certificate, err)
	}
	credentials.source = source
	return credentials, nil
}

func readNewestConfig(files Files) ([]byte, error) {
	installed, err := readTrustState(files.SignedConfig)
	if err != nil {
		return nil, err
	}
	if files.StoredConfig == files.SignedConfig {
		return installed.signed, nil
	}
	stored, err := readTrustState(files.StoredConfig)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return installed.signed, nil
	case err != nil:
		return nil, err
	case stored.config.ClusterID != installed.config.ClusterID:
		return nil, errors.New(files.StoredConfig + " and " + files.SignedConfig + " belong to different clusters")
	case stored.config.Serial > installed.config.Serial || stored.config.CheckSuccessor(installed.config) != nil:
		return stored.signed, nil
	}
	return installed.signed, nil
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

func readKeyPair(files Files) (certificatePEM, keyPEM []byte, err error) {
	if certificatePEM, err = os.ReadFile(files.Certificate); err != nil {
		return nil, nil, err
	}
	keyPEM, err = os.ReadFile(files.Key)
	return certificatePEM, keyPEM, err
}

func (s *fileSource) storeConfig(signed []byte) error {
	if err := os.MkdirAll(filepath.Dir(s.files.StoredConfig), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(s.files.StoredConfig, signed, 0o644)
}

// reloadIfDue applies changed files, at most once per ReloadInterval. Invalid
// files, such as a half-copied pair, leave the current certificate in use.
func (s *fileSource) reloadIfDue(credentials *Credentials) {
	now := int64(time.Since(s.createdAt))
	if now < s.nextReload.Load() || !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	s.nextReload.Store(now + int64(ReloadInterval))

	certificatePEM, keyPEM, err := readKeyPair(s.files)
	if err == nil {
		if bytes.Equal(certificatePEM, s.certificatePEM) && bytes.Equal(keyPEM, s.keyPEM) {
			return
		}
		err = credentials.ReplaceCertificate(certificatePEM, keyPEM)
	}
	if err == nil {
		s.certificatePEM, s.keyPEM, s.lastFailure = certificatePEM, keyPEM, ""
	} else if err.Error() != s.lastFailure {
		s.lastFailure = err.Error()
		slog.Warn("certificate reload failed; the previous certificate stays in use", "file", s.files.Certificate, "error", err)
	}
}
