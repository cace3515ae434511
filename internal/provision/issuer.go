// Package provision creates and changes a cluster's CA, signed configuration
// and certificates. It works on files only, so the CA's machine can stay offline.
package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/gofrs/flock"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/topology"
)

// The CA directory:
//
//	cluster.signed              the newest signed configuration; names the current CA
//	coset-ca-ID.pem             each CA's certificates
//	coset-ca-ID-key.pem         each CA's private key, encrypted with age
//	last-serial                 the highest certificate serial used
//	server-settings.toml        settings copied into every new server.toml
//	local-addresses/SERVER.toml the inventory's listen_address and metrics_address
//	retired-keys/KEY            each public key that was revoked or replaced
//	issued/KIND/NAME.pem        each subject's newest certificate
//	issued/issuer.signed        a copy of cluster.signed, for copies of issued/
//
// The directory of a limited key has neither CAs nor servers, but:
//
//	coset-limited-ID-key.pem    its private key, encrypted with age
//	issued/limited-key          its name
const (
	// AuthorityDirectoryName is the CA directory inside the output directory of InitCluster.
	AuthorityDirectoryName = "ca"
	// IssuedDirectoryName, in the CA directory, holds only public files.
	IssuedDirectoryName = "issued"

	issuerConfigFileName   = "issuer.signed"
	serialFileName         = "last-serial"
	serverSettingsFileName = "server-settings.toml"
	lockFileName           = "lock"
)

// Options apply to the certificates that an Issuer makes.
type Options struct {
	// RequestDirectory holds the signing request NAME.csr of each subject. If it
	// is empty, a new subject gets a generated key, and a renewal keeps its key.
	RequestDirectory string
	// Lifetime is the validity of a certificate, with the default identity.DefaultLifetime. For ChangeGrants, it is that of the new grants.
	Lifetime time.Duration
	// MakesPermanent enrols or renews labs as ones whose access has no planned end.
	MakesPermanent bool
	// TrustsLimitedKeys certifies a lab's public key again although only another limited key has certified it.
	TrustsLimitedKeys bool
	// AllowSharedHosts accepts several share indexes on one host, for test clusters.
	AllowSharedHosts bool

	// PassphraseFile holds the passphrase of the directory's key. Without it, the file at GetPassphrasePath or AskPassphrase gives that.
	PassphraseFile string
	// NewPassphraseFile holds the passphrase of a new directory, or the one of ChangePassphrase. Without it and AskPassphrase, one is generated.
	NewPassphraseFile string
	// AskPassphrase, if set, reads a passphrase from the terminal.
	AskPassphrase func(prompt string) (string, error)
	// StoresPlainKey makes InitCluster omit the encryption, for a local cluster whose other keys are in the same directory.
	StoresPlainKey bool
	// AllowsLimitedKey lets OpenIssuer open the directory of a limited key. Only the operations on labs work there.
	AllowsLimitedKey bool
	// IsReadOnly makes OpenIssuer read no key, so that only the records and the configuration can be used.
	IsReadOnly bool
}

// Issuer is an open CA directory. Its operations collect changes in memory, and
// Commit writes them: to make a dry run, call Close without Commit.
type Issuer struct {
	directory string
	options   Options
	lock      *flock.Flock

	// One of authority and limited is set.
	authority      *identity.Authority
	limited        *limitedSigner
	config         *topology.Config
	signed         []byte
	lastSerial     uint64
	serverSettings map[string]any

	// pendingFiles maps names in the CA directory to the contents that Commit writes.
	pendingFiles    map[string][]byte
	bundles         []bundle
	revokedSubjects []string
	isConfigChanged bool
	newKey          *newLimitedKey

	// pendingKeys is pendingFiles for private keys in PEM, which Commit encrypts with passphrase, or with a new one if needsPassphrase is set.
	pendingKeys map[string][]byte
	// passphrase is "" if the directory's key is plain.
	passphrase           string
	needsPassphrase      bool
	storedPassphrasePath string
}

// OpenIssuer opens and locks a CA directory.
func OpenIssuer(directory string, options Options) (*Issuer, error) {
	if _, err := os.Stat(filepath.Join(directory, serialFileName)); err != nil {
		return nil, errcode.New(errcode.Config, "%s is not a CA directory made by 'coset cluster init': %w", directory, err)
	}
	issuer := &Issuer{
		directory: directory, options: options, lock: flock.New(filepath.Join(directory, lockFileName)),
		pendingFiles: map[string][]byte{}, pendingKeys: map[string][]byte{},
	}
	if isLocked, err := issuer.lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, errcode.New(errcode.Unavailable, "another command is using the CA directory %s; retry when it ends", directory)
	}
	if err := issuer.loadFiles(); err != nil {
		return nil, errors.Join(errcode.New(errcode.Config, "CA directory %s: %w", directory, err), issuer.Close())
	}
	return issuer, nil
}

func (i *Issuer) loadFiles() (err error) {
	if i.signed, i.config, err = ReadSignedConfig(filepath.Join(i.directory, config.SignedConfigFileName)); err != nil {
		return err
	}
	serial, err := os.ReadFile(filepath.Join(i.directory, serialFileName))
	if err := errors.Join(err, i.loadSigner()); err != nil {
		return err
	}
	if i.lastSerial, err = strconv.ParseUint(strings.TrimSpace(string(serial)), 10, 64); err != nil {
		return err
	}
	if _, err = toml.DecodeFile(filepath.Join(i.directory, serverSettingsFileName), &i.serverSettings); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (i *Issuer) loadSigner() error {
	switch name, err := ReadLimitedKeyName(filepath.Join(i.directory, IssuedDirectoryName)); {
	case err != nil:
		return err
	case name != "":
		return i.loadLimitedKey(name)
	case i.options.IsReadOnly:
		return nil
	}
	return i.loadAuthority(i.config.Authorities[0])
}

// loadAuthority makes the CA with the given DER certificate the signer.
func (i *Issuer) loadAuthority(certificate []byte) (err error) {
	certificateName, keyName := getAuthorityFileNames(certificate)
	certificatePEM, certificateErr := textfile.Read(filepath.Join(i.directory, certificateName), textfile.MaxSize)
	keyPEM, keyErr := i.readKey(keyName)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return err
	}
	if i.authority, err = identity.ParseAuthority(certificatePEM, keyPEM); err == nil {
		i.authority.CompleteChain(i.readAuthorityCertificates)
	}
	return err
}

