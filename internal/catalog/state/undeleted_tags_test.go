package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestWriterCannotEraseTheTagsOfAKeptVersionByItsUndelete(t *testing.T) {
	for name, expectedCode := range map[string]errcode.Code{
		"undelete by the writer": errcode.Permission, "undelete by an administrator": errcode.OK,
		"new tags from an administrator": errcode.OK, "expired alias": errcode.OK, "no tags": errcode.OK,
	} {
		t.Run(name, func(t *testing.T) {
			m := newFeatureModel(t, 0)
			m.configureBucket(catalog.ConfigureBucketRequest{VersionExpiry: new(time.Hour)})
			head := m.commitKey("key", 1).Descriptor.ComputeID()
			makeSetTags := func() catalog.Mutation {
				return catalog.Mutation{SetTags: &catalog.SetTagsRequest{Bucket: testBucket, Key: "key", Version: catalog.GetTag(head), Tags: m.newTags(head)}}
			}
			if name != "no tags" {
				m.requireCode(errcode.OK, makeSetTags())
			}
			m.commitKey("key", 1)
			undelete := m.newCommand(catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: "key", Version: catalog.GetTag(head)}})
			undelete.Request.IsBucketAdministrator = name == "undelete by an administrator"
			require.NoError(t, m.applyCommand(undelete).GetError())
			switch name {
			case "new tags from an administrator":
				m.requireCode(errcode.OK, makeSetTags())
			case "expired alias":
				m.advanceTimes(2 * time.Hour)
			}
			for range 2 {
				require.Equal(t, expectedCode, m.applyAsWriter(makeSetTags()).Code)
			}
		})
	}
}
