package coset

import (
	"context"
	"errors"
	"io"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/wait"
)

// grantWatch ends a transfer soon after its prefix grant. The servers enforce that anyway. But a reader would go on delivering its
// read-ahead, and to a writer the first few refusals look like an outage, so it would retry until its timeout. A nil one never ends.
type grantWatch struct {
	// ctx ends with the refusal as its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// watchGrant repeats question, for this client, until ctx ends or the watch is stopped.
func (c *Client) watchGrant(ctx context.Context, question catalog.EvidenceRequest) *grantWatch {
	watch := new(grantWatch)
	watch.ctx, watch.cancel = context.WithCancelCause(ctx)
	question.Recipient = c.cluster.Credentials.GetSelf().Name
	go func() {
		// The client may install a certificate that makes the grant needless.
		for wait.Sleep(watch.ctx, grant.LeaseDuration/2) == nil && (question.Segment == segment.ID{} || !c.CanRead(question.Bucket)) {
			if _, err := c.cluster.Catalog.GetEvidence(watch.ctx, question); errors.Is(err, ErrPermission) {
				watch.cancel(err)
			}
		}
	}()
	return watch
}

func (w *grantWatch) stop() {
	if w != nil {
		w.cancel(nil)
	}
}

// getError returns the catalog's refusal, or nil.
func (w *grantWatch) getError() error {
	if w != nil && errors.Is(context.Cause(w.ctx), ErrPermission) {
		return context.Cause(w.ctx)
	}
	return nil
}

// grantedWriter fails once its watch has ended.
type grantedWriter struct {
	io.Writer
	watch *grantWatch
}

// maxGrantedWriteSize bounds what a slow destination receives after the end.
const maxGrantedWriteSize = 256 << 10

func (w grantedWriter) Write(data []byte) (totalCount int, err error) {
	for totalCount < len(data) && err == nil {
		if err = w.watch.getError(); err == nil {
			var count int
			count, err = w.Writer.Write(data[totalCount:min(len(data), totalCount+maxGrantedWriteSize)])
			totalCount += count
		}
	}
	return totalCount, err
}

// runUnderGrant calls write, and ends it with ErrPermission once the grant of the request's Scope has ended.
func (c *Client) runUnderGrant(ctx context.Context, request writeRequest, write func(context.Context, writeRequest) error) error {
	if request.Scope == (segment.Scope{}) {
		return write(ctx, request)
	}
	watch := c.watchGrant(ctx, catalog.EvidenceRequest{Bucket: request.Bucket, Scope: request.Scope})
	defer watch.stop()
	err := write(watch.ctx, request)
	if refusal := watch.getError(); err != nil && refusal != nil && !errors.Is(err, ErrOutcomeUnknown) {
		return refusal
	}
	return err
}
