package state

import (
	"fmt"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
)

func (t *execution) recordRecovery(recovery *commands.Recovery) {
	// An export may have read the next sequences in the lost history.
	if !recovery.IsLossless {
		t.skipAuditSequence()
	}
	t.StoreAuditRecord(catalog.AuditRecord{
		Time: t.Counters.Time, Caller: recovery.Caller, Action: catalog.AuditRecoverCatalog, Detail: fmt.Sprint("lossless=", recovery.IsLossless),
	})
	// finishRestore needs the time of the last recovered commit.
	t.Counters.Time = t.GetCounters().Time
}
