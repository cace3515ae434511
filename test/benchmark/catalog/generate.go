package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/test/benchmark/synthetic"
)

func getDiskID(server topology.ServerID) topology.DiskID {
	return 1<<60 + topology.DiskID(server.Group)<<8 + topology.DiskID(server.Slot)
}

// newHead returns a segment whose nonce is the entry and the salt, so that a lookup can be verified.
func newHead(config *topology.Config, clusterMap *topology.Map, entry int, salt uint64) catalog.SegmentRecord {
	descriptor := segment.Descriptor{Writer: "admin", Bucket: devcluster.Bucket, Dimension: config.Dimension, UploadEpoch: clusterMap.UploadEpoch}
	binary.LittleEndian.PutUint64(descriptor.Nonce[:], uint64(entry)*synthetic.Multiplier)
	binary.LittleEndian.PutUint64(descriptor.Nonce[8:], salt)
	return catalog.SegmentRecord{Descriptor: descriptor, Placement: clusterMap.Placements[0].ID, DataLength: synthetic.ObjectSize, TrailerLength: 128}
}

func (c *cluster) getSeedPath() string { return filepath.Join(c.directory, "seed") }

// generate provisions the cluster and writes its entries, unless an earlier run has.
func (c *cluster) generate(ctx context.Context, basePort int) (err error) {
	if _, err := os.Stat(c.getSeedPath()); err == nil {
		c.files, err = devcluster.Open(c.directory, "")
		return err
	}
	if c.files, err = devcluster.Provision(devcluster.Options{Directory: c.directory, GroupCount: 5, BasePort: basePort, Timing: topology.Timing{GracePeriod: 5 * time.Second}}); err != nil {
		return err
	}
	admin, err := c.files.OpenSession()
	if err != nil {
		return err
	}
	defer admin.Close()
	database, err := openDatabase(c.getSeedPath() + ".partial")
	if err != nil {
		return err
	}
	settings := catalogSettings{
		config: admin.Credentials.GetConfig(), signedConfig: admin.Credentials.GetSignedConfig(),
		entryCount: c.entryCount, creationTime: catalog.Timestamp(time.Now().UnixNano()),
	}
	if err := cmp.Or(writeEntries(ctx, database, c.getSeedPath(), settings), database.Flush(), database.Close()); err != nil {
		return err
	}
	return os.Rename(c.getSeedPath()+".partial", c.getSeedPath())
}

// catalogSettings determine every byte of a generated catalog, with the flag -parts.
type catalogSettings struct {
	config       *topology.Config
	signedConfig []byte
	entryCount   int
	creationTime catalog.Timestamp
	// hasShareStores is set for complete servers. They register their own disks, and the entries get unmappedPlacement.
	hasShareStores bool
}

// initializeCatalog applies the commands that create an empty bucket and register the disks.
func initializeCatalog(batch *pebble.Batch, settings catalogSettings) (*state.Machine, error) {
	update := &commands.ServerUpdate{Groups: map[topology.GroupID][]topology.ServerStatus{}}
	if !settings.hasShareStores {
		for _, server := range settings.config.ListServers() {
			update.Groups[server.Group] = append(update.Groups[server.Group], topology.ServerStatus{Disk: getDiskID(server)})
		}
	}
	creation := catalog.Mutation{RequestID: catalog.RequestID{UploadEpoch: 1}, CreateBucket: &catalog.CreateBucketRequest{Name: devcluster.Bucket}}
	machine := new(state.Machine)
	for _, command := range []commands.Command{
		{InitializeFormat6: &commands.Initialization{ClusterID: 1, SignedConfig: settings.signedConfig, FormatVersion: schema.FormatVersion}},
		{UpdateServers: update},
		{Time: settings.creationTime, Request: &commands.Request{Caller: "admin", Mutation: creation}},
	} {
		if _, err := machine.Apply(batch, 0, codec.Marshal(command)); err != nil {
			return nil, err
		}
	}
	machine.Publish()
	return machine, nil
}

// writeEntries fills an empty database. The paths of its temporary files start with pathPrefix.
func writeEntries(ctx context.Context, database *pebble.DB, pathPrefix string, settings catalogSettings) error {
	batch := database.NewIndexedBatch()
	defer batch.Close()
	machine, err := initializeCatalog(batch, settings)
	if err != nil {
		return err
	}
	counters, err := readRecord[schema.Counters](batch, []byte("N"))
	if err != nil {
		return err
	}
	makeObject := func(entry int) *syntheticObject {
		head := newHead(settings.config, machine.GetSummary().Map, entry, ^uint64(entry)*synthetic.Multiplier)
		if settings.hasShareStores {
			head.Placement = unmappedPlacement
		}
		return &syntheticObject{number: uint64(entry + 1), key: synthetic.GetKey(entry), head: head, shareLength: synthetic.ObjectSize / 42, partCount: *partCount}
	}
	for table := range syntheticTableCount {
		count := makeObject(0).countRecords(table)
		if count == 0 {
			continue
		}
		source := func(index int) ([]byte, any) { return makeObject(index/count).makeRecord(counters, table, index%count) }
		if err := ingestRecords(ctx, database, pathPrefix, settings.entryCount*count, source); err != nil {
			return err
		}
		fmt.Printf("%d entries: generated table %d of %d\n", settings.entryCount, table+1, syntheticTableCount)
	}
	return cmp.Or(countObjects(batch, makeObject(settings.entryCount-1)), batch.Commit(pebble.Sync))
}
