package catalogclient

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/transport"
)

// pageContents is the form in which the pages of every listing are compared. Its entries are in ascending order of name.
// Several entries may have one name, as the versions of a key do.
type pageContents[Name cmp.Ordered, Entry any] struct {
	entries        []Entry
	commonPrefixes []Name
	isTruncated    bool
	// lastName is the last name of a truncated page, and mayRepeatLastName is set if the next page may have more entries of it.
	// Only mergePages sets them.
	lastName          Name
	mayRepeatLastName bool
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
	setContents     func(*Page, pageContents[Name, Entry])
	// completePage, if set, gives a merged page its other fields. It returns false if pages do not determine them.
	completePage func(page *Page, merged pageContents[Name, Entry], pages []*Page) bool
	// findAgreedEntries replaces findEqualValue if it is set.
	findAgreedEntries func([]*namedEntries[Entry]) *namedEntries[Entry]
	// needsOneState is set if one change can affect several names, as a rename does. A mix of several answers could then lack a file.
	needsOneState bool
}

func (f pageFormat[Page, Name, Entry]) getLimit() int {
	if f.limit <= 0 || f.limit > f.maxLimit {
		return f.maxLimit
	}
	return f.limit
}

func (p pageContents[Name, Entry]) countItems() int { return len(p.entries) + len(p.commonPrefixes) }

// queryFullPage returns a page that is truncated only at its limit, because programs that expect fewer entries often read
// one page only. If the voters' disagreement ends a page early, continueRequest sets request to the limit entries after it.
func queryFullPage[Request, Page any, Name cmp.Ordered, Entry any](ctx context.Context, client *Client, endpoint transport.Endpoint[Request, catalog.Reply[Page]],
	request *Request, format pageFormat[Page, Name, Entry], continueRequest func(page *Page, limit int),
) (*Page, error) {
	ctx = client.startQuery(ctx)
	var all pageContents[Name, Entry]
	for {
		page, err := queryVoters(ctx, client, endpoint, request, format.decidePage)
		if err != nil {
			return nil, err
		}
		contents := format.getContents(page)
		all.entries, all.commonPrefixes = append(all.entries, contents.entries...), append(all.commonPrefixes, contents.commonPrefixes...)
		all.isTruncated, format.limit = contents.isTruncated, format.getLimit()-contents.countItems()
		if !all.isTruncated || format.limit <= 0 || contents.countItems() == 0 {
			format.setContents(page, all)
			return page, nil
		}
		continueRequest(page, format.limit)
	}
}

// decidePage returns a page in which two voters agree on every name, and on the absence of every other name up to its end.
// A page that ends early needs a third answer, so that a lying voter cannot shorten every page.
func (f pageFormat[Page, Name, Entry]) decidePage(pages []*Page) *Page {
	if equal := findEqualValue(pages); equal != nil {
		return equal
	}
	page := new(Page)
	var merged pageContents[Name, Entry]
	if f.needsOneState {
		merged = f.selectConfirmedPage(pages)
	} else {
		merged = f.mergePages(pages)
	}
	if count := merged.countItems(); merged.isTruncated && (count == 0 || count < f.getLimit() && len(pages) == agreeingVoterCount) {
		return nil
	}
	if f.setContents(page, merged); f.completePage != nil && !f.completePage(page, merged, pages) {
		return nil
	}
	return page
}

// selectConfirmedPage returns the one of pages on each of whose names, and on the absence of each other name, some other page agrees.
// Failing that, it returns the longest such start of a truncated page, which may be empty. So a listing that fits in one page is always one state.
func (f pageFormat[Page, Name, Entry]) selectConfirmedPage(pages []*Page) pageContents[Name, Entry] {
	f.findAgreedEntries = func(candidates []*namedEntries[Entry]) *namedEntries[Entry] {
		for _, other := range candidates[1:] {
			if findEqualValue([]*namedEntries[Entry]{candidates[0], other}) != nil {
				return candidates[0]
			}
		}
		return nil
	}
	longest := pageContents[Name, Entry]{isTruncated: true}
	for index, page := range pages {
		contents := f.getContents(page)
		if contents.isTruncated && contents.countItems() == 0 {
			continue
		}
		confirmed := f.mergePages(slices.Concat(pages[index:], pages[:index]))
		if !confirmed.isTruncated || confirmed.countItems() == f.getLimit() {
			return confirmed
		}
		if contents.isTruncated && confirmed.countItems() > longest.countItems() {
			longest = confirmed
		}
	}
	return longest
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
		case merged.countItems()+max(1, len(agreed.Entries)) > f.getLimit():
			return merged
		case agreed.IsCommonPrefix:
			merged.commonPrefixes = append(merged.commonPrefixes, name)
		}
		if merged.entries, merged.lastName = append(merged.entries, agreed.Entries...), name; agreed.IsLast {
			merged.mayRepeatLastName = true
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
