package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestAppendNeedsTheTagsOfAVersionThatIsNotWithdrawn(t *testing.T) {
	h := newLockHarness(t)
	makeAppend := func(key string, id, tagsID catalog.Tag) catalog.Mutation {
		mutation := makeCommit(key, h.newSegment(20))
		mutation.Commit.Condition = catalog.Condition{IfMatch: &id, IsAppend: true, SourceTags: tagsID}
		return mutation
	}
	id := catalog.GetTag(h.commitKey("a", 10).Descriptor.ComputeID())
	h.requireCode(errcode.Precondition, makeAppend("a", id, catalog.Tag{1}))
	id = h.requireCode(errcode.OK, makeAppend("a", id, catalog.Tag{})).Version.ID
	h.setLegalHold("a", nil, true)
	h.purgeLockedKey("a")
	h.requireCode(errcode.NotFound, makeAppend("a", id, catalog.Tag{}))
}

func TestMoveKeepsTheFileTime(t *testing.T) {
	h := newHarness(t)
	written := h.requireCode(errcode.OK, makeCommit("a", h.newSegment(10))).Version
	moved := h.requireCode(errcode.OK, h.makeCopy("a", "b", true)).Version
	require.Equal(t, written.ModifiedAt, moved.FileTime)

	request := catalog.SetFileTimeRequest{Bucket: testBucket, Key: "b", Version: written.ID, FileTime: 7}
	h.requireCode(errcode.Precondition, catalog.Mutation{SetFileTime: &request})
	request.Version = moved.ID
	h.requireCode(errcode.OK, catalog.Mutation{SetFileTime: &request})
	require.EqualValues(t, 7, h.requireCode(errcode.OK, h.makeCopy("b", "c", true)).Version.FileTime)
	require.Zero(t, h.requireCode(errcode.OK, h.makeCopy("c", "d", false)).Version.FileTime)
}
