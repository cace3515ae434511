package repairtest

import (
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

// NewExtent returns an extent of rowCount rows that no server stores.
func (f *Fleet) NewExtent(dimension int, rowCount int64) *Segment {
	code, err := f.Config.GetCode(dimension)
	require.NoError(f.test, err)
	extent := f.WriteSegment(dimension, int(segment.GetRowOffset(rowCount)), nil)
	extent.Descriptor.IsSigned, extent.Descriptor.IsExtent = true, true
	extent.ID = extent.Descriptor.ComputeID()
	for index, share := range extent.Shares {
		require.NoError(f.test, segment.WriteFingerprints(code, extent.ID, index, 0, share))
	}
	return extent
}

// AppendRows makes the open share of extent on server rowCount rows long, as its writer would.
func (f *Fleet) AppendRows(server topology.ServerID, extent *Segment, rowCount int64) error {
	index, _ := f.Config.GetShareIndex(server)
	_, err := f.Nodes[server].Store.Append(f.test.Context(), store.AppendRequest{
		Descriptor: &extent.Descriptor, Data: extent.Shares[index][:segment.GetRowOffset(rowCount)], NeedsSync: true,
	})
	return err
}

// SelectRows returns the first rowCount rows of an extent.
func (s *Segment) SelectRows(rowCount int64) *Segment {
	prefix := &Segment{ID: s.ID, Descriptor: s.Descriptor}
	for _, share := range s.Shares {
		prefix.Shares = append(prefix.Shares, share[:segment.GetRowOffset(rowCount)])
	}
	return prefix
}
