package provision

import (
	"path/filepath"

	"github.com/tinmoor/coset/internal/textfile"
)

// readAuthorityCertificates returns the certificate file of the CA with the given name.
func (i *Issuer) readAuthorityCertificates(name string) ([]byte, error) {
	return textfile.Read(filepath.Join(i.directory, filepath.Base(name)+".pem"), textfile.MaxSize)
}
