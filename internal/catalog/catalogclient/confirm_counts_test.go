package catalogclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
)

func TestChangingCountsLieBetweenTwoHonestAnswers(t *testing.T) {
	format := newCountedPageFormat(func(usage *catalog.Usage) string { return usage.Lab }, (*catalog.Usage).ListCounts)
	makePage := func(quotaBytes, objectCount, objectBytes int64) *catalog.Page[catalog.Usage] {
		return &catalog.Page[catalog.Usage]{Items: []catalog.Usage{{Lab: "lab", QuotaBytes: quotaBytes, ObjectCount: objectCount, ObjectBytes: objectBytes}}}
	}
	earlier, later, falseCounts, falseQuota := makePage(100, 1, 10), makePage(100, 2, 20), makePage(100, 0, 99), makePage(0, 1, 10)
	require.Nil(t, format.decidePage([]*catalog.Page[catalog.Usage]{falseCounts, earlier}))
	require.Equal(t, makePage(100, 1, 20), format.decidePage([]*catalog.Page[catalog.Usage]{falseCounts, earlier, later}))
	require.Nil(t, format.decidePage([]*catalog.Page[catalog.Usage]{falseQuota, earlier, later}))
	require.Equal(t, later, format.decidePage([]*catalog.Page[catalog.Usage]{falseQuota, earlier, later, makePage(100, 3, 30)}))
}
