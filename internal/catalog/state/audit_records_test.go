package state

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

func TestPurgeOfAKeyWithoutVersionsIsAudited(t *testing.T) {
	h := newHarness(t)
	h.commitKey("deleted", 1)
	h.requireCode(errcode.OK, makeDelete("deleted"))
	h.createUpload("unfinished")
	for _, key := range []string{"deleted", "unfinished"} {
		h.requireCode(errcode.OK, makePurge(key, false))
		require.Len(t, h.ListAuditRecords(&catalog.AuditQuery{Action: catalog.AuditPurge, KeyPrefix: key}).Records, 1, key)
	}
}

func TestPageOfLargeAuditRecordsFitsIntoAReply(t *testing.T) {
	const recordCount = 300
	h := newHarness(t)
	record := codec.Marshal(catalog.AuditRecord{Caller: "operator", Detail: strings.Repeat("g", 40_000)})
	for index := range uint64(recordCount) {
		require.NoError(t, h.database.Set(makeKey(tableAudit, 1000+index), record, pebble.NoSync))
	}
	listedCount := 0
	for page := (&catalog.AuditPage{IsTruncated: true}); page.IsTruncated; {
		page = h.ListAuditRecords(&catalog.AuditQuery{Caller: "operator", AfterSequence: page.NextAfterSequence})
		require.Less(t, len(codec.Marshal(page)), transport.MaxHeaderSize)
		listedCount += len(page.Records)
	}
	require.Equal(t, recordCount, listedCount)
}
