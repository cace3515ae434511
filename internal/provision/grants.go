package provision

import (
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// SetGrants gives a lab the grants of entry. One that the lab has only until a time keeps that end.
func (i *Issuer) SetGrants(entry ClientEntry) error {
	_, err := i.ChangeGrants(entry, nil, time.Now())
	return err
}

// SetAllGrants is SetGrants for each of entries that differs from its lab's present grants. It calls onChange with the claims before and after.
func (i *Issuer) SetAllGrants(entries []ClientEntry, onChange func(previous, next *identity.Peer)) error {
	if err := refuseRepeatedClients(entries); err != nil {
		return err
	}
	now := time.Now()
	for _, entry := range entries {
		record, err := i.FindRecord(entry.Name)
		if err != nil {
			return err
		}
		if present := record.GetGrantsAt(now); !record.IsRevoked && present.Includes(entry.Grants) && entry.Grants.Includes(present) {
			continue
		}
		next, err := i.ChangeGrants(entry, nil, now)
		if err != nil {
			return err
		}
		onChange(&record.Peer, next)
	}
	return nil
}

// ChangeGrants issues a certificate with the grants of entry, and with the lab's key and expiry. It returns the new claims.
// The grants that the lab gains, and those of renewed, end after the options' Lifetime, if there is one. The others keep their end,
// or their lack of one. If the lab loses a permission, or loses it earlier, its earlier certificates are revoked.
// If entry derives from GetGrantsAt, now must be that instant, or a grant that has ended since would count as gained.
func (i *Issuer) ChangeGrants(entry ClientEntry, renewed identity.Grants, now time.Time) (*identity.Peer, error) {
	record, err := i.FindRecord(entry.Name)
	if err != nil {
		return nil, err
	}
	previous := record.Peer
	gained := entry.Grants.Subtract(previous.GetGrantsAt(now)).Union(renewed.Subtract(previous.Grants))
	record.PreviousGrants, record.Grants, record.TimedGrants = previous.Grants, entry.Grants.Restrict(previous.Grants), nil
	endsAt := now.Add(i.options.Lifetime).Truncate(time.Second)
	if i.options.Lifetime == 0 {
		record.Grants = record.Grants.Union(gained)
	} else {
		if err := i.checkTimedGrants(&previous, gained, renewed); err != nil {
			return nil, err
		}
		record.TimedGrants = []identity.TimedGrant{{Grants: gained, EndsAt: endsAt}}
	}
	for _, timed := range previous.TimedGrants {
		// A permission that gained implies but does not list keeps a later end.
		timed.Grants = entry.Grants.Restrict(timed.Grants).Subtract(record.Grants).RemoveListed(gained)
		if !timed.EndsAt.After(endsAt) {
			timed.Grants = timed.Grants.Subtract(gained)
		}
		if len(timed.Grants) > 0 && timed.EndsAt.After(now) {
			record.TimedGrants = append(record.TimedGrants, timed)
		}
	}
	if len(previous.SubtractGrants(&record.Peer)) > 0 && !record.IsRevoked {
		// A serial from the clock would exceed, and so undo, a revocation that an outdated copy of the directory lacks.
		i.setRevocation(record.GetSubject(), record.Serial)
		topology.AddSubjectValues(&i.config.Withdrawals, record.GetSubject(), i.allocateSerial())
	}
	return &record.Peer, i.reissueCertificate(record)
}

// checkTimedGrants returns the reason why gained cannot end after the options' Lifetime.
func (i *Issuer) checkTimedGrants(lab *identity.Peer, gained, renewed identity.Grants) error {
	switch permanent := renewed.Restrict(lab.Grants); {
	case len(permanent) > 0:
		return errcode.New(errcode.Invalid, "%s has %s without an end; remove that first, or omit --lifetime", lab.Name, permanent)
	case len(gained) == 0:
		return errcode.New(errcode.Invalid, "--lifetime limits the grants that %s gains, and it gains none; name them with --add", lab.Name)
	case gained[identity.AllBuckets]&identity.Admin != 0:
		return errcode.New(errcode.Invalid, "*:admin cannot be added for a limited time; enrol another client with that grant and --lifetime")
	}
	return nil
}
