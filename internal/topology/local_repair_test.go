package topology_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity/identitytest"
)

func TestLocalRepairThresholdIs12Or6WithTrunkGuarantee(t *testing.T) {
	for _, groupCount := range []int{19, 20} {
		for threshold := -1; threshold <= 15; threshold++ {
			config := identitytest.NewConfig(groupCount)
			config.LocalRepairThreshold = threshold
			isValid := threshold == 0 || threshold == 12 || threshold == 6 && groupCount == 20
			require.Equal(t, isValid, config.Validate() == nil, "%d groups, threshold %d", groupCount, threshold)
		}
	}
}
