package state

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

var featureSeedCount = flag.Int("feature-seeds", 12, "the number of seeds of TestAllFeaturesKeepTheInvariantsOfSharedSegments")

// featureModel sends random mutations of every kind, and plays the servers, which erase what the catalog declares dead.
// feature_checks_test.go has the invariants.
type featureModel struct {
	*harness
	random *rand.Rand
	// files maps the head of each version to the head of the first version with its contents.
	files map[segment.ID]segment.ID
	// purgedFiles holds the values of files of which a purge has selected any present or former name.
	purgedFiles map[segment.ID]bool
	// names holds the files that each key has had.
	names map[string][]segment.ID
	// steps holds the versions after each step.
	steps [][]featureVersion
	// uploadEpochs holds every segment that was ever registered. The servers have erased those of erased.
	uploadEpochs map[segment.ID]uint64
	erased       map[segment.ID]bool
	// lost holds the segments that were erased at the last restore.
	lost           map[segment.ID]bool
	deadLogCursors map[topology.GroupID]uint64
	// lockLog is the keepers' copy.
	lockLog copiedLockLog
	// uploads holds the parts of each upload of any history.
	uploads []*featureUpload
}

type featureUpload struct {
	reference catalog.UploadReference
	parts     []catalog.Part
}

// featureBackup is the log up to a backup, and the versions that were readable then.
type featureBackup struct {
	log      [][]byte
	versions []featureVersion
	// stepCount is the length of featureModel.steps at the backup.
	stepCount int
}

func newFeatureModel(t *testing.T, seed uint64) *featureModel {
	m := &featureModel{
		harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 3)),
		files: map[segment.ID]segment.ID{}, purgedFiles: map[segment.ID]bool{}, names: map[string][]segment.ID{},
		uploadEpochs: map[segment.ID]uint64{}, erased: map[segment.ID]bool{}, deadLogCursors: map[topology.GroupID]uint64{},
		lockLog: copiedLockLog{},
	}
	m.confirmedTime = objectlock.NewTime(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	m.timeOffset = catalog.Timestamp(m.confirmedTime)
	if seed%2 == 0 {
		m.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
	}
	return m
}

func (m *featureModel) drawKey() string { return fmt.Sprint("key", m.random.IntN(6)) }

// tryMutation reports whether the catalog has accepted mutation.
func (m *featureModel) tryMutation(mutation catalog.Mutation) bool {
	return m.applyCommand(m.newCommand(mutation)).Code == errcode.OK
}

func (m *featureModel) newTags(head segment.ID) *catalog.WrittenSegment {
	tags := m.newSegment(0)
	tags.Record.Descriptor.IsSigned = true
	tags.Record.Upload = catalog.GetTag(head)
	return &tags
}

// commitCopy gives a copy tags if its original has some, as a client does.
func (m *featureModel) commitCopy(original featureVersion, mutation catalog.Mutation) bool {
	head := mutation.Commit.Head.Record.Descriptor.ComputeID()
	if original.HasTags() {
		mutation.Commit.Tags = m.newTags(head)
	}
	m.files[head] = m.files[original.Head]
	return m.tryMutation(mutation)
}

// renameVersion moves, or copies and deletes, with shared segments or with new ones. Some copies keep their original.
func (m *featureModel) renameVersion(original featureVersion) {
	destination := m.drawKey()
	if !original.isCurrent || destination == original.key {
		return
	}
	kind := m.random.IntN(4)
	mutation := m.makeCopy(original.key, destination, kind == 0)
	switch kind {
	case 0:
		mutation.Commit.Condition.SourceTags = original.GetTagsID()
	case 1:
		mutation = makeCommit(destination, m.newSegment(original.Size))
		mutation.Commit.Source = &catalog.CopySource{Bucket: testBucket, Key: original.key, Version: catalog.GetTag(original.Head), Size: original.Size}
	}
	if m.commitCopy(original, mutation) && (kind == 1 || kind == 2) {
		m.tryMutation(makeDelete(original.key))
	}
}

