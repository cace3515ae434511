package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestEachPendingMoveOntoItselfRefusesOneDelete(t *testing.T) {
	move, update := catalog.Condition{MayStartMove: true, KeepsContents: true}, catalog.Condition{KeepsContents: true}
	for name, test := range map[string]struct {
		conditions   []catalog.Condition
		refusalCount int
	}{
		"one move":              {[]catalog.Condition{move}, 1},
		"overlapping moves":     {[]catalog.Condition{move, move, move}, 3},
		"an update of metadata": {[]catalog.Condition{move, update}, 1},
		"an overwrite":          {[]catalog.Condition{move, {}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			id := h.commitVersion("key")
			for _, condition := range test.conditions {
				mutation := makeCommit("key", h.newSegment(1))
				condition.IfMatch = new(id)
				mutation.Commit.Condition = condition
				id = h.requireCode(errcode.OK, mutation).Version.ID
			}
			deleteKey := func() catalog.DeleteOutcome {
				request := catalog.DeleteRequest{Bucket: testBucket, Targets: []catalog.DeleteTarget{{Key: "key", MayEndMove: true}}}
				return h.requireCode(errcode.OK, catalog.Mutation{Delete: &request}).Deletes[0]
			}
			for range test.refusalCount {
				require.Equal(t, catalog.DeleteWouldEndMove, deleteKey())
			}
			require.Equal(t, catalog.DeleteSucceeded, deleteKey())
		})
	}
}
