package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

// The client refuses these rewrites by itself, so only a test of the state machine shows that the catalog does too.
func TestRewriteOfWriteOnceKey(t *testing.T) {
	h := newHarness(t)
	h.requireCode(errcode.OK, catalog.Mutation{CreateBucket: &catalog.CreateBucketRequest{Name: "archive", IsWriteOnce: true}})
	commit := func(grantsText string, dataLength int64, condition catalog.Condition) *commands.Result {
		head := h.newSegment(dataLength)
		head.Record.Descriptor.Bucket = "archive"
		grants, err := identity.ParseGrants(grantsText)
		require.NoError(t, err)
		command, err := commands.NewRequestCommand(h.config, &identity.Peer{Kind: identity.Client, Name: head.Record.Descriptor.Writer, Grants: grants},
			&catalog.Mutation{Commit: &catalog.CommitRequest{Key: "key", Head: head, Condition: condition}})
		require.NoError(t, err)
		return h.applyCommand(command)
	}
	rewrite := catalog.Condition{IfMatch: &commit("archive:write", 100, catalog.Condition{}).Version.ID, IsRewrite: true}
	require.Equal(t, errcode.WriteOnce, commit("archive:read+write", 100, rewrite).Code)
	require.Equal(t, errcode.WriteOnce, commit("archive:admin", 100, catalog.Condition{IsRewrite: true}).Code)
	require.Equal(t, errcode.Invalid, commit("archive:admin", 101, rewrite).Code)
	require.Equal(t, errcode.OK, commit("archive:admin", 100, rewrite).Code)
	require.Equal(t, errcode.Precondition, commit("archive:admin", 100, rewrite).Code)
}

func TestReducedListingContinuesAfterPagesWithoutMatch(t *testing.T) {
	h := newHarness(t)
	for index := range 5 {
		head := h.newSegment(100)
		if index == 4 {
			head.Record.Descriptor.Dimension = h.config.ListDimensions()[1]
		}
		h.requireCode(errcode.OK, makeCommit(fmt.Sprint("key", index), head))
	}
	var keys []string
	for page := (&catalog.ListResponse{IsTruncated: true}); page.IsTruncated; {
		var err error
		page, err = h.ListReducedObjects(&catalog.ListRequest{Bucket: testBucket, StartAfter: page.NextStartAfter, Limit: 2}, h.config.Dimension)
		require.NoError(t, err)
		for _, object := range page.Objects {
			keys = append(keys, object.Key)
		}
	}
	require.Equal(t, []string{"key4"}, keys)
}
