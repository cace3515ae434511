package object

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
)

func TestPurgeRemovesExactlyTheListedKeys(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Chdir(t.TempDir())
		purgeList := func(exitCode int, list string, flags ...string) (string, string) {
			t.Helper()
			require.NoError(t, os.WriteFile("keys.txt", []byte(list), 0o600))
			return clitest.RunWithInput(t, exitCode, "", append([]string{"rm", "--purge", "--keys-from", "keys.txt"}, flags...)...)
		}
		for _, key := range []string{"p17-2", "p17/other", "p17a"} {
			clitest.PutText(t, "data", "genomes/"+key)
		}
		expected := clitest.RunSuccessfully(t, "ls", "genomes")
		for _, key := range []string{"p17", "p17 é ", "p17\n"} {
			clitest.PutText(t, "data", "genomes/"+key)
		}
		const list = "\ufeff# reviewed\r\n genomes/p17 \t\r\n\r\ngenomes/\"p17 é \"\r\ngenomes/\"p17\\n\"\r\ngenomes/p17\r\n"
		for invalid, cause := range map[string]string{
			"# genomes/p17\n": "lists no key", list + "genomes/": "names no key", list + "genomes/p17 é ": "white space",
			list + "s3://genomes/p17a": "line 7", list + "genomes/Z\xfcrich": "line 7", list + `genomes/"p17a`: "quotes",
		} {
			_, stderr := purgeList(base.ExitUsage, strings.TrimPrefix(invalid, "\ufeff"))
			require.Contains(t, stderr, cause)
		}
		clitest.RunWithInput(t, base.ExitUsage, "", "rm", "--keys-from", "keys.txt")
		clitest.RunWithInput(t, base.ExitUsage, "", "rm", "--purge", "--keys-from", "missing.txt")
		stdout, stderr := purgeList(base.ExitNotFound, list+"genomes/p71", "--dry-run")
		require.Equal(t, 3, strings.Count(stdout, "would purge"))
		require.Contains(t, stderr, "line 7: genomes/p71")

		cluster.Kill("g03s07")
		stdout, _ = purgeList(base.ExitRefused, "genomes/p71\n"+list[3:], "--timeout=5s")
		require.Equal(t, 3, strings.Count(stdout, "NOT confirmed"))
		cluster.Launch("g03s07")
		clitest.RunSuccessfully(t, "rm", "--purge", "genomes/p17")
		stdout, _ = purgeList(base.ExitSuccess, list, "--json")
		var records []purgeDocument
		require.NoError(t, json.Unmarshal([]byte(stdout), &records))
		require.True(t, len(records) == 3 && records[0].Key == "p17" && records[1].IsConfirmed && records[2].IsConfirmed, stdout)
		require.Equal(t, expected, clitest.RunSuccessfully(t, "ls", "genomes"))

		stdout, _ = purgeList(base.ExitNotFound, list)
		require.Equal(t, 3, strings.Count(stdout, "already purged at"))
	})
}
