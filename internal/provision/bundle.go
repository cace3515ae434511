package provision

import (
	"cmp"
	"crypto/ed25519"
	"io/fs"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

// Names of the configuration file in a server's and a client's directory.
const (
	ServerConfigFileName = "server.toml"
	ClientConfigFileName = "client.toml"
)

// writeConcurrency overlaps the fsync calls of many small files.
const writeConcurrency = 32

// bundle holds the files for one server or client, by name relative to its directory.
type bundle struct {
	peer      identity.Peer
	publicKey ed25519.PublicKey
	files     map[string][]byte
	// obsoleteFileName, if set, is removed from a directory that an earlier command has written.
	obsoleteFileName string
}

// GetBundleDirectory returns the directory that Commit writes for a subject.
func GetBundleDirectory(outputDirectory string, kind identity.Kind, name string) string {
	return filepath.Join(outputDirectory, kind.String()+"s", name)
}

// issueBundle adds a certificate for peer to the pending changes and returns the
// bundle's files. The key is that of the signing request, else currentKey, else new. A zero NotAfter selects the lifetime.
func (i *Issuer) issueBundle(peer identity.Peer, currentKey ed25519.PublicKey) (map[string][]byte, error) {
	files := map[string][]byte{}
	publicKey := currentKey
	var err error
	if i.options.RequestDirectory != "" {
		if publicKey, err = readSigningRequest(i.options.RequestDirectory, peer.Name); err != nil {
			return nil, err
		}
		if !publicKey.Equal(currentKey) {
			if err := i.refuseRevokedKey(peer.Name, publicKey); err != nil {
				return nil, err
			}
		}
	} else if publicKey == nil {
		var key ed25519.PrivateKey
		if key, files[config.KeyFileName], err = identity.GenerateKey(); err != nil {
			return nil, err
		}
		publicKey = key.Public().(ed25519.PublicKey)
	} else if err := i.checkPreviousIssuer(&peer); err != nil {
		return nil, err
	}
	if spare := i.config.FindSpare(peer.Server); spare != nil && !spare.PublicKey.Equal(publicKey) {
		return nil, errcode.New(errcode.Config, "the key of spare %s cannot change; revoke it, and add a spare with another number", peer.Name)
	}
	if err := i.retireKey(peer.Name, publicKey); err != nil {
		return nil, err
	}
	if peer.NotAfter.IsZero() {
		peer.NotAfter = time.Now().Add(cmp.Or(i.options.Lifetime, identity.DefaultLifetime))
	}
	if peer.KeySerial = cmp.Or(peer.KeySerial, peer.Serial); !publicKey.Equal(currentKey) {
		peer.KeySerial = 0
	}
	peer.Serial, peer.Withdrawals = i.allocateSerial(), i.config.Withdrawals[peer.GetSubject()]
	peer.MinValidSerial = i.config.Revocations[peer.GetSubject()] + 1
	if i.limited != nil {
		files[config.CertificateFileName], err = i.issueLimitedCertificate(peer, publicKey)
	} else {
		i.updateExclusions(&peer)
		files[config.CertificateFileName], err = i.authority.IssueCertificate(peer, publicKey)
	}
	if err != nil {
		return nil, err
	}
	i.bundles = append(i.bundles, bundle{peer: peer, publicKey: publicKey, files: files})
	return files, nil
}

// issueServerBundle adds a complete directory for a server with a new key.
func (i *Issuer) issueServerBundle(entry ServerEntry) (map[string][]byte, error) {
	files, err := i.issueBundle(identity.NewServerPeer(entry.ID, entry.Zone), nil)
	if err != nil {
		return nil, err
	}
	if err := i.keepLocalAddresses(&entry); err != nil {
		return nil, err
	}
	settings := map[string]any{"data_directory": "data"}
	maps.Copy(settings, i.serverSettings)
	settings["listen_address"] = getListenAddress(entry)
	if entry.MetricsAddress != "" {
		settings["metrics_address"] = entry.MetricsAddress
	}
	files[ServerConfigFileName], err = toml.Marshal(settings)
	return files, err
}

// getListenAddress listens on all interfaces for a host name, because a machine's
// own name often resolves to a loopback address there.
func getListenAddress(entry ServerEntry) string {
	if entry.ListenAddress != "" {
		return entry.ListenAddress
	}
	host, port, _ := net.SplitHostPort(entry.Address)
	if _, err := netip.ParseAddr(host); err == nil || host == "localhost" {
		return entry.Address
	}
	return ":" + port
}

func (i *Issuer) writeBundles(outputDirectory string) error {
	// All bundles precede all records, so that a command that fails on its output can be repeated.
	err := forEachBundle(i.bundles, func(entry bundle) error {
		entry.files[config.SignedConfigFileName] = i.signed
		directory := GetBundleDirectory(outputDirectory, entry.peer.Kind, entry.peer.Name)
		if entry.obsoleteFileName != "" {
			if err := os.Remove(filepath.Join(directory, entry.obsoleteFileName)); err != nil && !os.IsNotExist(err) {
				return err
			}
		}
		return writeFiles(directory, entry.files)
	})
	if err != nil {
		return err
	}
	return forEachBundle(i.bundles, func(entry bundle) error {
		return writeFiles(i.directory, map[string][]byte{getRecordName(entry.peer.GetSubject()): entry.files[config.CertificateFileName]})
	})
}

func forEachBundle(bundles []bundle, visit func(bundle) error) error {
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for _, entry := range bundles {
		group.Go(func() error { return visit(entry) })
	}
	return group.Wait()
}

// writeFiles writes files, by relative name, into directory. Only the owner can read a private key or a passphrase.
func writeFiles(directory string, files map[string][]byte) error {
	for name, contents := range files {
		path := filepath.Join(directory, name)
		mode := fs.FileMode(0o644)
		if strings.HasSuffix(name, config.KeyFileName) || strings.HasSuffix(name, passphraseExtension) {
			mode = 0o600
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := atomicfile.Write(path, contents, mode); err != nil {
			return err
		}
	}
	return nil
}

// refuseExistingCluster returns an error if InitCluster would overwrite files in outputDirectory.
func refuseExistingCluster(outputDirectory string) error {
	for _, directory := range []string{
		filepath.Join(outputDirectory, AuthorityDirectoryName),
		GetBundleDirectory(outputDirectory, identity.Server, ""),
		GetBundleDirectory(outputDirectory, identity.Client, ""),
	} {
		if entries, err := os.ReadDir(directory); err == nil && len(entries) > 0 {
			return errcode.New(errcode.Invalid, "%s exists and is not empty; name another directory for a new cluster", directory)
		}
	}
	return nil
}
