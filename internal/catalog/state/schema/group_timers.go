package schema

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// GroupTimers holds how long each condition of a group has lasted, so that the next leader continues to count.
type GroupTimers struct {
	IsIntact bool `cbor:"1,keyasint,omitempty"`
	// IntactnessDuration is the time since IsIntact last changed, without the time for which no move was possible.
	IntactnessDuration    time.Duration   `cbor:"2,keyasint,omitempty"`
	NotAcceptingDuration  time.Duration   `cbor:"3,keyasint,omitempty"`
	NearlyFullDuration    time.Duration   `cbor:"4,keyasint,omitempty"`
	OvercommittedDuration time.Duration   `cbor:"5,keyasint,omitempty"`
	Rebuild               catalog.Rebuild `cbor:"6,keyasint,omitempty"`
}
