package catalog

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// In a listing, each name's entries were current at some time during the call, and so was the absence of every other name up
// to the end of the page. A truncated page of versions, uploads or parts may be shorter than its limit.

// List returns one page of a bucket's keys. It continues a page that ends early, because programs that expect fewer keys than
// the limit often read only one.
func (c *Client) List(ctx context.Context, request ListRequest) (*ListResponse, error) {
	page, limit := &ListResponse{}, cmp.Or(request.Limit, MaxListLimit)
	for {
		next, err := c.listObjects(ctx, ListEndpoint, &request)
		if err != nil {
			return nil, err
		}
		next.Objects, next.CommonPrefixes = append(page.Objects, next.Objects...), append(page.CommonPrefixes, next.CommonPrefixes...)
		page, request.Limit = next, min(limit, MaxListLimit)-len(next.Objects)-len(next.CommonPrefixes)
		if !page.IsTruncated || request.Limit <= 0 || page.NextStartAfter <= request.StartAfter {
			return page, nil
		}
		request.StartAfter = page.NextStartAfter
	}
}

func (c *Client) listObjects(ctx context.Context, endpoint transport.Endpoint[ListRequest, Reply[ListResponse]], request *ListRequest) (*ListResponse, error) {
	type contents = pageContents[string, ListedObject]
	return queryVoters(ctx, c, endpoint, request, pageFormat[ListResponse, string, ListedObject]{
		limit: request.Limit, maxLimit: MaxListLimit,
		getName: func(object *ListedObject) string { return object.Key },
		getContents: func(page *ListResponse) contents {
			return contents{entries: page.Objects, commonPrefixes: page.CommonPrefixes, isTruncated: page.IsTruncated}
		},
		makePage: func(merged contents) *ListResponse {
			return &ListResponse{Objects: merged.entries, CommonPrefixes: merged.commonPrefixes, IsTruncated: merged.isTruncated, NextStartAfter: merged.lastName}
		},
	}.decidePage)
}

// ListVersions returns one page of a bucket's versions and delete markers.
func (c *Client) ListVersions(ctx context.Context, request ListVersionsRequest) (*ListVersionsResponse, error) {
	type contents = pageContents[string, ListedVersion]
	format := pageFormat[ListVersionsResponse, string, ListedVersion]{
		limit: request.Limit, maxLimit: MaxListLimit,
		getName: func(version *ListedVersion) string { return version.Key },
		getContents: func(page *ListVersionsResponse) contents {
			return contents{entries: page.Versions, commonPrefixes: page.CommonPrefixes, isTruncated: page.IsTruncated}
		},
		makePage: func(merged contents) *ListVersionsResponse {
			page := &ListVersionsResponse{
				Versions: merged.entries, CommonPrefixes: merged.commonPrefixes, IsTruncated: merged.isTruncated, NextStartAfter: merged.lastName,
			}
			if last := merged.findLastEntry(); last != nil {
				page.NextAfterVersion = &last.ID
			}
			return page
		},
	}
	return queryVoters(ctx, c, VersionsEndpoint, &request, func(pages []*ListVersionsResponse) *ListVersionsResponse {
		page := format.decidePage(pages)
		if page != nil && page.NextAfterVersion != nil && page.NextPosition == nil {
			page.NextPosition = findAgreedPosition(pages, *page.NextAfterVersion)
		}
		return page
	})
}

// findAgreedPosition returns the position after a merged page that ends with the version lastID, or nil if the voters disagree on it.
func findAgreedPosition(pages []*ListVersionsResponse, lastID Tag) *VersionPosition {
	var positions []*VersionPosition
	for _, page := range pages {
		if page.NextAfterVersion != nil && *page.NextAfterVersion == lastID {
			positions = append(positions, page.NextPosition)
		}
	}
	if len(positions) < agreeingVoterCount {
		return new(VersionPosition) // The agreeing pages continue with another key.
	}
	return findEqualValue(positions)
}

// ListUploads returns one page of a bucket's unfinished uploads.
func (c *Client) ListUploads(ctx context.Context, request ListUploadsRequest) (*ListUploadsResponse, error) {
	type contents = pageContents[string, Upload]
	return queryVoters(ctx, c, UploadsEndpoint, &request, pageFormat[ListUploadsResponse, string, Upload]{
		limit: request.Limit, maxLimit: MaxListLimit,
		getName: func(upload *Upload) string { return upload.Key },
		getContents: func(page *ListUploadsResponse) contents {
			return contents{entries: page.Uploads, commonPrefixes: page.CommonPrefixes, isTruncated: page.IsTruncated}
		},
		makePage: func(merged contents) *ListUploadsResponse {
			page := &ListUploadsResponse{
				Uploads: merged.entries, CommonPrefixes: merged.commonPrefixes, IsTruncated: merged.isTruncated, NextStartAfter: merged.lastName,
			}
			if last := merged.findLastEntry(); last != nil {
				page.NextAfterUpload = &last.ID
			}
			return page
		},
	}.decidePage)
}

