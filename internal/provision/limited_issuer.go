package provision

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/topology"
)

// A limited key has a CA directory like the root key's. Its Issuer edits a copy of the configuration, of which Commit signs only
// the added revocations.

// limitedKeyMarkerName, in IssuedDirectoryName, holds the name of a directory's limited key.
const limitedKeyMarkerName = "limited-key"

// limitedSigner is the limited key of an Issuer.
type limitedSigner struct {
	entry     *topology.LimitedKey
	authority *identity.LimitedAuthority
	// signedConfig is the configuration in Issuer.signed.
	signedConfig *topology.Config
}

// ReadLimitedKeyName returns the name of the limited key that has written issuedDirectory, or "" for the root key.
func ReadLimitedKeyName(issuedDirectory string) (string, error) {
	name, err := textfile.Read(filepath.Join(issuedDirectory, limitedKeyMarkerName), textfile.MaxSize)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(name)), err
}

// GetLimitedKey returns the directory's key, or nil if that is the root key.
func (i *Issuer) GetLimitedKey() *topology.LimitedKey {
	if i.limited == nil {
		return nil
	}
	return i.limited.entry
}

func (i *Issuer) loadLimitedKey(name string) error {
	if !i.options.AllowsLimitedKey {
		return errors.New("it has the limited key " + name + ", and this command needs the root key")
	}
	i.limited = new(limitedSigner)
	if err := i.setLimitedConfig(name, i.signed, i.config); err != nil || i.options.IsReadOnly {
		return err
	}
	keyPEM, err := i.readKey(getLimitedKeyFileName(i.limited.entry))
	if err != nil {
		return err
	}
	key, err := identity.ParseKey(keyPEM)
	if err != nil {
		return err
	}
	if i.limited.authority = identity.NewLimitedAuthority(key); !i.limited.entry.PublicKey.Equal(i.limited.authority.GetPublicKey()) {
		return errors.New("its private key is not the limited key " + name + " of the configuration")
	}
	return nil
}

func (i *Issuer) setLimitedConfig(name string, signed []byte, parsed *topology.Config) (err error) {
	i.signed, i.config, i.limited.signedConfig = signed, parsed.CloneRevocations(), parsed
	i.limited.entry, err = i.findLimitedKey(name)
	return err
}

// checkScope returns an error if the directory has a limited key that does not cover peer.
func (i *Issuer) checkScope(peer *identity.Peer) error {
	if i.limited == nil {
		return nil
	}
	return identity.CheckKeyScope(i.limited.entry, peer)
}

// checkPreviousIssuer refuses to certify the public key in the record of peer if another limited key has issued that record. The holder
// of that limited key may have the lab's private key, and would exceed its scope or outlast its removal.
func (i *Issuer) checkPreviousIssuer(peer *identity.Peer) error {
	if !peer.HasLimitedIssuer() || i.options.TrustsLimitedKeys || i.limited != nil && peer.Issuer == i.limited.entry.GetIssuerName() {
		return nil
	}
	return errcode.New(errcode.Precondition, "another limited key has certified the public key of %s, so its holder may have the private key; "+
		"give the lab's signing request in --requests, or pass --trust-limited-keys", peer.Name)
}

// issueLimitedCertificate shortens the certificate to the key's expiry.
func (i *Issuer) issueLimitedCertificate(peer identity.Peer, publicKey []byte) ([]byte, error) {
	expiry := i.limited.entry.GetExpiry()
	if time.Now().After(expiry) {
		return nil, errcode.New(errcode.Precondition, "the limited key %s expired at %s; have it extended with the root key, and run 'coset cluster update-ca'",
			i.limited.entry.Name, expiry.Format(time.RFC3339))
	}
	if err := i.checkScope(&peer); err != nil {
		return nil, err
	}
	if peer.NotAfter.After(expiry) {
		peer.NotAfter = expiry
	}
	return i.limited.authority.IssueCertificate(peer, publicKey)
}

// signLimitedConfig returns the signed configuration with the pending revocations.
func (i *Issuer) signLimitedConfig() ([]byte, error) {
	added := i.config.ListAddedRevocations(i.limited.signedConfig)
	if len(added) == 0 {
		return i.signed, nil
	}
	return i.limited.authority.AddRevocations(i.signed, added)
}

// AdoptSignedConfig brings the directory up to date with signed, the configuration that the cluster uses. See AdoptConfig for the root key.
func (i *Issuer) AdoptSignedConfig(signed []byte, current *topology.Config) error {
	if i.limited == nil {
		return i.AdoptConfig(current)
	}
	if err := identity.VerifyConfigSigner(i.signed, signed); err != nil {
		return errcode.New(errcode.Config, "the file is not from this key's cluster: %v", err)
	}
	if err := i.config.CheckSuccessor(current); err != nil || current.Serial < i.config.Serial {
		return errcode.New(errcode.Precondition, "the file has configuration %d, which is older than the directory's %d; apply that one, and fetch it again",
			current.Serial, i.config.Serial)
	}
	signed, merged, err := identity.MergeSignedConfigs(i.signed, signed)
	if err != nil {
		return err
	}
	i.isConfigChanged = true
	return i.setLimitedConfig(i.limited.entry.Name, signed, merged)
}
