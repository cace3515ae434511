package catalog

import (
	"github.com/tinmoor/coset/internal/topology"
)

// BackupRequest starts a session, or commits its Marker.
type BackupRequest struct {
	// Marker is random. The snapshot is taken at the first command that contains it, or at once if it is nil.
	Marker *Tag `cbor:",omitempty"`
}

// BackupSession is a backup that one voter has agreed to stream.
type BackupSession struct {
	Voter topology.ServerID
	ID    uint64
	// StartedAt is the voter's wall clock. The backup has every commit that was acknowledged before.
	StartedAt Timestamp
	// Totals counts the catalog's contents at StartedAt.
	Totals Totals
}

// BackupChunk is the next part of a backup's stream.
type BackupChunk struct {
	Data   []byte
	IsLast bool
}
