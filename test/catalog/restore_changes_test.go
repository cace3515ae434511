package catalog_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRestoreIsAGapAndLosesOnlyTheTagsThatChanged(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: 5 * time.Second}, func(t *testing.T, f *fixture) {
		find := []string{"find", bucket, "--tag", "patient=17", "--index", t.TempDir(), "--timeout", "3s"}
		f.runCommand(0, "put", "-", bucket+"/unchanged", "--tag", "patient=17")
		f.runCommand(0, "put", "-", bucket+"/untagged", "--tag", "patient=18")
		file := f.writeBackup()
		// This changes no share until the retention ends, so only its delete mark can block the bucket.
		f.runCommand(0, "tag", "replace", bucket+"/untagged")
		require.Equal(t, bucket+"/unchanged\n", f.runCommand(0, find...))
		words := strings.Fields(f.runCommand(0, "watch", "--no-follow", bucket))
		watch := []string{"watch", "--no-follow", bucket, "--after", words[len(words)-1], "--timeout", "3s"}
		time.Sleep(15 * time.Second)
		f.restoreBackup(file)

		require.Contains(t, f.runCommand(4, watch...), "accept-lost-commits")
		require.Contains(t, f.runCommand(4, "admin", "list-unreadable"), "only the tags of version  "+bucket+"/untagged")
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		// The restored log reaches the cursor's sequence again, with another change.
		f.runCommand(0, "put", "-", bucket+"/new", "--tag", "patient=17")
		require.Contains(t, f.runCommand(1, watch...), "gap")
		output := f.runCommand(4, find...)
		require.Contains(t, output, bucket+"/new\n"+bucket+"/unchanged\n")
		require.Contains(t, output, "incomplete")

		f.runCommand(0, "get", bucket+"/untagged", "-")
		f.runCommand(0, "tag", "replace", bucket+"/untagged", "patient=17")
		require.Equal(t, 3, strings.Count(f.runCommand(0, find...), "\n"))
	})
}

func TestKnownBugRestoreLosesChangedTags(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: 5 * time.Second}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "put", "-", bucket+"/retagged", "--tag", "patient=17")
		file := f.writeBackup()
		f.runCommand(0, "tag", "set", bucket+"/retagged", "consent=GRU")
		time.Sleep(15 * time.Second)
		f.restoreBackup(file)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		f.runCommand(0, "get", bucket+"/retagged", "-")

		client := clienttest.Open(t, f.Cluster, coset.Options{Timeout: 3 * time.Second})
		tags, _, err := client.GetTags(t.Context(), bucket, "retagged", coset.VersionID{})
		knownbug.ExpectFailure(t, func(t assert.TestingT) {
			assert.Equal(t, "17", tags["patient"], "the tag from before and after the backup is lost: %v", err)
		})
	})
}