// ListParts returns one page of the parts of an unfinished upload.
func (c *Client) ListParts(ctx context.Context, request ListPartsRequest) (*ListPartsResponse, error) {
	type contents = pageContents[int, Part]
	return queryVoters(ctx, c, PartsEndpoint, &request, pageFormat[ListPartsResponse, int, Part]{
		limit: request.Limit, maxLimit: MaxListLimit,
		getName: func(part *Part) int { return part.Segment.PartNumber },
		getContents: func(page *ListPartsResponse) contents {
			return contents{entries: page.Parts, isTruncated: page.IsTruncated}
		},
		makePage: func(merged contents) *ListPartsResponse {
			return &ListPartsResponse{Parts: merged.entries, IsTruncated: merged.isTruncated}
		},
	}.decidePage)
}

// ListPlacementSegments returns the index entries of a placement with a sequence above afterSequence. A limit of 0 means
// MaxSegmentBatchSize. A removed placement has no entries. The caller must be a server or an administrator.
func (c *Client) ListPlacementSegments(ctx context.Context, placement topology.PlacementID, afterSequence uint64, limit int) (*IndexPage, error) {
	type contents = pageContents[uint64, IndexEntry]
	format := pageFormat[IndexPage, uint64, IndexEntry]{
		limit: limit, maxLimit: MaxSegmentBatchSize,
		getName:     func(entry *IndexEntry) uint64 { return entry.Sequence },
		getContents: func(page *IndexPage) contents { return contents{entries: page.Entries, isTruncated: page.IsTruncated} },
		makePage: func(merged contents) *IndexPage {
			return &IndexPage{Entries: merged.entries, IsTruncated: merged.isTruncated}
		},
	}
	return queryVoters(ctx, c, IndexEndpoint, &IndexRequest{Placement: placement, AfterSequence: afterSequence, Limit: limit}, format.decidePage)
}

// ListAuditRecords returns one page of the audit log. The caller must administer request.Bucket, or
// the cluster if it is empty.
func (c *Client) ListAuditRecords(ctx context.Context, request AuditQuery) (*AuditPage, error) {
	type contents = pageContents[uint64, AuditRecord]
	return queryVoters(ctx, c, AuditEndpoint, &request, pageFormat[AuditPage, uint64, AuditRecord]{
		maxLimit:    MaxSegmentBatchSize,
		getName:     func(record *AuditRecord) uint64 { return record.Sequence },
		getContents: func(page *AuditPage) contents { return contents{entries: page.Records, isTruncated: page.IsTruncated} },
		makePage: func(merged contents) *AuditPage {
			page := &AuditPage{Records: merged.entries, IsTruncated: merged.isTruncated, NextAfterSequence: request.AfterSequence}
			if len(page.Records) > 0 {
				page.NextAfterSequence = page.Records[len(page.Records)-1].Sequence
			}
			return page
		},
	}.decidePage)
}

// ListBuckets returns the buckets that the caller has a grant for, in order of name. Their counts are one voter's.
func (c *Client) ListBuckets(ctx context.Context) ([]Bucket, error) {
	format := newPageFormat(func(bucket *Bucket) string { return bucket.Name })
	format.findAgreedEntries = func(candidates []*namedEntries[Bucket]) *namedEntries[Bucket] {
		return findAgreedPair(candidates, func(a, b *namedEntries[Bucket]) *namedEntries[Bucket] {
			if a.IsLast != b.IsLast || !slices.EqualFunc(a.Entries, b.Entries, haveEqualSettings) {
				return nil
			}
			return a
		})
	}
	return collectPages(func(startAfter string) (*Page[Bucket], error) {
		return queryVoters(ctx, c, BucketsEndpoint, &BucketsRequest{StartAfter: startAfter}, format.decidePage)
	})
}

// GetBucket returns a bucket, or errcode.ErrBucketNotFound. Its counts are one voter's.
func (c *Client) GetBucket(ctx context.Context, name string) (*Bucket, error) {
	return queryVoters(ctx, c, BucketEndpoint, &BucketReference{Name: name}, func(buckets []*Bucket) *Bucket {
		return findAgreedPair(buckets, func(a, b *Bucket) *Bucket {
			if !haveEqualSettings(*a, *b) {
				return nil
			}
			// A count of 0 lets sync skip its check for purged keys.
			a.PurgedKeyCount = max(a.PurgedKeyCount, b.PurgedKeyCount)
			return a
		})
	})
}

// haveEqualSettings ignores the counts, which change with every write.
func haveEqualSettings(a, b Bucket) bool {
	a.ObjectCount, a.LogicalBytes, a.KeptCount, a.KeptBytes = b.ObjectCount, b.LogicalBytes, b.KeptCount, b.KeptBytes
	a.PurgedKeyCount = b.PurgedKeyCount
	return a == b
}

func newPageFormat[Item any](getName func(*Item) string) pageFormat[Page[Item], string, Item] {
	type contents = pageContents[string, Item]
	return pageFormat[Page[Item], string, Item]{
		maxLimit: MaxListLimit, getName: getName,
		getContents: func(page *Page[Item]) contents { return contents{entries: page.Items, isTruncated: page.IsTruncated} },
		makePage: func(merged contents) *Page[Item] {
			return &Page[Item]{Items: merged.entries, IsTruncated: merged.isTruncated, NextStartAfter: merged.lastName}
		},
	}
}

func collectPages[Item any](fetchPage func(startAfter string) (*Page[Item], error)) ([]Item, error) {
	var items []Item
	for startAfter := ""; ; {
		page, err := fetchPage(startAfter)
		if err != nil {
			return nil, err
		}
		items = append(items, page.Items...)
		if !page.IsTruncated {
			return items, nil
		}
		startAfter = page.NextStartAfter
	}
}
