package provision

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tinmoor/coset/internal/errcode"
)

const retiredKeysDirectoryName = "retired-keys"

func getRetiredKeyName(publicKey ed25519.PublicKey) string {
	return filepath.Join(retiredKeysDirectoryName, hex.EncodeToString(publicKey))
}

// retireKey records that no later signing request may have the key of the subject's newest certificate, unless it is nextKey.
func (i *Issuer) retireKey(name string, nextKey ed25519.PublicKey) error {
	record, err := i.FindRecord(name)
	if errors.Is(err, errcode.ErrNotFound) {
		return nil
	}
	if err == nil && !record.publicKey.Equal(nextKey) {
		i.pendingFiles[getRetiredKeyName(record.publicKey)] = []byte(record.GetSubject() + "\n")
	}
	return err
}

// refuseRevokedKey returns an error if publicKey, of the signing request for name, has been revoked or replaced.
// Certificates are public, so a new one for that key would undo the revocation.
func (i *Issuer) refuseRevokedKey(name string, publicKey ed25519.PublicKey) error {
	record, err := i.FindRecord(name)
	if err != nil && !errors.Is(err, errcode.ErrNotFound) {
		return err
	}
	_, err = os.Stat(filepath.Join(i.directory, getRetiredKeyName(publicKey)))
	switch {
	case err == nil || record.IsRevoked && publicKey.Equal(record.publicKey):
		return errcode.New(errcode.Config, "the signing request of %s has the key of its revoked certificate, or another key that was revoked or replaced; "+
			"use its current request, or delete key.pem on its machine and make a new one", name)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}
