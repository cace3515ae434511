package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func newVersionedHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
	return h
}

func (h *harness) commitNewVersion(key string) *catalog.VersionSummary {
	return h.requireCode(errcode.OK, makeCommit(key, h.newSegment(1))).Version
}

func makeUndelete(key string, id catalog.Tag) catalog.Mutation {
	return catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: key, Version: id}}
}

func TestVersionTimesIncreaseWhileTheClockGoesBack(t *testing.T) {
	h := newVersionedHarness(t)
	first := h.commitNewVersion("key")
	for index, mutation := range []catalog.Mutation{
		makeCommit("key", h.newSegment(1)), makeDelete("key"), makeCommit("key", h.newSegment(1)), makeUndelete("key", first.ID),
		makeDelete("key"), makeUndelete("key", first.ID),
	} {
		command := h.newCommand(mutation)
		command.Time = first.ModifiedAt - catalog.Timestamp(index)
		require.NoError(t, h.applyBatch(codec.Marshal(command)).GetError())
	}
	versions, _ := h.listAllVersions(catalog.ListRequest{})
	require.Len(t, versions, 7)
	for index, older := range versions[1:] {
		require.Greater(t, versions[index].ModifiedAt, older.ModifiedAt)
		require.True(t, older.IsDeleteMarker || older.ReplacedAt == versions[index].ModifiedAt, "%+v", versions)
	}
}

func TestAliasKeepsTheTimesOfFormat2Undeletes(t *testing.T) {
	h := newVersionedHarness(t)
	first := h.commitNewVersion("key")
	object := h.FindObject(testBucket, "key")
	object.RestoredAt = []catalog.Timestamp{first.ModifiedAt + 1}
	h.setRecord(schema.MakeObjectKey(testBucket, "key"), object)
	h.commitNewVersion("key")
	h.requireCode(errcode.OK, makeUndelete("key", first.ID))
	versions, _ := h.listAllVersions(catalog.ListRequest{})
	require.True(t, versions[2].IsAlias)
	require.Equal(t, []catalog.Timestamp{first.ModifiedAt}, versions[2].RestoredAt)
}

func TestUndeleteOfTheCurrentVersionChecksItsCondition(t *testing.T) {
	h := newVersionedHarness(t)
	undelete := makeUndelete("current", h.commitNewVersion("current").ID)
	undelete.Undelete.Condition.IfNoneMatch = true
	h.requireCode(errcode.Precondition, undelete)
}

func TestJoinedPeriodsStillCoverEveryDestroyedVersion(t *testing.T) {
	const key = "1/2/3/4/5/6/7/8/9/10/key"
	h := newVersionedHarness(t)
	var times []catalog.Timestamp
	for range 2 * queries.MaxPeriodCount {
		destroyed := h.commitNewVersion(key)
		h.commitNewVersion(key)
		h.requireCode(errcode.OK, makeVersionDelete(key, destroyed.ID))
		times = append(times, destroyed.ModifiedAt)
	}
	laterTime := h.commitNewVersion(key).ModifiedAt
	for _, queried := range []string{key, "", "1/", "1/2/3/4/5/6/7/8/9/10"} {
		for _, asOf := range append(times, laterTime) {
			isDestroyed, err := h.HasDestroyedVersion(&catalog.DestroyedVersionQuery{Bucket: testBucket, Key: queried, IsRecursive: queried != key, Time: asOf})
			require.NoError(t, err)
			require.Equal(t, asOf != laterTime, isDestroyed, "key %q at %d", queried, asOf)
		}
	}
	h.purgeAndConfirm(catalog.PurgeRequest{IsPrefix: true})
	h.requireCode(errcode.OK, catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
	h.requireNoKeyRecords(schema.TableDestroyedPeriods)
}

func TestAuditHistoryHasPromotionsBeforeFormat4(t *testing.T) {
	h, history := newVersionedHarness(t), new(queries.AuditHistory)
	h.machine.applied.Cluster.Map.Origin = topology.NewCatalogOrigin(time.Now(), true)
	h.requireCode(errcode.OK, catalog.Mutation{SetRepairLimits: &topology.RepairLimits{}}) // This stores the cluster record.
	isDestroyedAt := func(key string, time catalog.Timestamp) bool {
		query := &catalog.DestroyedVersionQuery{Bucket: testBucket, Key: key, Time: time}
		require.True(t, h.NeedsAuditHistory(query))
		require.True(t, history.Advance(h.View))
		return history.HasDestroyedVersion(h.View, query)
	}
	for _, key := range []string{"first", "found by a later search"} {
		kept, destroyed := h.commitNewVersion(key), h.commitNewVersion(key)
		require.False(t, isDestroyedAt(key, destroyed.ModifiedAt))
		h.requireCode(errcode.OK, makeVersionDelete(key, destroyed.ID))
		promotedAt := h.GetCounters().Time
		require.True(t, isDestroyedAt(key, destroyed.ModifiedAt))
		require.False(t, isDestroyedAt(key, kept.ModifiedAt) || isDestroyedAt(key, promotedAt))
		h.requireCode(errcode.OK, makeVersionDelete(key, kept.ID))
		require.True(t, isDestroyedAt(key, kept.ModifiedAt) && isDestroyedAt(key, promotedAt))
		require.False(t, isDestroyedAt(key, kept.ModifiedAt-1))
	}
	kept := h.commitNewVersion("suspended")
	h.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningSuspended)})
	replaced := h.commitNewVersion("suspended")
	h.requireCode(errcode.OK, makeVersionDelete("suspended", h.commitNewVersion("suspended").ID))
	require.True(t, isDestroyedAt("suspended", replaced.ModifiedAt))
	require.False(t, isDestroyedAt("suspended", kept.ModifiedAt))
}
