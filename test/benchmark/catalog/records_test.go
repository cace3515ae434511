package main

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/test/benchmark/synthetic"
)

// dumpRecords omits the results of requests, which do not last.
func dumpRecords(t *testing.T, batch *pebble.Batch) map[string]string {
	records := map[string]string{}
	iterator, err := batch.NewIter(nil)
	require.NoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if iterator.Key()[0] != 'r' {
			records[string(iterator.Key())] = string(iterator.Value())
		}
	}
	require.NoError(t, iterator.Close())
	return records
}

func TestSyntheticObjectsEqualCommittedOnes(t *testing.T) {
	const now = 1234
	config := identitytest.NewConfig(5)
	signedConfig := identitytest.NewCluster(t, config).GetSignedConfig()
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	committed, generated := database.NewIndexedBatch(), database.NewIndexedBatch()
	machine, err := initializeCatalog(committed, catalogSettings{config: config, signedConfig: signedConfig, creationTime: now})
	require.NoError(t, err)
	require.NoError(t, generated.Apply(committed, nil))
	counters, err := readRecord[schema.Counters](generated, []byte("N"))
	require.NoError(t, err)

	clusterMap, peer := machine.GetSummary().Map, identity.NewClientPeer("admin", identity.Grants{identity.AllBuckets: identity.Admin})
	var object *syntheticObject
	for entry := range 3 {
		commit := &catalog.CommitRequest{Key: synthetic.GetKey(entry), Head: catalog.WrittenSegment{Record: newHead(config, clusterMap, entry, 0)}}
		for _, server := range clusterMap.Placements[0].ListServers(config) {
			commit.Head.Acknowledgements = append(commit.Head.Acknowledgements, getDiskID(server))
		}
		command, err := commands.NewRequestCommand(config, &peer, &catalog.Mutation{Commit: commit})
		require.NoError(t, err)
		command.Time = now
		_, err = machine.Apply(committed, 0, codec.Marshal(command))
		require.NoError(t, err)
		object = &syntheticObject{number: uint64(entry + 1), key: commit.Key, head: commit.Head.Record, shareLength: command.Request.ShareLength}
		for table := range syntheticTableCount {
			for position := range object.countRecords(table) {
				key, record := object.makeRecord(counters, table, position)
				require.NoError(t, generated.Set(key, codec.Marshal(record), nil))
			}
		}
	}
	require.NoError(t, countObjects(generated, object))
	// The change log does not last. The later task, which has no effect, gives both the same cursor of the queue.
	for _, batch := range []*pebble.Batch{committed, generated} {
		require.NoError(t, machine.Load(batch))
		lastTask := &schema.Task{Trim: &schema.ChangeTrimTask{Bucket: "absent"}}
		require.NoError(t, batch.Set(schema.MakeKey(schema.TableQueue, uint64(3*changelog.MinLifetime)), codec.Marshal(lastTask), nil))
		for range 3 {
			_, err = machine.Apply(batch, 0, codec.Marshal(&commands.Command{Tick: new(changelog.MinLifetime)}))
			require.NoError(t, err)
		}
	}
	require.Equal(t, dumpRecords(t, committed), dumpRecords(t, generated))
}
