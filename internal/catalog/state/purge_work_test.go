package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

// runInBothFormats gives run a lock harness in format 5, whose entries must equal those of release 0.5.0, and one in format 6.
func runInBothFormats(t *testing.T, run func(t *testing.T, h *harness, isBounded bool)) {
	for _, format := range []int{5, 6} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			h := newLockHarness(t)
			cluster := *h.machine.applied.Cluster
			cluster.Map.CatalogFormat = format
			require.NoError(t, h.database.Set(schema.ClusterKey, codec.Marshal(&cluster), nil))
			require.NoError(t, h.machine.Load(h.database))
			run(t, h, format == 6)
		})
	}
}

// addDeleteMarkers takes a multiple of catalog.MaxDeleteCount.
func (h *harness) addDeleteMarkers(key string, count int) {
	targets := slices.Repeat([]catalog.DeleteTarget{{Key: key, MarksAbsentKey: true}}, catalog.MaxDeleteCount)
	for range count / catalog.MaxDeleteCount {
		h.requireCode(errcode.OK, catalog.Mutation{Delete: &catalog.DeleteRequest{Bucket: testBucket, Targets: targets}})
	}
}

// runPurgePass returns the responses of one pass of a purge, and the reads of its most expensive step.
func (h *harness) runPurgePass(key string, isPrefix bool) (responses []*catalog.PurgeResponse, maxReadCount int) {
	request := catalog.PurgeRequest{Bucket: testBucket, Key: key, IsPrefix: isPrefix, AcceptsLocks: true}
	for len(responses) == 0 || request.Cursor != nil {
		response := h.requireCode(errcode.OK, catalog.Mutation{Purge: new(request)}).Purge
		responses = append(responses, response)
		maxReadCount = max(maxReadCount, h.machine.lastWork.ReadCount)
		request.Cursor = response.NextCursor
	}
	return responses, maxReadCount
}

func TestPurgeOfLockedCopiesReadsEachOnce(t *testing.T) {
	const copyCount = 200
	runInBothFormats(t, func(t *testing.T, h *harness, _ bool) {
		h.commitKey("original", 1)
		h.configureBucket(catalog.ConfigureBucketRequest{DefaultRetention: &objectlock.DefaultRetention{Mode: objectlock.Compliance, DayCount: 1}})
		for range copyCount {
			h.requireCode(errcode.OK, h.makeCopy("original", "latest", false))
		}
		responses, readCount := h.runPurgePass("latest", false)
		require.Less(t, readCount, 30*copyCount)
		require.Len(t, responses[0].Locked, copyCount)
		require.Len(t, responses[0].Shared, copyCount)
		require.Equal(t, "original", responses[0].Shared[0].Holder)
	})
}

func TestPurgeStepEndsAfterManySources(t *testing.T) {
	const copyCount = 2 * catalog.MaxPartCount / tickBudget
	runInBothFormats(t, func(t *testing.T, h *harness, isBounded bool) {
		h.commitKind("original", 3)
		for range copyCount {
			h.requireCode(errcode.OK, h.makeCopy("original", "latest", false))
			h.lockKey("latest", lockTestDay)
		}
		responses, _ := h.runPurgePass("latest", false)
		require.Equal(t, isBounded, len(responses) > 1)
		withdrawnCount := 0
		for _, response := range responses {
			withdrawnCount += response.WithdrawnCount
		}
		require.Equal(t, copyCount, withdrawnCount)
	})
}

func TestPurgeOfManyDeleteMarkersIsBounded(t *testing.T) {
	const markerCount, maxStepReadCount = 6 * catalog.MaxDeleteCount, 5 * catalog.MaxDeleteCount
	for _, hasLockedVersion := range []bool{false, true} {
		runInBothFormats(t, func(t *testing.T, h *harness, isBounded bool) {
			lockedKey := map[bool]string{false: "other", true: "key"}[hasLockedVersion]
			h.commitKey(lockedKey, 1)
			h.lockKey(lockedKey, lockTestDay)
			h.addDeleteMarkers("key", markerCount)
			_, readCount := h.runPurgePass("key", false)
			if !isBounded {
				readCount -= markerCount
			}
			require.Less(t, readCount, maxStepReadCount)

			// The client repeats a pass of several steps.
			h.runPurgePass("key", false)
			if hasLockedVersion {
				require.Equal(t, 2, h.countRecords(schema.TableHistory))
				require.NotNil(t, h.FindLatestEntry(testBucket, "key").Marker)
			} else {
				require.Zero(t, h.countRecords(schema.TableHistory))
			}
		})
	}
}

func TestEndOfLockContinuesInFurtherCommands(t *testing.T) {
	const markerCount = 3 * catalog.MaxDeleteCount
	runInBothFormats(t, func(t *testing.T, h *harness, isBounded bool) {
		h.keepVersionsFor(time.Hour)
		h.commitKey("key", 1)
		h.lockKey("key", lockTestDay)
		h.addDeleteMarkers("key", markerCount)
		h.advanceTimes(2 * time.Hour)
		require.Equal(t, markerCount+1, h.countRecords(schema.TableHistory))

		h.confirmedTime += objectlock.Time(lockTestDay)
		commandCount := 1
		for h.applyCommand(commands.NewEndLocksCommand(h.ListDueLockEnds(h.confirmedTime, 1))).HasBacklog {
			require.Less(t, h.machine.lastWork.ReadCount, 2*catalog.MaxDeleteCount)
			commandCount++
		}
		require.Equal(t, isBounded, commandCount > 1)
		require.Zero(t, h.countRecords(schema.TableHistory)+h.countRecords(schema.TableLockEnd))
	})
}
