package library

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func testMultipart(t *testing.T, client *coset.Client) {
	ctx := t.Context()
	upload, err := client.CreateUpload(ctx, bucket, "multipart", coset.Metadata{"sample": "NA12878"})
	require.NoError(t, err)
	contents := [][]byte{generateData(1_200_000, 1), nil, generateData(rowSize, 2), generateData(1, 3), generateData(300_000, 4)}
	parts := make([]coset.PartInfo, len(contents))
	for index, data := range slices.Backward(contents) {
		parts[index], err = client.PutPart(ctx, upload, 2*index+1, bytes.NewReader(data), coset.PartOptions{Metadata: coset.Metadata{"index": string(rune('0' + index))}})
		require.NoError(t, err)
	}
	_, err = client.PutPart(ctx, upload, 2, strings.NewReader("not selected"), coset.PartOptions{})
	require.NoError(t, err)
	page, err := client.ListParts(ctx, upload, 3, 2)
	require.NoError(t, err)
	require.Equal(t, coset.PartPage{Parts: parts[2:4], Truncated: true}, page)
	metadata, err := client.ReadPartMetadata(ctx, page.Parts[0])
	require.NoError(t, err)
	require.Equal(t, coset.Metadata{"index": "2"}, metadata)
	uploads, err := client.ListUploads(ctx, bucket, coset.ListUploadsOptions{Prefix: "multipart"})
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	require.Equal(t, upload, uploads.Uploads[0].Upload)

	info, err := client.CompleteUpload(ctx, upload, parts, coset.CompleteOptions{Metadata: coset.Metadata{"checksum": "1"}})
	require.NoError(t, err)
	require.Equal(t, len(parts), info.PartCount)
	repeated, err := client.CompleteUpload(ctx, upload, parts, coset.CompleteOptions{})
	require.NoError(t, err)
	require.Equal(t, info, repeated)
	_, err = client.CompleteUpload(ctx, upload, parts[1:], coset.CompleteOptions{})
	require.ErrorIs(t, err, coset.ErrUploadNotFound)
	require.ErrorIs(t, client.AbortUpload(ctx, upload), coset.ErrUploadNotFound)

	requireObjectData(t, client, "multipart", slices.Concat(contents...))
	requireRandomRanges(t, client, "multipart", slices.Concat(contents...))
	object, err := client.OpenObject(ctx, bucket, "multipart")
	require.NoError(t, err)
	defer object.Close()
	metadata, err = object.ReadMetadata(ctx)
	require.NoError(t, err)
	require.Equal(t, coset.Metadata{"sample": "NA12878", "checksum": "1"}, metadata)
	require.Equal(t, parts[4].ID, object.ListParts()[4].ID)
}

func testMultipartErrors(t *testing.T, client *coset.Client) {
	ctx := t.Context()
	upload, err := client.CreateUpload(ctx, bucket, "aborted", nil)
	require.NoError(t, err)
	putPart := func(number int) coset.PartInfo {
		part, err := client.PutPart(ctx, upload, number, strings.NewReader("part"), coset.PartOptions{})
		require.NoError(t, err)
		return part
	}
	complete := func(minPartSize int64, parts ...coset.PartInfo) error {
		_, err := client.CompleteUpload(ctx, upload, parts, coset.CompleteOptions{MinPartSize: minPartSize})
		return err
	}
	replaced, first, second := putPart(1), putPart(1), putPart(2)
	require.ErrorIs(t, complete(0), coset.ErrInvalid)
	require.ErrorIs(t, complete(0, second, first), coset.ErrInvalid)
	require.ErrorIs(t, complete(0, replaced, second), coset.ErrInvalidPart)
	require.ErrorIs(t, complete(0, first, coset.PartInfo{Number: 3, ID: second.ID}), coset.ErrInvalidPart)
	require.ErrorIs(t, complete(5, first, second), coset.ErrPartTooSmall)
	_, err = client.PutPart(ctx, upload, coset.MaxPartNumber+1, strings.NewReader(""), coset.PartOptions{})
	require.ErrorIs(t, err, coset.ErrInvalid)

	require.NoError(t, client.AbortUpload(ctx, upload))
	require.ErrorIs(t, complete(0, first, second), coset.ErrUploadNotFound)
	_, err = client.PutPart(ctx, upload, 1, strings.NewReader(""), coset.PartOptions{})
	require.ErrorIs(t, err, coset.ErrUploadNotFound)
	_, err = client.Stat(ctx, bucket, "aborted")
	require.ErrorIs(t, err, coset.ErrNotFound)
}

func TestInterruptedRepetitionDoesNotReportAMissingUpload(t *testing.T) {
	t.Parallel()
	var cancelRepetition context.CancelFunc
	var remainingLookups atomic.Int64
	clustertest.Run(t, clustertest.Options{ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) {
		options.Tap = func(event transport.TapEvent) {
			if event.Method == catalog.UploadEndpoint.Method && !event.IsResponse && remainingLookups.Add(-1) == 0 {
				cancelRepetition()
			}
		}
	}}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		upload, err := client.CreateUpload(t.Context(), bucket, "key", nil)
		require.NoError(t, err)
		part, err := client.PutPart(t.Context(), upload, 1, strings.NewReader("part"), coset.PartOptions{})
		require.NoError(t, err)
		expected, err := client.CompleteUpload(t.Context(), upload, []coset.PartInfo{part}, coset.CompleteOptions{})
		require.NoError(t, err)

		// The first lookup finds no unfinished upload, and the second fetches its result.
		var repetitionContext context.Context
		repetitionContext, cancelRepetition = context.WithCancel(t.Context())
		defer cancelRepetition()
		remainingLookups.Store(2)
		repeated, err := client.CompleteUpload(repetitionContext, upload, []coset.PartInfo{part}, coset.CompleteOptions{})
		require.Error(t, repetitionContext.Err())
		if err != nil {
			require.ErrorIs(t, err, context.Canceled)
		} else {
			require.Equal(t, expected, repeated)
		}
	})
}
