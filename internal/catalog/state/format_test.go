package state

import (
	"crypto/sha256"
	"os"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

// recordedLog is the log of a test of this package under format 5.
type recordedLog struct {
	Name     string
	Commands [][]byte
	// Digest is what release 0.5.0 returns from replayLog.
	Digest []byte
}

// replayLog returns a digest of every result and of the final records.
func replayLog(t *testing.T, commands [][]byte) []byte {
	r, digest := newReplica(t), sha256.New()
	for _, command := range commands {
		digest.Write(codec.Marshal(&r.applyBatch(command).MutationResult))
	}
	return digest.Sum(codec.Marshal(sha256.Sum256(codec.Marshal(r.dumpRecords()))))
}

// Voters of both releases apply one log until the upgrade has ended.
func TestFormat5LogsGiveTheStateOfThePreviousRelease(t *testing.T) {
	compressed, err := os.ReadFile("testdata/format5-logs.zst")
	require.NoError(t, err)
	encoded, err := zstd.DecodeTo(nil, compressed)
	require.NoError(t, err)
	var logs []recordedLog
	require.NoError(t, codec.Unmarshal(encoded, &logs))
	require.NotEmpty(t, logs)
	for _, log := range logs {
		require.Equal(t, log.Digest, replayLog(t, log.Commands), log.Name)
	}
}

// A commit stores this answer, so release 0.5.0 must agree with it.
func TestSearchForARetiredVersionIsBoundedOnlyInFormat6(t *testing.T) {
	h := newHarness(t)
	upload := h.createUpload("key")
	for range catalog.MaxListLimit + 2 {
		h.requireCode(errcode.OK, makeRegisterPart(upload, 1, new(h.newSegment(1))))
	}
	for format, expected := range map[int]bool{5: false, 6: true} {
		cluster := h.GetCluster()
		cluster.Map.CatalogFormat = format
		h.setRecord(schema.ClusterKey, cluster)
		view := &queries.View{Reader: h.database}
		require.Equal(t, expected, view.HasRetiredVersion(&catalog.KeyReference{Bucket: testBucket, Key: "key"}), "format %d", format)
	}
}
