package provision_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
)

func formatInventory(firstGroup, groupCount int) string {
	inventory := "address,zone,group,slot\n"
	for group := firstGroup; group < firstGroup+groupCount; group++ {
		for slot := range 15 {
			inventory += fmt.Sprintf("host-%d-%d.example:7400,%d,%d,%d\n", group, slot, group%5, group, slot)
		}
	}
	return inventory
}

func writeFile(t *testing.T, contents string) string {
	path := filepath.Join(t.TempDir(), "inventory.csv")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func readServers(t *testing.T, inventory string) []provision.ServerEntry {
	entries, err := provision.ReadServerInventory(writeFile(t, inventory))
	require.NoError(t, err)
	return entries
}

func TestInventoryVariantsAreEquivalent(t *testing.T) {
	clean := "address,zone,group,slot\nhost.example:7400,1,6,7\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for _, variant := range []string{
		"\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		utf16,
		strings.ReplaceAll(clean, ",", ";"),
		strings.ReplaceAll(clean, ",", "\t"),
		"sep=;\nServers, first delivery;;\n;;\n" + strings.ReplaceAll(clean, ",", ";"),
		"\"address\"\track\tzone\tgroup\tslot\n\"host.example:7400\"\t\t1\t6\t7\n",
		strings.ToUpper(clean),
		"\n,,,\n" + strings.ReplaceAll(clean, "\n", "\n \n,,,\n"),
		"Slot , Rack, Group, Zone, Address,\ns07, \"r1, left\", G06, z1, host.example:7400 ,",
	} {
		require.Equal(t, readServers(t, clean), readServers(t, variant), variant)
	}
}

func TestInvalidInventoryNamesTheCause(t *testing.T) {
	valid := formatInventory(0, 5)
	replace := func(old, replacement string) string { return strings.Replace(valid, old, replacement, 1) }
	for expected, inventory := range map[string]string{
		"has no rows": "address,zone,group,slot\n",
		"separated by commas, semicolons or tabs": strings.ReplaceAll(valid, ",", " "),
		`"zone" appears twice`:                    replace("slot", "slot,Zone"),
		`line 3: address "host-0-1.example"`:      replace("host-0-1.example:7400", "host-0-1.example"),
		`line 2: zone is "east"`:                  replace(",0,0,0", ",east,0,0"),
		"has no column; quote":                    replace(",0,0,0", ",0,0,0,9"),
		"lacks slot 14 of group g04":              replace("host-4-14.example:7400,4,4,14\n", ""),
		"server g00s00 twice":                     replace(",0,0,1\n", ",0,0,0\n"),
		"slots are 0 to 14":                       replace(",0,0,0\n", ",0,0,15\n"),
		"group g00 in zones 0 and 1":              replace(",0,0,1\n", ",1,0,1\n"),
		"both have the address":                   replace("host-0-1.", "HOST-0-0."),
		"zone 4 has no group":                     formatInventory(0, 4),
		"zones are 0 to 4":                        strings.ReplaceAll(valid, ":7400,0,", ":7400,5,"),
	} {
		entries, err := provision.ReadServerInventory(writeFile(t, inventory))
		if err == nil {
			_, err = provision.InitCluster(t.TempDir(), provision.ClusterPlan{Servers: entries}, provision.Options{})
		}
		require.ErrorIs(t, err, errcode.ErrConfig, expected)
		require.ErrorContains(t, err, expected)
	}
}

func TestReadClientInventory(t *testing.T) {
	entries, err := provision.ReadClientInventory(writeFile(t, "Name,Grants\r\nLab1,a:read b:write\r\n"))
	require.NoError(t, err)
	require.Equal(t, []provision.ClientEntry{{Name: "lab1", Grants: identity.Grants{"a": identity.Read, "b": identity.Write}}}, entries)
	for _, row := range []string{"../lab,a:read", "g01s01,a:read", "lab1,", "lab1,a:read,b:read"} {
		_, err := provision.ReadClientInventory(writeFile(t, "name,grants\n"+row))
		require.ErrorContains(t, err, "line 2", row)
	}
}

func TestOptionalAddressesAreValidated(t *testing.T) {
	const header = "address,zone,group,slot,"
	require.Equal(t, ":9100", readServers(t, header+"Metrics-Address\ra.example:1,0,0,0,:9100\r")[0].MetricsAddress)
	for inventory, message := range map[string]string{
		"metrics_address\n127.0.0.300:1,0,0,0,\n":   "valid host name or IP address",
		"metrics_address\na.example:1,0,0,0,9100\n": "expected HOST:PORT or :PORT",
		"metric_address\na.example:1,0,0,0,:9100\n": `"metric_address" is unknown`,
	} {
		_, err := provision.ReadServerInventory(writeFile(t, header+inventory))
		require.ErrorContains(t, err, message)
	}
}

func TestGrantListsSurviveEverySeparator(t *testing.T) {
	expected := []provision.ClientEntry{{Name: "lab", Grants: identity.Grants{"a": identity.Read, "b": identity.Read}}}
	for _, inventory := range []string{"name,grants\nlab,a:read;b:read\n", "name;grants\nlab;a:read,b:read\n", "name\tgrants\nlab\ta:read, b:read\n"} {
		actual, err := provision.ReadClientInventory(writeFile(t, inventory))
		require.NoError(t, err)
		require.Equal(t, expected, actual, inventory)
	}
	_, err := provision.ReadClientInventory(writeFile(t, "name;grants\nlab;a:read;b:read\n"))
	require.ErrorContains(t, err, "quote a value that contains ';'")
}
