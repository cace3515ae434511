package coset

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/errcode"
)

// retentionCheckInterval is how soon a PinnedVersion follows a shorter retention, which its client may learn of after any reply.
const retentionCheckInterval = time.Second

// PinnedVersion is one version of a key. It stays readable until it is closed, even if the key is
// overwritten or deleted, but not if it is purged. A superseded version expires after 24 hours, and can expire if the client does
// not reach the catalog for over half the cluster's retention; reads then return ErrVersionExpired.
// It is safe for concurrent use.
type PinnedVersion struct {
	client  *Client
	ctx     context.Context
	info    ObjectInfo
	record  *catalog.Version
	version *download.Version
	// isMetadataOnly means that the audit log has a stat for this version, so its contents must not be read.
	isMetadataOnly bool
	// grant is nil unless the version is read under a prefix grant.
	grant *grantWatch

	mutex sync.Mutex
	// renewal is nil once the PinnedVersion is closed.
	renewal *time.Timer
	// renewedAt is the time of the lookup or of the last successful renewal. Only the function of renewal changes it.
	renewedAt time.Time
	// prefetch is what was fetched beside the lookup, until the first Reader takes it.
	prefetch *download.Reader
}

func (v *PinnedVersion) getRenewalInterval() time.Duration {
	return max(v.client.GetRetention()/3, 100*time.Millisecond)
}

// getCheckDelay is not positive if a renewal is due.
func (v *PinnedVersion) getCheckDelay() time.Duration {
	return min(v.getRenewalInterval()-time.Since(v.renewedAt), retentionCheckInterval)
}

// checkRetention renews the retention when that is due, which keeps the shares of a superseded version from being deleted.
func (v *PinnedVersion) checkRetention() {
	var err error
	if v.getCheckDelay() <= 0 {
		if err = runCatalog(v.ctx, v.client, v.client.cluster.Catalog.ExtendRetention, v.record); err == nil {
			v.renewedAt = time.Now()
		}
	}
	interval := v.getCheckDelay()
	if err != nil {
		// At the usual interval, two failures would outlast the retention.
		interval = v.getRenewalInterval() / 10
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.renewal != nil && v.ctx.Err() == nil && !errors.Is(err, ErrNotFound) {
		v.renewal.Reset(interval)
	}
}

// Close unpins the version. Close its Readers too.
func (v *PinnedVersion) Close() error {
	closePrefetch(v.takePrefetch())
	v.grant.stop()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.renewal != nil {
		v.renewal.Stop()
		v.renewal = nil
	}
	return nil
}

// GetInfo describes the version. Its size is authenticated by the first successful read or ReadMetadata.
func (v *PinnedVersion) GetInfo() ObjectInfo { return v.info }

// ReadMetadata returns the sealed metadata. It costs one round trip, once, and none after or during a read.
func (v *PinnedVersion) ReadMetadata(ctx context.Context) (Metadata, error) {
	trailer, err := v.version.ReadTrailer(ctx)
	return maps.Clone(trailer.Metadata), v.explainDenial(err)
}

// explainDenial returns the error of a read. A grant covers a superseded version only for a while, and a purged one not at all. The
// servers then deny it although the grant is in force. That is ErrVersionExpired, as for any other reader.
func (v *PinnedVersion) explainDenial(err error) error {
	if v.grant == nil || !errors.Is(err, ErrPermission) {
		return err
	}
	current, statErr := v.client.Stat(v.ctx, v.info.Bucket, v.info.Key)
	if errors.Is(statErr, ErrNotFound) || statErr == nil && current.Version != v.info.Version {
		return fmt.Errorf("%w; read the key again", ErrVersionExpired)
	}
	if errors.Is(statErr, ErrUnavailable) {
		return statErr
	}
	return err
}

// NewRangeReader starts to fetch length bytes at offset, and does not block. A negative length, or one
// that passes the end, reads to the end. The caller must close the Reader.
//
// A negative length suits a caller that may stop early: read-ahead then starts small and grows with
// what is consumed.
func (v *PinnedVersion) NewRangeReader(ctx context.Context, offset, length int64) (*Reader, error) {
	if v.isMetadataOnly {
		return nil, errcode.New(errcode.Invalid, "the version was opened with MetadataOnly; open it again to read its contents")
	}
	if offset < 0 || offset > v.info.Size {
		return nil, errcode.New(errcode.Invalid, "offset %d is outside the object, whose size is %d bytes", offset, v.info.Size)
	}
	length, isEager := resolveLength(v.info.Size-offset, length)
	reader := v.takePrefetch()
	if reader == nil || !reader.Confirm(ctx, v.version, offset, length, isEager) {
		closePrefetch(reader)
		reader = v.version.NewReader(ctx, offset, length, isEager)
	}
	return &Reader{version: v, reader: reader}, nil
}

// resolveLength interprets the length of NewRangeReader, given the bytes from its offset to the end.
func resolveLength(remainingBytes, length int64) (byteCount int64, isEager bool) {
	if length < 0 {
		return remainingBytes, false
	}
	return min(length, remainingBytes), true
}

func (v *PinnedVersion) takePrefetch() (prefetch *download.Reader) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	prefetch, v.prefetch = v.prefetch, nil
	return prefetch
}

func closePrefetch(prefetch *download.Reader) {
	if prefetch != nil {
		_ = prefetch.Close()
	}
}

// ReadAt implements io.ReaderAt. Each call fetches only the rows that it covers.
func (v *PinnedVersion) ReadAt(destination []byte, offset int64) (int, error) {
	reader, err := v.NewRangeReader(v.ctx, min(offset, v.info.Size), int64(len(destination)))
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
