package provision

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// splitSpares returns the entries of servers and those of spares.
func splitSpares(entries []ServerEntry) (servers, spares []ServerEntry) {
	for _, entry := range entries {
		if entry.ID.IsSpare() {
			spares = append(spares, entry)
		} else {
			servers = append(servers, entry)
		}
	}
	return servers, spares
}

// AddSpares adds spares to groups of the configuration. No name is used twice, because the claim of a spare is permanent.
func (i *Issuer) AddSpares(entries []ServerEntry) error {
	for _, entry := range entries {
		group, subject := i.config.FindGroup(entry.ID.Group), new(identity.NewServerPeer(entry.ID, 0)).GetSubject()
		switch {
		case !entry.ID.IsSpare():
			return errcode.New(errcode.Config, "the inventory has server %s; list only spares, whose slots are x0, x1 and so on", entry.ID)
		case group == nil || group.Zone != entry.Zone:
			return errcode.New(errcode.Config, "spare %s needs group %s in zone %d, which the cluster lacks", entry.ID, entry.ID.Group, entry.Zone)
		case i.config.FindSpare(entry.ID) != nil || i.config.Revocations[subject] != 0:
			return errcode.New(errcode.Config, "the name %s is or was in use; give the new spare a higher number", entry.ID)
		}
		if _, err := i.issueServerBundle(entry); err != nil {
			return err
		}
		i.editConfig().AddSpare(entry.ID, entry.Address, i.bundles[len(i.bundles)-1].publicKey)
	}
	return cmp.Or(i.config.Validate(), i.checkHosts(entries))
}

// removeSpare removes id from the configuration, if it is a spare.
func (i *Issuer) removeSpare(id topology.ServerID) {
	if i.config.FindSpare(id) != nil {
		group := i.editConfig().FindGroup(id.Group)
		group.Spares = slices.DeleteFunc(slices.Clone(group.Spares), func(spare topology.Spare) bool { return spare.ID == id })
	}
}

// revokeSpareAt revokes the spare of entry's group that has entry's address, so that its machine can become that server.
func (i *Issuer) revokeSpareAt(entry ServerEntry) error {
	for _, spare := range i.config.FindGroup(entry.ID.Group).Spares {
		if spare.Address == entry.Address {
			return i.RevokeCertificates([]string{spare.ID.String()})
		}
	}
	return nil
}
