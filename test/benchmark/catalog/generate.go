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
)

const (
	labCount   = 9000
	objectSize = 50_000_000
	// multiplier scatters consecutive integers, and makes them incompressible.
	multiplier = 0x9e3779b97f4a7c15
)

// getKey returns the 55-byte key of an entry. Consecutive entries are far apart in key order.
func getKey(entry int) string {
	return fmt.Sprintf("lab-%04d/sample-%016x/aligned.sorted.markdup", entry%labCount, uint64(entry)*multiplier)
}

func getDiskID(server topology.ServerID) topology.DiskID {
	return 1<<60 + topology.DiskID(server.Group)<<8 + topology.DiskID(server.Slot)
}

// newHead returns a segment whose nonce is the entry and the salt, so that a lookup can be verified.
func newHead(config *topology.Config, clusterMap *topology.Map, entry int, salt uint64) catalog.SegmentRecord {
	descriptor := segment.Descriptor{Writer: "admin", Bucket: devcluster.Bucket, Dimension: config.Dimension, UploadEpoch: clusterMap.UploadEpoch}
	binary.LittleEndian.PutUint64(descriptor.Nonce[:], uint64(entry)*multiplier)
	binary.LittleEndian.PutUint64(descriptor.Nonce[8:], salt)
	return catalog.SegmentRecord{Descriptor: descriptor, Placement: clusterMap.Placements[0].ID, DataLength: objectSize, TrailerLength: 128}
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
	if err := cmp.Or(c.writeEntries(ctx, database, admin.Credentials.GetConfig(), admin.Credentials.GetSignedConfig()), database.Flush(), database.Close()); err != nil {
		return err
	}
	return os.Rename(c.getSeedPath()+".partial", c.getSeedPath())
}

// initializeCatalog applies the commands that create an empty bucket and register the disks.
func initializeCatalog(batch *pebble.Batch, config *topology.Config, signedConfig []byte, now catalog.Timestamp) (*state.Machine, error) {
	update := &commands.ServerUpdate{Groups: map[topology.GroupID][]topology.ServerStatus{}}
	for _, server := range config.ListServers() {
		update.Groups[server.Group] = append(update.Groups[server.Group], topology.ServerStatus{Disk: getDiskID(server)})
	}
	creation := catalog.Mutation{RequestID: catalog.RequestID{UploadEpoch: 1}, CreateBucket: &catalog.CreateBucketRequest{Name: devcluster.Bucket}}
	machine := new(state.Machine)
	for _, command := range []commands.Command{
		{InitializeFormat6: &commands.Initialization{ClusterID: 1, SignedConfig: signedConfig, FormatVersion: schema.FormatVersion}},
		{UpdateServers: update},
		{Time: now, Request: &commands.Request{Caller: "admin", Mutation: creation}},
	} {
		if _, err := machine.Apply(batch, 0, codec.Marshal(command)); err != nil {
			return nil, err
		}
	}
	machine.Publish()
	return machine, nil
}

func (c *cluster) writeEntries(ctx context.Context, database *pebble.DB, config *topology.Config, signedConfig []byte) error {
	batch := database.NewIndexedBatch()
	defer batch.Close()
	machine, err := initializeCatalog(batch, config, signedConfig, catalog.Timestamp(time.Now().UnixNano()))
	if err != nil {
		return err
	}
	counters, err := readRecord[schema.Counters](batch, []byte("N"))
	if err != nil {
		return err
	}
	makeObject := func(entry int) *syntheticObject {
		head := newHead(config, machine.GetSummary().Map, entry, ^uint64(entry)*multiplier)
		return &syntheticObject{number: uint64(entry + 1), key: getKey(entry), head: head, shareLength: objectSize / 42, partCount: *partCount}
	}
	for table := range syntheticTableCount {
		count := makeObject(0).countRecords(table)
		if count == 0 {
			continue
		}
		source := func(index int) ([]byte, any) { return makeObject(index/count).makeRecord(counters, table, index%count) }
		if err := ingestRecords(ctx, database, c.getSeedPath(), c.entryCount*count, source); err != nil {
			return err
		}
		fmt.Printf("%d entries: generated table %d of %d\n", c.entryCount, table+1, syntheticTableCount)
	}
	return cmp.Or(countObjects(batch, makeObject(c.entryCount-1)), batch.Commit(pebble.Sync))
}
