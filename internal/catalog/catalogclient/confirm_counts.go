package catalogclient

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
)

// Counts change with every write, so two voters rarely agree on them under load. The median of three answers lies
// between two honest ones, whatever one voter states.

// findAgreedCounts returns a value that occurs twice. Otherwise it returns the median of each count among three
// values whose other fields are equal, or nil.
func findAgreedCounts[Value comparable](values []*Value, listCounts func(*Value) []*int64) *Value {
	if equal := findEqualValue(values); equal != nil {
		return equal
	}
	valuesBySettings := map[Value][]*Value{}
	for _, value := range values {
		agreed := *value
		for _, count := range listCounts(&agreed) {
			*count = 0
		}
		valuesBySettings[agreed] = append(valuesBySettings[agreed], value)
		if matching := valuesBySettings[agreed]; len(matching) > agreeingVoterCount {
			for index, count := range listCounts(&agreed) {
				var stated []int64
				for _, other := range matching {
					stated = append(stated, *listCounts(other)[index])
				}
				slices.Sort(stated)
				*count = stated[len(stated)/2]
			}
			return &agreed
		}
	}
	return nil
}

// newCountedPageFormat applies findAgreedCounts to the item of each name.
func newCountedPageFormat[Item comparable](getName func(*Item) string, listCounts func(*Item) []*int64) pageFormat[catalog.Page[Item], string, Item] {
	format := newPageFormat(getName)
	format.findAgreedEntries = func(candidates []*namedEntries[Item]) *namedEntries[Item] {
		if equal := findEqualValue(candidates); equal != nil {
			return equal
		}
		for _, isLast := range []bool{false, true} {
			var items []*Item
			for _, candidate := range candidates {
				if candidate.IsLast == isLast && len(candidate.Entries) == 1 {
					items = append(items, &candidate.Entries[0])
				}
			}
			if agreed := findAgreedCounts(items, listCounts); agreed != nil {
				return &namedEntries[Item]{Entries: []Item{*agreed}, IsLast: isLast}
			}
		}
		return nil
	}
	return format
}
