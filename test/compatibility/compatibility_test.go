// Package compatibility checks that the data of earlier releases opens, and the rolling upgrade from the previous one.
//
// Each RELEASE.zip in testdata is a stopped local cluster, with a CA that serves no other purpose, and RELEASE.backup is a backup
// of its catalog. A fixture never changes. Each release adds one: go test ./test/compatibility -run TestCreateFixture -create testdata/RELEASE.zip
package compatibility

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

var createPath = flag.String("create", "", "write a new fixture to this path")

const (
	bucket       = devcluster.Bucket
	multipartKey = "multipart"
	// pagedKey has more than one page of parts. Only the fixtures of share format 2 have it.
	pagedKey    = "many parts"
	degradedKey = "written without zone 1"
	deletedKey  = "deleted"
	// unsignedFixture has store format 2 and share format 1.
	unsignedFixture = "0.1.0"
	// unendedFixture is that of 0.3.0 after 0.4.0 has run on it. It also has what checkDestroyedVersion reads.
	unendedFixture = "0.4.0-unended"
	// format4Fixture is the newest one that needs the migration.
	format4Fixture            = "0.4.0"
	previousFixture           = "0.5.0"
	maxConcurrentClusterCount = 3
	partSize                  = 3000
)

var (
	// fixturesWithoutHistory lack what createHistory stores.
	fixturesWithoutHistory = []string{unsignedFixture, "0.2.0-early", "0.2.0"}
	restoredVoters         = strings.Fields("g00s03 g00s04 g01s03 g01s04 g02s03 g02s04 g03s03 g03s04 g04s03 g04s04")

	metadata = coset.Metadata{"sample": "NA12878"}
	contents = map[string]bench.Content{
		"empty": {Seed: 1}, "one byte": {Seed: 2, Size: 1}, "runs/é.bam": {Seed: 3, Size: 50_000},
		multipartKey: {Seed: 4, Size: 2 * partSize}, degradedKey: {Seed: 5, Size: 4000},
		pagedKey: {Seed: 6, Size: catalog.PartsPerPage + 1},
	}
)

func openClient(t *testing.T, cluster *devcluster.Cluster) *coset.Client {
	client, err := coset.Open(t.Context(), cluster.GetClientConfigPath(), coset.Options{Timeout: 2 * time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func TestFixturesOpen(t *testing.T) {
	if testing.Short() {
		t.Skip("the servers are separate processes, which the race detector does not cover")
	}
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	slots := make(chan struct{}, maxConcurrentClusterCount)
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".zip")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			slots <- struct{}{}
			t.Cleanup(func() { <-slots })
			checkFixture(t, name)
		})
	}
}

func checkFixture(t *testing.T, name string) {
	cluster := prepareFixture(t, name)
	current := release{t, cluster.GetExecutable(), cluster.GetDirectory()}
	if name != previousFixture {
		before := hashFiles(t, cluster.GetDataDirectory(topology.ServerID{Group: 3, Slot: 14}))
		current.requireFailure("server --config DIR/servers/g03s14/server.toml", "coset migrate")
		require.Equal(t, before, hashFiles(t, cluster.GetDataDirectory(topology.ServerID{Group: 3, Slot: 14})))
	}
	migrateWithCrashes(current)
	require.NoError(t, cluster.Start(t.Context()))
	client, hasPages := openClient(t, cluster), name != unsignedFixture
	checkContents(t, client, hasPages)
	current.requireFailure("dev migrate --dir DIR", "is another server using it")
	require.False(t, hasUpgradeNote(current))
	require.NotContains(t, current.requireSuccess("status"), "blocked")
	if !slices.Contains(fixturesWithoutHistory, name) {
		checkHistory(current, name != previousFixture)
	}
	if name == unendedFixture {
		checkDestroyedVersion(current)
	}
	if name == format4Fixture {
		checkPrefixGrant(current)
	}
	// Repair must accept the old shares as helpers. The wiped servers start from their installed configuration, which is the old one.
	require.NoError(t, cluster.Kill(t.Context(), "g02"))
	require.NoError(t, cluster.Wipe("g02"))
	require.NoError(t, cluster.Start(t.Context()))
	devclustertest.RequireSuccess(t, cluster, "admin", "wait-healthy", "--timeout", "2m")
	requireCleanScrub(t, cluster)
	if _, err := os.Stat("testdata/" + name + ".backup"); err == nil {
		restoreBackup(current, cluster, name)
		client = openClient(t, cluster)
	}
	require.NoError(t, cluster.Kill(t.Context(), "g00"))
	checkContents(t, client, hasPages)

	// A server erases shares only for a catalog that it accepts as its own. In the two oldest fixtures, deletedKey has begun a retention
	// of an hour that names no key, so every purge in its bucket waits for it.
	if name != unsignedFixture && name != "0.2.0-early" {
		require.NoError(t, cluster.Start(t.Context()))
		current.requireSuccess("rm --purge --timeout 2m " + bucket + "/" + multipartKey)
	}
}

