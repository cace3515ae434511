package state

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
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
		require.NoError(t, h.database.Set(schema.MakeKey(schema.TableAudit, 1000+index), record, pebble.NoSync))
	}
	listedCount := 0
	for page := (&catalog.AuditPage{IsTruncated: true}); page.IsTruncated; {
		page = h.ListAuditRecords(&catalog.AuditQuery{Caller: "operator", AfterSequence: page.NextAfterSequence})
		require.Less(t, len(codec.Marshal(page)), transport.MaxHeaderSize)
		listedCount += len(page.Records)
	}
	require.Equal(t, recordCount, listedCount)
}

func TestQueryByTimeFindsRecordsBeforeLateOnes(t *testing.T) {
	for _, formatVersion := range []int{3, 4} {
		h := newHarness(t)
		const now, dayBefore = catalog.Timestamp(48 * time.Hour), catalog.Timestamp(24 * time.Hour)
		records := slices.Repeat([]catalog.AuditRecord{{Time: dayBefore, Caller: "lab", Action: catalog.AuditRead}}, 20)
		records[0].Time = now
		mutation := &catalog.Mutation{RequestID: catalog.NewRequestID(h.getMap()), RecordReads: &records}
		command, err := commands.NewRequestCommand(h.config, new(identity.NewServerPeer(h.getMap().Voters[0], 0)), mutation)
		require.NoError(t, err)
		command.Time = now
		require.NoError(t, h.applyBatch(codec.Marshal(command)).GetError())
		if formatVersion == 3 {
			counters := h.GetCounters()
			counters.MaxAuditDelay = 0
			h.setRecord(schema.CountersKey, counters)
			h.convertLegacyState(formatVersion, func(*schema.ClusterRecord) {})
		}
		require.Len(t, h.ListAuditRecords(&catalog.AuditQuery{Since: now}).Records, 1, "format %d", formatVersion)
	}
}

func TestAuditLogIgnoresThePreviousGrantsThatALimitedKeyClaims(t *testing.T) {
	h := newHarness(t)
	key, _, err := identity.GenerateKey()
	require.NoError(t, err)
	peer := identity.NewClientPeer("visitor", identity.Grants{testBucket: identity.Read})
	peer.PreviousGrants = peer.Grants
	peer.Serial = 1
	peer.NotAfter = time.Now().Add(time.Hour)
	authority := identity.NewLimitedAuthority(key)
	encoded, err := authority.IssueCertificate(peer, authority.GetPublicKey())
	require.NoError(t, err)
	certificates := []catalog.PublishedCertificate{{Subject: peer.GetSubject(), Serial: peer.Serial, PEM: encoded}}
	h.requireCode(errcode.OK, catalog.Mutation{PublishCertificates: &certificates})
	records := h.ListAuditRecords(new(catalog.AuditQuery)).Records
	index := slices.IndexFunc(records, func(record catalog.AuditRecord) bool { return record.Action == catalog.AuditSetGrants })
	require.NotEqual(t, -1, index, "the audit log has no record of the grants")
	require.Contains(t, records[index].Detail, "added=genomes:read ")
}
