package transfer

import (
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// FailureCounter keeps the most frequent kind of error among the servers of one placement.
type FailureCounter struct {
	counts  [32]int32
	leading error
	server  topology.ServerID
}

// RecordFailure counts err, the result of a call to server.
func (t *FailureCounter) RecordFailure(server topology.ServerID, err error) {
	code := int(errcode.GetCode(err)) % len(t.counts)
	t.counts[code]++
	if t.leading == nil || int(t.counts[code]) > t.countLeading() {
		t.leading, t.server = err, server
	}
}

func (t *FailureCounter) countLeading() int {
	return int(t.counts[int(errcode.GetCode(t.leading))%len(t.counts)])
}

// NewSummaryError returns the error of an operation that too few servers completed. It is final only if
// more servers than one group gave the same final answer, so that no single group can deny access.
func (t *FailureCounter) NewSummaryError(shape mrlrc.Shape, summary string) error {
	if t.leading == nil {
		return errcode.New(errcode.Unavailable, "%s", summary)
	}
	code := errcode.GetCode(t.leading)
	isFinal := code == errcode.Permission || code == errcode.NoSpace || code == errcode.Invalid
	if !isFinal || t.countLeading() <= shape.GroupSize {
		code = errcode.Unavailable
	}
	return errcode.New(code, "%s (server %s: %v)", summary, t.server, t.leading)
}
