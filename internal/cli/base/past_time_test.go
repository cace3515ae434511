package base

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPastTimeAcceptsAgesAndDates(t *testing.T) {
	date := time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)
	for text, expected := range map[string]time.Time{
		"30d": time.Now().Add(-720 * time.Hour), "1.5h": time.Now().Add(-90 * time.Minute), "2027-01-31": date, "2027-01-31T02:00:00+02:00": date,
	} {
		var parsed PastTime
		require.NoError(t, parsed.Set(text))
		require.WithinDuration(t, expected, time.Time(parsed), 10*time.Minute, text)
	}
	require.Error(t, new(PastTime).Set("01/02/2027"))
}
