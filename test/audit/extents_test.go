package audit

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"io"
	"slices"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
)

// auditExtents sends equal bytes as concurrent, failing and repeated parts of one upload, through two clients as through two gateways.
// writeFiles shows that each row is one codeword with fresh random symbols, and that no two extents have one key.
func (b *testbed) auditExtents() {
	const partCount = 3
	// A part has two pieces.
	b.memoryLimit = 4 << 20
	defer func() { b.memoryLimit = 0 }()
	data := b.drawBytes(900_000)
	c := b.writeFiles(54, func(first *coset.Client) {
		b.putFiles(first, "small", 3*batchSegmentCount)
		upload, err := first.CreateUpload(b.Context(), clustertest.Bucket, "extents", nil)
		require.NoError(b, err)
		_, err = first.PutPart(b.Context(), upload, 1, io.MultiReader(bytes.NewReader(data), iotest.ErrReader(iotest.ErrTimeout)), coset.PartOptions{})
		require.ErrorIs(b, err, iotest.ErrTimeout)
		parts := make([]coset.PartInfo, partCount)
		putParts := func(client *coset.Client, indexes ...int) {
			var group errgroup.Group
			for _, index := range indexes {
				group.Go(func() (err error) {
					parts[index], err = client.PutPart(b.Context(), upload, index+1, bytes.NewReader(data), coset.PartOptions{})
					return err
				})
			}
			require.NoError(b, group.Wait())
		}
		putParts(first, 0, 1, 2)
		b.runClient(entropy.New(nil), func(second *coset.Client) { putParts(second, 1) })
		putParts(first, 0)
		_, err = first.CompleteUpload(b.Context(), upload, parts, coset.CompleteOptions{})
		require.NoError(b, err)
		b.requireContents(first, "extents", bytes.Repeat(data, partCount))
	})
	require.Len(b, b.appendedParts, partCount+2, "each attempt has its own salt")
	type rowLocation struct {
		extent segment.ID
		row    int64
	}
	isUsed, extents := map[rowLocation]bool{}, map[segment.ID]bool{}
	for _, part := range b.appendedParts {
		require.True(b, bytes.HasPrefix(c.decryptPart(part), data), "part %d does not decrypt under the key of its salt and its row indexes", part.Number)
		for _, piece := range part.Pieces {
			for row := range piece.RowCount {
				location := rowLocation{piece.Extent, piece.FirstRow + row}
				require.False(b, isUsed[location], "row %d is in two pieces", location.row)
				isUsed[location], extents[piece.Extent] = true, true
			}
		}
	}
	require.Len(b, extents, 2)
	ciphertexts := map[[32]byte]bool{}
	for id := range extents {
		for _, block := range c.segments[id].listBlocks(payloadSecret) {
			start := [32]byte(decodeSecret(c.code, payloadSecret, block)[0])
			require.False(b, ciphertexts[start], "two rows have one key stream")
			ciphertexts[start] = true
		}
		c.batch = []*writtenSegment{c.segments[id]}
	}
	c.addAdversaries(c.listChosenAdversaries()...)
	c.runDataJob(repairtest.AssignMostLanes(c.config, c.newGroupPlan(), repair.RoleOptions{}))
	c.requireSecrecy()
}

// decryptPart is decryptSegment for a part in extents. It omits the proofs between the pieces.
func (c *campaign) decryptPart(part catalog.AppendedPart) (payload []byte) {
	for _, piece := range part.Pieces {
		s := c.segments[piece.Extent]
		key, err := hkdf.Key(sha256.New, c.decodeKey(s), part.Salt[:], "coset piece key v1", 32)
		require.NoError(c, err)
		rows := c.decryptRows(s, key, piece.FirstRow, s.listBlocks(payloadSecret)[piece.FirstRow:][:piece.RowCount])
		payload = slices.Concat(payload, rows[:piece.DataLength+piece.TrailerLength])
	}
	return payload
}
