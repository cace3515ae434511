package queries

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// FindTombstone returns the zero value if there is none.
func (v *View) FindTombstone(hash schema.NameHash) (found schema.Tombstone) {
	v.LoadRecord(schema.MakeKeyTombstoneKey(hash), &found)
	return found
}

// GetKeyHistory adds that a lost history may have had other versions.
func (v *View) GetKeyHistory(object *schema.ObjectRecord) catalog.KeyHistory {
	history, restorePosition := object.History, v.GetCounters().RestorePosition
	history.OtherVersionUntil = max(history.OtherVersionUntil, restorePosition)
	if object.ChangedAt < restorePosition {
		history.WriterSession = 0
	}
	return history
}
