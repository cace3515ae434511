package shareapi

import "github.com/tinmoor/coset/internal/transport"

// MaxPaddingLength is the longest response body of MeasureLink.
const MaxPaddingLength = 256 << 10

// MeasureLink discards the request body and returns zeros, so that any client can measure its link. It needs no grant.
var MeasureLink = transport.Endpoint[MeasureLinkRequest, struct{}]{Method: 0x110, Priority: transport.Bulk}

// MeasureLinkRequest asks for a response body of ResponseLength bytes.
type MeasureLinkRequest struct{ ResponseLength int }

// CheckWritable succeeds if the server would now store a client's share. It needs no grant.
var CheckWritable = transport.Endpoint[struct{}, struct{}]{Method: 0x111, Priority: transport.Interactive}
