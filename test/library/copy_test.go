package library

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

const copiedSize = 2_000_000

func copyKey(t *testing.T, client *coset.Client, from, toBucket, to string, options coset.CopyOptions) error {
	source, err := client.OpenObject(t.Context(), bucket, from)
	require.NoError(t, err)
	defer source.Close()
	_, err = client.Copy(t.Context(), source, toBucket, to, options)
	return err
}

// putEachLayout stores data as a plain version, in stored parts as release 0.4.0 did, as a stream, and in appended parts.
func putEachLayout(t *testing.T, cluster *clustertest.Cluster, data []byte) (keys []string) {
	lab, metadata := cluster.NewLab(clustertest.LabOptions{}), coset.Metadata{"sample": "17"}
	client, session := clienttest.OpenOnLab(t, lab, coset.Options{MemoryLimit: 4 << 20}), lab.OpenSession()
	_, err := openClient(t, cluster, coset.Options{}).Put(t.Context(), bucket, "plain", bytes.NewReader(data), coset.PutOptions{Metadata: metadata})
	require.NoError(t, err)
	_, err = client.Put(t.Context(), bucket, "stream", newStream(data), coset.PutOptions{Metadata: metadata})
	require.NoError(t, err)
	for _, key := range []string{"stored-parts", "appended-parts"} {
		upload, err := client.CreateUpload(t.Context(), bucket, key, metadata)
		require.NoError(t, err)
		const partCount = catalog.MaxLookupSourceCount + 2
		for index := range partCount {
			part := data[index*len(data)/partCount : (index+1)*len(data)/partCount]
			partMetadata := coset.Metadata{"first": string('a' + part[0]%26)}
			if key == "stored-parts" {
				clienttest.PutStoredPart(t, session, upload, 2*index+1, part, partMetadata)
				continue
			}
			_, err = client.PutPart(t.Context(), upload, 2*index+1, bytes.NewReader(part), coset.PartOptions{Metadata: partMetadata})
			require.NoError(t, err)
		}
		_, err = client.CompleteUpload(t.Context(), upload, clienttest.ListParts(t, client, upload), coset.CompleteOptions{})
		require.NoError(t, err)
	}
	return []string{"plain", "stored-parts", "stream", "appended-parts"}
}

func describeContents(t *testing.T, client *coset.Client, key string) (description []any) {
	object, err := client.OpenObject(t.Context(), bucket, key)
	require.NoError(t, err)
	defer object.Close()
	metadata, err := object.ReadMetadata(t.Context())
	require.NoError(t, err)
	for _, part := range object.ListParts() {
		partMetadata, err := client.ReadPartMetadata(t.Context(), part)
		require.NoError(t, err)
		description = append(description, part.Number, part.Size, partMetadata)
	}
	return append(description, metadata)
}

func TestCopiesShareTheSegmentsOfEveryLayout(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{Timing: topology.Timing{Retention: 20 * time.Second}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		data := generateData(copiedSize, 1)
		keys := putEachLayout(t, cluster, data)
		lab := cluster.NewLab(clustertest.LabOptions{Grants: "genomes:read+write"})
		client, reader := clienttest.OpenOnLab(t, lab, coset.Options{}), openClient(t, cluster, coset.Options{})
		putData(t, client, "connect", nil)
		countBytes := func() int64 {
			time.Sleep(time.Second)
			sentCount, receivedCount := lab.CountBytes()
			return sentCount + receivedCount
		}
		descriptions := map[string][]any{}
		for _, key := range keys {
			descriptions[key] = describeContents(t, reader, key)
			startBytes := countBytes()
			require.NoError(t, copyKey(t, client, key, bucket, key+"-moved", coset.CopyOptions{Move: true}))
			byteCount := countBytes() - startBytes
			t.Logf("the move of %s takes %d bytes", key, byteCount)
			require.Less(t, byteCount, int64(300_000))
			_, err := reader.Stat(t.Context(), bucket, key)
			require.ErrorIs(t, err, coset.ErrNotFound)
			require.NoError(t, copyKey(t, client, key+"-moved", bucket, key+"-copy", coset.CopyOptions{ShareOnly: true}))
			require.NoError(t, client.Delete(t.Context(), bucket, key+"-moved"))
		}
		time.Sleep(time.Minute)
		cluster.Kill("g01")
		for _, key := range keys {
			requireObjectData(t, reader, key+"-copy", data)
			require.Equal(t, descriptions[key], describeContents(t, reader, key+"-copy"))
		}
		cluster.Start("g01")
		cluster.WaitUntilHealthy()
		require.NoError(t, client.Delete(t.Context(), bucket, "connect"))
		for _, key := range keys {
			report, err := filecheck.CheckFile(t.Context(), cluster.Session, bucket, key+"-copy", time.Minute)
			require.NoError(t, err)
			require.True(t, report.IsComplete)
			record, err := client.Purge(t.Context(), bucket, key, coset.PurgeOptions{})
			require.ErrorIs(t, err, coset.ErrPrecondition)
			require.Equal(t, map[string][]string{key: {key + "-copy"}}, record.Holders)
			record, err = openLabClient(t, cluster, "writer-of-"+key, "genomes:write").Purge(t.Context(), bucket, key, coset.PurgeOptions{})
			require.ErrorContains(t, err, "only the read grant")
			require.Equal(t, map[string][]string{key: {""}}, record.Holders)
			for _, purged := range []string{key + "-copy", key} {
				_, err = client.Purge(t.Context(), bucket, purged, coset.PurgeOptions{})
				require.NoError(t, err)
			}
		}
		cluster.WaitUntil(time.Minute, "no share is left", func() bool {
			time.Sleep(time.Second)
			return cluster.GetServer(topology.ServerID{}).Store.GetUsage().ShareCount == 0
		})
	})
}

