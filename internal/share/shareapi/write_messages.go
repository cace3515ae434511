package shareapi

import (
	"slices"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/transport"
)

// WriteMessages encodes the WriteRequests of one range for all servers. They differ only in the token, with which the encoding ends.
type WriteMessages struct {
	request WriteRequest
	// prefix is the encoding of request without the bytes of its token.
	prefix []byte
}

// NewWriteMessages takes the fields of a WriteRequest that all servers get.
func NewWriteMessages(descriptor segment.Descriptor, offset, shareLength int64) *WriteMessages {
	return &WriteMessages{request: WriteRequest{Descriptor: descriptor, Offset: offset, ShareLength: shareLength}}
}

// NewMessage returns what Write.NewMessage does for the request with token, which is not empty.
func (w *WriteMessages) NewMessage(token, body []byte) transport.Message {
	if len(token) != len(w.request.Token) {
		w.request.Token = token
		encoded := codec.Marshal(&w.request)
		w.prefix = encoded[:len(encoded)-len(token)]
	}
	return transport.Message{Method: Write.Method, Priority: Write.Priority, Header: slices.Concat(w.prefix, token), Body: body}
}
