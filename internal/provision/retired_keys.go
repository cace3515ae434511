package provision

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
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
	i.retireRecordKey(record, nextKey)
	return err
}

// retireRecordKey is retireKey for the key of record, which may be zero.
func (i *Issuer) retireRecordKey(record Record, nextKey ed25519.PublicKey) {
	if record.publicKey != nil && !record.publicKey.Equal(nextKey) {
		i.pendingFiles[getRetiredKeyName(record.publicKey)] = []byte(record.GetSubject() + "\n")
	}
}

// recordRevokedKeys adds all known keys of the subjects that this command revokes to the configuration. Unlike the
// CA directory, that cannot return to an earlier state.
func (i *Issuer) recordRevokedKeys() error {
	if len(i.revokedSubjects) == 0 {
		return nil
	}
	entries, err := os.ReadDir(filepath.Join(i.directory, retiredKeysDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		publicKey, _ := hex.DecodeString(entry.Name())
		if len(publicKey) != ed25519.PublicKeySize {
			continue
		}
		contents, err := os.ReadFile(filepath.Join(i.directory, retiredKeysDirectoryName, entry.Name()))
		if err != nil {
			return err
		}
		if subject := strings.TrimSpace(string(contents)); slices.Contains(i.revokedSubjects, subject) {
			topology.AddSubjectValues(&i.editConfig().RevokedKeys, subject, identity.GetKeyFingerprint(publicKey))
		}
	}
	for _, subject := range i.revokedSubjects {
		record, err := i.readRecord(filepath.Join(i.directory, getRecordName(subject)))
		if err == nil {
			topology.AddSubjectValues(&i.editConfig().RevokedKeys, subject, identity.GetKeyFingerprint(record.publicKey))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// refuseRevokedKey returns an error if publicKey, of the signing request for name, has been revoked or replaced.
// Certificates are public, so a new one for that key would undo the revocation.
func (i *Issuer) refuseRevokedKey(name string, publicKey ed25519.PublicKey) error {
	record, err := i.FindRecord(name)
	if err != nil && !errors.Is(err, errcode.ErrNotFound) {
		return err
	}
	_, err = os.Stat(filepath.Join(i.directory, getRetiredKeyName(publicKey)))
	fingerprint := identity.GetKeyFingerprint(publicKey)
	isListed := slices.ContainsFunc(slices.Collect(maps.Values(i.config.RevokedKeys)), func(fingerprints []uint64) bool {
		return slices.Contains(fingerprints, fingerprint)
	})
	switch {
	case err == nil || isListed || record.IsRevoked && publicKey.Equal(record.publicKey):
		return errcode.New(errcode.Config, "the signing request of %s has the key of its revoked certificate, or another key that was revoked or replaced; "+
			"use its current request, or delete key.pem on its machine and make a new one", name)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}
