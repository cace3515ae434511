package library

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

// The cases share one cluster. A bubble has no subtests, so the stack of a failure names its case.
func TestHealthyCluster(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		for _, test := range []func(*testing.T, *coset.Client){
			testSizes, testRanges, testFetchedBytes, testMetadata, testParallelOutput, testConditions, testInputErrors, testInvalidArguments,
			testBucketsAndListings, testMultipart, testMultipartErrors, testChangingFile,
		} {
			client := openClient(t, cluster, coset.Options{})
			test(t, client)
			requireBudgetReleased(t, client)
		}
		testMemoryLimit(t, cluster)
		testGrants(t, cluster)
		testStuckEntropy(t, cluster)
	})
}

func testStuckEntropy(t *testing.T, cluster *clustertest.Cluster) {
	healthy := io.LimitReader(rand.NewChaCha8([32]byte{}), 100_000)
	client := openClient(t, cluster, coset.Options{Entropy: io.MultiReader(healthy, bytes.NewReader(make([]byte, 1<<20)))})
	_, err := client.Put(t.Context(), bucket, "entropy", newStream(generateData(2_000_000, 0)), coset.PutOptions{})
	require.ErrorContains(t, err, "health test")
	_, err = client.Stat(t.Context(), bucket, "entropy")
	require.ErrorIs(t, err, coset.ErrNotFound)
	requireBudgetReleased(t, client)
}

func requireBudgetReleased(t *testing.T, client *coset.Client) {
	require.Eventually(t, func() bool { return client.GetStatistics().BufferedBytes == 0 }, time.Minute, time.Millisecond)
}

func testSizes(t *testing.T, client *coset.Client) {
	// The trailer of 128 bytes ends before, at and after the end of a row and of a batch.
	for _, size := range []int{0, 1, 4096, rowSize - 129, rowSize - 128, rowSize - 127, rowSize, 4*rowSize - 1, 4 * rowSize, 64*rowSize - 1, 64 * rowSize} {
		data := generateData(size, 1)
		putData(t, client, "sizes", data)
		requireObjectData(t, client, "sizes", data)
		for _, sizeHint := range []int{0, size / 2, 2 * size} {
			data = generateData(size, byte(sizeHint)+2)
			_, err := client.Put(t.Context(), bucket, "sizes", iotest.DataErrReader(newStream(data)), coset.PutOptions{SizeHint: int64(sizeHint)})
			require.NoError(t, err)
			requireObjectData(t, client, "sizes", data)
		}
	}
	// A seekable input is stored from its current position.
	input := strings.NewReader("skipped stored")
	_, _ = input.Seek(8, io.SeekStart)
	_, err := client.Put(t.Context(), bucket, "sizes", input, coset.PutOptions{})
	require.NoError(t, err)
	requireObjectData(t, client, "sizes", []byte("stored"))
}

// requireRandomRanges reads ranges of all magnitudes through a new Object each, and through one shared Object.
func requireRandomRanges(t *testing.T, client *coset.Client, key string, data []byte) {
	object, err := client.OpenObject(t.Context(), bucket, key)
	require.NoError(t, err)
	defer object.Close()
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		offset, length := random.IntN(len(data)+1), random.IntN(1<<random.IntN(22))
		expected := data[offset:min(offset+length, len(data))]
		reader, err := client.GetRange(t.Context(), bucket, key, int64(offset), int64(length))
		require.NoError(t, err)
		requireReaderData(t, reader, expected)
		require.NoError(t, reader.Close())

		actual := make([]byte, length)
		count, err := object.ReadAt(actual, int64(offset))
		require.True(t, bytes.Equal(expected, actual[:count]))
		if count < length {
			require.Equal(t, io.EOF, err)
		} else {
			require.NoError(t, err)
		}
	}
}

