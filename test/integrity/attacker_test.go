package integrity

import (
	"crypto/aes"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	trailerLength = 128
	// firstDataShare carries the first bytes of each chunk.
	firstDataShare = 12
)

// storedFile is a committed file whose shares the test can replace.
type storedFile struct {
	*testing.T
	cluster *clustertest.Cluster
	key     string
	data    []byte
	record  catalog.SegmentRecord
	code    *mrlrc.Code
	servers []topology.ServerID
	shares  [][]byte
	// mode is how replaceShare stores a share.
	mode store.RepairMode
}

// storeFile puts shares directly into the stores, because no server accepts format 1 from a client.
func storeFile(t *testing.T, cluster *clustertest.Cluster, key string, data []byte, isSigned bool) *storedFile {
	config := cluster.GetConfig()
	clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
	require.NoError(t, err)
	f := &storedFile{T: t, cluster: cluster, key: key, data: data, servers: clusterMap.Placements[0].ListServers(config)}
	f.code, err = config.GetCode(config.Dimension)
	require.NoError(t, err)
	descriptor := segment.Descriptor{
		Writer: cluster.Session.Credentials.GetSelf().Name, Bucket: clustertest.Bucket,
		Dimension: config.Dimension, UploadEpoch: clusterMap.UploadEpoch,
	}
	encoder, err := segment.NewEncoder(f.code, descriptor, f.servers, segment.Binding{Key: key}, entropy.New(nil))
	require.NoError(t, err)
	if !isSigned {
		encoder, err = segment.NewUnsignedEncoder(f.code, encoder.GetDescriptor(), segment.Binding{Key: key}, entropy.New(nil))
		require.NoError(t, err)
	}
	f.record = catalog.SegmentRecord{
		Descriptor: encoder.GetDescriptor(), Placement: clusterMap.Placements[0].ID, DataLength: int64(len(data)), TrailerLength: trailerLength,
	}
	f.encodeShares(encoder)
	written := catalog.WrittenSegment{Record: f.record}
	for index, server := range f.servers {
		f.replaceShare(index, f.shares[index])
		written.Acknowledgements = append(written.Acknowledgements, cluster.GetServer(server).Store.GetDiskID())
	}
	_, err = cluster.Session.Catalog.Commit(t.Context(), catalog.CommitRequest{Key: key, Head: written})
	require.NoError(t, err)
	return f
}

func (f *storedFile) encodeShares(encoder *segment.Encoder) {
	trailer := make([]byte, trailerLength)
	binary.LittleEndian.PutUint32(trailer[trailerLength-4:], uint32(copy(trailer, codec.Marshal(map[int]int{1: 1}))))
	payload := slices.Concat(f.data, trailer)
	var rows [][]byte
	for range f.servers {
		share := make([]byte, segment.KeyBlockSize+encoder.GetEncodedLength(0, len(payload)))
		f.shares, rows = append(f.shares, share), append(rows, share[segment.KeyBlockSize:])
	}
	require.NoError(f, encoder.EncodeKey(f.shares))
	require.NoError(f, encoder.EncodeRows(rows, payload, 0, true))
}

func (f *storedFile) replaceShare(index int, share []byte) {
	id, shareStore := f.record.Descriptor.ComputeID(), f.cluster.GetServer(f.servers[index]).Store
	require.NoError(f, segment.WriteFingerprints(f.code, id, index, 0, share))
	require.NoError(f, shareStore.Delete(id))
	_, err := shareStore.WriteRepaired(f.record.Descriptor, 0, share, int64(len(share)), f.mode)
	require.NoError(f, err)
}

// forgeRow gives the servers at liars their shares of a codeword in which the first 32 bytes of row differ and the GCM
// tag is valid. It uses only what a past reader knows.
func (f *storedFile) forgeRow(row int64, liars ...int) {
	keyBlocks, key := make([][]byte, len(f.shares)), make([]byte, 32)
	differences := make([][]byte, len(f.shares))
	for index, share := range f.shares {
		keyBlocks[index], differences[index] = share[:len(key)], make([]byte, 2*aes.BlockSize)
	}
	decoder, err := f.code.GetKeyCode().NewDecoder(f.code.GetInformationSet())
	require.NoError(f, err)
	decoder.Decode([][]byte{key}, keyBlocks)
	block, err := aes.NewCipher(key)
	require.NoError(f, err)
	// GHASH evaluates the blocks as a polynomial at H, the encryption of zero. Adding the field's 1 to one block and H
	// to the next leaves that value unchanged.
	difference := differences[firstDataShare]
	block.Encrypt(difference[aes.BlockSize:], difference[:aes.BlockSize])
	difference[0] = 0x80
	f.code.EncodeParities(differences)
	for _, index := range liars {
		share := slices.Clone(f.shares[index])
		gf64.Add(share[segment.GetRowOffset(row):][:len(difference)], differences[index])
		require.Zero(f, subtle.ConstantTimeCompare(share, f.shares[index]), "the forgery does not involve share %d", index)
		f.replaceShare(index, share)
	}
}
