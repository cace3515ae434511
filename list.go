package coset

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/errcode"
)

// Stat describes the current version of key, from the catalog and without verification.
func (c *Client) Stat(ctx context.Context, bucket, key string) (ObjectInfo, error) {
	return c.StatVersion(ctx, bucket, key, VersionID{})
}

// StatVersion is Stat for a current or kept version. The zero ID selects the current one.
func (c *Client) StatVersion(ctx context.Context, bucket, key string, id VersionID) (ObjectInfo, error) {
	request := catalog.LookupRequest{Bucket: bucket, Key: key, Version: toVersionSelector(id), Purpose: catalog.LookupForSummary}
	version, err := c.lookUpVersion(ctx, request)
	if err != nil {
		return ObjectInfo{}, err
	}
	return newObjectInfo(bucket, key, version.GetSelectedSummary()), nil
}

func (c *Client) lookUpVersion(ctx context.Context, request catalog.LookupRequest) (*catalog.Version, error) {
	if err := validateName(request.Bucket, request.Key); err != nil {
		return nil, err
	}
	return callCatalog(ctx, c, c.cluster.Catalog.LookupVersion, request)
}

func newObjectInfo(bucket, key string, summary catalog.VersionSummary) ObjectInfo {
	return ObjectInfo{
		Bucket: bucket, Key: key, Version: summary.ID, Size: summary.Size, ModifiedAt: summary.ModifiedAt.ToTime(), PartCount: summary.PartCount,
		Versioned: summary.IsVersioned, DeleteMarker: summary.IsDeleteMarker, WriteDuration: summary.WriteDuration,
		HasAmbiguousDate: summary.HasAmbiguousDate, OtherVersionUntil: summary.OtherVersionUntil, HasPredecessor: summary.HasPredecessor,
		WriterSession: summary.WriterSession, TagsID: summary.TagsID, Lock: newLock(summary.Lock), FileTime: decodeFileTime(summary.FileTime),
	}
}

func (o ListOptions) toCatalog(bucket string) (catalog.ListRequest, error) {
	request := catalog.ListRequest{Bucket: bucket, Prefix: o.Prefix, Delimiter: o.Delimiter, StartAfter: o.StartAfter, Limit: o.Limit}
	return request, validatePage(bucket, o.Limit, o.Prefix, o.Delimiter, o.StartAfter)
}

// List returns one page of the keys of bucket. It omits a withdrawn version like any purged one, so a page may be short, but is empty only at the end.
func (c *Client) List(ctx context.Context, bucket string, options ListOptions) (ListPage, error) {
	request, err := options.toCatalog(bucket)
	if err != nil {
		return ListPage{}, err
	}
	var response *catalog.ListResponse
	for ; response == nil || response.IsTruncated && len(response.Objects)+len(response.CommonPrefixes) == 0; request.StartAfter = response.NextStartAfter {
		if response, err = callCatalog(ctx, c, c.cluster.Catalog.List, request); err != nil {
			return ListPage{}, err
		}
		if err := c.omitWithdrawn(ctx, bucket, response); err != nil {
			return ListPage{}, err
		}
	}
	objects := convertSlice(response.Objects, func(object catalog.ListedObject) ObjectInfo {
		return newObjectInfo(bucket, object.Key, object.VersionSummary)
	})
	return ListPage{Objects: objects, Prefixes: response.CommonPrefixes, Truncated: response.IsTruncated, NextStartAfter: response.NextStartAfter}, nil
}

// omitWithdrawn removes from page the withdrawn versions that the catalog has left in it, and the common prefixes that have no others.
func (c *Client) omitWithdrawn(ctx context.Context, bucket string, page *catalog.ListResponse) error {
	page.Objects = slices.DeleteFunc(page.Objects, func(object catalog.ListedObject) bool { return !object.Lock.Permits(objectlock.UseInListing, false) })
	var prefixes []string
	for _, prefix := range page.CommonPrefixes {
		if slices.Contains(page.UnverifiedPrefixes, prefix) {
			contents, err := c.List(ctx, bucket, ListOptions{Prefix: prefix, Limit: 1})
			if err != nil {
				return err
			}
			if len(contents.Objects) == 0 {
				continue
			}
		}
		prefixes = append(prefixes, prefix)
	}
	page.CommonPrefixes = prefixes
	return nil
}

// ListAll iterates over the objects whose key starts with prefix, in byte order and each key once, with two pages in memory.
// An error ends the iteration.
//
// A file that is renamed within prefix meanwhile appears under its former key, and possibly under its new one too. Such an entry
// has only Bucket, Key, Version, Size, ModifiedAt and TagsID.
func (c *Client) ListAll(ctx context.Context, bucket, prefix string) iter.Seq2[ObjectInfo, error] {
	readPage := func(ctx context.Context, options ListVersionsOptions) (listedPage, error) {
		page, err := c.List(ctx, bucket, options.ListOptions)
		entries := convertSlice(page.Objects, func(object ObjectInfo) VersionInfo { return VersionInfo{ObjectInfo: object, Latest: true} })
		options.StartAfter = page.NextStartAfter
		return listedPage{entries: entries, next: options, isTruncated: page.Truncated}, err
	}
	return func(yield func(ObjectInfo, error) bool) {
		for entry, err := range c.listAcrossRenames(ctx, bucket, prefix, readPage) {
			if !yield(entry.ObjectInfo, err) {
				return
			}
		}
	}
}

