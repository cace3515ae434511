package wait_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/wait"
)

func TestIterateEvenlyYieldsTheRestWhenItsContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		start := time.Now()
		var seconds []float64
		for range wait.IterateEvenly(ctx, make([]int, 5), 5*time.Second) {
			seconds = append(seconds, time.Since(start).Seconds())
		}
		require.Equal(t, []float64{0, 1, 2, 2.5, 2.5}, seconds)
	})
}
