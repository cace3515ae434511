package coset

import (
	"context"
	"io"
	"math"

	"github.com/tinmoor/coset/internal/client/download"
)

// Reader streams authenticated bytes of one version. It returns io.EOF only after the whole range.
type Reader struct {
	version *PinnedVersion
	reader  *download.Reader
	// ownsVersion makes Close close version too.
	ownsVersion bool
}

// Get reads the whole current version of key, with full read-ahead from the start. The caller must close the Reader.
func (c *Client) Get(ctx context.Context, bucket, key string) (*Reader, error) {
	return c.GetRange(ctx, bucket, key, 0, math.MaxInt64)
}

// GetRange reads a range of the current version of key; see PinnedVersion.NewRangeReader. If this client has read that
// version recently, the first bytes take one round trip.
func (c *Client) GetRange(ctx context.Context, bucket, key string, offset, length int64) (*Reader, error) {
	version, err := c.PinVersion(ctx, bucket, key, PinOptions{Offset: max(0, offset), Length: length})
	if err != nil {
		return nil, err
	}
	reader, err := version.NewRangeReader(ctx, offset, length)
	if err != nil {
		version.Close()
		return nil, err
	}
	reader.ownsVersion = true
	return reader, nil
}

// GetInfo describes the version that is being read.
func (r *Reader) GetInfo() ObjectInfo { return r.version.info }

// Read implements io.Reader.
func (r *Reader) Read(destination []byte) (int, error) {
	if err := r.version.grant.getError(); err != nil {
		return 0, r.version.explainDenial(err)
	}
	count, err := r.reader.Read(destination)
	return count, r.version.explainDenial(err)
}

// WriteTo implements io.WriterTo. It saves the copy that Read makes.
func (r *Reader) WriteTo(destination io.Writer) (int64, error) {
	if r.version.grant != nil {
		destination = grantedWriter{destination, r.version.grant}
	}
	count, err := r.reader.WriteTo(destination)
	return count, r.version.explainDenial(err)
}

// WriteToAt writes the unread bytes to destination, from offset 0, with concurrent calls in any order.
// It is faster than WriteTo if destination takes writes in parallel, as memory does and a buffered
// file does not. After an error, destination holds authentic bytes with gaps.
func (r *Reader) WriteToAt(destination io.WriterAt) error {
	return r.version.explainDenial(r.reader.WriteToAt(destination))
}

// PauseReadAhead returns the number of unread bytes that have been requested from the servers, and requests no more until the
// caller reads beyond them. A caller that reads exactly those bytes before Close discards nothing.
func (r *Reader) PauseReadAhead() int64 { return r.reader.PauseReadAhead() }

// Close stops all fetches at once and frees the buffers. It may be called during a Read, which then fails.
func (r *Reader) Close() error {
	if r.ownsVersion {
		defer r.version.Close()
	}
	return r.reader.Close()
}