// listedPage is a page of keys or versions. A listing of keys sets Latest in each entry.
type listedPage struct {
	entries []VersionInfo
	// next selects the following page.
	next        ListVersionsOptions
	isTruncated bool
	// hasKeptVersions is set in a listing of versions.
	hasKeptVersions bool
}

type pageReader func(context.Context, ListVersionsOptions) (listedPage, error)

// listAcrossRenames iterates over the entries of all pages. A file that is renamed to a key before the listing's cursor would be in no
// page. So each page is followed by a read of the change log, and gets the former keys of the files that may have been renamed.
func (c *Client) listAcrossRenames(ctx context.Context, bucket, prefix string, readPage pageReader) iter.Seq2[VersionInfo, error] {
	return func(yield func(VersionInfo, error) bool) {
		renames := &renameLog{client: c, bucket: bucket, prefix: prefix, deleted: map[string]Change{}}
		start := ListVersionsOptions{ListOptions: ListOptions{Prefix: prefix, Limit: c.listAllPageLimit}}
		page, err := readPage(ctx, start)
		// A listing of one page is one state of the catalog. Any other starts again, because it must follow its cursor in the log.
		if err == nil && page.isTruncated {
			err = renames.readChanges(ctx)
			if err == nil {
				page, err = readPage(ctx, start)
			}
		}
		for err == nil {
			var nextPage listedPage
			nextPage, err = renames.readChangesAndNextPage(ctx, page, readPage)
			if err != nil {
				break
			}
			for _, entry := range renames.addFormerKeys(page) {
				if !yield(entry, nil) {
					return
				}
			}
			if !page.isTruncated {
				return
			}
			page = nextPage
		}
		yield(VersionInfo{}, err)
	}
}

// renameLog finds the renames since the start of a listing.
type renameLog struct {
	client         *Client
	bucket, prefix string
	// cursor is empty in a listing of one page.
	cursor Cursor
	// lastKey is the end of the last finished page.
	lastKey string
	// deleted holds, for each key after lastKey, the first delete that may belong to a rename.
	deleted    map[string]Change
	detector   changelog.RenameDetector
	lastDelete Change
}

// readChangesAndNextPage sends both requests at once, so the log costs no round trip. It returns the zero value after the last page.
func (r *renameLog) readChangesAndNextPage(ctx context.Context, page listedPage, readPage pageReader) (nextPage listedPage, err error) {
	group, ctx := errgroup.WithContext(ctx)
	if r.cursor != "" {
		group.Go(func() error { return r.readChanges(ctx) })
	}
	if page.isTruncated {
		group.Go(func() (err error) {
			nextPage, err = readPage(ctx, page.next)
			return err
		})
	}
	err = group.Wait()
	return nextPage, err
}

func (r *renameLog) readChanges(ctx context.Context) error {
	for isTruncated := true; isTruncated; {
		page, err := r.client.ListChanges(ctx, r.bucket, r.prefix, r.cursor)
		if err != nil {
			return err
		}
		if page.HasGap {
			return errcode.New(errcode.Unavailable, "the changes of bucket %q during its listing are unknown, so renamed files may be omitted; list it again", r.bucket)
		}
		for _, change := range page.Changes {
			r.recordChange(change)
		}
		r.cursor = page.Next
		isTruncated = page.Truncated
	}
	return nil
}

func (r *renameLog) recordChange(change Change) {
	isRename := false
	switch change.Kind {
	case ChangeWrite:
		isRename = r.detector.RecordWrite(change.Key, change.Size, change.Time)
	case ChangeDelete:
		r.lastDelete = change
		isRename = r.detector.RecordDelete(change.Key, change.Size, change.Time)
	}
	_, wasRenamed := r.deleted[r.lastDelete.Key]
	if isRename && r.lastDelete.Key > r.lastKey && !wasRenamed {
		r.deleted[r.lastDelete.Key] = r.lastDelete
	}
}

// addFormerKeys returns the entries of page, with each version in its range that may have been renamed. That replaces a later version
// of its key, which is new or has a former key of its own. The entries of a key with a history stay as they are.
func (r *renameLog) addFormerKeys(page listedPage) []VersionInfo {
	renamed := map[string]VersionInfo{}
	for key, change := range r.deleted {
		if page.isTruncated && key > page.next.StartAfter {
			continue
		}
		delete(r.deleted, key)
		info := ObjectInfo{Bucket: r.bucket, Key: key, Version: change.Version, Size: change.Size, ModifiedAt: change.ModifiedAt, TagsID: change.TagsID}
		renamed[key] = VersionInfo{ObjectInfo: info, Latest: true}
	}
	r.lastKey = page.next.StartAfter
	if len(renamed) == 0 {
		return page.entries
	}
	for _, entry := range page.entries {
		hasHistory := page.hasKeptVersions && (entry.Versioned || entry.DeleteMarker || !entry.Latest)
		if hasHistory || entry.Version == renamed[entry.Key].Version {
			delete(renamed, entry.Key)
		}
	}
	entries := slices.DeleteFunc(page.entries, func(entry VersionInfo) bool { return renamed[entry.Key].Latest })
	entries = slices.AppendSeq(entries, maps.Values(renamed))
	slices.SortStableFunc(entries, func(a, b VersionInfo) int { return strings.Compare(a.Key, b.Key) })
	return entries
}
