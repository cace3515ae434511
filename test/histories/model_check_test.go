package histories

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
)

func TestModelAcceptsOnlyTheRightLastResponse(t *testing.T) {
	first, second := entry{id: coset.VersionID{1}, size: 1}, entry{id: coset.VersionID{2}, size: 2}
	moved, tagged := entry{id: coset.VersionID{3}, size: 1}, entry{id: first.id, size: 1, tag: "new"}
	newRead := func(returned entry) operation {
		return operation{action: readObject, entry: returned, hasAttributes: true, outcome: succeeded}
	}
	newListing := func(a, b []entry) operation {
		return operation{action: listKeys, listed: [2][]entry{a, b}, outcome: succeeded}
	}
	putSecond := operation{action: putObject, entry: second, outcome: succeeded}
	move := operation{action: moveObject, keyIndex: 1, version: first.id, entry: moved, outcome: succeeded}
	// Each history starts with the put of first.
	for name, test := range map[string]struct {
		earlier      []operation
		right, wrong operation
	}{
		"stale read": {[]operation{putSecond}, newRead(second), newRead(first)},
		"late write": {[]operation{{action: putObject, entry: moved, outcome: unknown}, putSecond}, newRead(second), newRead(moved)},
		"lost tag":   {[]operation{{action: setTag, entry: tagged, outcome: succeeded}}, newRead(tagged), newRead(first)},
		"lost undelete": {
			[]operation{putSecond, {action: undelete, version: first.id, outcome: succeeded}}, newRead(first), newRead(second),
		},
		"purged version": {
			[]operation{{action: purgeKey, outcome: succeeded}}, operation{action: readObject, version: first.id, outcome: notFound}, newRead(first),
		},
		"move under both names": {[]operation{move}, newListing(nil, []entry{moved}), newListing([]entry{first}, []entry{moved})},
		"move under no name":    {[]operation{move}, newListing(nil, []entry{moved}), newListing(nil, nil)},
		"move of a superseded version": {
			[]operation{putSecond}, operation{action: moveObject, keyIndex: 1, version: first.id, outcome: mismatched}, move,
		},
		"delete under a legal hold": {
			[]operation{{action: setHold, version: first.id, entry: entry{hasHold: true}, outcome: succeeded}},
			operation{action: deleteVersion, version: first.id, outcome: locked}, operation{action: deleteVersion, version: first.id, outcome: succeeded},
		},
	} {
		checkWithLast := func(last operation) error {
			var operations []*operation
			for index, o := range slices.Concat([]operation{{action: putObject, entry: first, outcome: succeeded}}, test.earlier, []operation{last}) {
				o.callTime, o.returnTime = int64(2*index), int64(2*index+1)
				operations = append(operations, &o)
			}
			return checkPair(true, operations)
		}
		require.NoError(t, checkWithLast(test.right), name)
		require.ErrorContains(t, checkWithLast(test.wrong), "not linearizable", name)
	}
}
