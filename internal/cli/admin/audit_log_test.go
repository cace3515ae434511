package admin

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestAuditLogTellsAccessesApart(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		reader := cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:read"})
		lab := "--config=" + reader.ConfigPath
		listRecords := func(action string) (lines []string) {
			time.Sleep(2 * time.Second)
			var records []auditDocument
			output := clitest.RunSuccessfully(t, "admin", "audit-log", "--json", "--lab=lab", "--action", action)
			require.NoError(t, json.Unmarshal([]byte(output), &records))
			for _, record := range records {
				lines = append(lines, record.Bucket+"/"+record.Key+" "+record.Detail)
			}
			return lines
		}
		clitest.PutText(t, "data", "genomes/a")
		clitest.RunSuccessfully(t, lab, "stat", "genomes/a")
		clitest.RunSuccessfully(t, lab, "ls", "genomes/a")
		require.Equal(t, []string{"genomes/a "}, listRecords("list"))
		require.NotEmpty(t, listRecords("stat"))
		require.Empty(t, listRecords("read"))
		clitest.RunSuccessfully(t, lab, "get", "genomes/a", "-")
		require.NotEmpty(t, listRecords("read"))

		longPrefix := strings.Repeat("x", 1024)
		for _, command := range []string{"put - genomes/b", "rm genomes/a", "get other/a -", "ls other/" + longPrefix, "admin quota lab none"} {
			clitest.RunWithInput(t, base.ExitPermission, "", append(strings.Fields(command), lab)...)
		}
		expected := []string{"genomes/b write", "genomes/a delete", "other/a read", "other/" + longPrefix + " list", "/ administer"}
		require.ElementsMatch(t, expected, listRecords("denied"))

		client := clienttest.OpenOnLab(t, reader, coset.Options{})
		for range 500 {
			_, err := client.List(t.Context(), "other", coset.ListOptions{})
			require.ErrorIs(t, err, coset.ErrPermission)
		}
		denials := listRecords("denied")
		require.LessOrEqual(t, len(denials), 20*len(cluster.GetConfig().InitialVoters))
		require.Contains(t, denials, "other/ list limit_reached")
	})
}
