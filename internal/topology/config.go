package topology

import (
	"cmp"
	"net"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// MaxGroupCount is the largest number of groups in a cluster.
	MaxGroupCount = 1024
	// TrunkGuaranteeGroupCount is the smallest cluster that has the trunk guarantee.
	TrunkGuaranteeGroupCount = 20
	// VotersPerZone is the number of catalog voters in each zone.
	VotersPerZone = 2
	// ExtraLossCount is the number of servers, beyond one group, whose loss an acknowledged write survives.
	ExtraLossCount = 2
)

// Config is the cluster configuration that the CA signs. It is immutable once published; a change is a new Config
// with a higher Serial.
type Config struct {
	ClusterID string
	Serial    uint64

	// Shape, Dimension and RandomCount are the code parameters. They never change.
	Shape       mrlrc.Shape
	Dimension   int
	RandomCount int
	// MinDimension is the lowest dimension of a new segment. 0 allows all of ListDimensions.
	MinDimension int `cbor:",omitempty"`
	// TrunkGuarantee hides the pads of a global repair from GetTrunkCount trunks as well; see repair.GetThreshold.
	TrunkGuarantee bool
	// LocalRepairThreshold is part of some configurations that release 0.4.0 signed. Only that release uses it.
	LocalRepairThreshold int `cbor:",omitempty"`

	// Groups is sorted by ID.
	Groups []Group
	// InitialVoters are the members that bootstrap the catalog.
	InitialVoters []ServerID
	// Lineage is the newest one that the CA has been given. The verification of later ones starts at it. It is nil in the
	// configurations of releases before 0.3.0.
	Lineage *Lineage `cbor:",omitempty"`
	// CatalogFormat is the format of the catalog that every server reads. It is 0 below format 4.
	CatalogFormat int `cbor:",omitempty"`

	// Authorities holds the DER certificates of the trusted CAs: two during a rotation, otherwise one.
	Authorities [][]byte
	// Revocations maps a subject, such as server/g03s07 or client/lab1, to its highest revoked certificate serial.
	Revocations map[string]uint64
	// RevokedKeys maps a revoked subject to the fingerprints of the keys that it had until then; see identity.GetKeyFingerprint.
	RevokedKeys map[string][]uint64 `cbor:",omitempty"`
	// Withdrawals maps a subject to a unique number for each withdrawal of a grant. A later revocation hides the serial of an earlier one.
	Withdrawals map[string][]uint64 `cbor:",omitempty"`
	// LimitedKeys certify and revoke labs in place of the root key. The three maps above include their revocations.
	LimitedKeys []LimitedKey       `cbor:",omitempty"`
	Limited     LimitedRevocations `cbor:"-" json:"-"`

	Timing Timing
}

// Group is a local group: one server for each slot, all in one zone.
type Group struct {
	ID   GroupID
	Zone int
	// Addresses holds each slot's host:port.
	Addresses []string
	// Spares is sorted by ID.
	Spares []Spare `cbor:",omitempty"`
}

// Timing holds the cluster-wide durations. None of them affects safety.
type Timing struct {
	// GracePeriod is how long a group may be down before its placements move.
	GracePeriod time.Duration
	// Retention is how long a superseded or deleted version stays readable for reads in progress.
	Retention time.Duration
	// UploadWindow is how long an upload epoch stays open, and so the longest time to write one segment.
	UploadWindow time.Duration
	// UploadExpiry is the age at which an unfinished multipart upload is aborted.
	UploadExpiry time.Duration
	// SweepInterval is the time between two comparisons of all of a server's shares with the catalog.
	SweepInterval time.Duration
	// ScrubInterval is the time between the starts of two checks of all of a server's shares.
	ScrubInterval time.Duration
	// RenewalInterval is the time between the starts of two renewals of all key blocks; see GetRenewalInterval.
	RenewalInterval time.Duration `cbor:",omitempty"`
}

// NewConfig returns a Config with the default code and timing for groups, sorted by ID, and selects the initial voters.
// The caller sets ClusterID and Authorities.
func NewConfig(groups []Group) *Config {
	config := &Config{
		Serial:         1,
		Shape:          mrlrc.Shape{ZoneCount: 5, GroupSize: 15},
		Dimension:      54,
		RandomCount:    12,
		TrunkGuarantee: len(groups) >= TrunkGuaranteeGroupCount,
		Groups:         slices.SortedFunc(slices.Values(groups), func(a, b Group) int { return cmp.Compare(a.ID, b.ID) }),
		Timing: Timing{
			GracePeriod:   15 * time.Minute,
			Retention:     5 * time.Minute,
			UploadWindow:  24 * time.Hour,
			UploadExpiry:  7 * 24 * time.Hour,
			SweepInterval: 6 * time.Hour,
			ScrubInterval: 14 * 24 * time.Hour,
		},
	}
	config.InitialVoters = config.SelectInitialVoters()
	config.Lineage = NewLineage(InitialCatalogID, 1, config.InitialVoters)
	config.CatalogFormat = LatestCatalogFormat
	return config
}