func testRanges(t *testing.T, client *coset.Client) {
	data := generateData(2_500_000, 2)
	putData(t, client, "ranges", data)
	requireRandomRanges(t, client, "ranges", data)
	for _, offset := range []int64{-1, int64(len(data)) + 1} {
		_, err := client.GetRange(t.Context(), bucket, "ranges", offset, 1)
		require.ErrorIs(t, err, coset.ErrInvalid)
	}
	ctx, cancel := context.WithCancel(t.Context())
	reader, err := client.Get(ctx, bucket, "ranges")
	require.NoError(t, err)
	defer reader.Close()
	cancel()
	_, err = io.ReadAll(reader)
	require.ErrorIs(t, err, context.Canceled)
}

// sliceWriterAt refuses writes that pass its end.
type sliceWriterAt []byte

func (w sliceWriterAt) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > int64(len(w)) {
		return 0, io.ErrShortWrite
	}
	return copy(w[offset:], data), nil
}

func testParallelOutput(t *testing.T, client *coset.Client) {
	data := generateData(14_000_000, 7)
	putData(t, client, "parallel", data)
	download := func(offset, length, skippedLength int, output sliceWriterAt) error {
		reader, err := client.GetRange(t.Context(), bucket, "parallel", int64(offset), int64(length))
		require.NoError(t, err)
		defer reader.Close()
		requireReaderData(t, io.LimitReader(reader, int64(skippedLength)), data[offset:][:skippedLength])
		return reader.WriteToAt(output)
	}
	for _, length := range []int{-1, len(data)} {
		output := make(sliceWriterAt, len(data)-110)
		require.NoError(t, download(100, length, 10, output))
		require.True(t, bytes.Equal(data[110:], output))
	}
	require.NoError(t, download(0, 0, 0, nil))
	require.ErrorIs(t, download(0, len(data), 0, make(sliceWriterAt, 500_000)), io.ErrShortWrite)
}

func testFetchedBytes(t *testing.T, client *coset.Client) {
	data := generateData(8_000_000, 3)
	putData(t, client, "fetched", data)
	for length, limit := range map[int64]int64{64 << 10: 512 << 10, -1: 1 << 20} {
		before := client.GetStatistics().FetchedBytes
		reader, err := client.GetRange(t.Context(), bucket, "fetched", 10*rowSize-1, length)
		require.NoError(t, err)
		requireReaderData(t, io.LimitReader(reader, 64<<10), data[10*rowSize-1:][:64<<10])
		require.NoError(t, reader.Close())
		require.Less(t, client.GetStatistics().FetchedBytes-before, limit)
		_, err = reader.Read(make([]byte, 1))
		require.Error(t, err)
	}
}

func testMetadata(t *testing.T, client *coset.Client) {
	// The trailer spans two rows.
	data, long := generateData(3*rowSize-1000, 4), strings.Repeat("é", 10_000)
	_, err := client.Put(t.Context(), bucket, "metadata", newStream(data), coset.PutOptions{
		Metadata:            coset.Metadata{"sample": long},
		GetTrailingMetadata: func() coset.Metadata { return coset.Metadata{"checksum": "\xff\x00"} },
	})
	require.NoError(t, err)
	object, err := client.OpenObject(t.Context(), bucket, "metadata")
	require.NoError(t, err)
	defer object.Close()
	// A reader that is closed while it fetches the trailer does not fail ReadMetadata.
	reader, err := object.NewRangeReader(t.Context(), 0, 10)
	require.NoError(t, err)
	go reader.Close()
	metadata, err := object.ReadMetadata(t.Context())
	require.NoError(t, err)
	require.Equal(t, coset.Metadata{"sample": long, "checksum": "\xff\x00"}, metadata)
	requireObjectData(t, client, "metadata", data)
}

