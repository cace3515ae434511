package catalog

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// In a listing, each name's entries were current at some time during the call, and so was the absence of every other name up
// to the end of the page. A truncated page has as many entries as its limit, unless the listing is a filtered one.

// List returns one page of a bucket's keys.
func (c *Client) List(ctx context.Context, request ListRequest) (*ListResponse, error) {
	return queryFullPage(ctx, c, ListEndpoint, &request, newObjectFormat(request.Limit), func(page *ListResponse, limit int) {
		request.StartAfter, request.Limit = page.NextStartAfter, limit
	})
}

func newObjectFormat(limit int) pageFormat[ListResponse, string, ListedObject] {
	type contents = pageContents[string, ListedObject]
	return pageFormat[ListResponse, string, ListedObject]{
		limit: limit, maxLimit: MaxListLimit,
		getName: func(object *ListedObject) string { return object.Key },
		getContents: func(page *ListResponse) contents {
			return contents{entries: page.Objects, commonPrefixes: page.CommonPrefixes, isTruncated: page.IsTruncated}
		},
		setContents: func(page *ListResponse, from contents) {
			page.Objects, page.CommonPrefixes, page.IsTruncated = from.entries, from.commonPrefixes, from.isTruncated
		},
		completePage: func(page *ListResponse, merged contents, _ []*ListResponse) bool {
			page.NextStartAfter = merged.lastName
			return true
		},
	}
}

// ListVersions returns one page of a bucket's versions and delete markers.
func (c *Client) ListVersions(ctx context.Context, request ListVersionsRequest) (*ListVersionsResponse, error) {
	type contents = pageContents[string, ListedVersion]
	return queryFullPage(ctx, c, VersionsEndpoint, &request, pageFormat[ListVersionsResponse, string, ListedVersion]{
		limit: request.Limit, maxLimit: MaxListLimit,
		getName: func(version *ListedVersion) string { return version.Key },
		getContents: func(page *ListVersionsResponse) contents {
			return contents{entries: page.Versions, commonPrefixes: page.CommonPrefixes, isTruncated: page.IsTruncated}
		},
		setContents: func(page *ListVersionsResponse, from contents) {
			page.Versions, page.CommonPrefixes, page.IsTruncated = from.entries, from.commonPrefixes, from.isTruncated
		},
		completePage: setVersionCursor,
	}, func(page *ListVersionsResponse, limit int) {
		request.StartAfter, request.AfterVersion, request.Position, request.Limit = page.NextStartAfter, page.NextAfterVersion, page.NextPosition, limit
	})
}

// setVersionCursor returns false if the merged page may end within a key, and no two voters agree on the position there.
func setVersionCursor(page *ListVersionsResponse, merged pageContents[string, ListedVersion], pages []*ListVersionsResponse) bool {
	page.NextStartAfter = merged.lastName
	last := merged.findLastEntry()
	if last == nil {
		return true
	}
	if page.NextAfterVersion, page.NextPosition = &last.ID, new(VersionPosition); !merged.mayRepeatLastName {
		return true
	}
	var positions []**VersionPosition
	for _, answer := range pages {
		if answer.NextAfterVersion != nil && *answer.NextAfterVersion == last.ID {
			positions = append(positions, &answer.NextPosition)
		}
	}
	agreed := findEqualValue(positions)
	if agreed != nil {
		page.NextPosition = *agreed
	}
	return agreed != nil
}

// ListUploads returns one page of a bucket's unfinished uploads.
func (c *Client) ListUploads(ctx context.Context, request ListUploadsRequest) (*ListUploadsResponse, error) {
	type contents = pageContents[string, Upload]
	return queryFullPage(ctx, c, UploadsEndpoint, &request, pageFormat[ListUploadsResponse, string, Upload]{
		limit: request.Limit, maxLimit: MaxListLimit,
		getName: func(upload *Upload) string { return upload.Key },
		getContents: func(page *ListUploadsResponse) contents {
			return contents{entries: page.Uploads, commonPrefixes: page.CommonPrefixes, isTruncated: page.IsTruncated}
		},
		setContents: func(page *ListUploadsResponse, from contents) {
			page.Uploads, page.CommonPrefixes, page.IsTruncated = from.entries, from.commonPrefixes, from.isTruncated
		},
		completePage: func(page *ListUploadsResponse, merged contents, _ []*ListUploadsResponse) bool {
			if last := merged.findLastEntry(); last != nil {
				page.NextAfterUpload = &last.ID
			}
			page.NextStartAfter = merged.lastName
			return true
		},
	}, func(page *ListUploadsResponse, limit int) {
		request.StartAfter, request.AfterUpload, request.Limit = page.NextStartAfter, page.NextAfterUpload, limit
	})
}