func TestCopyEncodesAgainWhatItCannotShare(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, data := openClient(t, cluster, coset.Options{}), generateData(1000, 1)
		_, err := client.Put(t.Context(), bucket, "key", bytes.NewReader(data), coset.PutOptions{Metadata: coset.Metadata{"patient": "17"}})
		require.NoError(t, err)
		require.NoError(t, copyKey(t, client, "key", bucket, "more", coset.CopyOptions{Metadata: coset.Metadata{"patient": "17", "run": "1"}, ShareOnly: true}))
		for _, key := range []string{"key", "more"} {
			require.ErrorIs(t, copyKey(t, client, key, bucket, "less", coset.CopyOptions{Metadata: coset.Metadata{}, ShareOnly: true}), coset.ErrNotShareable)
		}
		require.NoError(t, copyKey(t, client, "more", bucket, "less", coset.CopyOptions{Metadata: coset.Metadata{}, Move: true}))
		requireObjectData(t, client, "less", data)
		require.Equal(t, []any{coset.Metadata(nil)}, describeContents(t, client, "less"))

		require.NoError(t, client.CreateBucket(t.Context(), "archive", coset.BucketOptions{WriteOnce: true}))
		require.NoError(t, copyKey(t, client, "key", "archive", "key", coset.CopyOptions{Move: true}))
		for _, key := range []string{"key", "more"} {
			_, err = client.Stat(t.Context(), bucket, key)
			require.ErrorIs(t, err, coset.ErrNotFound)
		}
		lab := openLabClient(t, cluster, "lab", "archive:read+write,genomes:read+write")
		source, err := lab.OpenObject(t.Context(), "archive", "key")
		require.NoError(t, err)
		defer source.Close()
		for _, destination := range []string{"archive", bucket} {
			_, err = lab.Copy(t.Context(), source, destination, "moved", coset.CopyOptions{Move: true})
			require.ErrorIs(t, err, coset.ErrWriteOnce)
			_, err = lab.Stat(t.Context(), destination, "moved")
			require.ErrorIs(t, err, coset.ErrNotFound)
		}

		// A pinned source outlasts its key, but only a current one can be moved.
		source, err = client.OpenObject(t.Context(), bucket, "less")
		require.NoError(t, err)
		defer source.Close()
		putData(t, client, "less", []byte("newer"))
		_, err = client.Copy(t.Context(), source, bucket, "late", coset.CopyOptions{Move: true})
		require.ErrorIs(t, err, coset.ErrPrecondition)
		_, err = client.Copy(t.Context(), source, bucket, "late", coset.CopyOptions{})
		require.NoError(t, err)
		requireObjectData(t, client, "late", data)
	})
}

