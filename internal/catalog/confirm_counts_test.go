package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangingCountsLieBetweenTwoHonestAnswers(t *testing.T) {
	format := newCountedPageFormat(func(usage *Usage) string { return usage.Lab }, (*Usage).listCounts)
	makePage := func(quotaBytes, objectCount, objectBytes int64) *Page[Usage] {
		return &Page[Usage]{Items: []Usage{{Lab: "lab", QuotaBytes: quotaBytes, ObjectCount: objectCount, ObjectBytes: objectBytes}}}
	}
	earlier, later, falseCounts, falseQuota := makePage(100, 1, 10), makePage(100, 2, 20), makePage(100, 0, 99), makePage(0, 1, 10)
	require.Nil(t, format.decidePage([]*Page[Usage]{falseCounts, earlier}))
	require.Equal(t, makePage(100, 1, 20), format.decidePage([]*Page[Usage]{falseCounts, earlier, later}))
	require.Nil(t, format.decidePage([]*Page[Usage]{falseQuota, earlier, later}))
	require.Equal(t, later, format.decidePage([]*Page[Usage]{falseQuota, earlier, later, makePage(100, 3, 30)}))
}