// SelectInitialVoters returns VotersPerZone servers of each zone, in different groups where possible. It takes the
// highest slots, because the lowest coordinate their groups.
func (c *Config) SelectInitialVoters() []ServerID {
	var voters []ServerID
	for zone := range c.Shape.ZoneCount {
		groups := c.ListZoneGroups(zone)
		for index := 0; index < VotersPerZone && len(groups) > 0; index++ {
			voters = append(voters, ServerID{Group: groups[index%len(groups)], Slot: uint8(c.Shape.GroupSize - 1 - index)})
		}
	}
	return voters
}

// Validate checks the code parameters and that every zone has complete groups with distinct addresses.
func (c *Config) Validate() error {
	if _, err := c.GetCode(c.Dimension); err != nil {
		return errcode.New(errcode.Config, "code parameters: %v", err)
	}
	if len(c.Groups) > MaxGroupCount {
		return errcode.New(errcode.Config, "%d groups exceed the limit of %d", len(c.Groups), MaxGroupCount)
	}
	owners := make(map[string]ServerID, c.CountServers())
	for index := 1; index < len(c.Groups); index++ {
		if c.Groups[index-1].ID >= c.Groups[index].ID {
			return errcode.New(errcode.Config, "group %s is repeated or out of order", c.Groups[index].ID)
		}
	}
	for _, group := range c.Groups {
		if group.Zone < 0 || group.Zone >= c.Shape.ZoneCount {
			return errcode.New(errcode.Config, "group %s is in zone %d; zones are 0 to %d", group.ID, group.Zone, c.Shape.ZoneCount-1)
		}
		if len(group.Addresses) != c.Shape.GroupSize {
			return errcode.New(errcode.Config, "group %s has %d servers; expected %d", group.ID, len(group.Addresses), c.Shape.GroupSize)
		}
		if err := c.validateSpares(&group); err != nil {
			return err
		}
		for _, server := range c.ListGroupMachines(group.ID) {
			address, _ := c.GetMachineAddress(server)
			if _, _, err := net.SplitHostPort(address); err != nil {
				return errcode.New(errcode.Config, "server %s needs an address of the form host:port: %w", server, err)
			}
			if owner, isRepeated := owners[address]; isRepeated {
				return errcode.New(errcode.Config, "servers %s and %s both have the address %s", owner, server, address)
			}
			owners[address] = server
		}
	}
	for zone := range c.Shape.ZoneCount {
		if len(c.ListZoneGroups(zone)) == 0 {
			return errcode.New(errcode.Config, "zone %d has no group; each of the %d zones needs one", zone, c.Shape.ZoneCount)
		}
	}
	if c.RandomCount > c.Shape.GroupSize-2 {
		return errcode.New(errcode.Config, "groups of %d are too small for %d random symbols", c.Shape.GroupSize, c.RandomCount)
	}
	return c.validateLimitedKeys()
}

// FindGroup returns the group with the given ID, or nil.
func (c *Config) FindGroup(id GroupID) *Group {
	index, found := slices.BinarySearchFunc(c.Groups, id, func(group Group, id GroupID) int { return cmp.Compare(group.ID, id) })
	if !found {
		return nil
	}
	return &c.Groups[index]
}

// GetAddress returns the host:port of server, and whether the server exists.
func (c *Config) GetAddress(server ServerID) (string, bool) {
	group := c.FindGroup(server.Group)
	if group == nil || int(server.Slot) >= len(group.Addresses) {
		return "", false
	}
	return group.Addresses[server.Slot], true
}

// GetHost returns the host of server's address, or "" if the server does not exist.
func (c *Config) GetHost(server ServerID) string {
	address, _ := c.GetAddress(server)
	host, _, _ := net.SplitHostPort(address) // A signed configuration has valid addresses.
	return host
}

// CountHostServers returns the number of servers, server included, whose address has the same host as server's.
func (c *Config) CountHostServers(server ServerID) (count int) {
	host := c.GetHost(server)
	for _, other := range c.ListServers() {
		if c.GetHost(other) == host {
			count++
		}
	}
	return count
}

// GetShareIndex returns zone*GroupSize+slot for server, and whether the server exists.
func (c *Config) GetShareIndex(server ServerID) (int, bool) {
	group := c.FindGroup(server.Group)
	if group == nil || int(server.Slot) >= c.Shape.GroupSize {
		return 0, false
	}
	return group.Zone*c.Shape.GroupSize + int(server.Slot), true
}

// ListZoneGroups returns the groups of zone in ascending order.
func (c *Config) ListZoneGroups(zone int) []GroupID {
	var groups []GroupID
	for _, group := range c.Groups {
		if group.Zone == zone {
			groups = append(groups, group.ID)
		}
	}
	return groups
}

// ListGroupServers returns the servers of group by slot.
func (c *Config) ListGroupServers(group GroupID) []ServerID {
	servers := make([]ServerID, c.Shape.GroupSize)
	for slot := range servers {
		servers[slot] = ServerID{Group: group, Slot: uint8(slot)}
	}
	return servers
}

// ListServers returns every server in ascending order.
func (c *Config) ListServers() []ServerID {
	servers := make([]ServerID, 0, c.CountServers())
	for _, group := range c.Groups {
		servers = append(servers, c.ListGroupServers(group.ID)...)
	}
	return servers
}

// CountServers returns the number of servers in the cluster.
func (c *Config) CountServers() int { return len(c.Groups) * c.Shape.GroupSize }

// CountShares returns the number of share indexes.
func (c *Config) CountShares() int { return c.Shape.ZoneCount * c.Shape.GroupSize }
