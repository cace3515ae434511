package catalog

import "time"

// Position orders the commands of a catalog of format 5. It increases with every command and is a time in nanoseconds. Except at a restore
// or lossy recovery, it never advances faster than real time, whatever the wall clocks show. 0 precedes every recorded change.
type Position int64

// Add returns the position that is duration later.
func (p Position) Add(duration time.Duration) Position { return p + Position(duration) }

// PositionSample is the leader's answer at PositionEndpoint.
type PositionSample struct {
	// Applied is the position of the last applied command. Every later command has a higher one.
	Applied Position `cbor:"1,keyasint"`
	// Now is Applied plus a lower bound of the time since that command.
	Now Position `cbor:"2,keyasint"`
	// Ticket spares the client's next mutation a refusal.
	Ticket Ticket `cbor:"3,keyasint,omitzero"`
}

// KeyHistory relates a current version to the earlier versions of its key. It is zero for a version from before format 5.
type KeyHistory struct {
	// OtherVersionUntil is a position after which the key has had no other version. A rewrite or a write with KeepsContents is no other version.
	OtherVersionUntil Position `cbor:"31,keyasint,omitempty"`
	// HasPredecessor is set if the key has had another version, unless the tombstone of that version had expired.
	HasPredecessor bool `cbor:"32,keyasint,omitempty"`
	// WriterSession is that of the write's Condition, or 0 if another version may have been current since then.
	WriterSession uint64 `cbor:"33,keyasint,omitempty"`
}

// ChangeLimits makes a mutation fail with errcode.ErrLate if what it changes has changed since its request was sent. The zero value always holds.
type ChangeLimits struct {
	// UnchangedSince is the last position at which the key, bucket or setting may have changed.
	UnchangedSince Position `cbor:"1,keyasint,omitempty"`
	// UnpurgedSince is the last position at which a purge may have covered the key.
	UnpurgedSince Position `cbor:"2,keyasint,omitempty"`
}

// AcceptsChangeLimits reports whether the catalog evaluates Limits for this kind of mutation. The others replace nothing that is readable.
func (m *Mutation) AcceptsChangeLimits() bool {
	return m.Commit != nil || m.CompleteUpload != nil || m.Delete != nil || m.CreateBucket != nil || m.DeleteBucket != nil || m.ConfigureBucket != nil ||
		m.SetTags != nil || m.SetLock != nil
}
