package download

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/client/download/recovery"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// recoverSpans continues a readSpans whose fetch from servers has failed authentication.
func (s *openSegment) recoverSpans(ctx context.Context, servers []topology.ServerID, spans []rowSpan, retry *readRetry) error {
	err := s.tryRecoverSpans(ctx, servers, spans, retry.progress)
	for {
		if isDone, err := retry.finishAttempt(ctx, err); isDone {
			return err
		}
		if servers, err = retry.resolveServers(ctx); err == nil {
			err = s.tryRecoverSpans(ctx, servers, spans, retry.progress)
		}
	}
}

// tryRecoverSpans makes one attempt to decode around the wrong shares of servers, and then searches for other holders.
func (s *openSegment) tryRecoverSpans(ctx context.Context, servers []topology.ServerID, spans []rowSpan, progress *readProgress) error {
	return s.recoverFromServers(ctx, servers, spans, progress, func(f *fetch, decodingErr error) error {
		// Any shares that the search compares are not those of servers.
		defer func() { spans[0].confirmed = mrlrc.ShareSet{} }()
		return s.newHolderSearch().FindAuthenticShares(ctx, &recovery.FailedRead{
			Servers: servers, Bodies: f.bodies, BodyLength: f.bodyLength, Err: decodingErr, FetchBodies: f.fetchOtherBodies,
			Repeat: func(holders []topology.ServerID) error {
				return s.recoverFromServers(ctx, holders, spans, progress, nil)
			},
		})
	})
}

// recoverFromServers fetches every share of servers with its key block, and fills spans from an authentic subset.
// If there is none, it returns the result of onUnauthentic, unless that is nil.
func (s *openSegment) recoverFromServers(
	ctx context.Context, servers []topology.ServerID, spans []rowSpan, progress *readProgress, onUnauthentic func(*fetch, error) error,
) error {
	f := newFetch(s, servers, s.listRanges(spans, true), true)
	defer f.release()
	if err := s.runFetch(ctx, f, spans, progress); err != nil {
		return err
	}
	shares := slices.Clone(f.bodies)
	decoder, err := s.takeKeyBlocks(shares)
	if err != nil {
		return err
	}
	var wrong mrlrc.ShareSet
	if err := s.decodeSpans(spans, shares, func(span *rowSpan) error {
		spanWrong, err := decoder.RecoverRows(span.plaintext.Bytes, shares, f.bodies, span.firstRow)
		wrong = wrong.Union(spanWrong)
		return err
	}); err != nil {
		err = fmt.Errorf("no subset of %d shares is authentic, so the shares or the catalog's record are wrong: %w", f.received.Count(), err)
		if onUnauthentic != nil && errors.Is(err, errcode.ErrCorrupt) {
			return onUnauthentic(f, err)
		}
		return err
	}
	wrongKeys, disputed := decoder.CompareKeyBlocks(f.bodies, f.unverified)
	wrong = wrong.Union(wrongKeys)
	if f.digestSources != nil {
		if err := s.verifyUnsigned(ctx, f, wrong.Union(disputed)); err != nil {
			return err
		}
	}
	s.storeDecoder(decoder)
	s.reportWrongShares(servers, wrong, f.generation)
	spans[0].confirmed, spans[0].isDisputed = f.received.Subtract(f.unverified), !disputed.Subtract(wrong).IsEmpty()
	return nil
}

// reportWrongShares avoids the shares that differ from an authenticated decode, and asks their
// servers to drop them so that they are repaired.
func (s *openSegment) reportWrongShares(servers []topology.ServerID, wrong mrlrc.ShareSet, generation segment.Generation) {
	d := s.downloader
	d.recoveryCount.Add(1)
	s.holders.AddFailedShares(wrong)
	message := shareapi.ReportCorrupt.NewMessage(&shareapi.ReportCorruptRequest{Segment: s.id, Generation: generation}, nil)
	for index := range wrong.All() {
		d.Health.RecordSevereFault(servers[index], transfer.ReadOperation)
		d.StartBackgroundWork()
		d.Transport.Go(context.Background(), servers[index], &transport.Call{Request: message, OnDone: func(call *transport.Call) {
			call.Response.Body.Release()
			d.FinishBackgroundWork()
		}}, nil)
	}
}

func (s *openSegment) newHolderSearch() *recovery.Search {
	return &recovery.Search{Holders: &s.holders, Config: s.downloader.credentials.GetConfig(), Code: s.code, StartQuery: s.startHolderQuery}
}

// startHolderQuery implements recovery.Search.StartQuery with the digests of the key blocks.
func (s *openSegment) startHolderQuery(servers []topology.ServerID, shares mrlrc.ShareSet) recovery.Query {
	query := newDigestQuery(s, servers, []shareapi.Range{{Length: segment.KeyBlockSize}}, nil)
	query.requestDigests(shares)
	return func(ctx context.Context) (holders, unverified mrlrc.ShareSet, err error) {
		err = query.collectDigests(ctx, mrlrc.ShareSet{}, query.requested)
		return query.answered, query.unverified, err
	}
}

// fetchOtherBodies implements recovery.FailedRead.FetchBodies for the ranges of f.
func (f *fetch) fetchOtherBodies(ctx context.Context, servers []topology.ServerID, shares mrlrc.ShareSet, onBody func(index int, body []byte)) {
	ctx, cancel := context.WithTimeout(ctx, f.downloader.Timeout)
	defer cancel()
	done := make(chan *transport.Call, shares.Count())
	for index := range shares.All() {
		f.downloader.Transport.Go(ctx, servers[index], &transport.Call{Request: f.message, Tag: index}, done)
	}
	for range shares.Count() {
		if call := <-done; call.Err == nil {
			f.downloader.fetchedBytes.Add(int64(len(call.Response.Body.GetBytes())))
			onBody(call.Tag, call.Response.Body.GetBytes())
			call.Response.Body.Release()
		}
	}
}
