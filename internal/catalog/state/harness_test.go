package state

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	testBucket       = "genomes"
	testRetention    = 5 * time.Minute
	testUploadWindow = 8 * time.Hour
	testUploadExpiry = 20 * time.Hour
)

// replica is a Machine on a database in memory.
type replica struct {
	testing.TB
	database *pebble.DB
	machine  *Machine
}

func newReplica(t testing.TB) *replica {
	database, err := pebble.Open("", storage.NewPebbleOptions(vfs.NewMem(), slog.Default(), func(err error) { t.Error(err) }))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return &replica{TB: t, database: database, machine: new(Machine)}
}

// applyBatch applies commands in one batch and returns the last result.
func (r *replica) applyBatch(log ...[]byte) (result *commands.Result) {
	batch := r.database.NewIndexedBatch()
	for _, command := range log {
		value, err := r.machine.Apply(batch, 0, command)
		require.NoError(r, err)
		result = value.(*commands.Result)
	}
	require.NoError(r, batch.Commit(pebble.NoSync))
	require.NoError(r, batch.Close())
	r.machine.Publish()
	return result
}

func (r *replica) dumpRecords() map[string]string {
	records := map[string]string{}
	iterator, err := r.database.NewIter(nil)
	require.NoError(r, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		records[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(r, iterator.Close())
	return records
}

// harness is an initialized catalog of 10 groups with registered disks and the bucket testBucket.
type harness struct {
	*replica
	*queries.View
	config     *topology.Config
	identities *identitytest.Cluster
	log        [][]byte
	lastNonce  uint64
	// confirmedTime is that of every command.
	confirmedTime objectlock.Time
	// timeOffset plus the length of log is the time of the next command.
	timeOffset catalog.Timestamp
}

func newHarness(t testing.TB) *harness {
	config := identitytest.NewConfig(10)
	config.Timing.Retention, config.Timing.UploadWindow, config.Timing.UploadExpiry = testRetention, testUploadWindow, testUploadExpiry
	h := &harness{replica: newReplica(t), config: config, identities: identitytest.NewCluster(t, config)}
	signed := h.identities.GetSignedConfig()
	h.View = &queries.View{Reader: h.database}
	t.Cleanup(func() { require.NoError(t, h.Err) })
	h.applyCommand(&commands.Command{InitializeFormat6: &commands.Initialization{ClusterID: 1, SignedConfig: signed, FormatVersion: schema.FormatVersion}})
	for _, server := range config.ListServers() {
		h.replaceDisk(server)
	}
	h.requireCode(errcode.OK, catalog.Mutation{CreateBucket: &catalog.CreateBucketRequest{Name: testBucket}})
	return h
}

func (h *harness) applyCommand(command *commands.Command) *commands.Result {
	command.Time, command.ConfirmedTime = h.timeOffset+catalog.Timestamp(len(h.log)), h.confirmedTime
	h.log = append(h.log, codec.Marshal(command))
	return h.applyBatch(h.log[len(h.log)-1])
}

func (h *harness) getMap() *topology.Map { return h.machine.GetSummary().Map }

func (h *harness) newNonce() (nonce [16]byte) {
	h.lastNonce++
	binary.LittleEndian.PutUint64(nonce[:], h.lastNonce)
	return nonce
}

func (h *harness) replaceDisk(server topology.ServerID) {
	h.lastNonce++
	servers := slices.Clone(h.getMap().FindGroup(server.Group).Servers)
	servers[server.Slot] = topology.ServerStatus{Up: true, Disk: topology.DiskID(h.lastNonce)}
	h.applyCommand(&commands.Command{UpdateServers: &commands.ServerUpdate{Groups: map[topology.GroupID][]topology.ServerStatus{server.Group: servers}}})
}

// newCommand returns the command of a mutation by its segment's writer, a server of its target, or an administrator.
func (h *harness) newCommand(mutation catalog.Mutation) *commands.Command {
	peer := identity.NewClientPeer("admin", identity.Grants{identity.AllBuckets: identity.Admin})
	if written := mutation.GetWrittenSegment(); written != nil {
		peer.Name = written.Record.Descriptor.Writer
	} else if mutation.UsesExtents() || mutation.Abandon != nil && mutation.Abandon.Descriptors[0].IsExtent {
		peer.Name = "lab"
	} else if mutation.Move != nil {
		peer = identity.NewServerPeer(topology.ServerID{Group: h.getMap().FindPlacement(mutation.Move.To).Groups[0]}, 0)
	}
	mutation.RequestID = catalog.RequestID{UploadEpoch: h.getMap().UploadEpoch, Nonce: h.newNonce()}
	command, err := commands.NewRequestCommand(h.config, &peer, &mutation)
	require.NoError(h, err)
	return command
}

func (h *harness) requireCode(expected errcode.Code, mutation catalog.Mutation) *commands.Result {
	h.Helper()
	result := h.applyCommand(h.newCommand(mutation))
	require.Equal(h, expected, result.Code, result.Message)
	return result
}

// advanceClock ticks until no task is due.
func (h *harness) advanceClock(elapsed time.Duration) {
	for h.applyCommand(&commands.Command{Tick: &elapsed}).HasBacklog {
		elapsed = 0
	}
}

func (h *harness) closeOpenEpochs() {
	for epoch := h.getMap().UploadEpoch; h.getMap().FirstOpenEpoch <= epoch; {
		h.advanceClock(testUploadWindow)
	}
}

func (h *harness) listWritablePlacements() []topology.Placement {
	return slices.DeleteFunc(slices.Clone(h.getMap().Placements), func(placement topology.Placement) bool { return placement.Successor != 0 })
}

func (h *harness) listDisks(placement *topology.Placement) (disks []topology.DiskID) {
	for _, server := range placement.ListServers(h.config) {
		disks = append(disks, h.getMap().GetServer(server).Disk)
	}
	return disks
}

func (h *harness) newSegmentAt(placement *topology.Placement, lab string, dataLength int64) catalog.WrittenSegment {
	descriptor := segment.Descriptor{Writer: lab, Bucket: testBucket, Dimension: h.config.Dimension, UploadEpoch: h.getMap().UploadEpoch, Nonce: h.newNonce()}
	return catalog.WrittenSegment{
		Record:           catalog.SegmentRecord{Descriptor: descriptor, Placement: placement.ID, DataLength: dataLength, TrailerLength: 128},
		Acknowledgements: h.listDisks(placement),
	}
}

func (h *harness) newSegment(dataLength int64) catalog.WrittenSegment {
	return h.newSegmentAt(&h.listWritablePlacements()[0], "lab", dataLength)
}

func makeCommit(key string, head catalog.WrittenSegment) catalog.Mutation {
	return catalog.Mutation{Commit: &catalog.CommitRequest{Key: key, Head: head}}
}

func makeDelete(keys ...string) catalog.Mutation {
	request := &catalog.DeleteRequest{Bucket: testBucket}
	for _, key := range keys {
		request.Targets = append(request.Targets, catalog.DeleteTarget{Key: key})
	}
	return catalog.Mutation{Delete: request}
}

func (h *harness) commitKey(key string, dataLength int64) catalog.SegmentRecord {
	head := h.newSegment(dataLength)
	h.requireCode(errcode.OK, makeCommit(key, head))
	return head.Record
}

func (h *harness) createUpload(key string) catalog.UploadReference {
	metadata := h.newSegment(0)
	metadata.Record.Upload = h.newNonce()
	h.requireCode(errcode.OK, catalog.Mutation{CreateUpload: &catalog.CreateUploadRequest{Key: key, Metadata: metadata}})
	return *queries.MakeUploadReference(key, &metadata.Record)
}

func makeRegisterPart(upload catalog.UploadReference, number int, part *catalog.WrittenSegment) catalog.Mutation {
	part.Record.Upload, part.Record.PartNumber = upload.ID, number
	return catalog.Mutation{RegisterPart: &catalog.RegisterPartRequest{Key: upload.Key, Part: *part}}
}

func makePartReference(part catalog.SegmentRecord) catalog.PartReference {
	return catalog.PartReference{Number: part.PartNumber, Tag: catalog.GetTag(part.Descriptor.ComputeID())}
}

func (h *harness) classifyShare(group topology.GroupID, record catalog.SegmentRecord) catalog.Statement {
	share := catalog.ShareReference{ID: record.Descriptor.ComputeID(), UploadEpoch: record.Descriptor.UploadEpoch}
	return h.ClassifyShares(&catalog.ClassifyRequest{Group: group, Shares: []catalog.ShareReference{share}, AcceptsAbsent: true})[0]
}

// replacePlacement moves zone 0 of a placement to the zone's other group, and returns the successor.
func (h *harness) replacePlacement(id topology.PlacementID) *topology.Placement {
	groups := slices.Clone(h.getMap().FindPlacement(id).Groups)
	groups[0] = (groups[0] + 5) % 10
	require.NoError(h, h.applyCommand(&commands.Command{ChangePlacement: &commands.PlacementChange{Replaces: id, Groups: groups}}).GetError())
	return h.getMap().FindPlacement(h.getMap().LastPlacementID)
}

func (h *harness) makeMove(from topology.PlacementID, to *topology.Placement, ids ...segment.ID) catalog.Mutation {
	return catalog.Mutation{Move: &catalog.MoveRequest{From: from, To: to.ID, Acknowledgements: h.listDisks(to), Segments: ids}}
}
