package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each of 31 million segments lacks a share, at a margin that changes from page to page.
func TestQueueIsBoundedAndKeepsLowestMargin(t *testing.T) {
	const pageCount, endangeredPage = 31_000_000 / pageLength, 5000
	var queue spanQueue
	random := rand.New(rand.NewPCG(1, 1))
	for pass := range 2 {
		for page := range uint64(pageCount) {
			found := &span{sequenceRange: sequenceRange{page * pageLength, (page + 1) * pageLength}, segmentCount: pageLength, margin: 15}
			if page == endangeredPage {
				found.margin = 0
			} else if pass == 1 {
				found.margin -= random.IntN(3)
			}
			queue.replaceRange(found.sequenceRange, pageLength, found)
			require.LessOrEqual(t, len(queue), maxSpanCount)
		}
		var total span
		for _, queued := range queue {
			total.addCounts(queued)
		}
		require.InEpsilon(t, pageCount*pageLength, total.segmentCount, 0.001)
		first := slices.MinFunc(queue, comparePriority)
		require.Zero(t, first.margin)
		require.EqualValues(t, endangeredPage*pageLength, first.after, "pass %d", pass)
	}
}

func TestSurveyReachesEveryEntryDespiteRestarts(t *testing.T) {
	const entryCount = 20
	now, probeCounts := time.Now(), make([]int, entryCount+2)
	var survey surveyState
	probeEntry := func() (sequence uint64) {
		next := survey.getNextRange(now, time.Hour)
		require.False(t, next.isEmpty())
		survey.recordRange(sequenceRange{next.after, next.after + 1})
		probeCounts[next.after+1]++
		return next.after + 1
	}
	survey.observeSequence(entryCount, now)
	for range entryCount + 5 {
		survey.needsRestart = true
		probeEntry()
	}
	require.NotContains(t, probeCounts[1:entryCount+1], 0)

	// A new entry goes before the rest of the pass, which ends where the last restart found it.
	for range 2 {
		now = now.Add(stragglerDelay)
		survey.observeSequence(entryCount+1, now)
	}
	require.EqualValues(t, entryCount+1, probeEntry())
	clear(probeCounts)
	for range entryCount - 1 {
		require.False(t, survey.isComplete())
		probeEntry()
	}
	require.True(t, survey.isComplete())
	require.False(t, survey.hasWork(now))
	require.Equal(t, slices.Repeat([]int{1}, entryCount-1), slices.Delete(probeCounts[1:entryCount+1], 4, 5))
}
