package shareapi

import (
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/transport"
)

// ListGenerations tells another server which generations of up to MaxProbeCount segments are stored, in the order of the request.
var ListGenerations = transport.Endpoint[[]segment.ID, []Generations]{Method: transport.RepairMethods + 0x8f, Priority: transport.Background}

// Generations is what a server holds of one segment. It is zero without a share.
type Generations struct {
	// Length is that of the share, and IsOpen that of ShareDetails.
	Length int64 `cbor:"1,keyasint,omitzero"`
	IsOpen bool  `cbor:"2,keyasint,omitzero"`
	// DecisionNumber is that of the server's latest decision.
	DecisionNumber uint64               `cbor:"3,keyasint,omitzero"`
	Verified       []segment.Generation `cbor:"4,keyasint,omitempty"`
	Unverified     []segment.Generation `cbor:"5,keyasint,omitempty"`
}
