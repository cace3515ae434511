package coset

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transfer"
)

// Object is one version of a key. It stays readable until it is closed, even if the key is
// overwritten or deleted. A superseded version expires after 24 hours, and can expire if the client does
// not reach the catalog for over half the cluster's retention; reads then return ErrVersionExpired.
// It is safe for concurrent use.
type Object struct {
	client  *Client
	ctx     context.Context
	info    ObjectInfo
	record  *catalog.Version
	version *transfer.Version

	mutex sync.Mutex
	// renewal is nil once the Object is closed.
	renewal *time.Timer
}

// OpenObject pins the current version of key with one linearizable lookup. ctx governs the Object's
// ReadAt calls and how long it stays pinned. The caller must close the Object.
func (c *Client) OpenObject(ctx context.Context, bucket, key string) (*Object, error) {
	c.engine.Catalog.PrefetchMap()
	record, err := c.lookUpVersion(ctx, bucket, key)
	if err != nil {
		return nil, err
	}
	version, err := c.engine.OpenVersion(bucket, key, record)
	if err != nil {
		return nil, err
	}
	o := &Object{client: c, ctx: ctx, info: newObjectInfo(bucket, key, record.VersionSummary), record: record, version: version}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.renewal = time.AfterFunc(o.getRenewalInterval(), o.renewRetention)
	return o, nil
}

func (o *Object) getRenewalInterval() time.Duration {
	return max(o.client.engine.Credentials.GetConfig().Timing.Retention/3, 100*time.Millisecond)
}

// renewRetention keeps the shares of a superseded version from being deleted.
func (o *Object) renewRetention() {
	err := runCatalog(o.ctx, o.client, o.client.engine.Catalog.ExtendRetention, o.record)
	interval := o.getRenewalInterval()
	if err != nil {
		// At the usual interval, two failures would outlast the retention.
		interval /= 10
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.renewal != nil && o.ctx.Err() == nil && !errors.Is(err, ErrNotFound) {
		o.renewal.Reset(interval)
	}
}

// Close unpins the version. Close its Readers too.
func (o *Object) Close() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.renewal != nil {
		o.renewal.Stop()
		o.renewal = nil
	}
	return nil
}

// GetInfo describes the version. Its size is authenticated by the first successful read or ReadMetadata.
func (o *Object) GetInfo() ObjectInfo { return o.info }

// ListParts returns the parts from which the version was assembled, if any.
func (o *Object) ListParts() []PartInfo {
	upload := Upload{Bucket: o.info.Bucket, Key: o.info.Key, ID: o.record.Head.Upload}
	return convertSlice(o.record.Parts, func(record catalog.SegmentRecord) PartInfo {
		return newPartInfo(upload, catalog.Part{Segment: record, ModifiedAt: o.record.ModifiedAt})
	})
}

// ReadMetadata returns the sealed metadata. It costs one round trip, once, and none after or during a read.
func (o *Object) ReadMetadata(ctx context.Context) (Metadata, error) {
	trailer, err := o.version.ReadTrailer(ctx)
	return maps.Clone(trailer.Metadata), err
}

// NewRangeReader starts to fetch length bytes at offset, and does not block. A negative length, or one
// that passes the end, reads to the end. The caller must close the Reader.
//
// A negative length suits a caller that may stop early: read-ahead then starts small and grows with
// what is consumed.
func (o *Object) NewRangeReader(ctx context.Context, offset, length int64) (*Reader, error) {
	return o.newReader(ctx, offset, length, length >= 0)
}

func (o *Object) newReader(ctx context.Context, offset, length int64, isEager bool) (*Reader, error) {
	if offset < 0 || offset > o.info.Size {
		return nil, errcode.New(errcode.Invalid, "offset %d is outside the object, whose size is %d bytes", offset, o.info.Size)
	}
	if length < 0 || length > o.info.Size-offset {
		length = o.info.Size - offset
	}
	return &Reader{object: o, reader: o.version.NewReader(ctx, offset, length, isEager)}, nil
}

// ReadAt implements io.ReaderAt. Each call fetches only the rows that it covers.
func (o *Object) ReadAt(destination []byte, offset int64) (int, error) {
	reader, err := o.newReader(o.ctx, min(offset, o.info.Size), int64(len(destination)), true)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	count, err := io.ReadFull(reader, destination)
	if err == io.ErrUnexpectedEOF { //nolint:errorlint // Only ReadFull's own result means the end of the object.
		err = io.EOF
	}
	return count, err
}

// Reader streams authenticated bytes of one version. It returns io.EOF only after the whole range.
type Reader struct {
	object *Object
	reader *transfer.Reader
	// ownsObject makes Close close the Object too.
	ownsObject bool
}

// Get reads the whole current version of key, with full read-ahead from the start. The caller must close the Reader.
func (c *Client) Get(ctx context.Context, bucket, key string) (*Reader, error) {
	return c.openReader(ctx, bucket, key, 0, -1, true)
}

// GetRange reads a range of the current version of key; see Object.NewRangeReader.
func (c *Client) GetRange(ctx context.Context, bucket, key string, offset, length int64) (*Reader, error) {
	return c.openReader(ctx, bucket, key, offset, length, length >= 0)
}

func (c *Client) openReader(ctx context.Context, bucket, key string, offset, length int64, isEager bool) (*Reader, error) {
	object, err := c.OpenObject(ctx, bucket, key)
	if err != nil {
		return nil, err
	}
	reader, err := object.newReader(ctx, offset, length, isEager)
	if err != nil {
		object.Close()
		return nil, err
	}
	reader.ownsObject = true
	return reader, nil
}

// GetInfo describes the version that is being read.
func (r *Reader) GetInfo() ObjectInfo { return r.object.info }

// Read implements io.Reader.
func (r *Reader) Read(destination []byte) (int, error) { return r.reader.Read(destination) }

// WriteTo implements io.WriterTo. It saves the copy that Read makes.
func (r *Reader) WriteTo(destination io.Writer) (int64, error) { return r.reader.WriteTo(destination) }

// WriteToAt writes the unread bytes to destination, from offset 0, with concurrent calls in any order.
// It is faster than WriteTo if destination takes writes in parallel, as memory does and a buffered
// file does not. After an error, destination holds authentic bytes with gaps.
func (r *Reader) WriteToAt(destination io.WriterAt) error { return r.reader.WriteToAt(destination) }

// Close stops all fetches at once and frees the buffers. It may be called during a Read, which then fails.
func (r *Reader) Close() error {
	if r.ownsObject {
		defer r.object.Close()
	}
	return r.reader.Close()
}
