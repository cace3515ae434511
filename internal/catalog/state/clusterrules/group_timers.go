package clusterrules

import (
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/topology"
)

func (t *Rules) StoreGroupTimers(timers map[topology.GroupID]schema.GroupTimers) {
	if timers != nil {
		t.StoreRecord(schema.GroupTimersKey, timers)
	}
}
