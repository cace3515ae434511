package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
)

func TestMainJob(t *testing.T) {
	if testing.Short() {
		t.Skip("the servers are separate processes, which the race detector does not cover")
	}
	require.NoError(t, runScenario(t.Context(), t.Output(), devclustertest.BuildExecutable(t), 5, []int64{0, 1, 4000, 20_000_000}))
}
