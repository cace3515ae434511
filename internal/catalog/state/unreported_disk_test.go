package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// A new disk acknowledges a share, and is replaced before its group has reported it.
func TestKnownBugUnreportedDiskIsUncounted(t *testing.T) {
	const shareIndex, unreportedDisk = 20, math.MaxUint64
	h := newHarness(t)
	server := h.listWritablePlacements()[0].GetServer(h.config, shareIndex)
	previousDisk := h.getMap().GetServer(server).Disk
	head := h.newSegment(1)
	head.Acknowledgements[shareIndex], head.StartMapVersion = unreportedDisk, h.getMap().Version
	h.requireCode(errcode.OK, makeCommit("key", head))
	h.replaceDisk(server)
	h.requireCode(errcode.OK, catalog.Mutation{ConfirmDisksDestroyed: &[]topology.DiskID{previousDisk}})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, 1, h.ListRetiredDisks().ExposedIndexCount) })
}
