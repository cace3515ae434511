package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func (m *model) listLiveSegments() []catalog.SegmentRecord {
	segments := slices.Concat(slices.Collect(maps.Values(m.versions))...)
	for _, upload := range m.uploads {
		segments = slices.AppendSeq(append(segments, upload.metadata), maps.Values(upload.parts))
	}
	return segments
}

func listIDs(segments []catalog.SegmentRecord) (ids []segment.ID) {
	for _, record := range segments {
		ids = append(ids, record.Descriptor.ComputeID())
	}
	return ids
}

func (m *model) checkState() {
	m.checkVersions()
	m.checkUsage()
	m.checkListings()
	m.checkSegments()
	require.NoError(m, m.Err)
}

func (m *model) checkVersions() {
	for _, key := range modelKeys {
		version, err := m.GetVersion(testBucket, key)
		if m.versions[key] == nil {
			require.ErrorIs(m, err, errcode.ErrNotFound)
			continue
		}
		require.NoError(m, err)
		require.Equal(m, listIDs(m.versions[key]), listIDs(append([]catalog.SegmentRecord{version.Head}, version.Parts...)))
		require.Equal(m, len(version.Parts), version.PartCount)
	}
}

func (m *model) checkUsage() {
	totals := catalog.Totals{BucketCount: 1, ObjectCount: int64(len(m.versions)), UploadCount: int64(len(m.uploads))}
	for _, lab := range modelLabs {
		usage := &catalog.Usage{Lab: lab, QuotaBytes: m.quotas[lab]}
		for _, segments := range m.versions {
			usage.ObjectBytes += sumLabBytes(lab, segments...)
			if segments[0].Descriptor.Writer == lab {
				usage.ObjectCount++
			}
		}
		for _, upload := range m.uploads {
			usage.UploadBytes += sumLabBytes(lab, slices.Collect(maps.Values(upload.parts))...)
			if upload.metadata.Descriptor.Writer == lab {
				usage.UploadCount++
			}
		}
		require.Equal(m, usage, m.GetUsage(lab))
		totals.LogicalBytes += usage.ObjectBytes
		totals.UploadBytes += usage.UploadBytes
	}
	require.Equal(m, totals, m.GetStatus().Totals)
}

// foldNames is the reference for listings: it filters and folds a sorted list. Common prefixes end in "*".
func foldNames(names []string, request catalog.ListRequest) (entries []string) {
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, request.Prefix)
		before, _, isFolded := strings.Cut(suffix, request.Delimiter)
		switch commonPrefix := request.Prefix + before + request.Delimiter; {
		case !hasPrefix:
		case !isFolded || request.Delimiter == "":
			if name > request.StartAfter {
				entries = append(entries, name)
			}
		case commonPrefix > request.StartAfter && !slices.Contains(entries, commonPrefix+"*"):
			entries = append(entries, commonPrefix+"*")
		}
	}
	return entries
}

func appendCommonPrefixes(entries, commonPrefixes []string) []string {
	for _, commonPrefix := range commonPrefixes {
		entries = append(entries, commonPrefix+"*")
	}
	return entries
}

func (m *model) checkListings() {
	first := catalog.ListRequest{
		Bucket: testBucket, Prefix: pickItem(m, []string{"", "", "a", "a/", "\xc3", "\xff"}), Delimiter: pickItem(m, []string{"", "/", "/", "//", "\x00"}),
		StartAfter: pickItem(m, []string{"", "", "", "a", "a/", "a/b", "b", "\xff"}), Limit: 1 + m.random.IntN(3),
	}
	var entries []string
	for request := first; ; {
		page, err := m.ListObjects(&request)
		require.NoError(m, err)
		for _, object := range page.Objects {
			entries = append(entries, object.Key)
		}
		if entries, request.StartAfter = appendCommonPrefixes(entries, page.CommonPrefixes), page.NextStartAfter; !page.IsTruncated {
			break
		}
		require.Equal(m, request.Limit, len(page.Objects)+len(page.CommonPrefixes))
	}
	require.ElementsMatch(m, foldNames(slices.Sorted(maps.Keys(m.versions)), first), entries, "%#v", first)

	var names []string
	for _, upload := range m.uploads {
		names = append(names, upload.reference.Key)
	}
	entries = nil
	for request := (catalog.ListUploadsRequest{ListRequest: first}); ; {
		page, err := m.ListUploads(&request)
		require.NoError(m, err)
		require.True(m, slices.IsSortedFunc(page.Uploads, func(a, b catalog.Upload) int {
			return cmp.Or(strings.Compare(a.Key, b.Key), bytes.Compare(a.ID[:], b.ID[:]))
		}))
		for _, upload := range page.Uploads {
			entries = append(entries, upload.Key)
		}
		request.StartAfter, request.AfterUpload = page.NextStartAfter, page.NextAfterUpload
		if entries = appendCommonPrefixes(entries, page.CommonPrefixes); !page.IsTruncated {
			break
		}
	}
	require.ElementsMatch(m, foldNames(names, first), entries, "%#v", first)
}

