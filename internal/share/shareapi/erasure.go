package shareapi

import (
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

// QuarantineDuration is the uptime for which a server keeps a share whose death it has only inferred, unless it needs the space.
const QuarantineDuration = 7 * 24 * time.Hour

// CheckErasure succeeds only if the server has applied every deletion that the catalog committed before it first received the same
// request, and its disk has no byte of a share of the segments, nor of an unregistered segment of the bucket that is not being written.
// The caller repeats it until then. It erases nothing by itself.
var CheckErasure = transport.Endpoint[CheckErasureRequest, CheckErasureResponse]{Method: 0x120, Priority: transport.Bulk}

const pendingErasureText = "that ends by itself, so repeat the purge, or give it a longer timeout"

// NewPendingErasureError returns a refusal of CheckErasure whose cause ends without an operator. The caller then waits longer.
func NewPendingErasureError(cause string) error {
	return errcode.New(errcode.Unavailable, "%s; %s", cause, pendingErasureText)
}

// IsPendingErasureError reports whether err is a result of NewPendingErasureError in any process.
func IsPendingErasureError(err error) bool {
	return errcode.GetCode(err) == errcode.Unavailable && strings.Contains(err.Error(), pendingErasureText)
}

// CheckErasureRequest names up to MaxProbeCount segments of Bucket, for which the caller needs the write grant.
type CheckErasureRequest struct {
	Bucket   string
	Segments []segment.ID
	// Nonce distinguishes the request from earlier ones with the same segments.
	Nonce [16]byte
}

// CheckErasureResponse counts the server's quarantined shares of segments that the catalog does not know. Only earlier releases set it.
type CheckErasureResponse struct {
	QuarantinedCount int `cbor:",omitempty"`
}
