package shareservice

import (
	"cmp"
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/transport"
)

// maxEpochLead is how far a share's upload epoch may be ahead of the server's map. A share of an epoch that never
// closes could never be collected.
const maxEpochLead = 64

// incompleteHeader acknowledges a range of a share that is not durable yet.
var incompleteHeader = codec.Marshal(shareapi.WriteResponse{})

// newWriteHandlers returns the transport's three entry points. They differ only in how long serveWrites may block.
func (s *Service) newWriteHandlers() transport.Handlers {
	serveWrite := func(ctx context.Context, request *transport.Request, mode store.WaitMode) (transport.Response, error) {
		var results [1]transport.Result
		s.serveWrites(ctx, []*transport.Request{request}, results[:], mode)
		return results[0].Response, results[0].Err
	}
	return transport.Handlers{
		Inline: func(ctx context.Context, request *transport.Request) (transport.Response, error) {
			// Only the ranges of a long share can stay in memory.
			if request.Priority != transport.Bulk {
				return transport.Response{}, transport.ErrWouldBlock
			}
			return serveWrite(ctx, request, store.WaitNever)
		},
		Batch: func(requests []*transport.Request, results []transport.Result) {
			s.serveWrites(context.Background(), requests, results, store.WaitForOneCommit)
		},
		Blocking: func(ctx context.Context, request *transport.Request) (transport.Response, error) {
			if err := s.waitUntilReady(ctx); err != nil {
				return transport.Response{}, err
			}
			if err := s.options.WaitForDiskRegistration(ctx); err != nil {
				return transport.Response{}, err
			}
			return serveWrite(ctx, request, store.WaitAsNeeded)
		},
	}
}

// serveWrites is the only path from a client's Write to the store. A request that mode cannot serve gets
// transport.ErrWouldBlock. So does a refusal, which may have to remove a file, unless mode is store.WaitAsNeeded.
func (s *Service) serveWrites(ctx context.Context, requests []*transport.Request, results []transport.Result, mode store.WaitMode) {
	start := time.Now()
	writes, positions := make([]store.RangeWrite, 0, len(requests)), make([]int, 0, len(requests))
	for position, request := range requests {
		results[position].Err = transport.ErrWouldBlock
		if mode != store.WaitAsNeeded && (!s.isReady() || !s.options.IsDiskRegistered()) {
			continue
		}
		if write, err := s.admitWrite(ctx, request, mode); err == nil {
			writes, positions = append(writes, write), append(positions, position)
		} else if mode == store.WaitAsNeeded {
			results[position].Err = err
			s.observeRequest(&s.Writes, start, err)
		}
	}
	s.options.Store.WriteRanges(writes, mode)
	for index, write := range writes {
		if !write.IsExecuted {
			continue
		}
		header := incompleteHeader
		if write.IsStored {
			header = s.storedHeader
		}
		results[positions[index]] = transport.Result{Response: transport.Response{Header: header}, Err: write.Err}
		s.observeRequest(&s.Writes, start, write.Err)
	}
}

// admitWrite decodes and authorizes request.
func (s *Service) admitWrite(ctx context.Context, request *transport.Request, mode store.WaitMode) (store.RangeWrite, error) {
	write, err := shareapi.Write.DecodeRequest(request.Header)
	if err != nil {
		return store.RangeWrite{}, err
	}
	if err := s.authorizeRange(ctx, request.Peer, &write.Descriptor, write.Token, mode == store.WaitAsNeeded); err != nil {
		return store.RangeWrite{}, err
	}
	if write.Descriptor.IsExtent {
		return store.RangeWrite{}, errcode.New(errcode.Invalid, "the share of an extent takes appends only")
	}
	if err := cmp.Or(s.checkSpace(), s.checkEpoch(&write.Descriptor)); err != nil {
		if mode == store.WaitAsNeeded {
			s.options.Store.Abort(write.Descriptor.ComputeID(), store.FromClient)
		}
		return store.RangeWrite{}, err
	}
	return store.RangeWrite{
		Descriptor: &write.Descriptor, Offset: write.Offset, ShareLength: write.ShareLength, Data: request.Body, TakeData: request.TakeBody,
	}, nil
}

// authorizeRange also checks the token, which is what keeps a holder of the writer's certificate from adding a share to an existing
// segment. Repair would then use that as a helper.
func (s *Service) authorizeRange(ctx context.Context, peer *identity.Peer, descriptor *segment.Descriptor, token []byte, mayBlock bool) error {
	if err := authorizeWriter(peer, descriptor); err != nil {
		return err
	}
	credentials := s.options.Credentials
	if err := segment.VerifyWriteToken(credentials.GetConfig(), *descriptor, credentials.GetSelf().Server, token); err != nil || !descriptor.HasScope() {
		return err
	} else if s.options.Grants == nil {
		return errcode.New(errcode.Permission, "server %s accepts no write under a prefix grant", credentials.GetSelf().Name)
	}
	return s.options.Grants.AuthorizeWrite(ctx, peer, *descriptor, mayBlock)
}

// authorizeWriter checks the descriptor from which the server derives the segment ID, so that no client can store a
// share under the ID of another writer or bucket. It does not check the grant of a scope.
func authorizeWriter(peer *identity.Peer, descriptor *segment.Descriptor) error {
	if err := catalog.ValidateBucketName(descriptor.Bucket); err != nil {
		return err
	}
	if descriptor.IsCopy {
		if err := catalog.RequireCopier(peer, descriptor.Bucket); err != nil {
			return err
		}
	}
	if descriptor.Writer != peer.Name || !peer.CanWrite(descriptor.Bucket) && (!descriptor.HasScope() || peer.Kind != identity.Client) {
		return errcode.New(errcode.Permission, "%s may not write to bucket %s as %.80q", peer.GetSubject(), descriptor.Bucket, descriptor.Writer)
	}
	return nil
}

func (s *Service) checkSpace() error {
	if s.options.IsFull() {
		return errcode.New(errcode.NoSpace, "the disk of server %s is full", s.options.Credentials.GetSelf().Name)
	}
	return nil
}

func (s *Service) checkEpoch(descriptor *segment.Descriptor) error {
	clusterMap := s.options.GetMap()
	if descriptor.UploadEpoch < clusterMap.FirstOpenEpoch || descriptor.UploadEpoch > clusterMap.UploadEpoch+maxEpochLead {
		return errcode.New(errcode.Stale, "upload epoch %d is not open; the open epochs are %d to %d",
			descriptor.UploadEpoch, clusterMap.FirstOpenEpoch, clusterMap.UploadEpoch)
	}
	return nil
}

func (s *Service) handleAbort(_ context.Context, peer *identity.Peer, request *shareapi.AbortRequest) (*struct{}, error) {
	if err := authorizeWriter(peer, &request.Descriptor); err != nil {
		return nil, err
	}
	id := request.Descriptor.ComputeID()
	s.options.Store.Abort(id, store.FromClient)
	s.options.Store.CloseExtent(id)
	return &struct{}{}, nil
}
