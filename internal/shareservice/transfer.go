package shareservice

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/store"
	"github.com/tinmoor/coset/internal/transport"
)

// maxEpochLead is how far a share's upload epoch may be ahead of the server's map. A share of an epoch that never
// closes could never be collected.
const maxEpochLead = 64

var emptyHeader = codec.Marshal(struct{}{})

func (s *Service) handleWrite(_ context.Context, request *transport.Request) (transport.Response, error) {
	write, err := shareapi.Write.DecodeRequest(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	if err := authorizeWriter(request.Peer, &write.Descriptor); err != nil {
		return transport.Response{}, err
	}
	if err := s.checkAdmission(&write.Descriptor); err != nil {
		s.options.Store.Abort(write.Descriptor.ComputeID(), store.FromClient)
		return transport.Response{}, err
	}
	isStored, err := s.options.Store.Write(write.Descriptor, store.FromClient, write.Offset, request.Body, write.ShareLength)
	if err != nil {
		return transport.Response{}, err
	}
	var response shareapi.WriteResponse
	if isStored {
		response.Disk = s.options.Store.GetDiskID()
	}
	return transport.Response{Header: codec.Marshal(&response)}, nil
}

// handleDeferredWrite accepts a range of a long share on the read loop, if the store need not write it yet.
// It leaves every other request, and every refusal, to the other handlers.
func (s *Service) handleDeferredWrite(_ context.Context, request *transport.Request) (transport.Response, error) {
	if request.Priority != transport.Bulk || !s.isReady() {
		return transport.Response{}, transport.ErrWouldBlock
	}
	start := time.Now()
	write, err := shareapi.Write.DecodeRequest(request.Header)
	if err != nil || write.ShareLength != shareapi.UnknownLength || authorizeWriter(request.Peer, &write.Descriptor) != nil ||
		s.checkAdmission(&write.Descriptor) != nil || !s.options.Store.TryDefer(write.Descriptor, write.Offset, request.Body, request.TakeBody) {
		return transport.Response{}, transport.ErrWouldBlock
	}
	s.observeRequest(&s.Writes, start, nil)
	return transport.Response{Header: codec.Marshal(&shareapi.WriteResponse{})}, nil
}

// authorizeWriter checks the descriptor from which the server derives the segment ID, so that no client can store a
// share under the ID of another writer or bucket.
func authorizeWriter(peer *identity.Peer, descriptor *segment.Descriptor) error {
	if err := catalog.ValidateBucketName(descriptor.Bucket); err != nil {
		return err
	}
	if descriptor.Writer != peer.Name || !peer.CanWrite(descriptor.Bucket) {
		return errcode.New(errcode.Permission, "%s may not write to bucket %s as %.80q", peer.GetSubject(), descriptor.Bucket, descriptor.Writer)
	}
	return nil
}

func (s *Service) checkAdmission(descriptor *segment.Descriptor) error {
	if s.options.IsFull() {
		return errcode.New(errcode.NoSpace, "the disk of server %s is full", s.options.Credentials.GetSelf().Name)
	}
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
	s.options.Store.Abort(request.Descriptor.ComputeID(), store.FromClient)
	return &struct{}{}, nil
}

func (s *Service) handleRead(_ context.Context, request *transport.Request) (transport.Response, error) {
	return s.readRanges(request, transport.MaxBodySize, func(id segment.ID, destination []byte, offset int64) error {
		// A request also comes here when its read loop is busy, and the cached read is the cheaper one.
		if len(destination) <= maxCachedReadLength && s.options.Store.TryReadAt(id, destination, offset) {
			return nil
		}
		return s.options.Store.ReadAt(id, destination, offset)
	})
}

// readRanges serves a read with readAt. It returns transport.ErrWouldBlock for more than maxLength bytes.
func (s *Service) readRanges(request *transport.Request, maxLength int64, readAt func(segment.ID, []byte, int64) error) (transport.Response, error) {
	read, err := shareapi.Read.DecodeRequest(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	if _, err := s.authorizeShare(request.Peer, read.Segment); err != nil {
		return transport.Response{}, err
	}
	if len(read.Ranges) == 0 || len(read.Ranges) > shareapi.MaxRangeCount {
		return transport.Response{}, errcode.New(errcode.Invalid, "a read has %d ranges; expected 1 to %d", len(read.Ranges), shareapi.MaxRangeCount)
	}
	var totalLength int64
	for _, shareRange := range read.Ranges {
		if shareRange.Length < 0 || shareRange.Length > transport.MaxBodySize-totalLength {
			return transport.Response{}, errcode.New(errcode.Invalid, "the ranges of a read must have 0 to %d bytes in total", transport.MaxBodySize)
		}
		totalLength += shareRange.Length
	}
	if totalLength > maxLength {
		return transport.Response{}, transport.ErrWouldBlock
	}
	body, err := request.AllocateBody(int(totalLength))
	if err != nil {
		return transport.Response{}, err
	}
	remaining := body.GetBytes()
	for _, shareRange := range read.Ranges {
		if err := readAt(read.Segment, remaining[:shareRange.Length], shareRange.Offset); err != nil {
			body.Release()
			return transport.Response{}, err
		}
		remaining = remaining[shareRange.Length:]
	}
	return transport.Response{Header: emptyHeader, Body: body}, nil
}
