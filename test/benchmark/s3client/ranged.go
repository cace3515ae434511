package s3client

import (
	"bytes"
	"context"
	"io"

	"github.com/minio/minio-go/v7"

	"github.com/tinmoor/coset/internal/devcluster"
)

// RangedStore is a Store whose Get reads as the AWS CLI does: a HEAD request, and then PartCount ranges at a time.
// No object may be overwritten while it is read.
type RangedStore struct{ *Store }

// Get implements bench.Store.
func (s RangedStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	info, err := s.SelectClient().StatObject(ctx, devcluster.Bucket, key, minio.StatObjectOptions{})
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	// The channel at a part's index is closed once all earlier parts have been written.
	turns := make([]chan struct{}, info.Size/s.getPartSize(info.Size)+2)
	for index := range turns {
		turns[index] = make(chan struct{})
	}
	close(turns[0])
	go func() {
		writer.CloseWithError(s.forEachPart(info.Size, func(index int, offset, length int64) error {
			defer close(turns[index+1])
			part := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
			body, err := s.GetRange(ctx, key, offset, length)
			if err == nil {
				err = CopyAndClose(part, body)
			}
			if <-turns[index]; err == nil {
				_, err = part.WriteTo(writer)
			}
			if err != nil {
				writer.CloseWithError(err)
			}
			return err
		}))
	}()
	return reader, nil
}
