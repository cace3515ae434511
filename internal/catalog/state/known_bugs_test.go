package state

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestKnownBugWriterErasesTheTagsOfAKeptVersionAfterItsUndelete(t *testing.T) {
	h := newLockHarness(t)
	id := catalog.GetTag(h.commitKey("key", 1).Descriptor.ComputeID())
	tags := h.newSegment(0)
	tags.Record.Descriptor.IsSigned = true
	tags.Record.Upload = id
	removal := catalog.SetTagsRequest{Bucket: testBucket, Key: "key", Version: id, MayBeKept: true}
	addition := removal
	addition.Tags = &tags
	h.requireCode(errcode.OK, catalog.Mutation{SetTags: &addition})
	h.commitKey("key", 1)
	require.Equal(t, errcode.Permission, h.applyAsWriter(catalog.Mutation{SetTags: &removal}).Code)

	undelete := catalog.UndeleteRequest{Bucket: testBucket, Key: "key", Version: id}
	require.Equal(t, errcode.OK, h.applyAsWriter(catalog.Mutation{Undelete: &undelete}).Code)
	result := h.applyAsWriter(catalog.Mutation{SetTags: &removal})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, errcode.OK, result.Code) })
}
