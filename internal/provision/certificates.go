package provision

import (
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

const clientSettings = `# The credential files are beside this file.
# zone = 0    # The zone in which this client runs.
`

// EnrolClients issues the first certificate of each lab, or a new one after a revocation. With a Lifetime, the labs are temporary.
func (i *Issuer) EnrolClients(entries []ClientEntry) error {
	return i.enrolClients(entries, i.options.Lifetime != 0 && !i.options.MakesPermanent)
}

func refuseRepeatedClients(entries []ClientEntry) error {
	isListed := map[string]bool{}
	for _, entry := range entries {
		if isListed[entry.Name] {
			return errcode.New(errcode.Config, "client %s is listed twice; give it one row with all its grants", entry.Name)
		}
		isListed[entry.Name] = true
	}
	return nil
}

func (i *Issuer) enrolClients(entries []ClientEntry, isTemporary bool) error {
	if err := refuseRepeatedClients(entries); err != nil {
		return err
	}
	for _, entry := range entries {
		if record, err := i.FindRecord(entry.Name); err == nil && !record.IsRevoked {
			return errcode.New(errcode.Exists, "client %s is already enrolled; use 'coset cluster renew' or 'coset cluster set-grants', or revoke it first", entry.Name)
		}
		peer := identity.NewClientPeer(entry.Name, entry.Grants)
		peer.IsTemporary = isTemporary
		files, err := i.issueBundle(peer, nil)
		if err != nil {
			return err
		}
		files[ClientConfigFileName] = []byte(clientSettings)
	}
	return nil
}

// RevokeCertificates revokes every certificate issued so far to the given server IDs and lab names. A spare also leaves the configuration.
func (i *Issuer) RevokeCertificates(names []string) error {
	for _, name := range names {
		record, err := i.FindRecord(name)
		if err != nil {
			return err
		}
		if err := i.checkScope(&record.Peer); err != nil {
			return err
		}
		i.revokeSubject(record.Peer)
		if err := i.retireKey(name, nil); err != nil {
			return err
		}
	}
	return nil
}

func (i *Issuer) revokeSubject(peer identity.Peer) {
	i.setRevocation(peer.GetSubject(), i.allocateSerial())
	i.removeSpare(peer.Server)
	i.revokedSubjects = append(i.revokedSubjects, peer.GetSubject())
}

func (i *Issuer) setRevocation(subject string, highestSerial uint64) {
	next := i.editConfig()
	if next.Revocations == nil {
		next.Revocations = map[string]uint64{}
	}
	next.Revocations[subject] = highestSerial
}

// BeginRotation creates a new CA, which signs from now on. The previous CA stays trusted.
func (i *Issuer) BeginRotation() error {
	if len(i.config.Authorities) > 1 {
		return errcode.New(errcode.Precondition, "a CA rotation is in progress; renew all certificates and run 'coset cluster rotate-ca finish'")
	}
	return i.createAuthority()
}

// FinishRotation retires the previous CA. It refuses while a valid certificate depends on it.
func (i *Issuer) FinishRotation() error {
	if len(i.config.Authorities) == 1 {
		return errcode.New(errcode.Precondition, "no CA rotation is in progress; start one with 'coset cluster rotate-ca begin'")
	}
	records, err := i.ListRecords(nil)
	if err != nil {
		return err
	}
	for _, record := range records {
		if keys := i.config.ListLabKeys(record.Name); record.GetState() == statePreviousCA && record.Kind == identity.Client && len(keys) > 0 {
			return errcode.New(errcode.Precondition, "%s still has a certificate from the previous CA; renew and publish it with the limited key %s, and run "+
				"'coset cluster update-ca' here", record.GetSubject(), keys[0].Name)
		} else if record.GetState() == statePreviousCA {
			return errcode.New(errcode.Precondition, "%s has no certificate from the new CA; run 'coset cluster renew --all' and install the results, or revoke it", record.GetSubject())
		}
	}
	i.editConfig().Authorities = i.config.Authorities[:1]
	return nil
}
