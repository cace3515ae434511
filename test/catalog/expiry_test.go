package catalog_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

// listKeys returns the last word of each line of ls.
func (f *fixture) listKeys(arguments ...string) (keys []string) {
	for line := range strings.Lines(f.runCommand(0, append([]string{"ls"}, arguments...)...)) {
		keys = append(keys, strings.TrimSpace(line[strings.LastIndex(line, " "):]))
	}
	return keys
}

func TestLifecycleRulesExpireKeysAcrossElectionsAndWaitAfterARestore(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "bucket", "create", "locked")
		f.runCommand(0, "bucket", "versioning", "locked", "on")
		for _, path := range []string{"locked/held", bucket + "/tmp/old", bucket + "/tmp/overwritten", bucket + "/tmp2/other"} {
			f.runCommand(0, "put", "-", path)
		}
		f.runCommand(0, "legal-hold", "on", "locked/held")
		f.runCommand(2, "bucket", "lifecycle", "locked", "--expire-after", "20s")
		f.runCommand(0, "bucket", "lifecycle", "locked", "--expire-after", "20s", "--force")
		require.Equal(t, "expire after 20s: "+bucket+"/tmp/\n", f.runCommand(0, "bucket", "lifecycle", bucket+"/tmp", "--expire-after", "20s"))
		time.Sleep(12 * time.Second)
		f.runCommand(0, "put", "-", bucket+"/tmp/overwritten")
		leader := f.WaitForLeader().String()
		f.Kill(leader)
		require.Len(t, f.listKeys(bucket), 3)
		time.Sleep(15 * time.Second)
		require.Equal(t, []string{"tmp/overwritten", "tmp2/other"}, f.listKeys(bucket))
		require.Contains(t, f.runCommand(0, "admin", "audit-log", "--action", "expire"), "tmp/old")
		require.Empty(t, f.listKeys("locked"))
		f.runCommand(0, "undelete", "locked/held")
		f.runCommand(0, "get", "locked/held", "-")
		f.Start(leader)

		// The backup has the rule, which is removed afterwards.
		f.runCommand(0, "put", "-", bucket+"/tmp/restored")
		file := f.writeBackup()
		f.runCommand(0, "bucket", "lifecycle", bucket+"/tmp", "--expire-after", "never")
		f.runCommand(3, "bucket", "lifecycle", bucket+"/tmp", "--expire-after", "never")
		time.Sleep(25 * time.Second)
		require.Contains(t, f.listKeys(bucket), "tmp/restored")
		f.restoreBackup(file)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		time.Sleep(5 * time.Second)
		require.Contains(t, f.listKeys(bucket), "tmp/restored")
		f.runCommand(0, "admin", "release-lost-shares", "--confirm")
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"tmp2/other"}, f.listKeys(bucket))
	})
}

func TestConcurrentLifecycleChangeIsNotLost(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "bucket", "lifecycle", bucket+"/removed", "--expire-after", "1h")
		added, attemptCount := coset.ExpiryRule{Prefix: "added/", Age: time.Hour}, 0
		_, err := clienttest.Open(t, f.Cluster, coset.Options{}).UpdateExpiryRules(t.Context(), bucket, func(rules []coset.ExpiryRule) ([]coset.ExpiryRule, error) {
			// The second conflict is with a request that expects no rule.
			if attemptCount++; attemptCount == 1 {
				f.runCommand(0, "bucket", "lifecycle", bucket+"/removed", "--expire-after", "never")
			} else if attemptCount == 2 {
				f.runCommand(0, "bucket", "lifecycle", bucket+"/other", "--expire-after", "2h")
			}
			return append(rules, added), nil
		})
		require.NoError(t, err)
		require.Equal(t, "expire after 2h: "+bucket+"/other/\nexpire after 1h: "+bucket+"/added/\n", f.runCommand(0, "bucket", "lifecycle", bucket))
	})
}
