package queries

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// listing pages through a table that is ordered by bucket and key. It seeks past each common prefix,
// so a page costs the same however many keys the bucket or a common prefix has.
type listing[Record any] struct {
	request *catalog.ListRequest
	// makeBound returns the common prefix of the database keys whose object key starts with name.
	makeBound func(name string) []byte
	// start is the first database key after the request's cursor.
	start          []byte
	getName        func(key []byte, record *Record) string
	addRecord      func(name string, record *Record)
	endsWithRecord bool
	// isOmitted, if set, selects the records that are neither an entry nor the cause of a common prefix. After maxPageReadCount
	// of them, the page has such a record like any other, and unverifiedPrefixes has its common prefix.
	isOmitted func(*Record) bool

	unverifiedPrefixes []string
	commonPrefixes     []string
	isTruncated        bool
	lastName           string
}

func (l *listing[Record]) fillPage(v *View) {
	lower := l.makeBound(l.request.Prefix)
	upper := schema.MakePrefixEnd(lower)
	if commonPrefix := findCommonPrefix(l.request, l.request.StartAfter); commonPrefix != "" {
		l.start = schema.MakePrefixEnd(l.makeBound(commonPrefix))
	}
	if bytes.Compare(l.start, lower) > 0 {
		lower = l.start
	}
	remainingCount := clampLimit(l.request.Limit, catalog.MaxListLimit)
	v.useIterator(lower, upper, func(iterator *pebble.Iterator) {
		omittedCount := 0
		for l.isTruncated = iterator.First(); l.isTruncated && remainingCount > 0; {
			var record Record
			if !v.decodeRecord(lower, iterator.Value(), &record) {
				return
			}
			isOmitted := l.isOmitted != nil && l.isOmitted(&record)
			if isOmitted && omittedCount < maxPageReadCount {
				omittedCount++
				l.isTruncated = iterator.Next()
				continue
			}
			remainingCount--
			l.lastName = l.getName(iterator.Key(), &record)
			commonPrefix := findCommonPrefix(l.request, l.lastName)
			if isOmitted && commonPrefix != "" {
				l.unverifiedPrefixes = append(l.unverifiedPrefixes, commonPrefix)
			}
			if l.endsWithRecord = commonPrefix == ""; l.endsWithRecord {
				l.addRecord(l.lastName, &record)
				l.isTruncated = iterator.Next()
			} else {
				l.lastName, l.commonPrefixes = commonPrefix, append(l.commonPrefixes, commonPrefix)
				l.isTruncated = iterator.SeekGE(schema.MakePrefixEnd(l.makeBound(commonPrefix)))
			}
		}
	})
	if !l.isTruncated {
		l.lastName = ""
	}
}

// findCommonPrefix returns the common prefix that name folds into, or "".
func findCommonPrefix(request *catalog.ListRequest, name string) string {
	suffix, hasPrefix := strings.CutPrefix(name, request.Prefix)
	index := strings.Index(suffix, request.Delimiter)
	if !hasPrefix || request.Delimiter == "" || index < 0 {
		return ""
	}
	return name[:len(request.Prefix)+index+len(request.Delimiter)]
}

// ListObjects returns one page of a bucket's keys.
func (v *View) ListObjects(request *catalog.ListRequest) (*catalog.ListResponse, error) {
	if _, err := v.GetBucketRecord(request.Bucket); err != nil {
		return nil, err
	}
	response := new(catalog.ListResponse)
	objects := &listing[schema.ObjectRecord]{
		request:   request,
		makeBound: func(name string) []byte { return schema.MakeObjectKey(request.Bucket, name) },
		start:     schema.MakeNextKey(schema.MakeObjectKey(request.Bucket, request.StartAfter)),
		getName:   func(key []byte, _ *schema.ObjectRecord) string { return schema.GetObjectName(request.Bucket, key) },
		addRecord: func(name string, object *schema.ObjectRecord) {
			response.Objects = append(response.Objects, catalog.ListedObject{Key: name, VersionSummary: object.GetSummary()})
		},
		isOmitted: func(object *schema.ObjectRecord) bool { return v.SelectUsable(object, objectlock.UseInListing) == nil },
	}
	objects.fillPage(v)
	response.UnverifiedPrefixes = objects.unverifiedPrefixes
	response.CommonPrefixes, response.IsTruncated, response.NextStartAfter = objects.commonPrefixes, objects.isTruncated, objects.lastName
	return response, nil
}

// ListUploads returns one page of a bucket's unfinished uploads. It omits their metadata segments.
func (v *View) ListUploads(request *catalog.ListUploadsRequest) (*catalog.ListUploadsResponse, error) {
	if _, err := v.GetBucketRecord(request.Bucket); err != nil {
		return nil, err
	}
	cursor := &catalog.UploadReference{Bucket: request.Bucket, Key: request.StartAfter, ID: catalog.UploadID(bytes.Repeat([]byte{0xff}, len(catalog.UploadID{})))}
	if request.AfterUpload != nil {
		cursor.ID = *request.AfterUpload
	}
	response := new(catalog.ListUploadsResponse)
	uploads := &listing[schema.UploadRecord]{
		request:   &request.ListRequest,
		makeBound: func(name string) []byte { return schema.MakeNameBound(schema.TableUpload, request.Bucket, name) },
		start:     schema.MakeNextKey(schema.MakeUploadKey(schema.TableUpload, cursor)),
		getName:   func(_ []byte, upload *schema.UploadRecord) string { return upload.Upload.Key },
		addRecord: func(_ string, upload *schema.UploadRecord) {
			upload.Upload.Metadata = catalog.SegmentRecord{}
			response.Uploads = append(response.Uploads, upload.Upload)
		},
	}
	uploads.fillPage(v)
	response.CommonPrefixes, response.IsTruncated, response.NextStartAfter = uploads.commonPrefixes, uploads.isTruncated, uploads.lastName
	if uploads.isTruncated && uploads.endsWithRecord {
		response.NextAfterUpload = &response.Uploads[len(response.Uploads)-1].ID
	}
	return response, nil
}

// ListReducedObjects filters a page of ListObjects. It ends the page early once it has read catalog.MaxSegmentBatchSize segments.
func (v *View) ListReducedObjects(request *catalog.ListRequest, fullDimension int) (*catalog.ListResponse, error) {
	page, err := v.ListObjects(request)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(v.GetCluster().Map.Placements, func(placement topology.Placement) bool {
		return v.GetPlacementTotals(placement.ID).CountReducedSegments(fullDimension) > 0
	}) {
		return new(catalog.ListResponse), nil
	}
	response, segmentCount := &catalog.ListResponse{IsTruncated: page.IsTruncated, NextStartAfter: page.NextStartAfter}, 0
	for _, object := range page.Objects {
		record := new(schema.ObjectRecord)
		v.RequireRecord(schema.MakeObjectKey(request.Bucket, object.Key), record)
		segments := append(slices.Collect(v.ScanListedSegments(record.PartList)), record.Head)
		if record.HasTags() {
			segments = append(segments, record.Tags)
		}
		if slices.ContainsFunc(segments, func(id segment.ID) bool { return v.RequireSegment(id).Record.Descriptor.Dimension < fullDimension }) {
			response.Objects = append(response.Objects, object)
		}
		if segmentCount += len(segments); segmentCount >= catalog.MaxSegmentBatchSize {
			response.IsTruncated, response.NextStartAfter = true, object.Key
			break
		}
	}
	return response, nil
}
