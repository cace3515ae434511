package provision

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

var (
	hostNamePattern = regexp.MustCompile(`^[a-z0-9_][a-z0-9._-]{0,252}$`)
	// numericPattern matches a mistyped IPv4 address, or an empty label, which hostNamePattern would accept.
	numericPattern = regexp.MustCompile(`^[0-9.]+$|\.[0-9]+\.?$|\.\.`)
)

// ServerEntry is one row of a server inventory.
type ServerEntry struct {
	ID      topology.ServerID
	Zone    int
	Address string
	// ListenAddress and MetricsAddress are optional.
	ListenAddress, MetricsAddress string
}

// ClientEntry is one row of a client inventory.
type ClientEntry struct {
	Name   string
	Grants identity.Grants
}

// ReadServerInventory reads a CSV file with the columns address, zone, group and
// slot, and optionally listen_address and metrics_address. The slots x0, x1 and so on are spares.
func ReadServerInventory(path string) ([]ServerEntry, error) {
	var entries []ServerEntry
	err := readTable(path, []string{"address", "zone", "group", "slot"}, func(row tableRow) error {
		address, addressErr := ParseAddress(row["address"])
		zone, zoneErr := parseIndex(row, "zone", math.MaxUint8)
		group, groupErr := parseIndex(row, "group", topology.MaxGroupCount)
		number, isSpare := strings.CutPrefix(strings.ToLower(row["slot"]), "x")
		if isSpare {
			row["slot"] = number
		}
		slot, slotErr := parseIndex(row, "slot", topology.SpareNumberCount)
		id := topology.ServerID{Group: topology.GroupID(group), Slot: uint8(slot)}
		if isSpare {
			id = topology.NewSpareID(id.Group, slot)
		}
		entries = append(entries, ServerEntry{
			ID:             id,
			Zone:           zone,
			Address:        address,
			ListenAddress:  row["listen_address"],
			MetricsAddress: row["metrics_address"],
		})
		return cmp.Or(addressErr, zoneErr, groupErr, slotErr, checkOptionalAddresses(row))
	})
	return entries, err
}

// checkOptionalAddresses validates the optional columns. A site may add columns of its own, but not one that resembles them.
func checkOptionalAddresses(row tableRow) error {
	for column, address := range row {
		if !strings.HasPrefix(column, "listen") && !strings.HasPrefix(column, "metri") {
			continue
		}
		if column != "listen_address" && column != "metrics_address" {
			return fmt.Errorf("the column %q is unknown; expected listen_address or metrics_address", column)
		}
		if strings.HasPrefix(address, ":") {
			address = "0.0.0.0" + address
		}
		if _, err := ParseAddress(address); address != "" && err != nil {
			return fmt.Errorf("%s is %q; expected HOST:PORT or :PORT", column, row[column])
		}
	}
	return nil
}

// ListTargetEntries returns the servers that targets name in the signed configuration at path.
func ListTargetEntries(path string, targets []string) ([]ServerEntry, error) {
	_, config, err := ReadSignedConfig(path)
	if err != nil {
		return nil, err
	}
	servers, _, err := config.ResolveMachineTargets(targets)
	entries := make([]ServerEntry, len(servers))
	for index, server := range servers {
		address, _ := config.GetMachineAddress(server)
		entries[index] = ServerEntry{ID: server, Zone: config.FindGroup(server.Group).Zone, Address: address}
	}
	return entries, err
}

// ReadClientInventory reads a CSV file with the columns name and grants.
func ReadClientInventory(path string) ([]ClientEntry, error) {
	var entries []ClientEntry
	err := readTable(path, []string{"name", "grants"}, func(row tableRow) error {
		entry, err := ParseClientEntry(row["name"], row["grants"])
		entries = append(entries, entry)
		return err
	})
	return entries, err
}

// ParseClientEntry validates a lab name and its grants. Letter case is ignored.
func ParseClientEntry(name, grants string) (ClientEntry, error) {
	entry := ClientEntry{Name: strings.ToLower(name)}
	if err := identity.ValidateClientName(entry.Name); err != nil {
		return entry, err
	}
	if _, err := topology.ParseServerID(name); err == nil {
		return entry, errcode.New(errcode.Invalid, "client name %q has the form of a server name", name)
	}
	var err error
	if entry.Grants, err = identity.ParseGrants(grants); err == nil && len(entry.Grants) == 0 {
		err = errcode.New(errcode.Invalid, "client %s has no grants; expected a list such as genomes:read+write", entry.Name)
	}
	return entry, err
}

// ParseAddress validates HOST:PORT and returns it in lowercase.
func ParseAddress(address string) (string, error) {
	host, portText, splitErr := net.SplitHostPort(strings.ToLower(address))
	port, portErr := strconv.ParseUint(portText, 10, 16)
	_, ipErr := netip.ParseAddr(host)
	if splitErr != nil || portErr != nil || port == 0 || ipErr != nil && (!hostNamePattern.MatchString(host) || numericPattern.MatchString(host)) {
		return "", errcode.New(errcode.Invalid, "address %q is not HOST:PORT with a valid host name or IP address, and a port from 1 to 65535", address)
	}
	return net.JoinHostPort(host, strconv.FormatUint(port, 10)), nil
}

// parseIndex parses a number below limit, optionally prefixed with the column's first letter, as in g03.
func parseIndex(row tableRow, column string, limit int) (int, error) {
	index, err := strconv.Atoi(strings.TrimPrefix(strings.ToLower(row[column]), column[:1]))
	if err != nil || index < 0 {
		return 0, fmt.Errorf("%s is %q; expected a whole number such as 3 or %s3", column, row[column], column[:1])
	}
	if index >= limit {
		return 0, fmt.Errorf("%s is %d; the limit is %d", column, index, limit-1)
	}
	return index, nil
}

// buildGroups returns the groups of entries, each of which must be complete and in one zone.
func buildGroups(entries []ServerEntry, shape mrlrc.Shape) ([]topology.Group, error) {
	var groups []topology.Group
	for _, entry := range slices.SortedFunc(slices.Values(entries), func(a, b ServerEntry) int { return a.ID.Compare(b.ID) }) {
		if len(groups) == 0 || groups[len(groups)-1].ID != entry.ID.Group {
			groups = append(groups, topology.Group{ID: entry.ID.Group, Zone: entry.Zone, Addresses: make([]string, shape.GroupSize)})
		}
		group := &groups[len(groups)-1]
		switch {
		case int(entry.ID.Slot) >= shape.GroupSize:
			return nil, errcode.New(errcode.Config, "the inventory has server %s; slots are 0 to %d, or x0, x1 and so on for spares", entry.ID, shape.GroupSize-1)
		case group.Zone != entry.Zone:
			return nil, errcode.New(errcode.Config, "the inventory has group %s in zones %d and %d; a group is in one zone, and group numbers are cluster-wide", group.ID, group.Zone, entry.Zone)
		case group.Addresses[entry.ID.Slot] != "":
			return nil, errcode.New(errcode.Config, "the inventory lists server %s twice", entry.ID)
		}
		group.Addresses[entry.ID.Slot] = entry.Address
	}
	for _, group := range groups {
		if slot := slices.Index(group.Addresses, ""); slot >= 0 {
			return nil, errcode.New(errcode.Config, "the inventory lacks slot %d of group %s; each group needs slots 0 to %d", slot, group.ID, shape.GroupSize-1)
		}
	}
	return groups, nil
}
