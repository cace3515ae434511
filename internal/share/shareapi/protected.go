package shareapi

import "github.com/tinmoor/coset/internal/transport"

// ListProtectedBuckets returns the buckets of the server's unregistered shares that a restore protects. It fails until the
// server has classified all its shares since that restore. Only servers may call it.
var ListProtectedBuckets = transport.Endpoint[ListProtectedBucketsRequest, []string]{Method: 0x121, Priority: transport.Bulk}

// ListProtectedBucketsRequest is refused if the server has a configuration above ConfigSerial, whose groups the caller may not know.
type ListProtectedBucketsRequest struct {
	RestoreEpoch, ConfigSerial uint64
	// BackupSequence is that of the restored state. The reply includes the buckets of the MarkDelete calls from it on.
	BackupSequence uint64
}

// MarkDelete is store.Store.MarkDelete. Only servers may call it.
var MarkDelete = transport.Endpoint[MarkDeleteRequest, struct{}]{Method: 0x122, Priority: transport.Interactive}

// MarkDeleteRequest names no key.
type MarkDeleteRequest struct {
	Bucket         string `cbor:"1,keyasint"`
	BackupSequence uint64 `cbor:"2,keyasint"`
}
