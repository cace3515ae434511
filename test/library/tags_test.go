package library

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

func putTagged(t *testing.T, client *coset.Client, key string, tags coset.Tags) coset.ObjectInfo {
	t.Helper()
	info, err := client.Put(t.Context(), bucket, key, strings.NewReader("ACGT"), coset.PutOptions{Tags: tags})
	require.NoError(t, err)
	return info
}

func requireTags(t *testing.T, client *coset.Client, bucket, key string, id coset.VersionID, expected coset.Tags) {
	t.Helper()
	tags, _, err := client.GetTags(t.Context(), bucket, key, id)
	require.NoError(t, err)
	require.Equal(t, expected, tags, key)
}

func waitForShareCount(cluster *clustertest.Cluster, expectedCount int) {
	cluster.WaitUntil(2*time.Minute, fmt.Sprint("a server has ", expectedCount, " shares"), func() bool {
		time.Sleep(time.Second)
		return int(cluster.GetServer(topology.ServerID{}).Store.GetUsage().ShareCount) == expectedCount
	})
}

func TestResumedUploadKeepsItsTagsOrFails(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		ctx, metadata, tags := t.Context(), coset.Metadata{"run": "1"}, coset.Tags{"patient": "17"}
		reader := openClient(t, cluster, coset.Options{})
		for _, grants := range []string{"genomes:read+write", "genomes:write"} {
			lab := cluster.NewLab(clustertest.LabOptions{Grants: grants})
			creator, completer := clienttest.OpenOnLab(t, lab, coset.Options{}), clienttest.OpenOnLab(t, lab, coset.Options{})
			upload, err := creator.CreateTaggedUpload(ctx, bucket, grants, metadata, tags)
			require.NoError(t, err)
			part, err := creator.PutPart(ctx, upload, 1, bytes.NewReader([]byte("ACGT")), coset.PartOptions{})
			require.NoError(t, err)
			completer.ResumeUpload(upload, metadata)
			_, err = completer.CompleteUpload(ctx, upload, []coset.PartInfo{part}, coset.CompleteOptions{})
			if !completer.CanRead(bucket) {
				require.ErrorIs(t, err, coset.ErrPermission)
				require.NoError(t, completer.ResumeTaggedUpload(upload, metadata, tags))
				_, err = completer.CompleteUpload(ctx, upload, []coset.PartInfo{part}, coset.CompleteOptions{})
			}
			require.NoError(t, err)
			requireTags(t, reader, bucket, grants, coset.VersionID{}, tags)
		}
	})
}

func TestTagsFollowTheirVersionAndGoWithIt(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{Timing: topology.Timing{Retention: 10 * time.Second}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		ctx, client, tags := t.Context(), openClient(t, cluster, coset.Options{MemoryLimit: 4 << 20}), coset.Tags{"patient": "Müller 17", "empty": ""}
		old := putData(t, client, "old", nil)
		info, err := client.PutTags(ctx, bucket, "old", coset.VersionID{}, tags)
		require.NoError(t, err)
		require.Equal(t, old.Version, info.Version)

		putTagged(t, client, "plain", tags)
		_, err = client.Put(ctx, bucket, "stream", newStream(generateData(1_500_000, 1)), coset.PutOptions{Tags: tags})
		require.NoError(t, err)
		upload, err := client.CreateTaggedUpload(ctx, bucket, "parts", coset.Metadata{"run": "1"}, tags)
		require.NoError(t, err)
		reader := openClient(t, cluster, coset.Options{})
		part, err := reader.PutPart(ctx, upload, 1, bytes.NewReader([]byte("ACGT")), coset.PartOptions{})
		require.NoError(t, err)
		_, err = reader.CompleteUpload(ctx, upload, []coset.PartInfo{part}, coset.CompleteOptions{})
		require.NoError(t, err)
		require.Contains(t, describeContents(t, reader, "parts"), coset.Metadata{"run": "1"})

		require.NoError(t, client.CreateBucket(ctx, "other", coset.BucketOptions{}))
		for _, key := range []string{"old", "plain", "stream", "parts"} {
			_, _, err := client.Rewrite(ctx, bucket, key, coset.RewriteOptions{})
			require.NoError(t, err)
			require.NoError(t, copyKey(t, client, key, bucket, key+"-untagged", coset.CopyOptions{Tags: coset.Tags{}, ShareOnly: true}))
			require.NoError(t, copyKey(t, client, key, bucket, key+"-moved", coset.CopyOptions{Move: true, ShareOnly: true}))
			requireTags(t, reader, bucket, key+"-untagged", coset.VersionID{}, nil)
			requireTags(t, reader, bucket, key+"-moved", coset.VersionID{}, tags)
			require.NoError(t, copyKey(t, client, key+"-moved", "other", key, coset.CopyOptions{Move: true}))
			requireTags(t, reader, "other", key, coset.VersionID{}, tags)
			require.NoError(t, client.Delete(ctx, bucket, key+"-untagged"))
			require.NoError(t, client.Delete(ctx, "other", key))
		}

		// A refused commit and replaced tags leave no share behind.
		putTagged(t, client, "last", tags)
		_, err = client.Put(ctx, bucket, "last", strings.NewReader(""), coset.PutOptions{Tags: tags, Conditions: coset.Conditions{IfNoneMatch: true}})
		require.ErrorIs(t, err, coset.ErrPrecondition)
		_, err = client.PutTags(ctx, bucket, "last", coset.VersionID{}, coset.Tags{"consent": "none"})
		require.NoError(t, err)
		waitForShareCount(cluster, 2)
		putTagged(t, client, "last", nil)
		requireTags(t, reader, bucket, "last", coset.VersionID{}, nil)
		waitForShareCount(cluster, 1)
	})
}

