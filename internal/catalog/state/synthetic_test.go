package state

import (
	"fmt"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/codec"
)

func TestSyntheticObjectsEqualCommittedOnes(t *testing.T) {
	h, synthetic := newHarness(t), newReplica(t)
	h.log = append(h.log, codec.Marshal(&Command{UpdateServers: &ServerUpdate{}})) // It sets the wall time to 0.
	synthetic.applyBatch(h.log...)
	batch := synthetic.database.NewIndexedBatch()
	var object *SyntheticObject
	for number := range uint64(3) {
		key, head := fmt.Sprint("key", number), h.newSegment(100)
		command := h.newCommand(makeCommit(key, head))
		h.applyBatch(codec.Marshal(command))
		object = &SyntheticObject{Number: number + 1, Key: key, Head: head.Record, ShareLength: command.Request.ShareLength}
		for table := range SyntheticTableCount {
			key, record := synthetic.machine.MakeRecord(object, table)
			require.NoError(t, batch.Set(key, codec.Marshal(record), nil))
		}
	}
	require.NoError(t, synthetic.machine.CountSyntheticObjects(batch, object))
	require.NoError(t, batch.Commit(pebble.NoSync))
	expected, actual := h.dumpRecords(), synthetic.dumpRecords()
	for _, records := range []map[string]string{expected, actual} {
		maps.DeleteFunc(records, func(key, _ string) bool { return key[0] == tableResult })
	}
	require.Equal(t, expected, actual)
}
