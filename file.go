package coset

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/metadata"
)

// FileOptions configures PutFile.
type FileOptions struct {
	// IfNoneMatch is that of Conditions. It has no effect with Base.
	IfNoneMatch bool
	// Base, unless nil, is the version that the write replaces. If the key has other contents by then, the write gives ErrPrecondition,
	// and if it has none, ErrNotFound. A Rewrite does not count as a change.
	Base *ObjectInfo
	// IsAppend puts the contents of Base before the data, and keeps its former names, its tags and its metadata, except for checksums and times.
	// It needs the read grant.
	IsAppend bool
	// ReplacedTailBytes, with IsAppend, is the number of bytes at the end of Base that the data replaces.
	ReplacedTailBytes int64
	// GetFileTime is called at the commit. Before catalog format 6, its result is not stored.
	GetFileTime func() time.Time
}

// PutFile is Put for a file system: it stores a file time, and can continue a version.
func (c *Client) PutFile(ctx context.Context, bucket, key string, data io.Reader, options FileOptions) (ObjectInfo, error) {
	var putOptions PutOptions
	if options.IsAppend {
		previous, err := c.Get(ctx, bucket, key)
		if err != nil {
			return ObjectInfo{}, err
		}
		defer previous.Close()
		if err := checkBase(previous.GetInfo(), options.Base); err != nil {
			return ObjectInfo{}, err
		}
		if putOptions.Metadata, err = previous.version.ReadMetadata(ctx); err != nil {
			return ObjectInfo{}, err
		}
		maps.DeleteFunc(putOptions.Metadata, func(name, _ string) bool { return metadata.IsDerivedFromContents(name) })
		putOptions.isAppend = true
		keptBytes := previous.GetInfo().Size - options.ReplacedTailBytes
		if options.ReplacedTailBytes < 0 || keptBytes < 0 {
			return ObjectInfo{}, errcode.New(errcode.Invalid, "FileOptions.ReplacedTailBytes is %d; expected 0 to %d", options.ReplacedTailBytes, options.Base.Size)
		}
		data = io.MultiReader(io.LimitReader(previous, keptBytes), data)
	}
	putOptions.prepareCommit = func(ctx context.Context) (Conditions, Tags, error) {
		return c.prepareFileCommit(ctx, bucket, key, options)
	}
	return c.Put(ctx, bucket, key, data, putOptions)
}

// prepareFileCommit looks up the key just before the commit, because a rewrite or a change of tags may have happened during the transfer.
func (c *Client) prepareFileCommit(ctx context.Context, bucket, key string, options FileOptions) (conditions Conditions, tags Tags, err error) {
	hasFormat6, err := c.HasFileTimes(ctx)
	if err != nil {
		return conditions, nil, err
	}
	if hasFormat6 && options.GetFileTime != nil {
		conditions.fileTime = encodeFileTime(options.GetFileTime())
	}
	if options.Base == nil {
		conditions.IfNoneMatch = options.IfNoneMatch
		return conditions, nil, nil
	}
	var current ObjectInfo
	if options.IsAppend {
		tags, current, err = c.GetTags(ctx, bucket, key, VersionID{})
	} else {
		current, err = c.Stat(ctx, bucket, key)
	}
	if err != nil {
		return conditions, nil, err
	}
	conditions.IfMatch = current.Version
	if options.IsAppend {
		conditions.sourceTags = current.TagsID
		conditions.isAppend = hasFormat6
		conditions.CopiedFrom = &current
	}
	return conditions, tags, checkBase(current, options.Base)
}

// checkBase returns nil if current is readable and has the contents of base.
func checkBase(current ObjectInfo, base *ObjectInfo) error {
	switch {
	case base == nil:
		return errcode.New(errcode.Invalid, "FileOptions.IsAppend needs a Base")
	case !current.Lock.IsUsable():
		return catalog.NewLookupError(errcode.NotFound, current.Bucket, current.Key)
	case !current.IsSameWrite(*base):
		return errcode.New(errcode.Precondition, "the current version of key %q is %s; expected %s", current.Key, current.Version, base.Version)
	}
	return nil
}

// IsSameWrite reports whether two versions of one key are the same, or differ only by a Rewrite.
func (i ObjectInfo) IsSameWrite(other ObjectInfo) bool {
	return i.Version == other.Version || i.ModifiedAt.Equal(other.ModifiedAt) && i.Size == other.Size && i.OtherVersionUntil == other.OtherVersionUntil
}

// GetFileTime returns the modification time that a file system shows. Unlike ModifiedAt, it survives a move and can be set.
func (i ObjectInfo) GetFileTime() time.Time {
	if i.FileTime.IsZero() {
		return i.ModifiedAt
	}
	return i.FileTime
}

// SetFileTime changes the file time of the version id, which must be current. It needs the write grant, and gives ErrPrecondition
// before catalog format 6. The catalog's voters see the time.
func (c *Client) SetFileTime(ctx context.Context, bucket, key string, id VersionID, fileTime time.Time) error {
	request := catalog.SetFileTimeRequest{Bucket: bucket, Key: key, Version: id, FileTime: encodeFileTime(fileTime)}
	return runCatalog(ctx, c, c.cluster.Catalog.SetFileTime, request)
}

// HasFileTimes reports whether the catalog stores file times, as it does from format 6 on.
func (c *Client) HasFileTimes(ctx context.Context) (bool, error) {
	err := runCatalog(ctx, c, c.cluster.Catalog.RequireFormat6, "a file time")
	if errors.Is(err, ErrPrecondition) {
		return false, nil
	}
	return err == nil, err
}

// encodeFileTime moves the start of 1970 by 1 ns, because 0 means that a version has no file time.
func encodeFileTime(fileTime time.Time) catalog.Timestamp { return cmp.Or(clampTimestamp(fileTime), 1) }

func decodeFileTime(timestamp catalog.Timestamp) time.Time {
	if timestamp == 0 {
		return time.Time{}
	}
	return timestamp.ToTime()
}

// CheckWriteGrant returns the error that a Put of key would return for its name or for a missing grant.
func (c *Client) CheckWriteGrant(ctx context.Context, bucket, key string) error {
	return c.checkWritable(ctx, &writeRequest{Bucket: bucket, Binding: segment.Binding{Key: key}})
}

// GetRemainingQuota returns the file bytes that the client's lab may still add, or math.MaxInt64 if it has no quota.
func (c *Client) GetRemainingQuota(ctx context.Context) (int64, error) {
	usages, err := callCatalog(ctx, c, func(ctx context.Context, _ struct{}) ([]catalog.Usage, error) {
		return c.cluster.Catalog.ListUsage(ctx)
	}, struct{}{})
	for _, usage := range usages {
		if usage.Lab == c.cluster.Credentials.GetSelf().Name && usage.QuotaBytes > 0 {
			return max(0, usage.QuotaBytes-usage.ObjectBytes-usage.UploadBytes), err
		}
	}
	return math.MaxInt64, err
}
