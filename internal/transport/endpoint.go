package transport

import (
	"context"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// Endpoint is a method whose request header and response header are the CBOR encodings of In and Out.
type Endpoint[In, Out any] struct {
	Method   Method
	Priority Priority
	// IsLongPoll is that of Message.
	IsLongPoll bool
}

// NewMessage encodes request, for use with Client.Go or with a body.
func (e Endpoint[In, Out]) NewMessage(request *In, body []byte) Message {
	return Message{Method: e.Method, Priority: e.Priority, Header: codec.Marshal(request), Body: body, IsLongPoll: e.IsLongPoll}
}

// DecodeRequest decodes a request header. Malformed input gives errcode.ErrInvalid.
func (e Endpoint[In, Out]) DecodeRequest(header []byte) (*In, error) {
	request := new(In)
	if err := codec.Unmarshal(header, request); err != nil {
		return nil, errcode.New(errcode.Invalid, "request for method %#x is malformed: %v", e.Method, err)
	}
	return request, nil
}

// DecodeResponse decodes a response header. Malformed input gives errcode.ErrCorrupt.
func (e Endpoint[In, Out]) DecodeResponse(header []byte) (*Out, error) {
	response := new(Out)
	if err := codec.Unmarshal(header, response); err != nil {
		return nil, errcode.New(errcode.Corrupt, "response of method %#x is malformed: %v", e.Method, err)
	}
	return response, nil
}

// Call sends request to server and waits for the response.
func (e Endpoint[In, Out]) Call(ctx context.Context, client *Client, server topology.ServerID, request *In) (*Out, error) {
	return e.CallWithBody(ctx, client, server, request, nil)
}

// CallWithBody is Call for a request that has a body.
func (e Endpoint[In, Out]) CallWithBody(ctx context.Context, client *Client, server topology.ServerID, request *In, body []byte) (*Out, error) {
	response, err := client.Call(ctx, server, e.NewMessage(request, body))
	if err != nil {
		return nil, err
	}
	response.Body.Release()
	return e.DecodeResponse(response.Header)
}

// Send queues request as a one-way message; see Client.Send.
func (e Endpoint[In, Out]) Send(client *Client, server topology.ServerID, request *In) error {
	return client.Send(server, e.NewMessage(request, nil))
}

// Handle registers handler, which must authorize the peer itself; see Server.Handle.
func (e Endpoint[In, Out]) Handle(server *Server, handler func(context.Context, *identity.Peer, *In) (*Out, error)) {
	server.Handle(e.Method, e.NewHandler(handler))
}

// NewHandler adapts handler for Server.Register.
func (e Endpoint[In, Out]) NewHandler(handler func(context.Context, *identity.Peer, *In) (*Out, error)) Handler {
	return func(ctx context.Context, request *Request) (Response, error) {
		input, err := e.DecodeRequest(request.Header)
		if err != nil {
			return Response{}, err
		}
		output, err := handler(ctx, request.Peer, input)
		if err != nil {
			return Response{}, err
		}
		return Response{Header: codec.Marshal(output)}, nil
	}
}
