package state

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

func newNameProof() []byte {
	proof := make([]byte, segment.NameProofSize)
	_, _ = rand.Read(proof)
	return proof
}

// measureFileRecords stores files of 1 GB in parts of 8 MiB, and returns the bytes per file of their lasting records and of the compacted database.
func measureFileRecords(t testing.TB, fileCount int) (recordBytes, databaseBytes float64) {
	// A hint for 10 parallel parts has this length; see TestManifestAndHintDescribeThePieces. Random bytes do not compress.
	const partCount, hintLength = 120, 150
	h := newHarness(t)
	measure := func() (recordBytes, databaseBytes float64) {
		h.closeOpenEpochs()
		h.advanceClock(testUploadExpiry)
		for range 2 {
			h.advanceClock(changelog.MinLifetime)
		}
		for key, value := range h.dumpRecords() {
			if key[0] == schema.TableAudit || key[0] == schema.TableDeadLog { // The audit log and the dead logs have limits of their own.
				require.NoError(t, h.database.Delete([]byte(key), nil))
			} else {
				recordBytes += float64(len(key) + len(value))
			}
		}
		require.NoError(t, h.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		return recordBytes, float64(h.database.Metrics().Total().TablesSize)
	}
	emptyRecordBytes, emptyDatabaseBytes := measure()
	for index := range fileCount {
		upload := h.createUpload(fmt.Sprintf("project-%03d/run-%s/sample-%06d.cram", index%100, rand.Text()[:12], index))
		extent := h.newExtent(upload)
		_, _ = rand.Read(extent.Extent.Record.Descriptor.Nonce[:])
		extent.id = extent.Extent.Record.Descriptor.ComputeID()
		extent.Extent.NameProof = newNameProof()
		var appended []catalog.AppendedPart
		var parts []catalog.Part
		for number := range partCount {
			part := extent.appendPart(number+1, 8<<20)
			appended, parts = append(appended, part), append(parts, catalog.Part{Appended: &part})
		}
		h.requireCode(errcode.OK, extent.makeExtension(appended...))
		completion := h.makeCompletion(upload, parts...)
		request := completion.CompleteUpload
		request.Head.Record.Upload, request.Manifest.Hint = upload.ID, make([]byte, hintLength)
		_, _ = rand.Read(request.Head.Record.Descriptor.Nonce[:])
		_, _ = rand.Read(request.Manifest.Hint)
		request.Head.NameProof = newNameProof()
		h.requireCode(errcode.OK, completion)
	}
	recordBytes, databaseBytes = measure()
	return (recordBytes - emptyRecordBytes) / float64(fileCount), (databaseBytes - emptyDatabaseBytes) / float64(fileCount)
}

// TestRecordsOfALargeFileAreSmall bounds the catalog of 2 PB in files of 1 GB by 2 GB.
func TestRecordsOfALargeFileAreSmall(t *testing.T) {
	_, databaseBytes := measureFileRecords(t, 100)
	require.Less(t, databaseBytes, 1000.0)
}

func BenchmarkRecordsOfALargeFile(b *testing.B) {
	recordBytes, databaseBytes := measureFileRecords(b, b.N)
	b.ReportMetric(recordBytes, "record-bytes/file")
	b.ReportMetric(databaseBytes, "database-bytes/file")
}