// checkPrefixGrant shares segments that were stored without name statements.
func checkPrefixGrant(current release) {
	path := bucket + "/" + multipartKey
	current.requireSuccess("cluster enrol --dir DIR visitor --grants home:read", "grant create "+path+" --to visitor --actions read --expires 1h")
	received := current.requireSuccess("get --config DIR/clients/visitor/client.toml " + path + " -")
	require.NoError(current, contents[multipartKey].CheckReader(strings.NewReader(received), 0))
}

// migrateWithCrashes kills the migration after increasing delays, until one run finishes.
func migrateWithCrashes(current release) {
	for delay := 20 * time.Millisecond; ; delay += delay / 2 {
		ctx, cancel := context.WithTimeout(current.Context(), delay)
		output, err := exec.CommandContext(ctx, current.executable, "dev", "migrate", "--dir", current.directory).CombinedOutput()
		isKilled := ctx.Err() != nil
		if cancel(); !isKilled {
			require.NoError(current, err, "%s", output)
			return
		}
	}
}

// restoreBackup replaces the catalog of the migrated cluster by the stored backup of the fixture.
func restoreBackup(current release, cluster *devcluster.Cluster, name string) {
	var status struct {
		Voters []string `json:"catalog_voters"`
	}
	require.NoError(current, json.Unmarshal([]byte(current.requireSuccess("status --json")), &status))
	path := "testdata/" + name + ".backup"
	if name != previousFixture {
		current.requireFailure("admin restore-catalog "+path+" DIR/restore", "coset migrate")
		current.requireSuccess("migrate backup " + path + " DIR/backup")
		path = "DIR/backup"
	}
	require.NoError(current, cluster.Kill(current.Context(), status.Voters...))
	current.requireSuccess("admin restore-catalog --confirm --voters " + strings.Join(restoredVoters, ",") + " " + path + " DIR/restore")
	require.NoError(current, cluster.Kill(current.Context(), restoredVoters...))
	restoreFile, err := os.ReadFile(filepath.Join(current.directory, "restore"))
	require.NoError(current, err)
	for _, server := range slices.Concat(status.Voters, restoredVoters) {
		require.NoError(current, os.RemoveAll(filepath.Join(current.directory, "servers", server, "data", consensus.DatabaseDirectoryName)))
	}
	for _, server := range restoredVoters {
		require.NoError(current, os.WriteFile(filepath.Join(current.directory, "servers", server, "data", consensus.RestoreFileName), restoreFile, 0o600))
	}
	current.requireSuccess("dev start --dir DIR", "admin accept-lost-commits --confirm --timeout 2m", "admin wait-healthy --timeout 2m")
}

// requireCleanScrub requires a complete pass that leaves no finding and no unverified share.
func requireCleanScrub(t *testing.T, cluster *devcluster.Cluster) {
	current, startedAt := release{t, cluster.GetExecutable(), cluster.GetDirectory()}, time.Now().Truncate(time.Second)
	var report struct{ Scrub health.ScrubReport }
	require.True(t, clustertest.PollUntil(2*time.Minute, func() bool {
		// A coordinator that has just changed refuses the request, and a degraded status has an exit code.
		_, _, _ = current.runCommand(nil, "admin scrub")
		time.Sleep(time.Second)
		output, _, _ := current.runCommand(nil, "status --json")
		return json.Unmarshal([]byte(output), &report) == nil && !report.Scrub.CheckedAt.Before(startedAt) && report.Scrub.UnverifiedShareCount == 0
	}), "no complete pass")
	require.Zero(t, report.Scrub.InconsistentSegmentCount)
}

func extractFixture(t *testing.T, name string) (directory string) {
	archive, err := zip.OpenReader("testdata/" + name + ".zip")
	require.NoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory
}