func TestPurgeErasesPresentAndFormerTagsOfEveryVersion(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		ctx, client := t.Context(), openClient(t, cluster, coset.Options{})
		require.NoError(t, client.ConfigureBucket(ctx, bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		first := putTagged(t, client, "key", coset.Tags{"number": "1"})
		putTagged(t, client, "key", coset.Tags{"number": "2"})
		_, err := client.UpdateTags(ctx, bucket, "key", first.Version, func(tags coset.Tags) { tags["state"] = "kept" })
		require.NoError(t, err)
		requireTags(t, client, bucket, "key", coset.VersionID{}, coset.Tags{"number": "2"})
		_, err = client.Undelete(ctx, bucket, "key", first.Version, coset.Conditions{})
		require.NoError(t, err)
		requireTags(t, client, bucket, "key", coset.VersionID{}, coset.Tags{"number": "1", "state": "kept"})

		waitForShareCount(cluster, 5)
		_, err = client.Purge(ctx, bucket, "key", coset.PurgeOptions{})
		require.NoError(t, err)
		for _, id := range cluster.GetConfig().ListServers() {
			require.Zero(t, cluster.GetServer(id).Store.GetUsage().ShareCount, id)
		}
	})
}

func TestNoChangeOfTagsIsLost(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		ctx, client, expected := t.Context(), openClient(t, cluster, coset.Options{}), coset.Tags{}
		info := putTagged(t, client, "key", nil)
		opened, err := client.OpenObject(ctx, bucket, "key")
		require.NoError(t, err)
		defer opened.Close()
		var updates errgroup.Group
		for index := range 4 {
			expected[fmt.Sprint(index)] = "set"
			updates.Go(func() error {
				_, err := client.UpdateTags(ctx, bucket, "key", coset.VersionID{}, func(tags coset.Tags) { tags[fmt.Sprint(index)] = "set" })
				return err
			})
		}
		require.NoError(t, updates.Wait())

		_, err = client.Copy(ctx, opened, bucket, "moved", coset.CopyOptions{Move: true})
		require.ErrorIs(t, err, coset.ErrPrecondition)
		results, err := client.DeleteObjects(ctx, bucket, []coset.Deletion{{Key: "key", IfTags: &info.TagsID}})
		require.NoError(t, err)
		require.ErrorIs(t, results[0], coset.ErrPrecondition)
		requireTags(t, client, bucket, "key", coset.VersionID{}, expected)
	})
}

func TestTaggedWritesDoNotWaitForEachOthersMemory(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{MemoryLimit: 1})
		var writes errgroup.Group
		for index := range 8 {
			writes.Go(func() error {
				_, err := client.Put(t.Context(), bucket, fmt.Sprint(index), newStream(generateData(50_000, 1)), coset.PutOptions{Tags: coset.Tags{"a": "b"}})
				return err
			})
		}
		require.NoError(t, writes.Wait())
	})
}

func TestTagsAuthenticateOnlyForTheirOwnVersion(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		var records []catalog.Version
		for _, key := range []string{"other", "key", "key"} {
			putTagged(t, client, key, coset.Tags{"owner": key})
			record, err := cluster.Session.Catalog.Lookup(t.Context(), bucket, key)
			require.NoError(t, err)
			records = append(records, *record)
		}
		engine := transfer.NewEngine(transfer.Options{Transport: cluster.Session.Transport, Timeout: 10 * time.Second, MemoryLimit: 16 << 20})
		downloader, current := download.NewDownloader(engine, cluster.Session, 0), records[2]
		tags, err := downloader.ReadTags(t.Context(), bucket, "key", &current)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"owner": "key"}, tags)

		for name, segment := range map[string]*catalog.SegmentRecord{"another key": records[0].Tags, "another version": records[1].Tags, "the head": &current.Head} {
			forged := current
			forged.Tags, forged.TagsID = segment, catalog.GetTag(segment.Descriptor.ComputeID())
			_, err := downloader.ReadTags(t.Context(), bucket, "key", &forged)
			require.ErrorIs(t, err, coset.ErrCorrupt, name)
		}
		_, err = downloader.ReadTags(t.Context(), bucket, "key", &records[0])
		require.ErrorIs(t, err, coset.ErrCorrupt, "the whole record of another key")
	})
}