// ReadSignedConfig reads a signed configuration from a trusted local file.
func ReadSignedConfig(path string) ([]byte, *topology.Config, error) {
	signed, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, errcode.New(errcode.Config, "read the signed configuration: %w", err)
	}
	parsed, err := identity.ParseSignedConfig(signed)
	if err != nil {
		return nil, nil, errcode.New(errcode.Config, "%s: %w", path, err)
	}
	return signed, parsed, nil
}

// ReadIssuerConfig returns the configuration of the CA directory that wrote issuedDirectory, which may be a copy.
func ReadIssuerConfig(issuedDirectory string) (*topology.Config, error) {
	_, parsed, err := ReadSignedConfig(filepath.Join(issuedDirectory, issuerConfigFileName))
	if !errors.Is(err, fs.ErrNotExist) {
		return parsed, err
	}
	// Earlier releases write no issuer.signed. Outside a CA directory, an adjacent cluster.signed may be from another copy of the CA.
	parent := filepath.Join(issuedDirectory, "..")
	if _, err := os.Stat(filepath.Join(parent, serialFileName)); err != nil || filepath.Base(issuedDirectory) != IssuedDirectoryName {
		return nil, errcode.New(errcode.Precondition, "%s lacks %s, which shows the revocations that its CA knew; "+
			"name a complete copy of ca/issued, and run 'coset cluster renew' first if the original lacks that file", issuedDirectory, issuerConfigFileName)
	}
	_, parsed, err = ReadSignedConfig(filepath.Join(parent, config.SignedConfigFileName))
	return parsed, err
}

// Close releases the CA directory and discards uncommitted changes.
func (i *Issuer) Close() error {
	if i.lock == nil {
		return nil
	}
	return i.lock.Close()
}

// GetConfig returns the configuration with the pending changes.
func (i *Issuer) GetConfig() *topology.Config { return i.config }

// IsConfigChanged reports whether Commit signs a new configuration.
func (i *Issuer) IsConfigChanged() bool { return i.isConfigChanged }

// CountCertificates returns the number of certificates that Commit writes.
func (i *Issuer) CountCertificates() int { return len(i.bundles) }

// Commit writes the changes to the CA directory, and each new certificate with its
// files to outputDirectory/servers/NAME or outputDirectory/clients/NAME.
func (i *Issuer) Commit(outputDirectory string) (err error) {
	if err := i.recordRevokedKeys(); err != nil {
		return err
	}
	if i.isConfigChanged && i.limited != nil {
		i.signed, err = i.signLimitedConfig()
	} else if i.isConfigChanged {
		i.signed, err = i.authority.SignConfig(i.config)
	}
	if err != nil {
		return err
	}
	for _, write := range []func() error{i.writeKeys, i.writeNewKey} {
		if err := write(); err != nil {
			return err
		}
	}
	// The serial is durable before any certificate that uses it, so that a later revocation covers them.
	i.pendingFiles[serialFileName] = fmt.Appendf(nil, "%d\n", i.lastSerial)
	if err := writeFiles(i.directory, i.pendingFiles); err != nil {
		return err
	}
	if err := i.writeBundles(outputDirectory); err != nil {
		return err
	}
	if i.isConfigChanged {
		if err := atomicfile.Write(filepath.Join(i.directory, config.SignedConfigFileName), i.signed, 0o644); err != nil {
			return err
		}
	}
	// The copy is last, so that it is never newer than the certificates or cluster.signed.
	return writeFiles(i.directory, map[string][]byte{filepath.Join(IssuedDirectoryName, issuerConfigFileName): i.signed})
}

// editConfig returns the configuration for modification, and with the root key raises its serial once.
func (i *Issuer) editConfig() *topology.Config {
	if !i.isConfigChanged && i.limited == nil {
		i.config.Serial++
	}
	i.isConfigChanged = true
	return i.config
}

// allocateSerial returns a serial above all earlier ones. It follows the clock, so
// that it also exceeds those that a CA directory restored from a backup has forgotten.
func (i *Issuer) allocateSerial() uint64 {
	i.lastSerial = max(i.lastSerial+1, uint64(time.Now().UnixMicro()))
	return i.lastSerial
}

// createAuthority makes a new CA the signer, and keeps the present one trusted.
func (i *Issuer) createAuthority() error {
	certificatePEM, keyPEM, err := identity.CreateAuthority(i.authority)
	if err != nil {
		return err
	}
	if i.authority, err = identity.ParseAuthority(certificatePEM, keyPEM); err != nil {
		return err
	}
	certificateName, keyName := getAuthorityFileNames(i.authority.GetCertificate())
	i.pendingFiles[certificateName], i.pendingKeys[keyName] = certificatePEM, keyPEM
	i.editConfig().Authorities = append([][]byte{i.authority.GetCertificate()}, i.config.Authorities...)
	return nil
}

func getAuthorityFileNames(certificate []byte) (certificateName, keyName string) {
	prefix := identity.GetAuthorityName(certificate)
	return prefix + ".pem", prefix + "-" + config.KeyFileName
}
