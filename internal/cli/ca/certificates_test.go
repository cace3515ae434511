package ca_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
)

const day = 24 * time.Hour

func init() { clitest.RunCommand = cli.RunCommand }

// runClusterCommand returns both outputs of coset cluster.
func runClusterCommand(t *testing.T, exitCode int, commandLine string) string {
	t.Helper()
	stdout, stderr := clitest.RunWithInput(t, exitCode, "", strings.Fields("cluster "+commandLine)...)
	return stdout + stderr
}

func writeInventory(t *testing.T, firstGroup, groupCount int) {
	inventory := "address,zone,group,slot\n"
	for index := firstGroup * 15; index < (firstGroup+groupCount)*15; index++ {
		inventory += fmt.Sprintf("host%d.example:7400,%d,%d,%d\n", index, index/15%5, index/15, index%15)
	}
	require.NoError(t, os.WriteFile("servers.csv", []byte(inventory), 0o600))
}

// runWithAuthority runs test in virtual time, in a working directory that holds a new CA.
func runWithAuthority(t *testing.T, test func(*testing.T)) {
	t.Chdir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		writeInventory(t, 0, 5)
		runClusterCommand(t, base.ExitSuccess, "init --inventory servers.csv")
		test(t)
	})
}

func readClaims(t *testing.T, name string) *identity.Peer {
	certificatePEM, err := os.ReadFile("ca/issued/client/" + name + ".pem")
	require.NoError(t, err)
	chain, err := identity.ParseCertificates(certificatePEM)
	require.NoError(t, err)
	peer, err := identity.ParseClaims(chain[0])
	require.NoError(t, err)
	return peer
}

func isRevoked(t *testing.T, peer *identity.Peer) bool {
	_, config, err := provision.ReadSignedConfig("ca/cluster.signed")
	require.NoError(t, err)
	return peer.IsRevoked(config)
}

func TestRenewalExtendsNoAccessThatWasMeantToEnd(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		run := func(commandLine string) string { return runClusterCommand(t, base.ExitSuccess, commandLine) }
		requireRemaining := func(expected map[string]time.Duration) {
			t.Helper()
			for name, duration := range expected {
				require.Equal(t, duration, time.Until(readClaims(t, name).NotAfter), name)
			}
		}
		for _, arguments := range []string{"lab", "former --lifetime 1d", "guest --lifetime 30d", "lapsed --lifetime 1d --permanent"} {
			run("enrol --grants cohorts:read " + arguments)
		}
		time.Sleep(2 * day)
		unchanged := map[string]time.Duration{"former": -day, "lapsed": -day, "guest": 28 * day}
		output := run("renew --all")
		require.Regexp(t, `Not extended: former expired at .*\nNot extended: guest has temporary access until .*\nNot extended: lapsed expired at .*\nTo extend`, output)
		requireRemaining(unchanged)
		requireRemaining(map[string]time.Duration{"lab": 365 * day, "admin": 365 * day})

		require.Contains(t, run("renew guest"), "Not extended: guest")
		require.Contains(t, runClusterCommand(t, base.ExitFailure, "renew former"), "--lifetime DURATION or --permanent")
		for _, commandLine := range []string{
			"set-grants guest --add more:read", "set-grants former --add more:read", "set-grants lapsed --grants more:read",
			"rotate-ca begin", "renew --all --lifetime 90d", "rotate-ca finish",
		} {
			run(commandLine)
		}
		requireRemaining(unchanged)

		run("renew former --lifetime 7d")
		run("renew guest --permanent")
		run("renew lapsed")
		time.Sleep(day)
		run("renew --all")
		requireRemaining(map[string]time.Duration{"former": 6 * day, "guest": 365 * day, "lapsed": 365 * day, "lab": 365 * day})
	})
}

