package objectrules

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// storePages indexes the parts of a new version.
func (t *Rules) storePages(object *schema.ObjectRecord, parts []catalog.PartSummary) {
	tree := catalog.NewPartTree(parts)
	for index, endOffset := range tree.Offsets[1:] {
		t.StoreRecord(schema.MakePageKey(object.Head, endOffset, index), &schema.PageRecord{
			PartList: object.PartList, FirstNumber: parts[index*catalog.PartsPerPage].Number, Offset: tree.Offsets[index], Path: tree.GetPath(index),
		})
	}
}

func (t *Rules) deletePages(head segment.ID) {
	prefix := schema.MakePagePrefix(head)
	for key := range queries.ScanRecords[schema.PageRecord](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
		t.DeleteRecord(key)
	}
}
