package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func TestOneGroupCannotMakeRefusalFinal(t *testing.T) {
	shape := mrlrc.Shape{ZoneCount: 5, GroupSize: 15}
	var counter FailureCounter
	for range shape.GroupSize {
		counter.RecordFailure(topology.ServerID{}, errcode.ErrPermission)
	}
	require.Equal(t, errcode.Unavailable, errcode.GetCode(counter.NewSummaryError(shape, "summary")))
	counter.RecordFailure(topology.ServerID{}, errcode.ErrPermission)
	require.Equal(t, errcode.Permission, errcode.GetCode(counter.NewSummaryError(shape, "summary")))
}
