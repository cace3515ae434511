package catalogclient

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// In a listing, each name's entries were current at some time during the call, and so was the absence of every other name up
// to the end of the page. A truncated page has as many entries as its limit, unless the listing is a filtered one.
// A listing of keys or versions that fits in one page is one state of the catalog.

// List returns one page of a bucket's keys.
func (c *Client) List(ctx context.Context, request catalog.ListRequest) (*catalog.ListResponse, error) {
	var unverifiedPrefixes []string
	page, err := queryFullPage(ctx, c, catalog.ListEndpoint, &request, newObjectFormat(request.Limit), func(page *catalog.ListResponse, limit int) {
		unverifiedPrefixes = append(unverifiedPrefixes, page.UnverifiedPrefixes...)
		request.StartAfter, request.Limit = page.NextStartAfter, limit
	})
	if err != nil {
		return nil, err
	}
	page.UnverifiedPrefixes = append(page.UnverifiedPrefixes, unverifiedPrefixes...)
	return page, nil
}

func newObjectFormat(limit int) pageFormat[catalog.ListResponse, string, catalog.ListedObject] {
	type contents = pageContents[string, catalog.ListedObject]
	return pageFormat[catalog.ListResponse, string, catalog.ListedObject]{
		limit: limit, maxLimit: catalog.MaxListLimit, needsOneState: true,
		getName: func(object *catalog.ListedObject) string { return object.Key },
		getContents: func(page *catalog.ListResponse) contents {
			return contents{entries: page.Objects, commonPrefixes: page.CommonPrefixes, isTruncated: page.IsTruncated}
		},
		setContents: func(page *catalog.ListResponse, from contents) {
			page.Objects, page.CommonPrefixes, page.IsTruncated = from.entries, from.commonPrefixes, from.isTruncated
		},
		completePage: func(page *catalog.ListResponse, merged contents, answers []*catalog.ListResponse) bool {
			page.NextStartAfter = merged.lastName
			// One voter's doubt suffices, because it only costs a listing of the prefix.
			for _, answer := range answers {
				page.UnverifiedPrefixes = append(page.UnverifiedPrefixes, answer.UnverifiedPrefixes...)
			}
			return true
		},
	}
}

// ListVersions returns one page of a bucket's versions and delete markers.
func (c *Client) ListVersions(ctx context.Context, request catalog.ListVersionsRequest) (*catalog.ListVersionsResponse, error) {
	type contents = pageContents[string, catalog.ListedVersion]
	return queryFullPage(ctx, c, catalog.VersionsEndpoint, &request, pageFormat[catalog.ListVersionsResponse, string, catalog.ListedVersion]{
		limit: request.Limit, maxLimit: catalog.MaxListLimit, needsOneState: true,
		getName: func(version *catalog.ListedVersion) string { return version.Key },
		getContents: func(page *catalog.ListVersionsResponse) contents {
			return contents{entries: page.Versions, commonPrefixes: page.CommonPrefixes, isTruncated: page.IsTruncated}
		},
		setContents: func(page *catalog.ListVersionsResponse, from contents) {
			page.Versions, page.CommonPrefixes, page.IsTruncated = from.entries, from.commonPrefixes, from.isTruncated
		},
		completePage: setVersionCursor,
	}, func(page *catalog.ListVersionsResponse, limit int) {
		request.StartAfter, request.AfterVersion, request.Position, request.Limit = page.NextStartAfter, page.NextAfterVersion, page.NextPosition, limit
	})
}

