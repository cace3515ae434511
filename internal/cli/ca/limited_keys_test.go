package ca_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/provision"
)

const (
	addDesk = "limited-key add desk --labs onc-*,admin --grants onc-*:admin,reference:read"
	atDesk  = " --dir limited-keys/desk"
)

func TestLimitedKeyDoesOnlyTheWorkInItsScope(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		run := func(commandLine string) string { return runClusterCommand(t, base.ExitSuccess, commandLine) }
		run("enrol onc-old --grants onc-1:read")
		run("enrol onc-broad --grants onc-1:read,other:read")
		require.Contains(t, run(addDesk), "labs admin,onc-* except admin,onc-broad; grants onc-*:admin,reference:read")
		require.NoError(t, os.Rename("ca.passphrase", "safe"))

		run("enrol onc-new --grants onc-2:admin,reference:list" + atDesk)
		require.Contains(t, run("renew --all"+atDesk), "Issued 2 certificate(s)")
		require.Regexp(t, `onc-old .* valid .*\(by desk\)`, run("certificates"+atDesk))
		for _, commandLine := range []string{
			"enrol cardiology --grants onc-1:read", "enrol onc-x --grants other:read", "enrol onc-x --grants reference:write", "enrol onc-x --grants onc:read",
			"enrol onc-x --grants *:read", "enrol onc-x --grants operate", "enrol onc-x --grants audit", "enrol admin --grants onc-1:read",
			"set-grants onc-new --add other:read --lifetime 1h", "renew g00s00", "revoke g00s00", "revoke --force g00s00", "revoke --force admin", "revoke onc-broad",
		} {
			require.Contains(t, runClusterCommand(t, base.ExitPermission, commandLine+atDesk), "needs the root key", commandLine)
		}
		for _, commandLine := range []string{"replace-server g00s00", "rotate-ca begin", "set-min-dimension 54", "limited-key extend desk --grants other:read"} {
			require.Contains(t, runClusterCommand(t, base.ExitUsage, commandLine+atDesk), "needs the root key", commandLine)
		}

		time.Sleep(1000 * day)
		run("renew onc-new" + atDesk)
		require.Contains(t, run("certificates onc-new"+atDesk), time.Now().Add(95*day).UTC().Format(time.DateOnly), "it ends with the key")
		time.Sleep(96 * day)
		require.Contains(t, runClusterCommand(t, base.ExitFailure, "renew onc-new"+atDesk), "the limited key desk expired")
	})
}

func TestRootKeyRefusesUnsafeLimitedKeys(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		for _, grants := range []string{"*:read", "operate", "audit", "a*b:read", ","} {
			runClusterCommand(t, base.ExitUsage, "limited-key add desk --labs * --grants "+grants)
		}
		runClusterCommand(t, base.ExitUsage, "limited-key add desk --labs a*b --grants a:read")
		runClusterCommand(t, base.ExitUsage, addDesk+" --out .")
		runClusterCommand(t, base.ExitSuccess, addDesk)
		for _, labs := range []string{"onc-1", "onc-1*", "on*", "*"} {
			require.Contains(t, runClusterCommand(t, base.ExitFailure, "limited-key add second --grants a:read --labs "+labs), "also covers")
		}
		runClusterCommand(t, base.ExitSuccess, "limited-key add second --grants a:read --labs * --allow-overlap")
		require.Contains(t, runClusterCommand(t, base.ExitUsage, "limited-key extend desk --lifetime 1d"), "to end it earlier, remove it")

		require.Contains(t, runClusterCommand(t, base.ExitSuccess, "enrol onc-operator --grants operate"), "apply-config")
		require.Contains(t, runClusterCommand(t, base.ExitSuccess, "show"), "except admin,onc-operator")

		require.NoError(t, os.CopyFS("copy", os.DirFS("ca")))
		runClusterCommand(t, base.ExitSuccess, "limited-key remove desk")
		require.Contains(t, runClusterCommand(t, base.ExitFailure, addDesk+" --out again"), "cannot be used again")
		_, current, err := provision.ReadSignedConfig("ca/cluster.signed")
		require.NoError(t, err)
		_, outdated, err := provision.ReadSignedConfig("copy/cluster.signed")
		require.NoError(t, err)
		require.ErrorContains(t, current.CheckSuccessor(outdated), "drops the revocation of limited-key/desk")
	})
}

func TestSetGrantsChangesOnlyTheLabsThatDifferFromTheInventory(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		require.NoError(t, os.WriteFile("labs.csv", []byte("name,grants\nsame,a:read\nmore,a:read\nless,a:read+write\n"), 0o600))
		runClusterCommand(t, base.ExitSuccess, "enrol --inventory labs.csv")
		same, more, less := readClaims(t, "same"), readClaims(t, "more"), readClaims(t, "less")
		for inventory, exitCode := range map[string]int{"more,b:read\nmore,c:read\n": base.ExitUsage, "more,b:read\nunknown,c:read\n": base.ExitNotFound} {
			require.NoError(t, os.WriteFile("labs.csv", []byte("name,grants\n"+inventory), 0o600))
			runClusterCommand(t, exitCode, "set-grants --inventory labs.csv")
			require.Equal(t, more, readClaims(t, "more"))
		}
		runClusterCommand(t, base.ExitUsage, "set-grants more --inventory labs.csv")
		require.NoError(t, os.WriteFile("labs.csv", []byte("\ufeffName;Grants\r\nsame;a:read\r\nMore;a:read b:read\r\nless;a:read\r\n"), 0o600))
		require.Contains(t, runClusterCommand(t, base.ExitSuccess, "set-grants --inventory labs.csv"), "Of 3 labs, 1 already have their grants")
		require.Equal(t, same, readClaims(t, "same"))
		require.Equal(t, "a:read,b:read", readClaims(t, "more").FormatGrants())
		require.False(t, isRevoked(t, more))
		require.True(t, isRevoked(t, less))
		require.False(t, isRevoked(t, readClaims(t, "less")))
	})
}