// ListParts returns one page of the parts of an unfinished upload.
func (c *Client) ListParts(ctx context.Context, request ListPartsRequest) (*ListPartsResponse, error) {
	type contents = pageContents[int, Part]
	return queryFullPage(ctx, c, PartsEndpoint, &request, pageFormat[ListPartsResponse, int, Part]{
		limit: request.Limit, maxLimit: MaxListLimit,
		getName: func(part *Part) int { return part.Segment.PartNumber },
		getContents: func(page *ListPartsResponse) contents {
			return contents{entries: page.Parts, isTruncated: page.IsTruncated}
		},
		setContents: func(page *ListPartsResponse, from contents) {
			page.Parts, page.IsTruncated = from.entries, from.isTruncated
		},
	}, func(page *ListPartsResponse, limit int) {
		request.AfterPartNumber, request.Limit = page.Parts[len(page.Parts)-1].Segment.PartNumber, limit
	})
}

// ListPlacementSegments returns the index entries of a placement with a sequence above afterSequence. A limit of 0 means
// MaxSegmentBatchSize. A removed placement has no entries. The caller must be a server or an administrator.
func (c *Client) ListPlacementSegments(ctx context.Context, placement topology.PlacementID, afterSequence uint64, limit int) (*IndexPage, error) {
	type contents = pageContents[uint64, IndexEntry]
	request := IndexRequest{Placement: placement, AfterSequence: afterSequence, Limit: limit}
	page, err := queryFullPage(ctx, c, IndexEndpoint, &request, pageFormat[IndexPage, uint64, IndexEntry]{
		limit: limit, maxLimit: MaxSegmentBatchSize,
		getName:      func(entry *IndexEntry) uint64 { return entry.Sequence },
		getContents:  func(page *IndexPage) contents { return contents{entries: page.Entries, isTruncated: page.IsTruncated} },
		setContents:  func(page *IndexPage, from contents) { page.Entries, page.IsTruncated = from.entries, from.isTruncated },
		completePage: setLastSequence,
	}, func(page *IndexPage, limit int) {
		request.AfterSequence, request.Limit = page.Entries[len(page.Entries)-1].Sequence, limit
	})
	if err != nil {
		return nil, err
	}
	for _, entry := range page.Entries {
		if entry.Sequence <= afterSequence {
			return nil, errcode.New(errcode.Corrupt, "the index of placement %d has sequence %d after %d", placement, entry.Sequence, afterSequence)
		}
		afterSequence = entry.Sequence
	}
	return page, nil
}

// setLastSequence takes the second highest last sequence. If two voters state it, or a third a lower one, no single voter can
// have put it outside the range of the honest answers.
func setLastSequence(page *IndexPage, _ pageContents[uint64, IndexEntry], pages []*IndexPage) bool {
	var sequences []uint64
	for _, answer := range pages {
		sequences = append(sequences, answer.Totals.LastSequence)
	}
	slices.Sort(sequences)
	page.Totals.LastSequence = sequences[len(sequences)-agreeingVoterCount]
	return len(sequences) > agreeingVoterCount || sequences[0] == sequences[1]
}

// ListAuditRecords returns one page of the audit log, which may be empty and truncated. The caller must administer request.Bucket, or
// the cluster if it is empty.
func (c *Client) ListAuditRecords(ctx context.Context, request AuditQuery) (*AuditPage, error) {
	type contents = pageContents[uint64, AuditRecord]
	return queryVoters(ctx, c, AuditEndpoint, &request, pageFormat[AuditPage, uint64, AuditRecord]{
		maxLimit:    MaxSegmentBatchSize,
		getName:     func(record *AuditRecord) uint64 { return record.Sequence },
		getContents: func(page *AuditPage) contents { return contents{entries: page.Records, isTruncated: page.IsTruncated} },
		setContents: func(page *AuditPage, from contents) {
			page.Records, page.IsTruncated, page.NextAfterSequence = from.entries, from.isTruncated, request.AfterSequence
			if len(page.Records) > 0 {
				page.NextAfterSequence = page.Records[len(page.Records)-1].Sequence
			}
		},
	}.decidePage)
}

// ListBuckets returns the buckets that the caller has a grant for, in order of name.
func (c *Client) ListBuckets(ctx context.Context) ([]Bucket, error) {
	format := newCountedPageFormat(func(bucket *Bucket) string { return bucket.Name }, (*Bucket).listCounts)
	return collectPages(func(startAfter string) (*Page[Bucket], error) {
		return queryVoters(ctx, c, BucketsEndpoint, &BucketsRequest{StartAfter: startAfter}, format.decidePage)
	})
}

// GetBucket returns a bucket, or errcode.ErrBucketNotFound.
func (c *Client) GetBucket(ctx context.Context, name string) (*Bucket, error) {
	return queryVoters(ctx, c, BucketEndpoint, &BucketReference{Name: name}, func(buckets []*Bucket) *Bucket {
		return findAgreedCounts(buckets, (*Bucket).listCounts)
	})
}

func newPageFormat[Item any](getName func(*Item) string) pageFormat[Page[Item], string, Item] {
	type contents = pageContents[string, Item]
	return pageFormat[Page[Item], string, Item]{
		maxLimit: MaxListLimit, getName: getName,
		getContents: func(page *Page[Item]) contents { return contents{entries: page.Items, isTruncated: page.IsTruncated} },
		setContents: func(page *Page[Item], from contents) {
			page.Items, page.IsTruncated, page.NextStartAfter = from.entries, from.isTruncated, from.lastName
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
