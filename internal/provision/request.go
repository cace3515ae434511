package provision

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/textfile"
)

const requestExtension = ".csr"

// CreateRequest writes the signing request NAME.csr into directory and returns its
// contents. It generates the private key there, unless the directory has one.
func CreateRequest(directory, name string) ([]byte, error) {
	_, name, err := ParseSubject(name)
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	var key ed25519.PrivateKey
	keyPEM, err := textfile.Read(filepath.Join(directory, config.KeyFileName), textfile.MaxSize)
	if errors.Is(err, fs.ErrNotExist) {
		key, files[config.KeyFileName], err = identity.GenerateKey()
	} else if err == nil {
		key, err = identity.ParseKey(keyPEM)
	}
	if err != nil {
		return nil, errcode.New(errcode.Config, "private key in %s: %w", directory, err)
	}
	if files[name+requestExtension], err = identity.CreateSigningRequest(name, key); err != nil {
		return nil, err
	}
	return files[name+requestExtension], writeFiles(directory, files)
}

// readSigningRequest returns the key that requests a certificate for name. The
// request contributes nothing else: the CA decides the share index and the grants.
func readSigningRequest(directory, name string) (ed25519.PublicKey, error) {
	path := filepath.Join(directory, name+requestExtension)
	requestPEM, err := textfile.Read(path, textfile.MaxSize)
	if err != nil {
		return nil, errcode.New(errcode.Config, "no signing request for %s; run 'coset cluster request %s' on its machine: %w", name, name, err)
	}
	requestedName, publicKey, err := identity.ParseSigningRequest(requestPEM)
	if err != nil {
		return nil, errcode.New(errcode.Config, "signing request %s: %w", path, err)
	}
	if requestedName != name {
		return nil, errcode.New(errcode.Config, "signing request %s was made for %q; expected %q", path, requestedName, name)
	}
	return publicKey, nil
}
