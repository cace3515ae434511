package download_test

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// newPagedRecord returns the self-consistent answer with one page of parts.
func newPagedRecord(head catalog.SegmentRecord, parts []catalog.SegmentRecord, index int) *catalog.Version {
	record, tree := download.NewVersionRecord(head, parts...), catalog.NewPartTree(catalog.SummarizeParts(parts))
	pageParts := slices.Clone(slices.Collect(slices.Chunk(parts, catalog.PartsPerPage))[index])
	record.Parts = nil
	record.Pages = []catalog.PartPage{{Index: index, Offset: tree.Offsets[index], Parts: pageParts, Path: tree.GetPath(index)}}
	return record
}

func TestFalsePageYieldsNoBytes(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := newTestClient(cluster.Session)
		binding := segment.Binding{Key: "key", Upload: [16]byte{1}}
		storePart := func(number int) catalog.SegmentRecord {
			partBinding := segment.Binding{Key: "key", Upload: binding.Upload, PartNumber: number, Role: segment.RolePart}
			return storeSegment(t, client, partBinding, []byte{byte(number), 0}, transfer.Trailer{})
		}
		var parts []catalog.SegmentRecord
		for number := range 2*catalog.PartsPerPage + 1 {
			parts = append(parts, storePart(number+1))
		}
		head := storeSegment(t, client, binding, nil, transfer.NewHeadTrailer(nil, parts))
		readPage := func(record *catalog.Version) ([]byte, error) {
			version, err := client.downloader.OpenVersion(clustertest.Bucket, "key", record)
			if err != nil {
				return nil, err
			}
			reader := version.NewReader(t.Context(), record.Pages[0].Offset, 1, true)
			defer reader.Close()
			return io.ReadAll(reader)
		}
		for index := range 3 {
			actual, err := readPage(newPagedRecord(head, parts, index))
			require.NoError(t, err)
			require.Equal(t, []byte{byte(index*catalog.PartsPerPage + 1)}, actual)
		}

		changeAnswer := func(change func(*catalog.Version, *catalog.PartPage)) *catalog.Version {
			record := newPagedRecord(head, parts, 1)
			change(record, &record.Pages[0])
			return record
		}
		replaced := slices.Clone(parts)
		replaced[catalog.PartsPerPage] = storePart(catalog.PartsPerPage + 1)
		for name, record := range map[string]*catalog.Version{
			"shifted page":   changeAnswer(func(_ *catalog.Version, p *catalog.PartPage) { p.Offset -= 2 }),
			"other index":    changeAnswer(func(_ *catalog.Version, p *catalog.PartPage) { p.Index = 2 }),
			"negative index": changeAnswer(func(_ *catalog.Version, p *catalog.PartPage) { p.Index = -1 }),
			"short path":     changeAnswer(func(_ *catalog.Version, p *catalog.PartPage) { p.Path = p.Path[1:] }),
			"short page":     changeAnswer(func(_ *catalog.Version, p *catalog.PartPage) { p.Parts = p.Parts[1:] }),
			"swapped parts":  changeAnswer(func(_ *catalog.Version, p *catalog.PartPage) { slices.Reverse(p.Parts) }),
			"shortened part": changeAnswer(func(_ *catalog.Version, p *catalog.PartPage) { p.Parts[0].DataLength-- }),
			"shortened file": changeAnswer(func(v *catalog.Version, _ *catalog.PartPage) { v.Size-- }),
			"more parts":     changeAnswer(func(v *catalog.Version, _ *catalog.PartPage) { v.PartCount++ }),
			"second page of another tree": changeAnswer(func(v *catalog.Version, _ *catalog.PartPage) {
				v.Pages = append(newPagedRecord(head, parts, 0).Pages, newPagedRecord(head, replaced, 1).Pages...)
			}),
			"replaced part":     newPagedRecord(head, replaced, 1),
			"dropped part":      newPagedRecord(head, parts[1:], 0),
			"head without tree": newPagedRecord(storeSegment(t, client, binding, nil, transfer.Trailer{PartsHash: catalog.HashParts(parts...)}), parts, 1),
		} {
			actual, err := readPage(record)
			require.ErrorIs(t, err, errcode.ErrCorrupt, name)
			require.Empty(t, actual, name)
		}
	})
}
