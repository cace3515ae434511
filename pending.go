package coset

import (
	"context"
	"errors"
	"io"
	"time"
)

// This file declares the API until the transfer engine lands.

// Limits on input.
const (
	MaxKeyLength    = 1024
	MaxMetadataSize = 32 << 10
	MaxPageSize     = 1000
	MaxPartNumber   = 10000
)

// Errors for errors.Is.
var (
	ErrNotFound       = errors.New("not found")
	ErrBucketNotFound = errors.New("bucket not found")
	ErrUploadNotFound = errors.New("upload not found")
	ErrUnavailable    = errors.New("unavailable")
	ErrOverloaded     = errors.New("overloaded")
	ErrPermission     = errors.New("permission denied")
	ErrInvalid        = errors.New("invalid")
	ErrPrecondition   = errors.New("precondition failed")
	ErrExists         = errors.New("exists")
	ErrNotEmpty       = errors.New("not empty")
	ErrQuota          = errors.New("quota")
	ErrNoSpace        = errors.New("no space")
	ErrCorrupt        = errors.New("corrupt")
	ErrOutcomeUnknown = errors.New("outcome unknown")
	ErrConfig         = errors.New("configuration")
	ErrInvalidPart    = errors.New("invalid part")
	ErrPartTooSmall   = errors.New("part too small")
	ErrWriteOnce      = errors.New("write-once")
)

// Options configures a Client. The zero value selects the defaults.
type Options struct {
	// Zone is where the client runs; nil uses the configuration file.
	Zone *int
	// Timeout is how long an operation retries without progress. Default 30 s.
	Timeout time.Duration
	// MemoryLimit bounds the buffers of all transfers together, in bytes.
	MemoryLimit int64
	// Entropy replaces crypto/rand.
	Entropy io.Reader
}

// Client is a connection to one cluster.
type Client struct{}

// Object is one pinned version.
type Object struct{}

// Reader streams a byte range of an Object.
type Reader struct{}

var errPending = errors.ErrUnsupported

func Open(ctx context.Context, configPath string, options Options) (*Client, error) {
	return nil, errPending
}
func (c *Client) Close() error { return errPending }
func (c *Client) CreateBucket(ctx context.Context, name string, options BucketOptions) error {
	return errPending
}
func (c *Client) DeleteBucket(ctx context.Context, name string) error { return errPending }
func (c *Client) StatBucket(ctx context.Context, name string) (BucketInfo, error) {
	return BucketInfo{}, errPending
}
func (c *Client) ListBuckets(ctx context.Context) ([]BucketInfo, error) { return nil, errPending }
func (c *Client) Put(ctx context.Context, bucket, key string, data io.Reader, options PutOptions) (ObjectInfo, error) {
	return ObjectInfo{}, errPending
}
func (c *Client) Stat(ctx context.Context, bucket, key string) (ObjectInfo, error) {
	return ObjectInfo{}, errPending
}
func (c *Client) List(ctx context.Context, bucket string, options ListOptions) (ListPage, error) {
	return ListPage{}, errPending
}

// Delete returns ErrNotFound if the key does not exist.
func (c *Client) Delete(ctx context.Context, bucket, key string) error { return errPending }

// DeleteObjects returns one result per deletion: nil, ErrNotFound, ErrPrecondition, ...
func (c *Client) DeleteObjects(ctx context.Context, bucket string, deletions []Deletion) ([]error, error) {
	return nil, errPending
}
func (c *Client) Get(ctx context.Context, bucket, key string) (*Reader, error) {
	return nil, errPending
}

// GetRange: a negative length means to the end; a range past the end is shortened.
func (c *Client) GetRange(ctx context.Context, bucket, key string, offset, length int64) (*Reader, error) {
	return nil, errPending
}

// OpenObject does one catalog lookup and touches no share. ctx also governs ReadAt.
func (c *Client) OpenObject(ctx context.Context, bucket, key string) (*Object, error) {
	return nil, errPending
}
func (o *Object) GetInfo() ObjectInfo { return ObjectInfo{} }

// ListParts is empty unless the version was assembled from parts.
func (o *Object) ListParts() []PartInfo { return nil }

// ReadMetadata costs one round trip, once; call NewRangeReader first to overlap the two.
func (o *Object) ReadMetadata(ctx context.Context) (Metadata, error) { return nil, errPending }

// NewRangeReader starts fetching at once and does not block. A negative length means to the end.
func (o *Object) NewRangeReader(ctx context.Context, offset, length int64) (*Reader, error) {
	return nil, errPending
}
func (o *Object) ReadAt(p []byte, offset int64) (int, error) { return 0, errPending }
func (o *Object) Close() error                               { return errPending }
func (r *Reader) GetInfo() ObjectInfo                        { return ObjectInfo{} }
func (r *Reader) Read(p []byte) (int, error)                 { return 0, errPending }
func (r *Reader) WriteTo(w io.Writer) (int64, error)         { return 0, errPending }
func (r *Reader) Close() error                               { return errPending }
func (c *Client) CreateUpload(ctx context.Context, bucket, key string, metadata Metadata) (Upload, error) {
	return Upload{}, errPending
}
func (c *Client) PutPart(ctx context.Context, upload Upload, number int, data io.Reader, options PartOptions) (PartInfo, error) {
	return PartInfo{}, errPending
}
func (c *Client) ListParts(ctx context.Context, upload Upload, startAfter, limit int) (PartPage, error) {
	return PartPage{}, errPending
}
func (c *Client) ListUploads(ctx context.Context, bucket string, options ListUploadsOptions) (UploadPage, error) {
	return UploadPage{}, errPending
}

// CompleteUpload needs parts in ascending order. Repeating it succeeds.
func (c *Client) CompleteUpload(ctx context.Context, upload Upload, parts []PartInfo, options CompleteOptions) (ObjectInfo, error) {
	return ObjectInfo{}, errPending
}
func (c *Client) AbortUpload(ctx context.Context, upload Upload) error { return errPending }

func (c *Client) GetStatistics() Statistics { return Statistics{} }
func (c *Client) ReadUploadMetadata(ctx context.Context, upload Upload) (Metadata, error) {
	return nil, errPending
}

// ReadPartMetadata takes a PartInfo returned by ListParts, PutPart or Object.ListParts.
func (c *Client) ReadPartMetadata(ctx context.Context, part PartInfo) (Metadata, error) {
	return nil, errPending
}
