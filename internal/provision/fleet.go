package provision

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/BurntSushi/toml"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// AdministratorName is the client that InitCluster enrols with the admin grant on all buckets.
const AdministratorName = "admin"

// ClusterPlan describes a new cluster.
type ClusterPlan struct {
	Servers []ServerEntry
	// Timing overrides the defaults with its non-zero fields.
	Timing topology.Timing
	// ServerSettings go into the server.toml of these servers and of later ones.
	ServerSettings map[string]any
}

// bootstrapFilePath is relative to the directory of a server.
const bootstrapFilePath = "data/" + config.BootstrapFileName

// InitCluster prepares a new CA in outputDirectory/ca, the first configuration, all
// servers and the administrator. It refuses to overwrite another cluster.
func InitCluster(outputDirectory string, plan ClusterPlan, options Options) (*Issuer, error) {
	if err := refuseExistingCluster(outputDirectory); err != nil {
		return nil, err
	}
	options.NewPassphraseFile = options.getPassphraseFile()
	servers, spares := splitSpares(plan.Servers)
	groups, err := buildGroups(servers, topology.NewConfig(nil).Shape)
	if err != nil {
		return nil, err
	}
	issuer := &Issuer{
		directory:       filepath.Join(outputDirectory, AuthorityDirectoryName),
		options:         options,
		config:          topology.NewConfig(groups),
		serverSettings:  plan.ServerSettings,
		pendingFiles:    map[string][]byte{},
		pendingKeys:     map[string][]byte{},
		needsPassphrase: !options.StoresPlainKey,
		isConfigChanged: true,
	}
	issuer.config.ClusterID = rand.Text()
	issuer.SetTiming(plan.Timing)
	if err := cmp.Or(issuer.config.Validate(), issuer.config.ValidateTrunkLayout(), issuer.checkHosts(servers)); err != nil {
		return nil, err
	}
	if err := issuer.createAuthority(); err != nil {
		return nil, err
	}
	if issuer.pendingFiles[serverSettingsFileName], err = toml.Marshal(plan.ServerSettings); err != nil {
		return nil, err
	}
	for _, entry := range servers {
		files, err := issuer.issueServerBundle(entry)
		if err != nil {
			return nil, err
		}
		if slices.Contains(issuer.config.InitialVoters, entry.ID) {
			files[bootstrapFilePath] = nil
		}
	}
	if err := issuer.AddSpares(spares); err != nil {
		return nil, err
	}
	administrator := ClientEntry{Name: AdministratorName, Grants: identity.Grants{identity.AllBuckets: identity.Admin}}
	return issuer, issuer.enrolClients([]ClientEntry{administrator}, false)
}

// SetTiming replaces the configuration's durations with the non-zero ones of timing.
func (i *Issuer) SetTiming(timing topology.Timing) {
	config := i.editConfig()
	config.Timing = config.Timing.Override(timing)
}

// AddGroups adds the complete groups in entries, and their spares. The number of a removed group can
// return only in the same zone, because a server's share index never changes.
func (i *Issuer) AddGroups(entries []ServerEntry) error {
	entries, spares := splitSpares(entries)
	groups, err := buildGroups(entries, i.config.Shape)
	if err != nil {
		return err
	}
	for _, group := range groups {
		if i.config.FindGroup(group.ID) != nil {
			return errcode.New(errcode.Config, "group %s is already in the cluster; list only the new groups in the inventory", group.ID)
		}
		if record, err := i.FindRecord(topology.ServerID{Group: group.ID}.String()); err == nil && record.Zone != group.Zone {
			return errcode.New(errcode.Config, "group %s was in zone %d before; give the group in zone %d an unused number", group.ID, record.Zone, group.Zone)
		}
	}
	next := i.editConfig()
	next.Groups = append(next.Groups, groups...)
	slices.SortFunc(next.Groups, func(a, b topology.Group) int { return cmp.Compare(a.ID, b.ID) })
	if !next.TrunkGuarantee && len(next.Groups) >= topology.TrunkGuaranteeGroupCount {
		next.TrunkGuarantee = true
		if err := next.ValidateTrunkLayout(); err != nil {
			return err
		}
	}
	if err := cmp.Or(next.Validate(), i.checkHosts(entries)); err != nil {
		return err
	}
	for _, entry := range entries {
		if _, err := i.issueServerBundle(entry); err != nil {
			return err
		}
	}
	return i.AddSpares(spares)
}

