package state

import (
	"fmt"

	"github.com/tinmoor/coset/internal/catalog"
)

func (t *transaction) recordRecovery(recovery *Recovery) {
	// An export may have read the next sequences in the lost history.
	if !recovery.IsLossless {
		t.skipAuditSequence()
	}
	t.storeAuditRecord(catalog.AuditRecord{
		Time: t.counters.Time, Caller: recovery.Caller, Action: catalog.AuditRecoverCatalog, Detail: fmt.Sprint("lossless=", recovery.IsLossless),
	})
	// finishRestore needs the time of the last recovered commit.
	t.counters.Time = t.getCounters().Time
}