func (m *featureModel) changeVersion(version featureVersion) {
	id := catalog.GetTag(version.Head)
	// What ends a withdrawn version, or its tags, continues its purge.
	if version.Lock.IsWithdrawn {
		defer m.finishPurge()
	}
	switch m.random.IntN(12) {
	case 0, 1, 2, 3:
		m.renameVersion(version)
	case 4, 5:
		request := &catalog.SetTagsRequest{Bucket: testBucket, Key: version.key, Version: id, MayBeKept: true}
		if m.random.IntN(4) > 0 {
			request.Tags = m.newTags(version.Head)
		}
		m.tryMutation(catalog.Mutation{SetTags: request})
	case 6:
		m.tryMutation(makeSetLock(version.key, &id, m.makeRetention(objectlock.Compliance, time.Duration(1+m.random.IntN(48))*time.Hour)))
	case 7:
		m.tryMutation(makeSetLock(version.key, &id, objectlock.Change{HasLegalHold: new(!version.Lock.HasLegalHold)}))
	case 8:
		m.tryMutation(makeDelete(version.key))
	case 9:
		m.tryMutation(makeVersionDelete(version.key, id))
	case 10:
		m.tryMutation(catalog.Mutation{Undelete: &catalog.UndeleteRequest{Bucket: testBucket, Key: version.key, Version: id}})
	case 11:
		// A rewrite warns that earlier backups cannot restore the file, so its result counts as another file.
		rewrite := makeCommit(version.key, m.newSegment(version.Size))
		rewrite.Commit.Condition = catalog.Condition{IfMatch: &id, IsRewrite: true, SourceTags: version.GetTagsID()}
		m.tryMutation(rewrite)
	}
}

// advanceUpload starts an upload, or adds a part to, completes or aborts one of the latest.
func (m *featureModel) advanceUpload() {
	if len(m.uploads) == 0 || m.random.IntN(4) == 0 {
		m.uploads = append(m.uploads, &featureUpload{reference: m.createUpload(m.drawKey())})
	}
	upload := m.uploads[max(0, len(m.uploads)-1-m.random.IntN(3))]
	switch choice := m.random.IntN(6); {
	case choice < 3 || len(upload.parts) == 0:
		extent := m.newExtent(upload.reference)
		part := extent.appendPart(len(upload.parts)+1, 10)
		if m.tryMutation(extent.makeExtension(part)) {
			upload.parts = append(upload.parts, catalog.Part{Appended: &part})
		}
	case choice < 5:
		m.tryMutation(m.makeCompletion(upload.reference, upload.parts[:1+m.random.IntN(len(upload.parts))]...))
	default:
		m.tryMutation(catalog.Mutation{AbortUpload: &upload.reference})
	}
}

func (m *featureModel) purgeKey(key string) {
	for _, file := range m.names[key] {
		m.purgedFiles[file] = true
	}
	m.purgeLockedKey(key)
	m.finishPurge()
}

// finishPurge is the only step in which servers may erase a segment that a restore protects.
func (m *featureModel) finishPurge() {
	m.advanceClock(time.Nanosecond)
	m.eraseDeadSegments()
}

// renewVersion starts a round of renewal, and decides on a generation of the head of version.
func (m *featureModel) renewVersion(version featureVersion) {
	m.tryMutation(catalog.Mutation{RequestRenewal: new(keyrenewal.RoundRequest)})
	statements, sequences := m.GetDecisions([]segment.ID{version.Head})
	placement := m.getMap().FindPlacement(statements[0].Placement)
	group, _ := keyrenewal.SelectGroup(m.getMap(), placement)
	choice := keyrenewal.Choice{Sequence: sequences[0], DecisionNumber: statements[0].Decision.Number, Generation: segment.Generation{Number: m.GetCounters().Sequence}}
	command, err := commands.NewRequestCommand(m.config, new(identity.NewServerPeer(topology.ServerID{Group: group}, 0)), &catalog.Mutation{
		RequestID:         catalog.RequestID{UploadEpoch: m.getMap().UploadEpoch, Nonce: m.newNonce()},
		DecideGenerations: &keyrenewal.DecideRequest{Placement: placement.ID, Segments: []segment.ID{version.Head}},
	})
	require.NoError(m, err)
	command.Request.Mutation.DecideGenerations.Choices = []keyrenewal.Choice{choice}
	require.NoError(m, m.applyCommand(command).GetError())
}

