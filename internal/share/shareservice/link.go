package shareservice

import (
	"context"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/transport"
)

func handleMeasureLink(_ context.Context, request *transport.Request) (transport.Response, error) {
	measure, err := shareapi.MeasureLink.DecodeRequest(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	if measure.ResponseLength < 0 || measure.ResponseLength > shareapi.MaxPaddingLength {
		return transport.Response{}, errcode.New(errcode.Invalid, "the response length is %d; expected 0 to %d",
			measure.ResponseLength, shareapi.MaxPaddingLength)
	}
	body, err := request.AllocateBody(measure.ResponseLength)
	// A pooled buffer holds the shares of earlier requests.
	clear(body.GetBytes())
	return transport.Response{Header: emptyHeader, Body: body}, err
}

func (s *Service) handleCheckWritable(context.Context, *identity.Peer, *struct{}) (*struct{}, error) {
	if !s.isReady() || s.options.IsFull() || s.options.IsTooSlow != nil && s.options.IsTooSlow() {
		return nil, errcode.New(errcode.Unavailable, "the server is starting, or its disk is full or too slow")
	}
	return &struct{}{}, s.options.Store.CheckHealth()
}
