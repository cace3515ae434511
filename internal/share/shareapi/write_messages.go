package shareapi

import (
	"slices"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/transport"
)

// WriteMessages encodes the WriteRequests or AppendRequests of one range for all servers. They differ only in the token, with which the
// encoding ends.
type WriteMessages struct {
	message transport.Message
	request any
	// token points into request.
	token *[]byte
	// prefix is the encoding of request without the bytes of its token.
	prefix []byte
}

// NewWriteMessages takes the fields of a WriteRequest that all servers get.
func NewWriteMessages(descriptor segment.Descriptor, offset, shareLength int64) *WriteMessages {
	request := &WriteRequest{Descriptor: descriptor, Offset: offset, ShareLength: shareLength}
	return &WriteMessages{message: transport.Message{Method: Write.Method, Priority: Write.Priority}, request: request, token: &request.Token}
}

// NewAppendMessages takes the fields of an AppendRequest that all servers get.
func NewAppendMessages(descriptor segment.Descriptor, offset int64, mode AppendMode) *WriteMessages {
	request := &AppendRequest{Descriptor: descriptor, Offset: offset, Mode: mode}
	return &WriteMessages{message: transport.Message{Method: Append.Method, Priority: Append.Priority}, request: request, token: &request.Token}
}

// NewMessage returns what the endpoint's NewMessage does for the request with token, which is not empty.
func (w *WriteMessages) NewMessage(token, body []byte) transport.Message {
	if len(token) != len(*w.token) {
		*w.token = token
		encoded := codec.Marshal(w.request)
		w.prefix = encoded[:len(encoded)-len(token)]
	}
	message := w.message
	message.Header, message.Body = slices.Concat(w.prefix, token), body
	return message
}
