package backupfile

import (
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/topology"
)

// WriteState writes the state in reader as a backup at position.
func WriteState(destination io.Writer, reader pebble.Reader, position quorum.LogPosition) error {
	return writeState(destination, reader, Header{Position: position})
}

// WriteAnchoredState writes the state in reader as the restore file of the catalog that anchor names. The voters accept it
// under a configuration with that anchor.
func WriteAnchoredState(destination io.Writer, reader pebble.Reader, term uint64, anchor *topology.Lineage) error {
	return writeState(destination, reader, Header{
		Position: quorum.LogPosition{Term: term, Index: anchor.Index}, ClusterID: anchor.CatalogID, Voters: anchor.Voters,
	})
}

func writeState(destination io.Writer, reader pebble.Reader, header Header) error {
	header.FormatVersion = storage.FormatVersion
	return Write(destination, header, func(writeChunk func([]byte) error) error { return storage.ScanChunks(reader, writeChunk) })
}

// ReadState passes the chunks of a backup to visit, verifies its checksum, and returns its position.
func ReadState(backup io.Reader, visit func(chunk []byte) error) (quorum.LogPosition, error) {
	reader, header, err := Open(backup)
	if err != nil {
		return quorum.LogPosition{}, err
	}
	return header.Position, reader.ReadChunks(visit)
}
