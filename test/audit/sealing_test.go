package audit

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
)

// auditSealing covers streams of several batches and every role of segment. It also decrypts each chunk with
// the standard library alone, which shows that the secret of the forms is the sealed payload.
func (b *testbed) auditSealing() {
	large, part, metadata := b.drawBytes(1_500_000), b.drawBytes(100_000), coset.Metadata{"patient": "4711-confidential"}
	c := b.writeFiles(54, func(client *coset.Client) {
		b.putFiles(client, "small", 2*batchSegmentCount)
		b.putFile(client, "empty", nil, nil)
		b.putFile(client, "large", large, metadata)
		b.putMultipart(client, "multipart", part, metadata)
		_, err := client.PutTags(b.Context(), clustertest.Bucket, "empty", coset.VersionID{}, coset.Tags{"consent": "0815-confidential"})
		require.NoError(b, err)
		b.requireContents(client, "large", large)
		b.requireContents(client, "multipart", slices.Concat(part, part))
	})
	var payloads []byte
	for _, s := range c.segments {
		if !s.descriptor.IsExtent {
			payloads = append(payloads, c.decryptSegment(s)...)
		}
	}
	for _, appended := range b.appendedParts {
		payloads = append(payloads, c.decryptPart(appended)...)
	}
	require.Equal(b, []int{1, 2}, []int{bytes.Count(payloads, large), bytes.Count(payloads, part)})
	require.GreaterOrEqual(b, bytes.Count(payloads, []byte(metadata["patient"])), 5)
	require.Equal(b, 1, bytes.Count(payloads, []byte("0815-confidential")))
	c.addAdversaries(c.listChosenAdversaries()...)
	// One job on the large segment has many lanes, as a job of the scheduler on real files does.
	for _, s := range c.segments {
		if len(s.shares[0]) > 30*segment.BlockSize {
			c.batch = []*writtenSegment{s}
		}
	}
	c.runDataJob(repairtest.AssignMostLanes(c.config, c.newGroupPlan(), repair.RoleOptions{}))
	c.requireSecrecy()
}

// decryptSegment returns the chunks of s in clear, each followed by its proof, its garbled tag and its padding. It applies
// the counter mode of GCM as docs/formats.md specifies it, so it needs no binding.
func (c *campaign) decryptSegment(s *writtenSegment) (payload []byte) {
	return c.decryptRows(s, c.decodeKey(s), 0, s.listBlocks(payloadSecret))
}

func (c *campaign) decodeKey(s *writtenSegment) []byte {
	return decodeSecret(c.code, keySecret, s.listBlocks(keySecret)[0])[0]
}

// decryptRows decrypts the blocks of a segment or a piece, which begin at firstRow.
func (c *campaign) decryptRows(s *writtenSegment, keyBytes []byte, firstRow int64, blocks [][][]byte) (payload []byte) {
	key, err := aes.NewCipher(keyBytes)
	require.NoError(c, err)
	for row, block := range blocks {
		chunk := slices.Concat(decodeSecret(c.code, payloadSecret, block)...)
		counter := append(binary.LittleEndian.AppendUint64(nil, uint64(firstRow)+uint64(row)), 1, 0, 0, 0, 0, 0, 0, 2)
		if row < len(blocks)-1 {
			counter[8], chunk = 0, chunk[:segment.NewLayout(c.code, s.descriptor, 0).GetRowPayloadSize()]
		}
		cipher.NewCTR(key, counter).XORKeyStream(chunk, chunk)
		payload = append(payload, chunk...)
	}
	return payload
}