// setVersionCursor returns false if the merged page may end within a key, and no two voters agree on the position there.
func setVersionCursor(page *catalog.ListVersionsResponse, merged pageContents[string, catalog.ListedVersion], pages []*catalog.ListVersionsResponse) bool {
	page.NextStartAfter = merged.lastName
	last := merged.findLastEntry()
	if last == nil {
		return true
	}
	if page.NextAfterVersion, page.NextPosition = &last.ID, new(catalog.VersionPosition); !merged.mayRepeatLastName {
		return true
	}
	var positions []**catalog.VersionPosition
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
func (c *Client) ListUploads(ctx context.Context, request catalog.ListUploadsRequest) (*catalog.ListUploadsResponse, error) {
	type contents = pageContents[string, catalog.Upload]
	return queryFullPage(ctx, c, catalog.UploadsEndpoint, &request, pageFormat[catalog.ListUploadsResponse, string, catalog.Upload]{
		limit: request.Limit, maxLimit: catalog.MaxListLimit,
		getName: func(upload *catalog.Upload) string { return upload.Key },
		getContents: func(page *catalog.ListUploadsResponse) contents {
			return contents{entries: page.Uploads, commonPrefixes: page.CommonPrefixes, isTruncated: page.IsTruncated}
		},
		setContents: func(page *catalog.ListUploadsResponse, from contents) {
			page.Uploads, page.CommonPrefixes, page.IsTruncated = from.entries, from.commonPrefixes, from.isTruncated
		},
		completePage: func(page *catalog.ListUploadsResponse, merged contents, _ []*catalog.ListUploadsResponse) bool {
			if last := merged.findLastEntry(); last != nil {
				page.NextAfterUpload = &last.ID
			}
			page.NextStartAfter = merged.lastName
			return true
		},
	}, func(page *catalog.ListUploadsResponse, limit int) {
		request.StartAfter, request.AfterUpload, request.Limit = page.NextStartAfter, page.NextAfterUpload, limit
	})
}

// ListParts returns one page of the parts of an unfinished upload.
func (c *Client) ListParts(ctx context.Context, request catalog.ListPartsRequest) (*catalog.ListPartsResponse, error) {
	type contents = pageContents[int, catalog.Part]
	request.AcceptsAppended = true
	response, err := queryFullPage(ctx, c, catalog.PartsEndpoint, &request, pageFormat[catalog.ListPartsResponse, int, catalog.Part]{
		limit: request.Limit, maxLimit: catalog.MaxListLimit,
		getName: (*catalog.Part).GetNumber,
		getContents: func(page *catalog.ListPartsResponse) contents {
			return contents{entries: page.Parts, isTruncated: page.IsTruncated}
		},
		setContents: func(page *catalog.ListPartsResponse, from contents) {
			page.Parts, page.IsTruncated = from.entries, from.isTruncated
		},
	}, func(page *catalog.ListPartsResponse, limit int) {
		request.AfterPartNumber, request.Limit = page.Parts[len(page.Parts)-1].GetNumber(), limit
	})
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(response.Parts, func(part catalog.Part) bool { return part.Appended != nil && part.Appended.ValidatePieces() != nil }) {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned a part with invalid pieces")
	}
	return response, nil
}

// ListPlacementSegments returns the index entries of a placement with a sequence above afterSequence. A limit of 0 means
// MaxSegmentBatchSize. A removed placement has no entries. The caller must be a server or an administrator.
func (c *Client) ListPlacementSegments(ctx context.Context, placement topology.PlacementID, afterSequence uint64, limit int) (*catalog.IndexPage, error) {
	type contents = pageContents[uint64, catalog.IndexEntry]
	request := catalog.IndexRequest{Placement: placement, AfterSequence: afterSequence, Limit: limit}
	page, err := queryFullPage(ctx, c, catalog.IndexEndpoint, &request, pageFormat[catalog.IndexPage, uint64, catalog.IndexEntry]{
		limit: limit, maxLimit: catalog.MaxSegmentBatchSize,
		getName: func(entry *catalog.IndexEntry) uint64 { return entry.Sequence },
		getContents: func(page *catalog.IndexPage) contents {
			return contents{entries: page.Entries, isTruncated: page.IsTruncated}
		},
		setContents: func(page *catalog.IndexPage, from contents) {
			page.Entries, page.IsTruncated = from.entries, from.isTruncated
		},
		completePage: setLastSequence,
	}, func(page *catalog.IndexPage, limit int) {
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
func setLastSequence(page *catalog.IndexPage, _ pageContents[uint64, catalog.IndexEntry], pages []*catalog.IndexPage) bool {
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
func (c *Client) ListAuditRecords(ctx context.Context, request catalog.AuditQuery) (*catalog.AuditPage, error) {
	type contents = pageContents[uint64, catalog.AuditRecord]
	return queryVoters(ctx, c, catalog.AuditEndpoint, &request, pageFormat[catalog.AuditPage, uint64, catalog.AuditRecord]{
		maxLimit: catalog.MaxSegmentBatchSize,
		getName:  func(record *catalog.AuditRecord) uint64 { return record.Sequence },
		getContents: func(page *catalog.AuditPage) contents {
			return contents{entries: page.Records, isTruncated: page.IsTruncated}
		},
		setContents: func(page *catalog.AuditPage, from contents) {
			page.Records, page.IsTruncated, page.NextAfterSequence = from.entries, from.isTruncated, request.AfterSequence
			if len(page.Records) > 0 {
				page.NextAfterSequence = page.Records[len(page.Records)-1].Sequence
			}
		},
	}.decidePage)
}

// ListBuckets returns the buckets that the caller has a grant for, in order of name.
func (c *Client) ListBuckets(ctx context.Context) ([]catalog.Bucket, error) {
	format := newCountedPageFormat(func(bucket *catalog.Bucket) string { return bucket.Name }, (*catalog.Bucket).ListCounts)
	return collectPages(func(startAfter string) (*catalog.Page[catalog.Bucket], error) {
		return queryVoters(ctx, c, catalog.BucketsEndpoint, &catalog.BucketsRequest{StartAfter: startAfter}, format.decidePage)
	})
}

// GetBucket returns a bucket, or errcode.ErrBucketNotFound.
func (c *Client) GetBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	return queryVoters(ctx, c, catalog.BucketEndpoint, &catalog.BucketReference{Name: name}, func(buckets []*catalog.Bucket) *catalog.Bucket {
		return findAgreedCounts(buckets, (*catalog.Bucket).ListCounts)
	})
}

func newPageFormat[Item any](getName func(*Item) string) pageFormat[catalog.Page[Item], string, Item] {
	type contents = pageContents[string, Item]
	return pageFormat[catalog.Page[Item], string, Item]{
		maxLimit: catalog.MaxListLimit, getName: getName,
		getContents: func(page *catalog.Page[Item]) contents {
			return contents{entries: page.Items, isTruncated: page.IsTruncated}
		},
		setContents: func(page *catalog.Page[Item], from contents) {
			page.Items, page.IsTruncated, page.NextStartAfter = from.entries, from.isTruncated, from.lastName
		},
	}
}

func collectPages[Item any](fetchPage func(startAfter string) (*catalog.Page[Item], error)) ([]Item, error) {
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

// ListReduced returns those keys of a page of a listing whose version has a segment below the full dimension.
// The result may be empty and truncated. The caller needs the bucket's read grant.
func (c *Client) ListReduced(ctx context.Context, request catalog.ListRequest) (*catalog.ListResponse, error) {
	return queryVoters(ctx, c, catalog.ListReducedEndpoint, &request, newObjectFormat(request.Limit).decidePage)
}

// ListSegmentReferences returns one page of a bucket's versions and unfinished uploads. The caller needs the operate grant.
func (c *Client) ListSegmentReferences(ctx context.Context, request catalog.ReferencesRequest) (*catalog.ReferencesPage, error) {
	return queryVoters(ctx, c, catalog.ReferencesEndpoint, &request, findEqualValue)
}
