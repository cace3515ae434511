package state

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// blockReads also blocks each versioned bucket by name, because a lost delete or undelete in it changes no share.
func (t *execution) blockReads() {
	for _, bucket := range append(t.ListBucketsWithVersions(), schema.AllBuckets) {
		t.StoreRecord(schema.MakeNameKey(schema.TableBlockedBucket, bucket), true)
	}
}

func (t *execution) unblockReads() {
	t.DeleteRange(schema.MakeKey(schema.TableBlockedBucket), schema.MakePrefixEnd(schema.MakeKey(schema.TableBlockedBucket)))
}

func (t *execution) acceptLostCommits() {
	t.unblockReads()
	t.AppendAudit(catalog.AuditAcceptLostCommits, "", "", "")
}

func (t *execution) recordLostCommits(survey *commands.LostCommitSurvey) {
	if survey.RestoreEpoch != t.Cluster.Map.RestoreEpoch || !t.NeedsLostCommitSurvey() {
		return
	}
	for _, bucket := range survey.Buckets {
		t.StoreRecord(schema.MakeNameKey(schema.TableBlockedBucket, bucket), true)
	}
	if survey.IsComplete {
		t.DeleteRecord(schema.MakeNameKey(schema.TableBlockedBucket, schema.AllBuckets))
	}
}

func (t *execution) deferIfBlocked(mutation *catalog.Mutation) error {
	if !t.Cluster.Map.HasProtectedShares {
		return nil
	}
	if err := t.DeferDuringLockSurvey(mutation); err != nil {
		return err
	}
	err := t.CheckMutationNotBlocked(mutation)
	t.Result.IsProvisional = err != nil
	return err
}
