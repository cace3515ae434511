package reads

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // HashPart takes any hash.
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// rowSize is the payload of a row at the default dimension.
const rowSize = 42_416

// putPartsInOrder uploads the parts with the given numbers one after another, each of two rows and with its number as metadata, and
// completes the upload with the last attempt of each.
func putPartsInOrder(t *testing.T, client *coset.Client, key string, numbers ...int) (data []byte) {
	upload, err := client.CreateUpload(t.Context(), bucket, key, nil)
	require.NoError(t, err)
	parts, contents := make([]coset.PartInfo, slices.Max(numbers)), make([][]byte, slices.Max(numbers))
	for attempt, number := range numbers {
		contents[number-1] = clienttest.GenerateData(fmt.Sprint(key, attempt), rowSize+1000)
		parts[number-1], err = client.PutPart(t.Context(), upload, number, bytes.NewReader(contents[number-1]),
			coset.PartOptions{Metadata: coset.Metadata{"number": fmt.Sprint(number)}})
		require.NoError(t, err)
	}
	_, err = client.CompleteUpload(t.Context(), upload, parts, coset.CompleteOptions{})
	require.NoError(t, err)
	return slices.Concat(contents...)
}

func lookUpManifestVersion(t *testing.T, cluster *clustertest.Cluster, key string) *catalog.Version {
	record, err := cluster.Session.Catalog.Lookup(t.Context(), bucket, key)
	require.NoError(t, err)
	require.NotNil(t, record.Sources, "the version has no manifest")
	return record
}

func readRecord(ctx context.Context, cluster *clustertest.Cluster, key string, record *catalog.Version) ([]byte, error) {
	engine := transfer.NewEngine(transfer.Options{Transport: cluster.Session.Transport, Timeout: 10 * time.Second, MemoryLimit: 64 << 20})
	version, err := download.NewDownloader(engine, cluster.Session, -1).OpenVersion(bucket, key, record)
	if err != nil {
		return nil, err
	}
	reader := version.NewReader(ctx, 0, version.GetSize(), true)
	defer reader.Close()
	return io.ReadAll(reader)
}

func TestFalseLookupOfAManifestYieldsNoBytes(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		putPartsInOrder(t, client, "key", 1, 2, 3)
		older := lookUpManifestVersion(t, cluster, "key")
		data := putPartsInOrder(t, client, "key", 2, 1, 3, 1)
		changeRecord := func(change func(*catalog.Version)) *catalog.Version {
			record := lookUpManifestVersion(t, cluster, "key")
			change(record)
			return record
		}
		// The hint and the sources only save round trips.
		for name, change := range map[string]func(*catalog.Version){
			"unchanged":       func(*catalog.Version) {},
			"no hint":         func(v *catalog.Version) { v.Sources.Hint = nil },
			"malformed hint":  func(v *catalog.Version) { v.Sources.Hint = []byte{0xff} },
			"no sources":      func(v *catalog.Version) { v.Sources.Records = nil },
			"short extent":    func(v *catalog.Version) { v.Sources.Records[0].DataLength = 1 },
			"hint of a start": func(v *catalog.Version) { v.Sources.Hint = v.Sources.Hint[:len(v.Sources.Hint)-1] },
		} {
			actual, err := readRecord(t.Context(), cluster, "key", changeRecord(change))
			require.NoError(t, err, name)
			require.True(t, bytes.Equal(data, actual), name)
		}
		for name, change := range map[string]func(*catalog.Version){
			"hint of other rows":       func(v *catalog.Version) { v.Sources.Hint = older.Sources.Hint },
			"extent of another upload": func(v *catalog.Version) { v.Sources = older.Sources },
			"extent of another bucket": func(v *catalog.Version) { v.Sources.Records[0].Descriptor.Bucket = "other" },
			"shorter":                  func(v *catalog.Version) { v.Size-- },
			"longer":                   func(v *catalog.Version) { v.Size++ },
			"empty":                    func(v *catalog.Version) { v.Size = 0 },
			"fewer parts":              func(v *catalog.Version) { v.PartCount-- },
			"other upload":             func(v *catalog.Version) { v.Head.Upload = older.Head.Upload },
			"no manifest":              func(v *catalog.Version) { v.Sources, v.Size, v.PartCount = nil, 0, 0 },
			"extent as the head": func(v *catalog.Version) {
				v.Head, v.Head.TrailerLength = v.Sources.Records[0], transfer.TrailerAlignment
				v.Sources, v.Size, v.PartCount, v.ID = nil, v.Head.DataLength, 0, catalog.GetTag(v.Head.Descriptor.ComputeID())
			},
		} {
			actual, err := readRecord(t.Context(), cluster, "key", changeRecord(change))
			require.ErrorIs(t, err, errcode.ErrCorrupt, name)
			require.Empty(t, actual, name)
		}
		_, err := readRecord(t.Context(), cluster, "other", lookUpManifestVersion(t, cluster, "key"))
		require.ErrorIs(t, err, errcode.ErrCorrupt)
	})
}

