package clienttest

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// PutStoredPart stores a part as a segment of its own, the layout of release 0.4.0. Client.ListParts returns its PartInfo.
func PutStoredPart(test testing.TB, writer *session.Session, target coset.Upload, number int, data []byte, metadata coset.Metadata) {
	source, err := entropy.Open("")
	require.NoError(test, err)
	engine := transfer.NewEngine(transfer.Options{Transport: writer.Transport, Timeout: time.Minute, MemoryLimit: coset.DefaultMemoryLimit})
	defer engine.Drain(writer)
	uploader := upload.NewUploader(engine, writer, source)
	defer uploader.Close()
	require.NoError(test, uploader.WriteSegment(test.Context(), upload.WriteRequest{
		Bucket:     target.Bucket,
		Binding:    segment.Binding{Key: target.Key, Upload: target.ID, PartNumber: number, Role: segment.RolePart},
		Input:      bytes.NewReader(data),
		GetTrailer: func() (transfer.Trailer, error) { return transfer.Trailer{Metadata: metadata}, nil },
		Commit: func(ctx context.Context, written catalog.WrittenSegment) error {
			_, err := writer.Catalog.RegisterPart(ctx, catalog.RegisterPartRequest{Key: target.Key, Part: written})
			return err
		},
	}))
}

// ListParts returns the first page of the parts of target.
func ListParts(test testing.TB, client *coset.Client, target coset.Upload) []coset.PartInfo {
	page, err := client.ListParts(test.Context(), target, 0, 1000)
	require.NoError(test, err)
	return page.Parts
}
