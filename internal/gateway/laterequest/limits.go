// Package laterequest keeps an S3 request that its client has abandoned from undoing a later change. It dates each mutation for
// the catalog's check of its key, and proves before each commit that the connection is open. It keeps no state between requests.
package laterequest

import (
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// signatureResolution is that of X-Amz-Date, which is rounded down.
const signatureResolution = time.Second

// GetLimitTimes returns the arguments of coset.Client.WithChangeLimits. They keep the monotonic reading of arrivedAt.
// A presigned URL may be used repeatedly, so its signature only orders it with purges.
func GetLimitTimes(arrivedAt, signedAt time.Time, isPresigned bool) (unchangedSince, unpurgedSince time.Time) {
	age := max(0, arrivedAt.Sub(signedAt))
	if isPresigned {
		return arrivedAt, arrivedAt.Add(-age)
	}
	return arrivedAt.Add(-max(0, age-signatureResolution)), arrivedAt.Add(-age)
}

// NewRefusal returns the response to a mutation that has failed with cause, a coset.ErrLate. S3 clients sign it again and repeat it.
func NewRefusal(cause error) *s3error.Error {
	message := fmt.Sprintf("The request had no effect: %v. Sign it again and repeat it. If that fails too and no other client "+
		"is writing, correct the client's clock: the gateway's time is %s.", cause, time.Now().UTC().Format(time.RFC3339))
	return &s3error.Error{Code: s3error.ServiceUnavailable, Message: message}
}
