package provision

import (
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// RenewCertificate issues a new certificate with the same claims. The previous one stays valid until it expires.
// A temporary lab keeps its expiry, unless the options have a Lifetime or MakesPermanent.
func (i *Issuer) RenewCertificate(record Record) error {
	if !i.keepsExpiry(record) {
		record.NotAfter, record.IsTemporary = time.Time{}, record.IsTemporary && !i.options.MakesPermanent
	} else if record.GetState() == stateExpired {
		return errcode.New(errcode.Precondition, "the temporary access of %s ended at %s; to restore it, pass --lifetime DURATION or --permanent",
			record.Name, record.NotAfter.UTC().Format(time.RFC3339))
	}
	return i.reissueCertificate(record)
}

// RenewNamed is RenewCertificate for each of names. It returns the temporary labs that keep their expiry.
func (i *Issuer) RenewNamed(names []string) (unextended []Record, err error) {
	records, err := i.ListRecords(names)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		if err := i.RenewCertificate(record); err != nil {
			return nil, err
		}
		if i.keepsExpiry(record) {
			unextended = append(unextended, record)
		}
	}
	return unextended, nil
}

func (i *Issuer) keepsExpiry(record Record) bool {
	return record.IsTemporary && i.options.Lifetime == 0 && !i.options.MakesPermanent
}

// RenewAll renews every certificate that is not revoked, but extends the access of no lab that is temporary or has expired. It
// returns those labs. A temporary one gets a certificate with the same expiry, so that it can follow a rotation of the CA.
// It omits the labs that belong to another key.
func (i *Issuer) RenewAll() (unextended []Record, err error) {
	records, err := i.ListRecords(nil)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		switch {
		case record.IsRevoked, i.belongsToOtherKey(record):
		case record.Kind == identity.Client && record.GetState() == stateExpired:
			unextended = append(unextended, record)
		case record.IsTemporary:
			unextended, err = append(unextended, record), i.reissueCertificate(record)
		default:
			err = i.RenewCertificate(record)
		}
		if err != nil {
			return nil, err
		}
	}
	return unextended, nil
}

// belongsToOtherKey keeps the root key from certifying unseen what a limited key has issued, which would outlast that key's removal.
func (i *Issuer) belongsToOtherKey(record Record) bool {
	if i.limited != nil {
		return i.checkScope(&record.Peer) != nil
	}
	return record.HasLimitedIssuer() || record.Kind == identity.Client && len(i.config.ListLabKeys(record.Name)) > 0
}

// reissueCertificate certifies the claims of record, with its NotAfter unless that is zero.
func (i *Issuer) reissueCertificate(record Record) error {
	if record.IsRevoked {
		return errcode.New(errcode.Precondition, "%s is revoked; use 'coset cluster enrol' for a client or 'coset cluster replace-server' for a server", record.GetSubject())
	}
	// A command that was interrupted after it wrote the record has not signed the revocation that the record implies.
	if record.MinValidSerial > i.config.Revocations[record.GetSubject()]+1 {
		i.setRevocation(record.GetSubject(), record.MinValidSerial-1)
		if len(record.Withdrawals) > 0 {
			topology.AddSubjectValues(&i.config.Withdrawals, record.GetSubject(), record.Withdrawals...)
		}
	}
	_, err := i.issueBundle(record.Peer, record.publicKey)
	return err
}
