package clusterrules

import (
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// recordFormerVoters precedes a change of the voters.
func (t *Rules) recordFormerVoters(newVoters []topology.ServerID) {
	for _, voter := range t.Cluster.Map.Voters {
		if !slices.Contains(newVoters, voter) {
			t.StoreRecord(schema.MakeFormerVoterKey(voter), t.Counters.Time)
		}
	}
}

// RecordReads stores the reads and denials that a voter reports, or a former voter from before its replacement. It accepts no other
// action from a server.
func (t *Rules) RecordReads(records []catalog.AuditRecord, ids []catalog.CallID) error {
	var replacedAt catalog.Timestamp
	isVoter := slices.Contains(t.Cluster.Map.Voters, *t.Request.Server)
	if !isVoter && !t.LoadRecord(schema.MakeFormerVoterKey(*t.Request.Server), &replacedAt) {
		return errcode.New(errcode.Permission, "server %s is not a catalog voter", t.Request.Server)
	}
	for index, record := range records {
		if !isVoter && record.Time > replacedAt+queries.MaxFormerVoterSkew {
			continue
		}
		if queries.IsReportedAction(record.Action) {
			t.StoreAuditRecord(record)
			if t.OnRead != nil && index < len(ids) {
				t.OnRead(&record, ids[index])
			}
		}
		t.trackBackup(&record)
		t.Counters.MaxAuditDelay = max(t.Counters.MaxAuditDelay, time.Duration(t.Counters.Time-record.Time))
	}
	return nil
}

func (t *Rules) ConfirmAuditExport(sequence uint64) error {
	if sequence > t.Counters.AuditSequence {
		return errcode.New(errcode.Invalid, "the audit log ends at sequence %d, so it cannot be exported up to %d", t.Counters.AuditSequence, sequence)
	}
	t.Counters.ExportedAuditSequence = sequence
	t.AppendAudit(catalog.AuditConfirmExport, "", "", fmt.Sprintf("sequence=%d", sequence))
	return nil
}
