package provision

import (
	"cmp"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/topology"
)

// AdoptConfig brings a CA directory that was restored from a copy up to date with current, the configuration that
// the cluster uses. The result is current with the revocations of both, and a serial above both.
// The revocations of limited keys become the root key's own.
func (i *Issuer) AdoptConfig(current *topology.Config) error {
	if current.ClusterID != i.config.ClusterID {
		return errcode.New(errcode.Config, "the file is from cluster %s, and this CA is that of cluster %s", current.ClusterID, i.config.ClusterID)
	}
	// current is signed by its first CA, so holding that CA's key authenticates it.
	if err := i.loadAuthority(current.Authorities[0]); err != nil {
		return errcode.New(errcode.Config, "the cluster's current CA was made after this copy of ca/, or is not its CA; restore a later copy: %w", err)
	}
	for _, revocation := range current.ListAddedRevocations(current.GetRootConfig()) {
		if identity.IsFutureSerial(revocation.Serial) {
			return errcode.New(errcode.Precondition, "a limited key has revoked %s with a date in the future; check this machine's clock, or remove that key "+
				"and apply the result with --force", revocation.Subject)
		}
	}
	previous, adopted := i.config, *current.CloneRevocations()
	adopted.Limited = topology.LimitedRevocations{}
	i.config = &adopted
	i.editConfig().Serial = max(previous.Serial, current.Serial) + 1
	for subject, serial := range previous.Revocations {
		i.setRevocation(subject, max(serial, current.Revocations[subject]))
	}
	for subject, fingerprints := range previous.RevokedKeys {
		topology.AddSubjectValues(&adopted.RevokedKeys, subject, fingerprints...)
	}
	for subject, withdrawals := range previous.Withdrawals {
		topology.AddSubjectValues(&adopted.Withdrawals, subject, withdrawals...)
	}
	for subject, serial := range previous.Revocations {
		if !strings.HasPrefix(subject, identity.Client.String()+"/") {
			continue // Only a lab has grants.
		}
		// Earlier releases record a withdrawal only as a revocation, so previous cannot show that it knew it.
		hasUnlistedRevocation := current.Revocations[subject] != 0 && len(current.Withdrawals[subject]) == 0
		hasUnappliedRevocation := serial > current.Revocations[subject] && len(previous.Withdrawals[subject]) == 0
		// The certificate of each side has a grant that the other side has withdrawn.
		if (hasUnlistedRevocation || !previous.HasWithdrawalsOf(current, subject)) && (hasUnappliedRevocation || !current.HasWithdrawalsOf(previous, subject)) {
			i.setRevocation(subject, max(i.allocateSerial(), adopted.Revocations[subject]+1))
		}
	}
	for _, serial := range current.Revocations {
		i.lastSerial = max(i.lastSerial, serial)
	}
	i.dropRemovedKeys()
	return i.updateAllExclusions()
}

// AdoptCertificate records the certificate at path, if a trusted CA issued it and it is its subject's newest.
func (i *Issuer) AdoptCertificate(path string) error {
	certificatePEM, err := textfile.Read(path, textfile.MaxSize)
	if err != nil {
		return err
	}
	return i.adoptRecord(path, certificatePEM)
}

// PublishedSuffix ends the name of the file that holds a cluster's published certificates, as a JSON array of PEM texts.
const PublishedSuffix = ".certificates"

var errUntrustedIssuer = errors.New("is not from a CA that this cluster trusts")

// AdoptPublished is AdoptCertificate for those in the file at path, which need not exist. It skips those of a retired CA.
func (i *Issuer) AdoptPublished(path string) error {
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var certificates []string
	if err := cmp.Or(err, json.Unmarshal(contents, &certificates)); err != nil {
		return errcode.New(errcode.Config, "%s is not a file from 'coset admin fetch-config': %v", path, err)
	}
	for _, certificate := range certificates {
		if err := i.adoptRecord(path, []byte(certificate)); err != nil && !errors.Is(err, errUntrustedIssuer) {
			return err
		}
	}
	return nil
}

// isTrusted reports whether a CA or a limited key of the configuration has issued certificate, whose claims are peer.
func (i *Issuer) isTrusted(certificate *x509.Certificate, peer *identity.Peer) bool {
	if peer.HasLimitedIssuer() {
		return identity.VerifyLimitedCertificate(peer.FindLimitedIssuer(i.config), certificate, peer) == nil
	}
	return slices.ContainsFunc(i.config.Authorities, func(encoded []byte) bool {
		authority, err := x509.ParseCertificate(encoded)
		return err == nil && certificate.CheckSignatureFrom(authority) == nil
	})
}

func (i *Issuer) adoptRecord(path string, certificatePEM []byte) error {
	record, certificate, err := i.parseRecord(path, certificatePEM)
	if err != nil {
		return err
	}
	if !i.isTrusted(certificate, &record.Peer) {
		return errcode.New(errcode.Config, "%s %w", path, errUntrustedIssuer)
	}
	if i.checkScope(&record.Peer) != nil {
		return nil
	}
	existing, err := i.FindRecord(record.Name)
	if err != nil && !errors.Is(err, errcode.ErrNotFound) {
		return err
	}
	isSuperseded := record.Serial <= existing.Serial
	if !record.publicKey.Equal(existing.publicKey) {
		// An outdated directory can renew a key after its replacement.
		isSuperseded = cmp.Or(record.KeySerial, record.Serial) <= cmp.Or(existing.KeySerial, existing.Serial)
	}
	// An outdated directory's renewal can be both newer and revoked.
	if isSuperseded && (record.IsRevoked || !existing.IsRevoked) {
		i.retireRecordKey(record, existing.publicKey)
		return nil
	}
	i.retireRecordKey(existing, record.publicKey)
	i.pendingFiles[getRecordName(record.GetSubject())], i.lastSerial = certificatePEM, max(i.lastSerial, record.Serial)
	if i.limited == nil && !record.HasLimitedIssuer() {
		i.updateExclusions(&record.Peer)
	}
	return nil
}

// RevokeUnrecorded revokes names of which this CA directory may have no record, because it was restored from a copy.
func (i *Issuer) RevokeUnrecorded(names []string) error {
	for _, name := range names {
		kind, name, err := ParseSubject(name)
		if err != nil {
			return err
		}
		peer := identity.Peer{Kind: kind, Name: name}
		if err := i.checkScope(&peer); err != nil {
			return err
		}
		i.revokeSubject(peer)
	}
	return nil
}