// ComputeDrainReceipt returns the code that a finished drain prints and that RemoveGroup requires. It guards
// against mistakes, not attackers: the offline CA cannot ask the cluster, and every later configuration inherits a removal.
func ComputeDrainReceipt(config *topology.Config, group topology.GroupID) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "coset drain receipt v1 %s %s", config.ClusterID, group))
	return fmt.Sprintf("%x", hash[:4])
}

// RemoveGroup removes a drained group and revokes its servers.
func (i *Issuer) RemoveGroup(id topology.GroupID, receipt string) error {
	if i.config.FindGroup(id) == nil {
		return errcode.New(errcode.NotFound, "group %s is not in the cluster", id)
	}
	if receipt != ComputeDrainReceipt(i.config, id) {
		return errcode.New(errcode.Precondition, "--receipt is missing or is not that of group %s; 'coset admin drain %s' prints it when the group is empty", id, id)
	}
	if i.config.TrunkGuarantee && len(i.config.Groups) <= topology.TrunkGuaranteeGroupCount {
		return errcode.New(errcode.Precondition, "the trunk guarantee needs %d groups; add a group before removing %s", topology.TrunkGuaranteeGroupCount, id)
	}
	next := *i.config
	next.Groups = slices.DeleteFunc(slices.Clone(next.Groups), func(group topology.Group) bool { return group.ID == id })
	// A removal from the largest zone leaves as many groups outside it as before.
	if _, largestZone := next.CountGroupsWithoutLargestZone(); i.config.FindGroup(id).Zone != largestZone {
		if err := next.ValidateTrunkLayout(); err != nil {
			return errcode.New(errcode.Precondition, "without group %s, %v", id, err)
		}
	}
	for _, server := range i.config.ListGroupMachines(id) {
		i.revokeSubject(identity.NewServerPeer(server, 0))
	}
	i.config.Groups = next.Groups
	return i.config.Validate()
}

// ReplaceServer revokes a server's certificates and issues one for a new key. An
// empty entry.Address keeps the address, and that of a spare of the group revokes the spare. entry.Zone is ignored.
func (i *Issuer) ReplaceServer(entry ServerEntry) error {
	address, exists := i.config.GetAddress(entry.ID)
	if !exists {
		return errcode.New(errcode.NotFound, "server %s is not in the cluster", entry.ID)
	}
	group := i.editConfig().FindGroup(entry.ID.Group)
	entry.Zone, entry.Address = group.Zone, cmp.Or(entry.Address, address)
	if err := i.revokeSpareAt(entry); err != nil {
		return err
	}
	group.Addresses[entry.ID.Slot] = entry.Address
	if err := i.config.Validate(); err != nil {
		return err
	}
	if getCanonicalHost(entry.Address) != getCanonicalHost(address) {
		if err := i.checkHosts([]ServerEntry{entry}); err != nil {
			return err
		}
	}
	i.revokeSubject(identity.NewServerPeer(entry.ID, entry.Zone))
	if _, err := i.issueServerBundle(entry); err != nil {
		return err
	}
	// With the marker of an initial voter, the replacement would start an empty log under the old member ID.
	i.bundles[len(i.bundles)-1].obsoleteFileName = bootstrapFilePath
	return nil
}

// ReplaceZone is ReplaceServer for all servers of one zone, which entries must list. The spares in entries replace those of the zone.
func (i *Issuer) ReplaceZone(entries []ServerEntry) error {
	entries, spares := splitSpares(entries)
	groups, err := buildGroups(entries, i.config.Shape)
	if err != nil {
		return err
	}
	if len(groups) == 0 {
		return errcode.New(errcode.Config, "the inventory has only spares; list every server of one zone")
	}
	zone := groups[0].Zone
	expected := i.config.ListZoneGroups(zone)
	if !slices.EqualFunc(groups, expected, func(group topology.Group, id topology.GroupID) bool { return group.ID == id && group.Zone == zone }) ||
		slices.ContainsFunc(spares, func(spare ServerEntry) bool { return spare.Zone != zone }) {
		return errcode.New(errcode.Config, "the inventory must list exactly the groups of one zone; zone %d has %v", zone, expected)
	}
	for _, group := range groups {
		for _, spare := range i.config.FindGroup(group.ID).Spares {
			if err := i.RevokeCertificates([]string{spare.ID.String()}); err != nil {
				return err
			}
		}
		// All addresses change at once, because a new machine may have that of another slot's lost one.
		i.editConfig().FindGroup(group.ID).Addresses = group.Addresses
	}
	if err := i.checkHosts(entries); err != nil {
		return err
	}
	for _, entry := range entries {
		if err := i.ReplaceServer(entry); err != nil {
			return err
		}
	}
	return i.AddSpares(spares)
}
