package readpin

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// laggingCatalog has the position of the wall clock minus downtime, as a catalog after an outage of all voters.
type laggingCatalog struct{ downtime time.Duration }

func (c *laggingCatalog) GetPosition(_ context.Context, at time.Time) (coset.Position, error) {
	if at.IsZero() {
		at = time.Now()
	}
	return coset.Position(at.Add(-c.downtime).UnixNano()), nil
}

func (*laggingCatalog) StatBucket(context.Context, string) (coset.BucketInfo, error) {
	return coset.BucketInfo{}, nil
}

func TestURLInUseSurvivesOutage(t *testing.T) {
	presignedAt := time.Now().Add(-time.Hour).Truncate(time.Second)
	newInfo := func(overwriteOffset time.Duration) coset.ObjectInfo {
		return coset.ObjectInfo{Version: coset.VersionID{1}, HasPredecessor: true, OtherVersionUntil: coset.Position(presignedAt.Add(overwriteOffset).UnixNano())}
	}
	for _, checkFirstRead := range []func(*Read, context.Context, coset.ObjectInfo) error{(*Read).CheckRange, (*Read).CheckWhole} {
		catalog := new(laggingCatalog)
		checker := NewChecker(catalog)
		startRead := func() *Read {
			read, err := checker.StartRead(t.Context(), "bucket", Pin{PresignedAt: presignedAt})
			require.NoError(t, err)
			return read
		}
		require.NoError(t, checkFirstRead(startRead(), t.Context(), newInfo(-5*time.Second)))
		catalog.downtime = time.Minute
		require.NoError(t, startRead().CheckRange(t.Context(), newInfo(-5*time.Second)))
		require.Equal(t, s3error.PreconditionFailed, s3error.GetCode(startRead().CheckRange(t.Context(), newInfo(2*time.Second))))
	}
}
