package state

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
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

// GetGroupTimers returns the Command.GroupTimers of the last tick that had any, or nil after a restore and before format 5.
func (v *View) GetGroupTimers() (timers map[topology.GroupID]GroupTimers) {
	v.loadRecord(groupTimersKey, &timers)
	return timers
}

func (t *transaction) storeGroupTimers(timers map[topology.GroupID]GroupTimers) {
	if timers != nil && t.hasFormat5() {
		t.storeRecord(groupTimersKey, timers)
	}
}
