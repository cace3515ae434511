package queries

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// GetUsage returns the quota and consumption of a lab.
func (v *View) GetUsage(lab string) *catalog.Usage {
	usage := &catalog.Usage{Lab: lab}
	v.LoadRecord(schema.MakeNameKey(schema.TableUsage, lab), usage)
	return usage
}

// ListUsage returns a page of the labs that have ever had a quota or a write.
func (v *View) ListUsage(startAfter string) *catalog.Page[catalog.Usage] {
	return listNamedRecords[catalog.Usage](v, schema.TableUsage, startAfter, func(string) bool { return true })
}

func AddCharge(charges []schema.Charge, lab string, bytes int64) []schema.Charge {
	index := slices.IndexFunc(charges, func(charge schema.Charge) bool { return charge.Lab == lab })
	if index < 0 {
		return append(charges, schema.Charge{Lab: lab, Bytes: bytes})
	}
	charges[index].Bytes += bytes
	return charges
}
