package shareapi

import (
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/transport"
)

// CheckErasure succeeds only if the server's disk has no byte of a share of the segments. It erases nothing.
var CheckErasure = transport.Endpoint[CheckErasureRequest, struct{}]{Method: 0x120, Priority: transport.Bulk}

// CheckErasureRequest names up to MaxProbeCount segments of Bucket, for which the caller needs the write grant.
type CheckErasureRequest struct {
	Bucket   string
	Segments []segment.ID
}
