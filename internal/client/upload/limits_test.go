package upload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/share/store"
)

func TestLongestInputFitsTheCatalogAndTheStoreAtEveryDimension(t *testing.T) {
	require.LessOrEqual(t, int64(maxDataLength), int64(catalog.MaxDataLength))
	config := identitytest.NewConfig(5)
	for _, dimension := range config.ListDimensions() {
		code, err := config.GetCode(dimension)
		require.NoError(t, err)
		shareLength := segment.NewLayout(code, segment.Descriptor{IsSigned: true}, maxDataLength+transfer.MaxTrailerLength).GetShareLength()
		require.LessOrEqual(t, shareLength, int64(store.MaxShareLength), "dimension %d", dimension)
	}
}
