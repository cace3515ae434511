package provision

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	recordExtension = ".pem"
	stateExpired    = "expired"
	statePreviousCA = "previous-ca"
)

// Record describes the newest certificate of one subject.
type Record struct {
	identity.Peer
	IsRevoked bool
	// IsFromCurrentCA is false for a certificate that a CA rotation has yet to renew.
	IsFromCurrentCA bool
	// LimitedKeyName names the certificate's issuer, if that is a limited key that has not been removed.
	LimitedKeyName string

	publicKey ed25519.PublicKey
}

// GetState returns "revoked", "expired", "key-removed", "previous-ca" or "valid".
func (r *Record) GetState() string {
	switch {
	case r.IsRevoked:
		return "revoked"
	case time.Now().After(r.NotAfter):
		return stateExpired
	case r.HasLimitedIssuer() && r.LimitedKeyName == "":
		return "key-removed"
	case !r.IsFromCurrentCA:
		return statePreviousCA
	}
	return "valid"
}

// ParseSubject classifies a name as a server ID or a lab name, and normalizes it.
func ParseSubject(name string) (identity.Kind, string, error) {
	if server, err := topology.ParseServerID(name); err == nil {
		return identity.Server, server.String(), nil
	}
	name = strings.ToLower(name)
	return identity.Client, name, identity.ValidateClientName(name)
}

func getRecordName(subject string) string {
	return filepath.Join(IssuedDirectoryName, subject+recordExtension)
}

// FindRecord returns the record of a server ID or lab name, or errcode.ErrNotFound.
func (i *Issuer) FindRecord(name string) (Record, error) {
	kind, name, err := ParseSubject(name)
	if err != nil {
		return Record{}, err
	}
	peer := identity.Peer{Kind: kind, Name: name}
	recordName := getRecordName(peer.GetSubject())
	if adopted, isPending := i.pendingFiles[recordName]; isPending {
		record, _, err := i.parseRecord(recordName, adopted)
		return record, err
	}
	record, err := i.readRecord(filepath.Join(i.directory, recordName))
	if !errors.Is(err, fs.ErrNotExist) {
		return record, err
	}
	if err := i.checkScope(&peer); err != nil {
		return Record{}, err
	}
	advice := "'coset cluster certificates' lists the names"
	if len(i.config.LimitedKeys) > 0 {
		advice += ", and 'coset cluster update-ca' adds those that other keys have published"
	}
	return Record{}, errcode.New(errcode.NotFound, "this CA has issued no certificate to %s; %s", peer.GetSubject(), advice)
}

// ListRecords returns the committed records of names. Without names, it returns all, servers first.
func (i *Issuer) ListRecords(names []string) (records []Record, err error) {
	if len(names) == 0 {
		if names, err = i.listNames(); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		record, err := i.FindRecord(name)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func (i *Issuer) listNames() ([]string, error) {
	var names []string
	for _, kind := range []identity.Kind{identity.Server, identity.Client} {
		entries, err := os.ReadDir(filepath.Join(i.directory, IssuedDirectoryName, kind.String()))
		if err != nil && (i.limited == nil || !errors.Is(err, fs.ErrNotExist)) {
			return nil, err
		}
		for _, entry := range entries {
			if name, isRecord := strings.CutSuffix(entry.Name(), recordExtension); isRecord {
				names = append(names, name)
			}
		}
	}
	return names, nil
}

func (i *Issuer) readRecord(path string) (Record, error) {
	certificatePEM, err := textfile.Read(path, textfile.MaxSize)
	if err != nil {
		return Record{}, err
	}
	record, _, err := i.parseRecord(path, certificatePEM)
	return record, err
}

// parseRecord also returns the leaf certificate, which it does not verify. path is for error messages.
func (i *Issuer) parseRecord(path string, certificatePEM []byte) (Record, *x509.Certificate, error) {
	chain, err := identity.ParseCertificates(certificatePEM)
	if err != nil {
		return Record{}, nil, errcode.New(errcode.Config, "%s: %w", path, err)
	}
	peer, err := identity.ParseClaims(chain[0])
	if err != nil {
		return Record{}, nil, errcode.New(errcode.Config, "%s: %w", path, err)
	}
	publicKey, _ := chain[0].PublicKey.(ed25519.PublicKey)
	record := Record{
		Peer:            *peer,
		IsRevoked:       peer.IsRevoked(i.config),
		IsFromCurrentCA: peer.HasLimitedIssuer() || peer.Issuer == identity.GetAuthorityName(i.config.Authorities[0]),
		publicKey:       publicKey,
	}
	if key := peer.FindLimitedIssuer(i.config); key != nil {
		record.LimitedKeyName = key.Name
	}
	return record, chain[0], nil
}
