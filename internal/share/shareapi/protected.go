package shareapi

import "github.com/tinmoor/coset/internal/transport"

// ListProtectedBuckets returns the buckets of the server's unregistered shares that a restore protects. It fails until the
// server has classified all its shares since that restore. Only servers may call it.
var ListProtectedBuckets = transport.Endpoint[ListProtectedBucketsRequest, []string]{Method: 0x121, Priority: transport.Bulk}

// ListProtectedBucketsRequest is refused if the server has a configuration above ConfigSerial, whose groups the caller may not know.
type ListProtectedBucketsRequest struct {
	RestoreEpoch, ConfigSerial uint64
}