func testConditions(t *testing.T, client *coset.Client) {
	put := func(text string, conditions coset.Conditions) (coset.ObjectInfo, error) {
		return client.Put(t.Context(), bucket, "conditions", strings.NewReader(text), coset.PutOptions{Conditions: conditions})
	}
	first, err := put("first", coset.Conditions{IfNoneMatch: true})
	require.NoError(t, err)
	_, err = put("refused", coset.Conditions{IfNoneMatch: true})
	require.ErrorIs(t, err, coset.ErrPrecondition)
	second, err := put("second", coset.Conditions{IfMatch: first.Version})
	require.NoError(t, err)
	_, err = put("refused", coset.Conditions{IfMatch: first.Version})
	require.ErrorIs(t, err, coset.ErrPrecondition)
	requireObjectData(t, client, "conditions", []byte("second"))

	results, err := client.DeleteObjects(t.Context(), bucket, []coset.Deletion{{Key: ""}, {Key: "conditions", IfMatch: first.Version}, {Key: "absent"}})
	require.NoError(t, err)
	for index, expected := range []error{coset.ErrInvalid, coset.ErrPrecondition, coset.ErrNotFound} {
		require.ErrorIs(t, results[index], expected)
	}
	info, err := client.Stat(t.Context(), bucket, "conditions")
	require.NoError(t, err)
	require.Equal(t, second, info)
	require.NoError(t, client.Delete(t.Context(), bucket, "conditions"))
	require.ErrorIs(t, client.Delete(t.Context(), bucket, "conditions"), coset.ErrNotFound)
}

