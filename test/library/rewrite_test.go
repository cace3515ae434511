package library

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/topology"
)

func listReducedKeys(t *testing.T, client *coset.Client) (keys []string) {
	for object, err := range client.ListReduced(t.Context(), clustertest.Bucket, "") {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	return keys
}

func openLabClient(t *testing.T, cluster *clustertest.Cluster, name, grants string) *coset.Client {
	return clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Name: name, Grants: grants}), coset.Options{})
}

// describeObject returns everything about a version that a rewrite must keep.
func describeObject(t *testing.T, client *coset.Client, key string) string {
	object, err := client.OpenObject(t.Context(), clustertest.Bucket, key)
	require.NoError(t, err)
	defer object.Close()
	metadata, err := object.ReadMetadata(t.Context())
	require.NoError(t, err)
	description := fmt.Sprint(metadata, object.GetInfo().Size, object.GetInfo().ModifiedAt)
	for _, part := range object.ListParts() {
		metadata, err := client.ReadPartMetadata(t.Context(), part)
		require.NoError(t, err)
		description += fmt.Sprint(part.Number, part.Size, metadata)
	}
	return description
}

func TestRewriteRestoresFullDimensionAndErasesOldShares(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{Timing: topology.Timing{Retention: time.Minute}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		lab, admin := openLabClient(t, cluster, "sequencer", "genomes:read+write"), clienttest.Open(t, cluster, coset.Options{})
		data := clienttest.GenerateData("data", 600_000)
		full := clienttest.PutData(t, lab, "full", data)
		upload, err := lab.CreateUpload(t.Context(), clustertest.Bucket, "parts", coset.Metadata{"sample": "17"})
		require.NoError(t, err)
		putPart := func(number int, data []byte) coset.PartInfo {
			part, err := lab.PutPart(t.Context(), upload, number, bytes.NewReader(data),
				coset.PartOptions{Metadata: coset.Metadata{"n": fmt.Sprint(number)}})
			require.NoError(t, err)
			return part
		}
		parts := []coset.PartInfo{putPart(2, data[:400_000])}

		cluster.Kill("g02")
		parts = append(parts, putPart(5, data[400_000:]))
		_, err = lab.Put(t.Context(), clustertest.Bucket, "single", newStream(data),
			coset.PutOptions{Metadata: coset.Metadata{"sample": "18"}})
		require.NoError(t, err)
		for key, options := range map[string]coset.RewriteOptions{"full": {}, "single": {ReducedOnly: true}} {
			_, _, err = admin.Rewrite(t.Context(), clustertest.Bucket, key, options)
			require.ErrorIs(t, err, coset.ErrUnavailable, "%s while a zone is down", key)
		}
		cluster.Start("g02")
		cluster.WaitUntilHealthy()
		_, err = lab.CompleteUpload(t.Context(), upload, parts, coset.CompleteOptions{})
		require.NoError(t, err)

		require.Equal(t, []string{"parts", "single"}, listReducedKeys(t, lab))
		report := cluster.FetchReport()
		require.EqualValues(t, 2, report.ReducedDimensionSegmentCount)
		require.Contains(t, fmt.Sprint(health.Diagnose(report, cluster.Session.Credentials, time.Now())),
			"2 segments are stored below dimension 54")
		labReport, err := health.CheckLab(t.Context(), cluster.NewLab(clustertest.LabOptions{
			Grants: "genomes:read", Link: memnet.Link{BitsPerSecond: 10e6},
		}).OpenSession(), time.Minute)
		require.NoError(t, err)
		require.Equal(t, map[string]int{clustertest.Bucket: 2}, labReport.ReducedFileCounts)

		for _, key := range []string{"full", "parts", "single"} {
			expected := describeObject(t, lab, key)
			info, isRewritten, err := admin.Rewrite(t.Context(), clustertest.Bucket, key, coset.RewriteOptions{ReducedOnly: true})
			require.NoError(t, err)
			require.Equal(t, key != "full", isRewritten)
			require.Equal(t, key == "full", info.Version == full.Version)
			require.Equal(t, expected, describeObject(t, lab, key))
			clienttest.RequireData(t, lab, key, data)
		}
		require.Empty(t, listReducedKeys(t, lab))
		usage, err := cluster.Session.Catalog.ListUsage(t.Context())
		require.NoError(t, err)
		require.Contains(t, usage, catalog.Usage{Lab: "sequencer", ObjectCount: 3, ObjectBytes: 3 * int64(len(data))})
		cluster.WaitUntil(3*time.Minute, "only the 4 current segments have shares", func() bool {
			return cluster.GetServer(topology.ServerID{}).Store.GetUsage().ShareCount == 4
		})
		require.Zero(t, cluster.FetchReport().ReducedDimensionSegmentCount)
	})
}

func TestRewriteInWriteOnceBucketNeedsAdminGrant(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		const archive = "archive"
		lab, owner := openLabClient(t, cluster, "writer", "archive:read+write"), openLabClient(t, cluster, "owner", "archive:admin")
		require.NoError(t, owner.CreateBucket(t.Context(), archive, coset.BucketOptions{WriteOnce: true}))
		original, err := lab.Put(t.Context(), archive, "key", newStream([]byte("contents")), coset.PutOptions{})
		require.NoError(t, err)
		_, _, err = lab.Rewrite(t.Context(), archive, "key", coset.RewriteOptions{})
		require.ErrorIs(t, err, coset.ErrWriteOnce)
		rewritten, _, err := owner.Rewrite(t.Context(), archive, "key", coset.RewriteOptions{})
		require.NoError(t, err)
		require.NotEqual(t, original.Version, rewritten.Version)
		_, err = owner.Put(t.Context(), archive, "key", newStream(nil),
			coset.PutOptions{Conditions: coset.Conditions{IfMatch: rewritten.Version}})
		require.ErrorIs(t, err, coset.ErrWriteOnce)
	})
}

func TestRewriteLosesAgainstConcurrentWrite(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		writer, rewriter := clienttest.Open(t, cluster, coset.Options{}), clienttest.OpenOnLab(t, newLimitedLab(cluster, 10e6),
			coset.Options{})
		clienttest.PutData(t, writer, "key", clienttest.GenerateData("older", 3e6))
		result := make(chan error, 1)
		go func() {
			_, _, err := rewriter.Rewrite(t.Context(), clustertest.Bucket, "key", coset.RewriteOptions{})
			result <- err
		}()
		time.Sleep(2 * time.Second)
		clienttest.PutData(t, writer, "key", []byte("newer"))
		require.ErrorIs(t, <-result, coset.ErrPrecondition)
		clienttest.RequireData(t, writer, "key", []byte("newer"))
	})
}

// The map shows a dead zone only after some seconds, so the first attempt still has the full dimension.
func TestRewriteNeverLowersDimension(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		clienttest.PutData(t, client, "key", clienttest.GenerateData("data", 100_000))
		cluster.Kill("g02")
		_, _, err := client.Rewrite(t.Context(), clustertest.Bucket, "key", coset.RewriteOptions{})
		require.ErrorIs(t, err, coset.ErrUnavailable)
		require.Empty(t, listReducedKeys(t, client))
	})
}