func (m *featureModel) runSteps(count int) {
	for range count {
		versions := m.listReadableVersions()
		switch choice := m.random.IntN(40); {
		case choice < 5 || len(versions) == 0:
			m.commitKind(m.drawKey(), m.random.IntN(3))
		case choice < 11:
			m.advanceUpload()
		case choice < 12:
			m.purgeKey(m.drawKey())
		case choice < 13:
			m.renewVersion(versions[m.random.IntN(len(versions))])
		case choice < 18:
			m.advanceTimes(testRetention)
		case choice < 19:
			m.advanceTimes(time.Duration(m.random.IntN(12)) * time.Hour)
		default:
			m.changeVersion(versions[m.random.IntN(len(versions))])
		}
		m.observeStep()
	}
}

func (m *featureModel) writeBackup() featureBackup {
	records := []catalog.AuditRecord{{Action: catalog.AuditBackup}, {Action: catalog.AuditBackupSnapshot}}
	report := catalog.Mutation{RequestID: catalog.RequestID{UploadEpoch: m.getMap().UploadEpoch, Nonce: m.newNonce()}, RecordReads: &records}
	require.NoError(m, m.applyCommand(&commands.Command{Request: &commands.Request{Mutation: report, Server: &m.getMap().Voters[0]}}).GetError())
	return featureBackup{slices.Clone(m.log), m.listReadableVersions(), len(m.steps)}
}

// restoreBackup runs the manual's steps up to the acceptance of the lost commits.
func (m *featureModel) restoreBackup(backup featureBackup) {
	m.advanceTimes(testRetention)
	m.observeStep()
	// A restore takes its upload epoch from the date.
	m.timeOffset += catalog.Timestamp(lockTestDay)
	m.restoreLog(backup.log)
	m.mergeLocks(m.lockLog)
	m.requireCode(errcode.OK, catalog.Mutation{AcceptLostCommits: new(catalog.Empty)})
	for _, placement := range m.getMap().Placements {
		var locations []commands.SegmentLocation
		for id := range m.uploadEpochs {
			if record := m.FindSegment(id); record != nil && record.Record.Placement == placement.ID {
				locations = append(locations, commands.SegmentLocation{Sequence: record.Sequence, IsConfirmed: !m.erased[id]})
			}
		}
		m.updateLocations(placement, m.GetPlacementTotals(placement.ID).LastSequence, locations...)
	}
	// The purges that the backup or the lock log has begun continue.
	m.finishPurge()
	m.lost = maps.Clone(m.erased)
}

// deleteLostVersions is the manual's step after list-unreadable.
func (m *featureModel) deleteLostVersions() {
	for _, version := range m.listVersions() {
		if !m.isReadable(version) {
			m.tryMutation(makeVersionDelete(version.key, catalog.GetTag(version.Head)))
			if version.Lock.IsWithdrawn {
				m.finishPurge()
			}
			m.observeStep()
		}
	}
}

func TestAllFeaturesKeepTheInvariantsOfSharedSegments(t *testing.T) {
	// These seeds have shown mistakes that the first ones miss.
	seeds := map[uint64]bool{37: true, 690: true, 842: true, 1064: true, 1950: true, 2228: true}
	for seed := range uint64(*featureSeedCount) {
		seeds[seed] = true
	}
	for _, seed := range slices.Sorted(maps.Keys(seeds)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newFeatureModel(t, seed)
			m.runSteps(30)
			older := m.writeBackup()
			m.runSteps(25)
			newer := m.writeBackup()
			m.runSteps(15)

			lastVersions := m.listReadableVersions()
			m.restoreBackup(older)
			m.requireRestoredFiles(older, lastVersions)
			m.requireCurrentVersions(older)
			m.requireRestoredLocks(lastVersions)
			m.deleteLostVersions()
			m.runSteps(25)

			lastVersions = m.listReadableVersions()
			m.restoreBackup(newer)
			m.requireRestoredLocks(lastVersions)
			m.deleteLostVersions()
			m.requireCode(errcode.OK, catalog.Mutation{ReleaseLostShares: new(catalog.Empty)})
			m.runSteps(15)
			m.requireCompleteErasure()
		})
	}
}
