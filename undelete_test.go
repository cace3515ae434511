package coset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSelectVersionFollowsTheListingOrder(t *testing.T) {
	var history []VersionInfo
	for _, seconds := range []int64{30, 10, 11} {
		history = append(history, VersionInfo{ObjectInfo: ObjectInfo{ModifiedAt: time.Unix(seconds, 0)}})
	}
	selected, _ := selectListedVersion(history, time.Unix(20, 0))
	require.Equal(t, &history[1], selected)
}
