package catalog_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRestoreIsAGapAndReportsLostTags(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: 5 * time.Second}, func(t *testing.T, f *fixture) {
		find := []string{"find", bucket, "--tag", "patient=17", "--index", t.TempDir(), "--timeout", "3s"}
		f.runCommand(0, "put", "-", bucket+"/unchanged", "--tag", "patient=17")
		f.runCommand(0, "put", "-", bucket+"/untagged", "--tag", "patient=18")
		version, err := f.Session.Catalog.Lookup(f.Context(), bucket, "untagged")
		require.NoError(t, err)
		file := f.writeBackup()
		// This changes no share, so only its delete mark can block the bucket.
		f.runCommand(0, "tag", "replace", bucket+"/untagged")
		// Release 0.5.0 erased replaced tags.
		for _, server := range f.GetConfig().ListServers() {
			require.NoError(t, f.GetServer(server).Store.Erase(store.Erasure{Dead: []segment.ID{version.Tags.Descriptor.ComputeID()}}))
		}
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

func TestRestoreKeepsTheTagsOfTheBackup(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: 5 * time.Second}, func(t *testing.T, f *fixture) {
		keys := []string{"retagged", "moved"}
		for _, key := range keys {
			f.runCommand(0, "put", "-", bucket+"/"+key, "--tag", "patient=17")
		}
		file := f.writeBackup()
		f.runCommand(0, "tag", "set", bucket+"/retagged", "consent=GRU")
		f.runCommand(0, "tag", "set", bucket+"/retagged", "consent=HMB")
		f.runCommand(0, "mv", bucket+"/moved", bucket+"/renamed")
		time.Sleep(15 * time.Second)
		f.restoreBackup(file)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		for _, key := range keys {
			tags, _, err := f.client.GetTags(t.Context(), bucket, key, coset.VersionID{})
			require.NoError(t, err)
			require.Equal(t, coset.Tags{"patient": "17"}, tags)
		}
	})
}
