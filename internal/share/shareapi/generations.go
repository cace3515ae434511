package shareapi

import (
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/transport"
)

// ListGenerations tells another server which generations of up to MaxProbeCount segments are stored, in the order of the request.
var ListGenerations = transport.Endpoint[[]segment.ID, []Generations]{Method: transport.RepairMethods + 0x8f, Priority: transport.Background}

// Generations is what a server holds of one segment. It is zero without a share.
type Generations struct {
	// IsOpen is that of ShareDetails.
	IsOpen bool `cbor:"1,keyasint,omitzero"`
	// DecisionNumber is that of the server's latest decision.
	DecisionNumber uint64 `cbor:"2,keyasint,omitzero"`
	// Held has an element for each key block.
	Held []HeldGeneration `cbor:"3,keyasint,omitempty"`
}

// HeldGeneration has the lengths of ShareDetails for one generation. Both are 0 without its rows.
type HeldGeneration struct {
	_                      struct{} `cbor:",toarray"`
	Generation             segment.Generation
	Length, VerifiedLength int64
}
