package health

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDoctorSaysWhenRetiredDisksExceedTheBound(t *testing.T) {
	const toleratedCount = 12
	require.Empty(t, (&Report{ExposedIndexCount: 5, FreeBlockIndexCount: 12}).listExposureFindings(toleratedCount))

	within := (&Report{ExposedIndexCount: 12, FreeBlockIndexCount: 12}).listExposureFindings(toleratedCount)[0]
	require.Contains(t, within.Problem, "of the 12 that reveal nothing")
	require.Contains(t, within.Action, "renew-shares")

	for _, report := range []*Report{{ExposedIndexCount: 20, FreeBlockIndexCount: 20}, {FreeBlockIndexCount: 20}} {
		beyond := report.listExposureFindings(toleratedCount)[0]
		require.Contains(t, beyond.Problem, "20 share indexes of one file, which exceeds the secrecy bound of 12")
		require.NotContains(t, beyond.Action, "renew-shares")
	}
}