// prepareFixture gives the stored servers free ports and current certificates, and leaves their data as it is.
func prepareFixture(t *testing.T, name string) *devcluster.Cluster {
	directory := extractFixture(t, name)
	cluster, err := devcluster.Open(directory, devclustertest.BuildExecutable(t))
	require.NoError(t, err)

	issuer, err := provision.OpenIssuer(cluster.GetAuthorityDirectory(), provision.Options{})
	require.NoError(t, err)
	defer issuer.Close()
	servers := issuer.GetConfig().ListServers()
	basePort := devclustertest.ReservePorts(t, len(servers))
	// An address may not be in use by another server, so the stored ones are cleared first.
	for index, server := range servers {
		issuer.GetConfig().FindGroup(server.Group).Addresses[server.Slot] = fmt.Sprintf("unused:%d", index)
	}
	for index, server := range servers {
		require.NoError(t, issuer.ReplaceServer(provision.ServerEntry{ID: server, Address: fmt.Sprintf("127.0.0.1:%d", basePort+index)}))
	}
	administrator, err := issuer.FindRecord(provision.AdministratorName)
	require.NoError(t, err)
	require.NoError(t, issuer.RenewCertificate(administrator))
	require.NoError(t, issuer.Commit(directory))
	t.Cleanup(func() { require.NoError(t, cluster.Kill(context.Background(), devcluster.AllServers)) })
	return cluster
}

func checkContents(t *testing.T, client *coset.Client, hasPages bool) {
	keyCount := 0
	for info, err := range client.ListAll(t.Context(), bucket, "") {
		require.NoError(t, err)
		require.Contains(t, contents, info.Key)
		object, err := client.PinVersion(t.Context(), bucket, info.Key, coset.PinOptions{})
		require.NoError(t, err)
		actualMetadata, err := object.ReadMetadata(t.Context())
		require.NoError(t, err)
		require.Equal(t, metadata, actualMetadata)
		require.NoError(t, contents[info.Key].CheckReader(io.NewSectionReader(object, 0, info.Size), 0))
		require.NoError(t, object.Close())
		keyCount++
	}
	if !hasPages {
		keyCount++
	}
	require.Len(t, contents, keyCount)
}

func putParts(t *testing.T, client *coset.Client, key string, partSize int64) {
	upload, err := client.CreateUpload(t.Context(), bucket, key, metadata)
	require.NoError(t, err)
	parts := make([]coset.PartInfo, contents[key].Size/partSize)
	for index := range parts {
		data := io.NewSectionReader(contents[key], int64(index)*partSize, partSize)
		parts[index], err = client.PutPart(t.Context(), upload, index+1, data, coset.PartOptions{})
		require.NoError(t, err)
	}
	_, err = client.CompleteUpload(t.Context(), upload, parts, coset.CompleteOptions{Metadata: metadata})
	require.NoError(t, err)
}

func TestCreateFixture(t *testing.T) {
	if *createPath == "" {
		t.Skip("pass -create to write a fixture")
	}
	cluster := devclustertest.StartCluster(t, devcluster.Options{Timing: topology.Timing{Retention: time.Hour}})
	client, ctx := openClient(t, cluster), t.Context()
	putFile := func(key string, content bench.Content) {
		_, err := client.Put(ctx, bucket, key, content.NewReader(), coset.PutOptions{Metadata: metadata})
		require.NoError(t, err)
	}
	createHistory(release{t, cluster.GetExecutable(), cluster.GetDirectory()})
	putFile(deletedKey, bench.Content{Seed: 9, Size: 100})
	require.NoError(t, client.Delete(ctx, bucket, deletedKey))
	for key, content := range contents {
		putFile(key, content)
	}
	putParts(t, client, multipartKey, partSize)
	putParts(t, client, pagedKey, 1)
	require.NoError(t, cluster.Stop(ctx, "z1"))
	putFile(degradedKey, contents[degradedKey])
	checkContents(t, client, true)
	devclustertest.RequireSuccess(t, cluster, "admin", "backup-catalog", strings.TrimSuffix(*createPath, ".zip")+".backup")
	require.NoError(t, cluster.Stop(ctx))

	logs, err := filepath.Glob(filepath.Join(cluster.GetDirectory(), "servers", "*", "*.log"))
	require.NoError(t, err)
	for _, path := range logs {
		require.NoError(t, os.Remove(path))
	}
	file, err := os.Create(*createPath)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(cluster.GetDirectory())), archive.Close(), file.Close()))
}
