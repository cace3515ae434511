package catalog

import (
	"cmp"
	"maps"
	"slices"
)

// pageContents is the form in which the pages of every listing are compared. Its entries are in ascending order of name.
// Several entries may have one name, as the versions of a key do.
type pageContents[Name cmp.Ordered, Entry any] struct {
	entries        []Entry
	commonPrefixes []Name
	isTruncated    bool
	// lastName is the last name of a truncated page. Only mergePages sets it.
	lastName Name
}

// namedEntries is what one page has under one name.
type namedEntries[Entry any] struct {
	Entries        []Entry
	IsCommonPrefix bool
	// IsLast marks the last name of a truncated page, which may have more entries on the next.
	IsLast bool
}

// pageFormat converts between the pages of one listing and pageContents.
type pageFormat[Page any, Name cmp.Ordered, Entry any] struct {
	// limit is the request's limit on entries plus common prefixes, or 0 for maxLimit.
	limit, maxLimit int
	getName         func(*Entry) Name
	getContents     func(*Page) pageContents[Name, Entry]
	makePage        func(pageContents[Name, Entry]) *Page
	// findAgreedEntries replaces findEqualValue if it is set.
	findAgreedEntries func([]*namedEntries[Entry]) *namedEntries[Entry]
}

// decidePage returns a page in which two voters agree on every name, and on the absence of every other name up to its end.
// A page that ends early needs a third answer, so that a lying voter cannot shorten every page.
func (f pageFormat[Page, Name, Entry]) decidePage(pages []*Page) *Page {
	if equal := findEqualValue(pages); equal != nil {
		return equal
	}
	if f.limit <= 0 || f.limit > f.maxLimit {
		f.limit = f.maxLimit
	}
	merged := f.mergePages(pages)
	if count := len(merged.entries) + len(merged.commonPrefixes); merged.isTruncated && (count == 0 || count < f.limit && len(pages) == agreeingVoterCount) {
		return nil
	}
	return f.makePage(merged)
}

// mergePages ends before the first name on which no two pages agree.
func (f pageFormat[Page, Name, Entry]) mergePages(pages []*Page) pageContents[Name, Entry] {
	if f.findAgreedEntries == nil {
		f.findAgreedEntries = findEqualValue
	}
	var remaining []map[Name]*namedEntries[Entry] // the pages that reach the current name
	var names []Name
	for _, page := range pages {
		contents := f.getContents(page)
		if grouped := f.groupByName(contents); len(grouped) > 0 || !contents.isTruncated {
			remaining, names = append(remaining, grouped), slices.AppendSeq(names, maps.Keys(grouped))
		}
	}
	slices.Sort(names)
	merged := pageContents[Name, Entry]{isTruncated: true}
	for _, name := range slices.Compact(names) {
		candidates := make([]*namedEntries[Entry], len(remaining))
		for index, grouped := range remaining {
			candidates[index] = cmp.Or(grouped[name], new(namedEntries[Entry]))
		}
		agreed := f.findAgreedEntries(candidates)
		remaining = slices.DeleteFunc(remaining, func(grouped map[Name]*namedEntries[Entry]) bool { return grouped[name] != nil && grouped[name].IsLast })
		switch {
		case agreed == nil:
			return merged
		case !agreed.IsCommonPrefix && len(agreed.Entries) == 0:
			continue
		case len(merged.entries)+len(merged.commonPrefixes)+max(1, len(agreed.Entries)) > f.limit:
			return merged
		case agreed.IsCommonPrefix:
			merged.commonPrefixes = append(merged.commonPrefixes, name)
		}
		if merged.entries, merged.lastName = append(merged.entries, agreed.Entries...), name; agreed.IsLast {
			return merged
		}
	}
	if len(remaining) >= agreeingVoterCount {
		merged.isTruncated, merged.lastName = false, *new(Name)
	}
	return merged
}

func (f pageFormat[Page, Name, Entry]) groupByName(contents pageContents[Name, Entry]) map[Name]*namedEntries[Entry] {
	grouped := map[Name]*namedEntries[Entry]{}
	for _, entry := range contents.entries {
		name := f.getName(&entry)
		grouped[name] = cmp.Or(grouped[name], new(namedEntries[Entry]))
		grouped[name].Entries = append(grouped[name].Entries, entry)
	}
	for _, name := range contents.commonPrefixes {
		grouped[name] = &namedEntries[Entry]{IsCommonPrefix: true}
	}
	if contents.isTruncated && len(grouped) > 0 {
		grouped[slices.Max(slices.Collect(maps.Keys(grouped)))].IsLast = true
	}
	return grouped
}

// findLastEntry returns the entry with which a truncated page ends, or nil.
func (p pageContents[Name, Entry]) findLastEntry() *Entry {
	if !p.isTruncated || slices.Contains(p.commonPrefixes, p.lastName) {
		return nil
	}
	return &p.entries[len(p.entries)-1]
}
