package object

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMinAgeHasTheMeaningOfRclone(t *testing.T) {
	for text, expected := range map[string]time.Duration{"90": 90 * time.Second, "1h30m": 90 * time.Minute, "1.5d": 36 * time.Hour, "1M": 720 * time.Hour} {
		var age minAgeFlag
		require.NoError(t, age.Set(text))
		require.WithinDuration(t, time.Now().Add(-expected), age.Limit, time.Minute, text)
	}
}
