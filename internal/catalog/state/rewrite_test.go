package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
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

// commitSignedVersion returns the write key of a new version of "key".
func (h *harness) commitSignedVersion() *segment.WriteKey {
	head := h.newSegment(100)
	writeKey := segment.NewWriteKey(head.Record.Descriptor, h.listWritablePlacements()[0].ListServers(h.config))
	head.Record.Descriptor = writeKey.GetDescriptor()
	h.requireCode(errcode.OK, makeCommit("key", head))
	return writeKey
}

// loseFirstGroup lists the first group of the placement of newSegment as down.
func (h *harness) loseFirstGroup() {
	group := h.listWritablePlacements()[0].Groups[0]
	servers := slices.Clone(h.getMap().FindGroup(group).Servers)
	for slot := range servers {
		servers[slot].Up = false
	}
	h.applyCommand(&commands.Command{UpdateServers: &commands.ServerUpdate{Groups: map[topology.GroupID][]topology.ServerStatus{group: servers}}})
}

// replaceAsWriter rewrites the version of replacedKey with only the write grant. sign returns the proof for the new head.
func (h *harness) replaceAsWriter(replacedKey *segment.WriteKey, sign func(segment.ID) []byte) *commands.Result {
	head := h.newSegment(100)
	head.Record.Descriptor.Dimension = h.config.ListDimensions()[1]
	head.ReplacementProof = sign(head.Record.Descriptor.ComputeID())
	mutation := makeCommit("key", head)
	mutation.Commit.Condition = catalog.Condition{IfMatch: new(catalog.GetTag(replacedKey.GetDescriptor().ComputeID())), IsRewrite: true}
	peer := identity.NewClientPeer(head.Record.Descriptor.Writer, identity.Grants{testBucket: identity.Write})
	command, err := commands.NewRequestCommand(h.config, &peer, &mutation)
	require.NoError(h, err)
	return h.applyCommand(command)
}

func TestOnlyItsRunningWriteReplacesADegradedVersion(t *testing.T) {
	h := newHarness(t)
	h.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
	oldKey := h.commitSignedVersion()
	h.timeOffset += catalog.Timestamp(time.Hour)
	keptKey := h.commitSignedVersion()
	currentKey := h.commitSignedVersion()
	require.Equal(t, errcode.Permission, h.replaceAsWriter(currentKey, currentKey.SignReplacement).Code, "no server is down")
	h.loseFirstGroup()
	for name, sign := range map[string]func(segment.ID) []byte{
		"no proof":          func(segment.ID) []byte { return nil },
		"another write key": keptKey.SignReplacement,
		"another head":      func(segment.ID) []byte { return currentKey.SignReplacement(segment.ID{1}) },
		"a name statement":  func(id segment.ID) []byte { return currentKey.SignName(string(id[:])) },
	} {
		require.Equal(t, errcode.Permission, h.replaceAsWriter(currentKey, sign).Code, name)
	}
	require.Equal(t, errcode.Permission, h.replaceAsWriter(oldKey, oldKey.SignReplacement).Code, "the period has ended")
	current := h.replaceAsWriter(currentKey, currentKey.SignReplacement)
	require.Equal(t, errcode.OK, current.Code, current.Message)
	require.Equal(t, errcode.OK, h.replaceAsWriter(keptKey, keptKey.SignReplacement).Code)
	require.Equal(t, current.Version.ID, catalog.GetTag(h.FindObject(testBucket, "key").Head))
}

func TestRestoreKeepsTheReplacementOfALockedVersion(t *testing.T) {
	for _, isInBackup := range []bool{false, true} {
		m := newFeatureModel(t, 0)
		m.configureBucket(catalog.ConfigureBucketRequest{DefaultRetention: &objectlock.DefaultRetention{Mode: objectlock.Compliance, DayCount: 9}})
		backup := m.writeBackup()
		writeKey := m.commitSignedVersion()
		if isInBackup {
			backup = m.writeBackup()
		}
		expectedLock := m.FindObject(testBucket, "key").Lock
		m.loseFirstGroup()
		replacement := m.replaceAsWriter(writeKey, writeKey.SignReplacement)
		require.Equal(t, errcode.OK, replacement.Code, replacement.Message)
		m.observeStep()
		// The second restore reads the log that the first has written.
		for range 2 {
			m.restoreBackup(backup)
			restored := m.FindObject(testBucket, "key")
			require.Equal(t, replacement.Version.ID, catalog.GetTag(restored.Head))
			require.Equal(t, expectedLock, restored.Lock)
			require.Nil(t, m.findVersionRecord("key", catalog.GetTag(writeKey.GetDescriptor().ComputeID())), "its shares may be erased")
			m.observeStep()
		}
	}
}

// The backup has the file under its old key, whose shares the copy keeps alive only until it is rewritten.
func TestRestoreKeepsARenamedFileWhoseCopyWasRewritten(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		m := newFeatureModel(t, 0)
		m.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningSuspended)})
		m.requireCode(errcode.OK, makeCommit("old", m.newSegment(100)))
		backup := m.writeBackup()
		copied := m.requireCode(errcode.OK, m.makeCopy("old", "new", isMoved))
		rewrite := makeCommit("new", m.newSegment(100))
		rewrite.Commit.Condition = catalog.Condition{IfMatch: &copied.Version.ID, IsRewrite: true}
		rewritten := m.requireCode(errcode.OK, rewrite)
		m.requireCode(errcode.OK, makeDelete("old"))
		m.restoreBackup(backup)
		restored := m.FindObject(testBucket, "new")
		require.NotNil(t, restored)
		require.Equal(t, rewritten.Version.ID, catalog.GetTag(restored.Head))
	}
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