func TestAddedGrantEndsAndTheOthersStay(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		run := func(commandLine string) *identity.Peer {
			runClusterCommand(t, base.ExitSuccess, commandLine)
			return readClaims(t, "lab")
		}
		enrolled := run("enrol lab --grants own:admin")
		shared := run("set-grants lab --add cohorts:read --lifetime 10d")
		require.Equal(t, enrolled.NotAfter, shared.NotAfter)
		run("set-grants lab --add other:write --lifetime 20d")
		run("set-grants lab --grants own:admin,cohorts:read,other:write,more:read")
		renewed := run("renew --all")
		require.True(t, renewed.CanRead("cohorts") && !renewed.CanWrite("cohorts") && !isRevoked(t, enrolled))
		time.Sleep(10*day + time.Second)
		for _, peer := range []*identity.Peer{shared, renewed, run("renew lab")} {
			require.True(t, peer.CanAdminister("own") && !peer.CanRead("cohorts") && peer.NotAfter.After(time.Now()))
		}

		// An earlier end withdraws a permission, and a later one does not.
		extended := run("set-grants lab --add other:write --lifetime 30d")
		require.False(t, isRevoked(t, renewed))
		shortened := run("set-grants lab --add other:write --lifetime 1d")
		require.True(t, isRevoked(t, extended) && !isRevoked(t, shortened))
		require.False(t, run("set-grants lab --remove other:write").CanWrite("other"))
		require.True(t, isRevoked(t, shortened))
		run("set-grants lab --add other:write --lifetime 1d")
		require.Equal(t, "more:read,other:write,own:admin", run("set-grants lab --add other:write").FormatGrants())

		for _, arguments := range []string{"--add own:read", "--remove more:read", "--add *:admin"} {
			require.Contains(t, runClusterCommand(t, base.ExitUsage, "set-grants lab --lifetime 1d "+arguments), "--lifetime")
		}
	})
}

func TestWiderTimedGrantKeepsNarrowerGrantThatEndsLater(t *testing.T) {
	for _, arguments := range []string{"--add cohorts:admin", "--add *:read", "--grants own:read,cohorts:read+admin"} {
		runWithAuthority(t, func(t *testing.T) {
			runClusterCommand(t, base.ExitSuccess, "enrol lab --grants own:read")
			runClusterCommand(t, base.ExitSuccess, "set-grants lab --add cohorts:read --lifetime 30d")
			previous := readClaims(t, "lab")
			require.Contains(t, runClusterCommand(t, base.ExitSuccess, "set-grants lab --lifetime 1d "+arguments), "loses: nothing")
			require.False(t, isRevoked(t, previous), arguments)
			peer := readClaims(t, "lab")
			require.Equal(t, "cohorts:read,own:read", peer.GetGrantsAt(time.Now().Add(29*day)).String(), arguments)
			require.Equal(t, "own:read", peer.GetGrantsAt(time.Now().Add(31*day)).String(), arguments)
		})
	}
}

func TestGrantThatEndsDuringAChangeIsNotGained(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		runClusterCommand(t, base.ExitSuccess, "enrol lab --grants own:read")
		runClusterCommand(t, base.ExitSuccess, "set-grants lab --add cohorts:read --lifetime 1d")
		issuer, err := provision.OpenIssuer("ca", provision.Options{})
		require.NoError(t, err)
		defer issuer.Close()
		startedAt := time.Now()
		entry := provision.ClientEntry{Name: "lab", Grants: readClaims(t, "lab").GetGrantsAt(startedAt)}
		time.Sleep(2 * day)
		peer, err := issuer.ChangeGrants(entry, nil, startedAt)
		require.NoError(t, err)
		require.Equal(t, "own:read", peer.GetGrantsAt(time.Now()).String())
	})
}

func TestClusterThatGrowsTo20GroupsGetsTheTrunkGuarantee(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		writeInventory(t, 5, 14)
		require.NotContains(t, runClusterCommand(t, base.ExitSuccess, "add-group --inventory servers.csv"), "trunk guarantee")
		require.Contains(t, runClusterCommand(t, base.ExitSuccess, "show"), "trunk guarantee: false")
		writeInventory(t, 19, 1)
		require.Contains(t, runClusterCommand(t, base.ExitSuccess, "add-group --inventory servers.csv"), "the cluster gets the trunk guarantee")
		require.Contains(t, runClusterCommand(t, base.ExitSuccess, "show"), "trunk guarantee: true")
	})
}
