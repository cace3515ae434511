package state

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// limitWriteDuration takes a new current version. It keeps the start of its write in a later second than the commit of previous, which
// may be nil, and drops a duration that would not change an S3 date.
func (t *transaction) limitWriteDuration(previous, object *objectRecord) {
	const second = catalog.Timestamp(time.Second)
	startedAt := object.ModifiedAt - catalog.Timestamp(max(0, object.WriteDuration))
	if previous != nil {
		startedAt = max(startedAt, (previous.ModifiedAt/second+1)*second)
	}
	if object.WriteDuration = 0; t.hasFormat4() && startedAt/second < object.ModifiedAt/second {
		object.WriteDuration = time.Duration(object.ModifiedAt - startedAt)
	}
}