// checkSegments requires that exactly the live and retained segments are indexed, that no statement
// permits the deletion of their shares, and that the dead log names every other segment.
func (m *model) checkSegments() {
	indexed := map[segment.ID]*topology.Placement{}
	for _, placement := range m.getMap().Placements {
		page := m.ListPlacementSegments(&catalog.IndexRequest{Placement: placement.ID})
		var shareBytes int64
		for _, entry := range page.Entries {
			indexed[entry.ID], shareBytes = &placement, shareBytes+entry.ShareLength
		}
		require.Equal(m, []int64{int64(len(page.Entries)), shareBytes}, []int64{page.Totals.SegmentCount, page.Totals.ShareBytes})
	}
	for _, group := range m.config.Groups {
		page := m.ListDeadSegments(&catalog.DeadLogRequest{Group: group.ID, Cursor: m.deadLogCursors[group.ID]})
		require.False(m, page.WasTrimmed)
		m.deadLogCursors[group.ID] = page.NextCursor
		for _, statement := range page.Statements {
			m.declaredDead[statement.ID] = m.declaredDead[statement.ID] || statement.State == catalog.ShareDead
		}
	}
	liveIDs, clusterGroup := listIDs(m.listLiveSegments()), pickItem(m, m.config.Groups).ID
	request := &catalog.ClassifyRequest{Group: clusterGroup}
	for _, record := range m.written {
		request.Shares = append(request.Shares, catalog.ShareReference{ID: record.Descriptor.ComputeID(), UploadEpoch: record.Descriptor.UploadEpoch})
	}
	for _, statement := range m.ClassifyShares(request) {
		_, isRetained := m.retainedUntil[statement.ID]
		isNeeded, placement := isRetained || slices.Contains(liveIDs, statement.ID), indexed[statement.ID]
		isGone := statement.State == catalog.ShareDead || statement.State == catalog.ShareAbsent
		require.Equal(m, []bool{isNeeded, isNeeded, isNeeded}, []bool{placement != nil, !m.declaredDead[statement.ID], !isGone})
		if isNeeded && placement.HasGroup(clusterGroup) {
			require.Equal(m, catalog.ShareLive, statement.State)
		} else if isNeeded && placement.Successor == 0 {
			require.Equal(m, catalog.ShareMovedAway, statement.State)
		}
	}
}

// checkReplica applies the log in other batches, with restarts, and requires the same database.
func (m *model) checkReplica() {
	other := newReplica(m.TB)
	for log := m.log; len(log) > 0; {
		count := min(len(log), 1+m.random.IntN(60))
		other.applyBatch(log[:count]...)
		if log = log[count:]; m.random.IntN(3) == 0 {
			other.machine = new(Machine)
			require.NoError(m, other.machine.Load(other.database))
		}
	}
	require.True(m, maps.Equal(m.dumpRecords(), other.dumpRecords()), "the replicas differ")
}

func (m *model) checkEverythingIsFreed() {
	m.requireCode(errcode.OK, makeDelete(modelKeys...))
	m.requireCode(errcode.OK, catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
	m.closeOpenEpochs()
	m.advanceClock(testUploadExpiry)
	require.Equal(m, catalog.Totals{}, m.GetStatus().Totals)
	require.Len(m, m.getMap().Placements, len(m.listWritablePlacements()))
	for key := range m.dumpRecords() {
		require.NotContains(m, []byte{schema.TableBucket, schema.TableChange, schema.TableCompletedUpload, schema.TableIndex, schema.TableObject, schema.TablePage, schema.TablePart, schema.TableQueue, schema.TableResult, schema.TableSegment, schema.TableUpload}, key[0])
	}
}
