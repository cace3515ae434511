package shareapi

import (
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// MaxExtentShareLength is the length limit of an extent's share.
	MaxExtentShareLength = 16 << 30
	// MaxUnsyncedLength is the largest distance that a writer leaves between the durable length and the end of an appended range.
	MaxUnsyncedLength = 16 << 20
)

// Append adds the request body to the share of an extent, and creates that if it is new. It needs what Write needs.
// Appends may be pipelined, arrive in any order, and repeat with the same bytes. A sync waits for all earlier ranges, for 30 s at most.
//
// errcode.ErrStale means that the share is closed or dead, or that a new one has a closed upload epoch. After that error, or one of
// the disk, the server takes no further rows of the extent from a client.
var Append = transport.Endpoint[AppendRequest, AppendResponse]{Method: 0x106, Priority: transport.Bulk}

// AppendMode selects what follows the write of an appended range.
type AppendMode uint8

// The append modes. A sync costs a hard disk two seeks, so a writer should request one for all pieces that it has in flight.
const (
	// AppendAndSync is answered once the share is durable up to the end of the range, which includes all earlier ranges.
	AppendAndSync AppendMode = iota
	// AppendWithoutSync is answered once the server has taken the range. An empty one only renews an unregistered share.
	AppendWithoutSync
	// AppendAndClose is AppendAndSync for the last range. A share that gets none is closed after 10 minutes without an append.
	AppendAndClose
)

// AppendRequest locates a range of whole blocks, which may be empty. The range at offset 0 begins with the key block.
type AppendRequest struct {
	_          struct{} `cbor:",toarray"`
	Descriptor segment.Descriptor
	Offset     int64
	Mode       AppendMode
	// Token is that of WriteRequest.
	Token []byte
}

// AppendResponse states that the first Length bytes of the share are durable on Disk. Length never falls.
type AppendResponse struct {
	_      struct{} `cbor:",toarray"`
	Disk   topology.DiskID
	Length int64
}