func requireNoPlainKey(t *testing.T, directory string) {
	t.Helper()
	for name, contents := range clitest.ReadTree(t, directory) {
		require.NotContains(t, contents, "PRIVATE KEY", name)
	}
}

func TestKeysAreEncryptedAtRest(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		runClusterCommand(t, base.ExitSuccess, "rotate-ca begin")
		runClusterCommand(t, base.ExitSuccess, addDesk)
		requireNoPlainKey(t, "ca")
		requireNoPlainKey(t, "limited-keys")
		require.NoError(t, os.Rename("ca.passphrase", "safe"))
		information, err := os.Stat("safe")
		require.NoError(t, err)
		require.EqualValues(t, 0o600, information.Mode().Perm())

		const enrol = "enrol lab --grants a:read --dry-run"
		runClusterCommand(t, base.ExitSuccess, "certificates")
		require.Contains(t, runClusterCommand(t, base.ExitUsage, enrol), "--passphrase-file")
		require.Contains(t, runClusterCommand(t, base.ExitUsage, enrol+" --passphrase-file limited-keys/desk/ca.passphrase"), "the passphrase is wrong")
		t.Setenv(provision.PassphraseFileVariable, "safe")
		runClusterCommand(t, base.ExitSuccess, enrol)

		require.NoError(t, os.WriteFile("short", []byte("secret\n"), 0o600))
		require.Contains(t, runClusterCommand(t, base.ExitUsage, "set-passphrase --new-passphrase-file short"), "at least 12")
		const passphrase = "coset-ABCDEFGHIJKLMNOPQRSTUVWXYZ"
		require.NoError(t, os.WriteFile("next", []byte("\ufeff"+passphrase+"\r\n"), 0o600))
		runClusterCommand(t, base.ExitSuccess, "set-passphrase --new-passphrase-file next")
		require.Contains(t, runClusterCommand(t, base.ExitUsage, enrol), "the passphrase is wrong")
		require.NoError(t, os.WriteFile("next", []byte(passphrase), 0o600))
		runClusterCommand(t, base.ExitSuccess, enrol+" --passphrase-file next")
	})
}

func TestPlainKeyWorksWithAWarningUntilItIsEncrypted(t *testing.T) {
	t.Chdir(t.TempDir())
	writeInventory(t, 0, 5)
	servers, err := provision.ReadServerInventory("servers.csv")
	require.NoError(t, err)
	issuer, err := provision.InitCluster(".", provision.ClusterPlan{Servers: servers}, provision.Options{StoresPlainKey: true})
	require.NoError(t, err)
	require.NoError(t, issuer.Commit("."))

	require.Contains(t, runClusterCommand(t, base.ExitSuccess, "rotate-ca begin"), "the root key is not encrypted")
	require.Contains(t, runClusterCommand(t, base.ExitSuccess, "set-passphrase"), "The key's passphrase is in ca.passphrase")
	requireNoPlainKey(t, "ca")
	keyPaths, err := filepath.Glob("ca/*-key.pem")
	require.NoError(t, err)
	require.Len(t, keyPaths, 2)
	require.NotContains(t, runClusterCommand(t, base.ExitSuccess, "enrol lab --grants a:read"), "not encrypted")
}

func TestNoKeyRecertifiesALabOfAnotherLimitedKeyByDefault(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		run := func(commandLine string) string { return runClusterCommand(t, base.ExitSuccess, commandLine) }
		run(addDesk)
		run("enrol onc-1 --grants onc-1:read" + atDesk)
		certificatePEM, err := os.ReadFile("limited-keys/desk/ca/issued/client/onc-1.pem")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile("ca/issued/client/onc-1.pem", certificatePEM, 0o600))
		require.NoError(t, os.WriteFile("labs.csv", []byte("name,grants\nonc-1,other:read\n"), 0o600))
		requireRefusals := func(commandLines ...string) {
			t.Helper()
			for _, commandLine := range commandLines {
				require.Contains(t, runClusterCommand(t, base.ExitFailure, commandLine), "--trust-limited-keys", commandLine)
				run(commandLine + " --trust-limited-keys --dry-run")
			}
		}
		requireRefusals("set-grants --inventory labs.csv", "set-grants onc-1 --add other:read", "renew onc-1")

		run("limited-key remove desk")
		run("limited-key add next --labs onc-* --grants onc-*:admin")
		requireRefusals("renew onc-1", "renew --all --dir limited-keys/next")
		run("request onc-1 --dir requests")
		run("renew onc-1 --requests requests --dir limited-keys/next")
		run("renew --all --dir limited-keys/next")
	})
}

func TestSetPassphraseNeverKeepsTheGeneratedOne(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		require.Contains(t, runClusterCommand(t, base.ExitUsage, "set-passphrase"), "--new-passphrase-file")
		require.NoError(t, os.Rename("ca.passphrase", "previous"))
		runClusterCommand(t, base.ExitSuccess, "set-passphrase --passphrase-file previous")
		require.Contains(t, runClusterCommand(t, base.ExitUsage, "enrol lab --grants a:read --passphrase-file previous"), "the passphrase is wrong")
		runClusterCommand(t, base.ExitSuccess, "enrol lab --grants a:read")
	})
}
