package objectlock

// MaxPageSize ends a LogPage. Its last entry may exceed it.
const MaxPageSize = 256 << 10

// LogEntry is one change of a lock, with all that a restored catalog needs to repeat it. Only the catalog interprets Record.
type LogEntry struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	Record   []byte
}

// LogRange is the sequences above After, up to and including Through.
type LogRange struct {
	After   uint64 `cbor:"1,keyasint"`
	Through uint64 `cbor:"2,keyasint"`
}

// LogPage holds the entries of a range, in ascending order. It may lack those that a later one has replaced, or whose version is gone.
type LogPage struct {
	LogRange
	Entries []LogEntry `cbor:"3,keyasint,omitempty"`
}
