// Package compatibility checks that clusters stored by earlier releases still open.
//
// Each file in testdata is a stopped local cluster, with a CA that serves no other purpose. A fixture never changes.
// A release that changes a format adds one: go test ./test/compatibility -run TestCreateFixture -create testdata/NAME.zip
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
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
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
	unsignedFixture = "format-2.zip"
	partSize        = 3000
)

var (
	// fixturesWithoutLineage also lack what createHistory stores.
	fixturesWithoutLineage = []string{unsignedFixture, "format-3.zip", "second-release.zip"}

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
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			cluster := startFixture(t, path)
			client, hasPages := openClient(t, cluster), filepath.Base(path) != unsignedFixture
			checkContents(t, client, hasPages)
			current := release{t, cluster.GetExecutable(), cluster.GetDirectory()}
			hasHistory := !slices.Contains(fixturesWithoutLineage, filepath.Base(path))
			if hasHistory {
				checkHistory(current)
			}
			endUpgrade(current)
			if hasHistory {
				checkHistory(current)
			}
			// Repair must accept the old shares as helpers.
			require.NoError(t, cluster.Kill(t.Context(), "g02"))
			require.NoError(t, cluster.Wipe("g02"))
			require.NoError(t, cluster.Start(t.Context()))
			devclustertest.RequireSuccess(t, cluster, "admin", "wait-healthy", "--timeout", "2m")
			requireCleanScrub(t, cluster)
			require.NoError(t, cluster.Kill(t.Context(), "g00"))
			checkContents(t, client, hasPages)
		})
	}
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

// startFixture gives the stored servers free ports and current certificates, and leaves their data as it is.
func startFixture(t *testing.T, path string) *devcluster.Cluster {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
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
	release{t, cluster.GetExecutable(), directory}.convertStores()
	require.NoError(t, cluster.Start(t.Context()))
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
