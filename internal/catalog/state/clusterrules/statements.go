package clusterrules

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// A dead log keeps between deadLogCapacity and twice as many statements. A server that falls further
// behind classifies all its shares instead.
const deadLogCapacity = 1 << 18

// DeclareDead tells the groups that may hold shares of a segment that it will never be registered again.
func (t *Rules) DeclareDead(id segment.ID, placement topology.PlacementID) {
	for _, group := range t.listCopyGroups(placement) {
		t.appendStatement(group, catalog.Statement{ID: id, State: catalog.ShareDead})
	}
}

// DeclarePurged tells every group, so that each server erases any copy, refuses a later one, and can then confirm the erasure.
func (t *Rules) DeclarePurged(id segment.ID) {
	for _, group := range t.Config.Groups {
		t.appendStatement(group.ID, catalog.Statement{ID: id, State: catalog.ShareDead})
	}
}

// declareProtected tells every group that a segment is no longer registered, and that a newer backup may need it. The servers treat
// its shares like those of a lost commit: they confirm no purge in its bucket, and erase them after the release.
func (t *Rules) declareProtected(id segment.ID) {
	for _, group := range t.Config.Groups {
		t.appendStatement(group.ID, catalog.Statement{ID: id, State: catalog.ShareUnknown})
	}
}

func (t *Rules) appendStatement(group topology.GroupID, statement catalog.Statement) {
	bounds := t.GetDeadLogBounds(group)
	bounds.End++
	t.StoreRecord(schema.MakeKey(schema.TableDeadLog, uint64(group), bounds.End), &statement)
	if bounds.End-bounds.Start >= 2*deadLogCapacity {
		bounds.Start += deadLogCapacity
		t.trimDeadLog(group, bounds.Start)
	}
	t.StoreRecord(schema.MakeKey(schema.TableDeadLogBounds, uint64(group)), &bounds)
}

// trimDeadLog deletes the statements up to and including the cursor start.
func (t *Rules) trimDeadLog(group topology.GroupID, start uint64) {
	t.DeleteRange(schema.MakeKey(schema.TableDeadLog, uint64(group)), schema.MakeKey(schema.TableDeadLog, uint64(group), start+1))
}