func TestPartsOfAManifestKeepTheirIDsAndMetadata(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		writer, reader := clienttest.Open(t, cluster, coset.Options{}), clienttest.Open(t, cluster, coset.Options{})
		upload, err := writer.CreateUpload(t.Context(), bucket, "key", nil)
		require.NoError(t, err)
		contents := [][]byte{clienttest.GenerateData("two pieces", segment.MaxPieceDataLength+5), {}, clienttest.GenerateData("row", rowSize)}
		var written []coset.PartInfo
		for index, data := range contents {
			part, err := writer.PutPart(t.Context(), upload, 3*index+1, bytes.NewReader(data), coset.PartOptions{Metadata: coset.Metadata{"index": fmt.Sprint(index)}})
			require.NoError(t, err)
			written = append(written, part)
		}
		requireParts := func(parts []coset.PartInfo, hasSameIDs bool) {
			require.Len(t, parts, len(contents))
			for index, part := range parts {
				require.Equal(t, []any{3*index + 1, int64(len(contents[index])), hasSameIDs}, []any{part.Number, part.Size, part.ID == written[index].ID})
				metadata, err := reader.ReadPartMetadata(t.Context(), part)
				require.NoError(t, err)
				require.Equal(t, coset.Metadata{"index": fmt.Sprint(index)}, metadata)
				hash := md5.New() //nolint:gosec // See the import.
				require.NoError(t, reader.HashPart(t.Context(), part, hash))
				require.Equal(t, md5.Sum(contents[index]), [md5.Size]byte(hash.Sum(nil))) //nolint:gosec // See the import.
			}
		}
		page, err := reader.ListParts(t.Context(), upload, 0, 0)
		require.NoError(t, err)
		requireParts(page.Parts, true)
		_, err = reader.CompleteUpload(t.Context(), upload, page.Parts, coset.CompleteOptions{})
		require.NoError(t, err)
		for _, hasSameIDs := range []bool{true, false} {
			object, err := reader.OpenObject(t.Context(), bucket, "key")
			require.NoError(t, err)
			requireParts(object.ListParts(), hasSameIDs)
			require.NoError(t, object.Close())
			clienttest.RequireData(t, reader, "key", slices.Concat(contents...))
			_, _, err = reader.Rewrite(t.Context(), bucket, "key", coset.RewriteOptions{})
			require.NoError(t, err)
		}
	})
}

func TestPagesOfAManifestLoadOnDemand(t *testing.T) {
	if testing.Short() {
		t.Skip("writes 1,600 rows")
	}
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		const partCount = 1600
		random, sizes := rand.New(rand.NewPCG(1, 2)), make([]int, partCount)
		size := 0
		for index := range sizes {
			sizes[index] = 1 + random.IntN(100)
			size += sizes[index]
		}
		data := clienttest.GenerateData("file", size)
		putParts(lab.T, writer, "file", data, sizes, 1)
		require.Positive(lab, lookUpManifestVersion(lab.T, cluster, "file").Head.DataLength, "the manifest has no pages")
		measureByte := func(offset int) int { return lab.measureRange("file", data, int64(offset), 1, 1).countRoundTrips() }
		// The lookup, the trailer, the page and the row. The hint covers only the start of the file.
		require.Equal(lab, []int{4, 1, 2}, []int{measureByte(size - 1), measureByte(size - 2), measureByte(0)})
		require.Equal(lab, 1, measureByte(size*2/3))
		clienttest.RequireData(lab.T, writer, "file", data)
		object, err := writer.OpenObject(lab.Context(), bucket, "file")
		require.NoError(lab, err)
		defer object.Close()
		require.Len(lab, object.ListParts(), partCount)
	})
}

func TestCheckNamesWrongSharesInLiveAndDeadRows(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		// Servers would drop the wrong shares that an administrator reports.
		client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Grants: bucket + ":read+write"}), coset.Options{})
		data := putPartsInOrder(t, client, "key", 2, 1, 2) // Rows 0 and 1 are dead.
		cluster.WaitUntilHealthy()
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{Paused: true}))
		time.Sleep(5 * time.Second)
		extent := lookUpManifestVersion(t, cluster, "key").Sources.Records[0].Descriptor.ComputeID()
		liars := map[topology.ServerID]int64{
			{Group: 0, Slot: 13}: segment.GetRowOffset(1), {Group: 1, Slot: 2}: segment.GetRowOffset(2), {Group: 2, Slot: 3}: segment.GetRowOffset(5),
		}
		var expected []topology.ServerID
		for server, offset := range liars {
			repairtest.PlantWrongShare(t, cluster.GetServer(server).Store, extent, offset)
			expected = append(expected, server)
		}
		clienttest.RequireData(t, client, "key", data)
		require.Positive(t, client.GetStatistics().RecoveryCount)
		report, err := filecheck.CheckFile(t.Context(), cluster.Session, bucket, "key", time.Minute)
		require.NoError(t, err)
		require.Len(t, report.Segments, 2)
		require.ElementsMatch(t, expected, report.Segments[1].Lacking)
		require.False(t, report.NeedsRewrite)

		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{}))
		cluster.WaitUntil(10*time.Minute, "the shares are repaired", func() bool {
			time.Sleep(5 * time.Second)
			report, err := filecheck.CheckFile(t.Context(), cluster.Session, bucket, "key", time.Minute)
			return err == nil && report.IsComplete
		})
		// More wrong shares than the code corrects cannot be named in a dead row.
		for slot := range uint8(9) {
			repairtest.PlantWrongShare(t, cluster.GetServer(topology.ServerID{Group: topology.GroupID(slot % 5), Slot: slot}).Store, extent, segment.GetRowOffset(0))
		}
		report, err = filecheck.CheckFile(t.Context(), cluster.Session, bucket, "key", time.Minute)
		require.NoError(t, err)
		require.True(t, report.NeedsRewrite)
		require.Empty(t, report.Segments[1].Lacking)
	})
}
