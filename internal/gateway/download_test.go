package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/byterange"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

func TestLongDownloadsAreLimited(t *testing.T) {
	const limit = DefaultMemoryLimit / memoryPerLongDownload
	g := &Gateway{options: Options{MemoryLimit: DefaultMemoryLimit}}
	g.longDownloadCount.Store(limit)
	refused := &download{gateway: g, remaining: byterange.Range{Length: longDownloadSize}}
	require.Equal(t, s3error.SlowDown, s3error.GetCode(refused.start()))
	refused.close()
	require.EqualValues(t, limit, g.longDownloadCount.Load())
}
