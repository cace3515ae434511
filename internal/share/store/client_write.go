package store

import (
	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// WaitMode is how long the caller of WriteFromClients may be blocked.
type WaitMode uint8

// The wait modes.
const (
	// WaitNever executes the writes that stay in memory.
	WaitNever WaitMode = iota
	// WaitForOneCommit executes the writes of whole small shares, which share a commit.
	WaitForOneCommit
	// WaitAsNeeded executes every write.
	WaitAsNeeded
)

// ClientWrite holds the arguments and the results of one Write from a client.
type ClientWrite struct {
	Descriptor          *segment.Descriptor
	Offset, ShareLength int64
	Data                []byte
	// TakeData transfers the buffer that holds Data to the store.
	TakeData func() *buffer.Buffer

	// IsExecuted is false if the write needs WaitAsNeeded.
	IsExecuted, IsStored bool
	Err                  error
}

// WriteFromClients executes those of writes that mode allows.
func (s *Store) WriteFromClients(writes []ClientWrite, mode WaitMode) {
	var wholeShares []WholeShare
	var wholeWrites []*ClientWrite
	for index := range writes {
		switch write := &writes[index]; {
		case mode == WaitAsNeeded:
			write.IsExecuted = true
			write.IsStored, write.Err = s.Write(*write.Descriptor, FromClient, write.Offset, write.Data, write.ShareLength)
		case mode == WaitNever && write.ShareLength < 0:
			write.IsExecuted = s.TryDefer(*write.Descriptor, write.Offset, write.Data, write.TakeData)
		case mode == WaitForOneCommit && write.Offset == 0 && write.ShareLength == int64(len(write.Data)):
			wholeShares, wholeWrites = append(wholeShares, WholeShare{Descriptor: write.Descriptor, Data: write.Data}), append(wholeWrites, write)
		}
	}
	s.WriteWholeShares(wholeShares)
	for index, share := range wholeShares {
		write := wholeWrites[index]
		write.IsExecuted, write.IsStored, write.Err = share.IsStored || share.Err != nil, share.IsStored, share.Err
	}
}
