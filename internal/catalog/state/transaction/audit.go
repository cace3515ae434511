package transaction

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// AppendAudit records an action of the command's caller.
func (t *Transaction) AppendAudit(action catalog.AuditAction, bucket, key, detail string) {
	caller := queries.CatalogCaller
	if t.Request != nil {
		if caller = t.Request.Caller; t.Request.Person != "" {
			caller = catalog.FormatCaller(caller, t.Request.Person)
		}
	}
	t.StoreAuditRecord(catalog.AuditRecord{Time: t.Counters.Time, Caller: caller, Action: action, Bucket: bucket, Key: key, Detail: detail})
}

func (t *Transaction) StoreAuditRecord(record catalog.AuditRecord) {
	t.Counters.AuditSequence++
	sequence := t.Counters.AuditSequence
	t.StoreRecord(schema.MakeKey(schema.TableAudit, sequence), &record)
	if sequence > catalog.AuditCapacity && sequence%queries.AuditTrimInterval == 0 {
		t.DeleteRange(schema.MakeKey(schema.TableAudit), schema.MakeKey(schema.TableAudit, t.Cluster.SubtractAuditRecords(sequence, catalog.AuditCapacity)))
	}
}