// TestWriterWithoutReadCannotNameAnotherKeysSegments gives the writer all that a lying catalog could tell it.
func TestWriterWithoutReadCannotNameAnotherKeysSegments(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		putData(t, openClient(t, cluster, coset.Options{}), "secret", []byte("ACGT"))
		secret, err := cluster.Session.Catalog.Lookup(t.Context(), bucket, "secret")
		require.NoError(t, err)
		piece := manifest.NewSegmentPiece(&secret.Head, 0)
		piece.Source.BindingDigest = new(segment.Binding{Key: "secret"}.ComputeDigest(piece.Source.ID))
		readThroughHead := func(grants string, isCopy bool) error {
			session := cluster.NewLab(clustertest.LabOptions{Grants: grants}).OpenSession()
			engine := transfer.NewEngine(transfer.Options{Transport: session.Transport, Timeout: 5 * time.Second, MemoryLimit: 64 << 20})
			record := &catalog.Version{Sources: &catalog.VersionSources{Records: []catalog.SegmentRecord{secret.Head}}}
			err := upload.NewUploader(engine, session, entropy.New(nil)).WriteSegment(t.Context(), upload.WriteRequest{
				Bucket: bucket, Binding: segment.Binding{Key: "own"}, Input: bytes.NewReader(nil), IsCopy: isCopy,
				GetTrailer: func() (transfer.Trailer, error) {
					return transfer.Trailer{Manifest: manifest.EncodePieces([]manifest.Piece{piece}).Root}, nil
				},
				Commit: func(_ context.Context, head catalog.WrittenSegment) error {
					record.Head, record.Size, record.ID = head.Record, secret.Size, catalog.GetTag(head.Record.Descriptor.ComputeID())
					return nil
				},
			})
			if err != nil {
				return err
			}
			engine = transfer.NewEngine(transfer.Options{Transport: cluster.Session.Transport, Timeout: 5 * time.Second, MemoryLimit: 64 << 20})
			version, err := download.NewDownloader(engine, cluster.Session, -1).OpenVersion(bucket, "own", record)
			require.NoError(t, err)
			_, err = version.VerifySources(t.Context())
			return err
		}
		require.NoError(t, readThroughHead("genomes:read+write", true))
		require.ErrorContains(t, readThroughHead("genomes:write", true), "has no read grant")
		require.ErrorIs(t, readThroughHead("genomes:write", false), coset.ErrCorrupt)
	})
}

func TestCopyOfPurgedVersionFails(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		putData(t, client, "key", []byte("ACGT"))
		source, err := client.OpenObject(t.Context(), bucket, "key")
		require.NoError(t, err)
		defer source.Close()
		// This copy keeps the bytes readable, so only the catalog can refuse the next one.
		_, err = client.Copy(t.Context(), source, bucket, "key-copy", coset.CopyOptions{})
		require.NoError(t, err)
		_, err = client.Purge(t.Context(), bucket, "key", coset.PurgeOptions{})
		require.ErrorIs(t, err, coset.ErrPrecondition)
		_, err = client.Copy(t.Context(), source, bucket, "late", coset.CopyOptions{})
		require.ErrorIs(t, err, coset.ErrNotFound)
		_, err = client.Stat(t.Context(), bucket, "late")
		require.ErrorIs(t, err, coset.ErrNotFound)
	})
}

// Each fault is injected at several points of a move. The move may fail, but exactly one key has the file, also after the retention.
func TestMoveUnderFaultsLeavesExactlyOneName(t *testing.T) {
	t.Parallel()
	const retention, linkDelay = 5 * time.Second, 5 * time.Millisecond
	clustertest.Run(t, clustertest.Options{Timing: topology.Timing{Retention: retention}}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Grants: "genomes:read+write", Link: memnet.Link{Delay: linkDelay}})
		client, observer := clienttest.OpenOnLab(t, lab, coset.Options{Timeout: 5 * time.Second}), openClient(t, cluster, coset.Options{})
		key, data := "file", generateData(100_000, 1)
		putData(t, client, key, data)
		moveWithFault := func(faultDelay time.Duration, injectFault func(cancel context.CancelFunc)) (isMoved bool) {
			source, err := client.OpenObject(t.Context(), bucket, key)
			require.NoError(t, err)
			defer source.Close()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			destination, result := key+"+", make(chan error, 1)
			go func() {
				_, err := client.Copy(ctx, source, bucket, destination, coset.CopyOptions{Move: true})
				result <- err
			}()
			time.Sleep(faultDelay)
			injectFault(cancel)
			moveErr := <-result
			time.Sleep(time.Second)
			page, err := observer.List(t.Context(), bucket, coset.ListOptions{})
			require.NoError(t, err)
			require.Len(t, page.Objects, 1)
			key = page.Objects[0].Key
			require.True(t, moveErr != nil || key == destination, "an acknowledged move has not happened")
			requireObjectData(t, observer, key, data)
			return key == destination
		}
		outcomes := map[bool]int{}
		for faultDelay := linkDelay / 2; faultDelay < 10*linkDelay; faultDelay += linkDelay {
			outcomes[moveWithFault(faultDelay, func(cancel context.CancelFunc) { cancel() })]++
			moveWithFault(faultDelay, func(context.CancelFunc) { lab.DropConnections() })
		}
		require.Len(t, outcomes, 2, "the cancellations must come both before and after the commit")
		for faultDelay := 3 * linkDelay / 2; faultDelay < 10*linkDelay; faultDelay += 2 * linkDelay {
			leader := cluster.WaitForLeader().String()
			moveWithFault(faultDelay, func(context.CancelFunc) { cluster.CutPower(leader) })
			cluster.Start(leader)
		}
		moveWithFault(linkDelay, func(context.CancelFunc) { cluster.Kill("g01") })
		time.Sleep(4 * retention)
		requireObjectData(t, openClient(t, cluster, coset.Options{}), key, data)
	})
}
