package reads

import (
	"bytes"
	"flag"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

var manyPartCount = flag.Int("parts", 200, "the number of parts of the file that is compared with one of 10")

// putParts stores data as parts of the given sizes, numbered 1, 1 + numberStep and so on.
func putParts(t *testing.T, client *coset.Client, key string, data []byte, sizes []int, numberStep int) {
	upload, err := client.CreateUpload(t.Context(), bucket, key, coset.Metadata{"name": key})
	require.NoError(t, err)
	parts := make([]coset.PartInfo, len(sizes))
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for index, size := range sizes {
		part := data[:size]
		data = data[size:]
		uploads.Go(func() (err error) {
			parts[index], err = client.PutPart(t.Context(), upload, 1+index*numberStep, bytes.NewReader(part), coset.PartOptions{})
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	_, err = client.CompleteUpload(t.Context(), upload, parts, coset.CompleteOptions{})
	require.NoError(t, err)
}

func putEqualParts(t *testing.T, client *coset.Client, key string, partCount, partSize int) []byte {
	data, sizes := clienttest.GenerateData(key, partCount*partSize), make([]int, partCount)
	for index := range sizes {
		sizes[index] = partSize
	}
	putParts(t, client, key, data, sizes, 1)
	return data
}

func TestRangeCostDoesNotGrowWithParts(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, _ *clustertest.Cluster) {
		const partSize, length = 5000, 4000
		var first, later [2]cost
		for file, partCount := range []int{10, *manyPartCount} {
			key := string(rune('a' + file))
			data := putEqualParts(lab.T, writer, key, partCount, partSize)
			measurePart := func(index int) cost { return lab.measureRange(key, data, int64(index*partSize), length, length) }
			first[file] = measurePart(partCount / 2)
			// A read of another region makes the client load the remaining pages.
			measurePart(0)
			later[file] = measurePart(partCount - 1)
			lab.Logf("%d parts: first read %+v, later read %+v", partCount, first[file], later[file])
		}
		for roundTripCount, costs := range map[int][2]cost{2: first, 1: later} {
			require.Equal(lab, roundTripCount, costs[0].countRoundTrips())
			require.Equal(lab, roundTripCount, costs[1].countRoundTrips())
			require.Less(lab, costs[1].byteCount, costs[0].byteCount*11/10)
		}
	})
}

func TestSequentialReadDoesNotWaitBetweenParts(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, _ *clustertest.Cluster) {
		data := putEqualParts(lab.T, writer, "file", 34, 3000)
		require.Equal(lab, 2, lab.measureRange("file", data, 0, int64(len(data)), int64(len(data))).countRoundTrips())
	})
}

func TestSupersededVersionLoadsItsPages(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, _ *clustertest.Cluster) {
		// The first, one middle and the last page have only empty parts.
		random, sizes, size := rand.New(rand.NewPCG(1, 2)), make([]int, 100), 0
		for index := range sizes {
			if page := index / 16; page%3 != 0 {
				sizes[index] = random.IntN(3) * random.IntN(2000)
				size += sizes[index]
			}
		}
		data := clienttest.GenerateData("file", size)
		putParts(lab.T, writer, "file", data, sizes, 7)
		object, err := writer.OpenObject(lab.Context(), bucket, "file")
		require.NoError(lab, err)
		require.Len(lab, object.ListParts(), len(sizes))
		require.NoError(lab, object.Close())

		version, err := lab.PinVersion(lab.Context(), bucket, "file", coset.PinOptions{Offset: -1, Length: 1})
		require.NoError(lab, err)
		defer version.Close()
		clienttest.PutData(lab, writer, "file", []byte("newer"))
		reader, err := version.NewRangeReader(lab.Context(), 0, -1)
		require.NoError(lab, err)
		defer reader.Close()
		actual, err := io.ReadAll(reader)
		require.NoError(lab, err)
		require.True(lab, bytes.Equal(data, actual))
		metadata, err := version.ReadMetadata(lab.Context())
		require.NoError(lab, err)
		require.Equal(lab, coset.Metadata{"name": "file"}, metadata)
	})
}
