package clusterrules

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/objectpath"
)

// maxAccessStartCount limits the directories whose starts a grant inherits. The change log of a further one starts at the grant's creation.
const maxAccessStartCount = 64

// inheritAccessStarts stores for the new grant id since when its recipient has been able to list the directories in it.
// So the end of a predecessor leaves no gap in the recipient's change log.
func (t *Rules) inheritAccessStarts(id grant.ID, created *grant.Grant) {
	// A restored state may lack the revocation of a predecessor.
	if !t.HasFormat6() || t.NeedsRevocationSurvey() {
		return
	}
	directory := objectpath.GetCoveredDirectory(created.Prefix)
	startTimes := map[string]catalog.Timestamp{directory: t.Counters.Time}
	for _, predecessorID := range t.Request.PredecessorGrants {
		for _, start := range t.listCurrentAccessStarts(created.Bucket, predecessorID) {
			if strings.HasPrefix(directory, start.Directory) {
				start.Directory = directory
			} else if !strings.HasPrefix(start.Directory, directory) {
				continue
			}
			if startTime, exists := startTimes[start.Directory]; !exists || start.Time < startTime {
				startTimes[start.Directory] = start.Time
			}
		}
	}
	var starts []schema.AccessStart
	compareLengths := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) }
	for _, inherited := range slices.SortedFunc(maps.Keys(startTimes), compareLengths) {
		// The start of directory also applies to its subdirectories.
		impliedTime := startTimes[directory]
		if inherited == directory {
			impliedTime = t.Counters.Time
		}
		if startTimes[inherited] < impliedTime && len(starts) < maxAccessStartCount {
			starts = append(starts, schema.AccessStart{Directory: inherited, Time: startTimes[inherited]})
		}
	}
	if len(starts) > 0 {
		t.StoreRecord(schema.MakeAccessStartKey(created.Bucket, id), starts)
	}
}

// listCurrentAccessStarts returns nil if the grant id has ended since the leader's check.
func (t *Rules) listCurrentAccessStarts(bucket string, id grant.ID) []schema.AccessStart {
	record := t.FindGrant(bucket, id)
	if record == nil || record.RevocationSequence != 0 {
		return nil
	}
	stored := &record.Signed.Grant
	if t.IsBeingRevoked(stored) || !stored.GetExpiry().After(t.Counters.Time.ToTime()) {
		return nil
	}
	return t.ListAccessStarts(id, record)
}
