package cli

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
)

func TestMissingGrantExitsWithCode5AtOnce(t *testing.T) {
	const (
		reads = "get B/a/key out; get -r B out; sync B ./out; ls B; ls --versions B; ls --reduced B; stat B/a/key; check-md5 list.md5 B; " +
			"undelete -r B; rewrite -r B; rm -r B/a; rm -r --purge --dry-run B/a"
		writes       = "put in/file B/new; put -r in B/new; sync ./in B/new; rm B/a/key; rm -r B/a; rewrite B/a/key; rm --purge --dry-run B/a/key"
		destructions = "rm --purge B/a/key; rm -r --purge B/a; rm --purge --dry-run B/a/key; rm -r --purge --dry-run B; rm -r --purge --dry-run B/absent; " +
			"rm --purge --keys-from B.keys; rm --purge --dry-run --keys-from B.keys; rewrite B/a/key; bucket delete B; bucket versioning B on"
		operations = "status; bucket create other; admin audit-log; admin confirm-audit-export 1; admin backup-catalog backup; admin certificates; " +
			"admin can-stop g00; admin maintenance begin g00; admin maintenance end g00; admin drain g00; admin rebalance; admin repair pause; " +
			"admin repair limit 1000000; admin list-unreadable; admin quota lab0 none; admin restart --command true g00s00; admin scrub; admin wait-healthy"
		administration = "admin check B/a/key; admin fetch-lineage lineage; admin accept-lost-commits --confirm; admin release-lost-shares --confirm; " +
			"admin recover-catalog"
	)
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Chdir(t.TempDir())
		clitest.WriteFile(t, "in/file", "ACGT", time.Unix(1, 0))
		clitest.WriteFile(t, "list.md5", strings.Repeat("0", 32)+"  a/key\n", time.Unix(1, 0))
		clitest.RunSuccessfully(t, "bucket", "create", "--write-once", "once")
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
		buckets := []string{"once", "genomes"}
		for _, bucket := range buckets {
			clitest.PutText(t, "ACGT", bucket+"/a/key")
			clitest.WriteFile(t, bucket+".keys", bucket+"/a/key\n", time.Unix(1, 0))
		}
		for _, c := range []struct{ grants, commandLines string }{
			{"*:write", reads}, {"*:read", writes}, {"*:read+write", destructions + ";" + administration},
			{"unrelated:admin", operations}, {"operate", reads + ";" + writes + ";" + administration},
		} {
			lab := cluster.NewLab(clustertest.LabOptions{Grants: c.grants})
			for _, bucket := range buckets {
				for commandLine := range strings.SplitSeq(strings.ReplaceAll(c.commandLines, "B", bucket), ";") {
					var output bytes.Buffer
					startTime, arguments := time.Now(), append(strings.Fields(commandLine), "--config", lab.ConfigPath)
					exitCode := RunCommand(base.WithDialContext(t.Context(), lab.DialContext), arguments, nil, &output, &output)
					assert.Equal(t, base.ExitPermission, exitCode, "%s with %s: %s", commandLine, c.grants, &output)
					assert.Less(t, time.Since(startTime), 2*time.Second, "%s with %s", commandLine, c.grants)
				}
			}
		}
	})
}