func testInputErrors(t *testing.T, client *coset.Client) {
	putData(t, client, "input", []byte("old"))
	for _, cause := range []error{errors.New("broken"), io.ErrUnexpectedEOF, coset.ErrUnavailable} {
		for _, size := range []int{10, 1_000_000} {
			_, err := client.Put(t.Context(), bucket, "input", io.MultiReader(newStream(generateData(size, 5)), iotest.ErrReader(cause)), coset.PutOptions{})
			require.ErrorIs(t, err, cause)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	_, err := client.Put(ctx, bucket, "input", io.MultiReader(newStream(generateData(500_000, 5)), callbackReader(cancel)), coset.PutOptions{})
	require.ErrorIs(t, err, context.Canceled)
	requireObjectData(t, client, "input", []byte("old"))
	require.Zero(t, client.GetStatistics().RetryCount)
}

// failingReaderAt fails at and beyond an offset, from its second read on.
type failingReaderAt struct {
	offset    int64
	err       error
	readCount atomic.Int64
}

func (r *failingReaderAt) ReadAt(data []byte, offset int64) (int, error) {
	if r.readCount.Add(1) > 1 && offset+int64(len(data)) > r.offset {
		return 0, r.err
	}
	clear(data)
	return len(data), nil
}

// testChangingFile fails the workers that read an input in parallel.
func testChangingFile(t *testing.T, client *coset.Client) {
	for cause, message := range map[error]string{io.EOF: "became shorter", coset.ErrUnavailable: "read input"} {
		_, err := client.Put(t.Context(), bucket, "changing", io.NewSectionReader(&failingReaderAt{offset: 4_000_000, err: cause}, 0, 6_000_000), coset.PutOptions{})
		require.ErrorContains(t, err, message)
	}
	_, err := client.Stat(t.Context(), bucket, "changing")
	require.ErrorIs(t, err, coset.ErrNotFound)
	requireBudgetReleased(t, client)
}

func testInvalidArguments(t *testing.T, client *coset.Client) {
	put := func(bucket, key string, metadata coset.Metadata) error {
		_, err := client.Put(t.Context(), bucket, key, strings.NewReader("data"), coset.PutOptions{Metadata: metadata})
		return err
	}
	require.ErrorIs(t, put("absent", "key", nil), coset.ErrBucketNotFound)
	require.ErrorIs(t, put("UPPER", "key", nil), coset.ErrInvalid)
	for _, key := range []string{"", "\xff", strings.Repeat("k", coset.MaxKeyLength+1)} {
		require.ErrorIs(t, put(bucket, key, nil), coset.ErrInvalid)
	}
	require.ErrorIs(t, put(bucket, "key", coset.Metadata{"name": strings.Repeat("v", coset.MaxMetadataSize)}), coset.ErrInvalid)
	require.Zero(t, client.GetStatistics().SentBytes)
	_, err := client.Get(t.Context(), bucket, "absent")
	require.ErrorIs(t, err, coset.ErrNotFound)
	_, err = client.List(t.Context(), bucket, coset.ListOptions{Limit: coset.MaxPageSize + 1})
	require.ErrorIs(t, err, coset.ErrInvalid)
	_, err = coset.Open(t.Context(), "absent.toml", coset.Options{})
	require.ErrorIs(t, err, coset.ErrConfig)
}

func testBucketsAndListings(t *testing.T, client *coset.Client) {
	ctx := t.Context()
	require.NoError(t, client.CreateBucket(ctx, "listing", coset.BucketOptions{WriteOnce: true}))
	require.ErrorIs(t, client.CreateBucket(ctx, "listing", coset.BucketOptions{}), coset.ErrExists)
	keys := []string{"/a", "a b", "a/", "a//b", "a/c", "é"}
	for _, key := range keys {
		_, err := client.Put(ctx, "listing", key, strings.NewReader(key), coset.PutOptions{})
		require.NoError(t, err)
	}
	_, err := client.Put(ctx, "listing", "a b", strings.NewReader(""), coset.PutOptions{})
	require.ErrorIs(t, err, coset.ErrWriteOnce)
	page, err := client.List(ctx, "listing", coset.ListOptions{Delimiter: "/", Limit: 3})
	require.NoError(t, err)
	require.Equal(t, []string{"/", "a/"}, page.Prefixes)
	require.Len(t, page.Objects, 1)
	require.True(t, page.Truncated)

	require.ErrorIs(t, client.DeleteBucket(ctx, "listing"), coset.ErrNotEmpty)
	var listed []string
	for object, err := range client.ListAll(ctx, "listing", "") {
		require.NoError(t, err)
		listed = append(listed, object.Key)
		require.NoError(t, client.Delete(ctx, "listing", object.Key))
	}
	require.Equal(t, keys, listed)
	require.NoError(t, client.DeleteBucket(ctx, "listing"))
	_, err = client.StatBucket(ctx, "listing")
	require.ErrorIs(t, err, coset.ErrBucketNotFound)
}

// testMemoryLimit copies objects through one Client while stalled readers hold its whole budget.
func testMemoryLimit(t *testing.T, cluster *clustertest.Cluster) {
	const limit, stalledCount, copyCount, overcommit = 4 << 20, 4, 4, 1 << 20
	client, data := openClient(t, cluster, coset.Options{MemoryLimit: limit}), generateData(6_000_000, 6)
	putData(t, client, "source", data)
	require.LessOrEqual(t, client.GetStatistics().PeakBufferedBytes, int64(limit+overcommit))
	for range stalledCount {
		reader, err := client.Get(t.Context(), bucket, "source")
		require.NoError(t, err)
		defer reader.Close()
	}
	var copies errgroup.Group
	for index := range copyCount {
		copies.Go(func() error {
			reader, err := client.Get(t.Context(), bucket, "source")
			if err != nil {
				return err
			}
			defer reader.Close()
			_, err = client.Put(t.Context(), bucket, fmt.Sprint("copy", index), reader, coset.PutOptions{})
			return err
		})
	}
	require.NoError(t, copies.Wait())
	require.LessOrEqual(t, client.GetStatistics().PeakBufferedBytes, int64(limit+(stalledCount+2*copyCount)*overcommit))
	requireObjectData(t, client, "copy0", data)
}

func testGrants(t *testing.T, cluster *clustertest.Cluster) {
	putData(t, openClient(t, cluster, coset.Options{}), "granted", []byte("data"))
	reader := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Grants: bucket + ":read"}), coset.Options{})
	requireObjectData(t, reader, "granted", []byte("data"))
	_, err := reader.Put(t.Context(), bucket, "granted", strings.NewReader("other"), coset.PutOptions{})
	require.ErrorIs(t, err, coset.ErrPermission)
	require.ErrorIs(t, reader.Delete(t.Context(), bucket, "granted"), coset.ErrPermission)

	writer := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Grants: bucket + ":write"}), coset.Options{})
	putData(t, writer, "granted", []byte("other"))
	_, err = writer.Get(t.Context(), bucket, "granted")
	require.ErrorIs(t, err, coset.ErrPermission)
}
