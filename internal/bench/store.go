package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/tinmoor/coset"
)

// Store is one client of the system under test. It must be safe for concurrent use.
type Store interface {
	Put(ctx context.Context, key string, data *io.SectionReader) error
	// Get returns an error that matches fs.ErrNotExist if the key does not exist.
	Get(ctx context.Context, key string) (io.ReadCloser, error)
	// GetRange is Get for length bytes at offset.
	GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)
}

// Admitter is a Store that can refuse an operation during an overload.
type Admitter interface {
	// Admit is that of coset.Client.
	Admit(ctx context.Context) (admitted context.Context, confirm func() error, err error)
}

// CosetStore is a Store for one bucket of a Coset cluster.
type CosetStore struct {
	Client *coset.Client
	Bucket string
}

// Admit implements Admitter.
func (s CosetStore) Admit(ctx context.Context) (context.Context, func() error, error) {
	return s.Client.Admit(ctx)
}

// Put implements Store.
func (s CosetStore) Put(ctx context.Context, key string, data *io.SectionReader) error {
	_, err := s.Client.Put(ctx, s.Bucket, key, data, coset.PutOptions{SizeHint: data.Size()})
	return err
}

// Get implements Store.
func (s CosetStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	return convertReader(s.Client.Get(ctx, s.Bucket, key))
}

// GetRange implements Store.
func (s CosetStore) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	return convertReader(s.Client.GetRange(ctx, s.Bucket, key, offset, length))
}

func convertReader(reader *coset.Reader, err error) (io.ReadCloser, error) {
	if errors.Is(err, coset.ErrNotFound) {
		return nil, fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	}
	if err != nil {
		return nil, err
	}
	return reader, nil
}
