package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

func (h *harness) listChangedKeys() (keys []string) {
	table := schema.MakeKey(schema.TableChange)
	for _, change := range queries.ScanRecords[changelog.Change](h.View, table, schema.MakePrefixEnd(table)) {
		keys = append(keys, fmt.Sprint(change.Sequence, " ", change.Key))
	}
	return keys
}

func TestChangesStayForOneToTwoLifetimes(t *testing.T) {
	h := newHarness(t)
	h.commitKey("first", 1)
	h.advanceClock(changelog.MinLifetime - time.Second)
	h.commitKey("second", 1)
	require.Equal(t, []string{"1 first", "2 second"}, h.listChangedKeys())
	h.advanceClock(time.Second)
	h.advanceClock(changelog.MinLifetime - time.Second)
	require.Equal(t, []string{"2 second"}, h.listChangedKeys())
	h.advanceClock(time.Second)
	require.Empty(t, h.listChangedKeys())
	h.commitKey("third", 1)
	require.Equal(t, []string{"3 third"}, h.listChangedKeys())
	h.advanceClock(changelog.MinLifetime)
	require.Empty(t, h.listChangedKeys())
}

func TestCommitRegistersHeadAndTagsTogetherOrNeither(t *testing.T) {
	h := newHarness(t)
	for name, spoil := range map[string]func(head, tags *catalog.WrittenSegment){
		"the tags lack shares":  func(_, tags *catalog.WrittenSegment) { clear(tags.Acknowledgements[:20]) },
		"the head lacks shares": func(head, _ *catalog.WrittenSegment) { clear(head.Acknowledgements[:20]) },
		"the tags are abandoned": func(_, tags *catalog.WrittenSegment) {
			command := h.newCommand(makeDelete())
			command.Request.Mutation.Delete, command.Request.Mutation.Abandon = nil, &catalog.AbandonRequest{Descriptors: []segment.Descriptor{tags.Record.Descriptor}}
			h.applyCommand(command)
		},
	} {
		commit, tags := makeCommit("key", h.newSegment(1)), h.newSegment(0)
		head := &commit.Commit.Head
		tags.Record.Descriptor.IsSigned, tags.Record.Upload, commit.Commit.Tags = true, catalog.GetTag(head.Record.Descriptor.ComputeID()), &tags
		spoil(head, &tags)
		h.requireCode(errcode.Stale, commit)
		require.Nil(t, h.FindSegment(head.Record.Descriptor.ComputeID()), name)
		require.Nil(t, h.FindSegment(tags.Record.Descriptor.ComputeID()), name)
		statements := h.ClassifyShares(&catalog.ClassifyRequest{Shares: []catalog.ShareReference{{ID: tags.Record.Descriptor.ComputeID(), UploadEpoch: tags.Record.Descriptor.UploadEpoch}}})
		require.Equal(t, catalog.ShareDead, statements[0].State, name)
	}
}

func TestExpiryNeedsARuleAndBothClocks(t *testing.T) {
	h := newHarness(t)
	configure := func(request catalog.ConfigureBucketRequest) {
		request.Name = testBucket
		h.requireCode(errcode.OK, catalog.Mutation{ConfigureBucket: &request})
	}
	// The harness dates every version in 1970, as a leader with a wrong clock would.
	expire := func(confirmedTime, positionStep time.Duration) (remainingCount int64) {
		h.confirmedTime = objectlock.Time(confirmedTime)
		command := commands.NewExpireCommand(&commands.ExpiredObjects{Bucket: testBucket, Keys: []string{"tmp/key", "other", "absent"}})
		command.Position = h.GetCounters().Position.Add(positionStep)
		h.applyCommand(command)
		return h.GetCounters().Totals.ObjectCount
	}
	h.commitKey("tmp/key", 1)
	h.commitKey("other", 1)
	rules := catalog.ConfigureBucketRequest{ExpiryRules: &[]catalog.ExpiryRule{{Prefix: "tmp/", Age: time.Hour}}}
	configure(rules)
	require.EqualValues(t, 2, expire(1000*time.Hour, 59*time.Minute))
	require.EqualValues(t, 2, expire(59*time.Minute, time.Hour))
	require.EqualValues(t, 2, expire(0, 0))
	// A gateway of release 0.4.0 deletes the lifecycle.
	configure(catalog.ConfigureBucketRequest{VersionExpiry: new(time.Duration), UploadExpiry: new(time.Duration)})
	require.EqualValues(t, 2, expire(2*time.Hour, 0))
	configure(rules)
	require.EqualValues(t, 1, expire(2*time.Hour, 0))
	require.NotNil(t, h.FindObject(testBucket, "other"))

	h.requireCode(errcode.OK, makeDelete("other"))
	h.requireCode(errcode.OK, catalog.Mutation{DeleteBucket: &catalog.BucketReference{Name: testBucket}})
	require.False(t, h.HasKeyWithPrefix(schema.MakeKey(schema.TableExpiryRules)))
}
