package shareapi_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

var readRequests = []shareapi.ReadRequest{
	{Segment: segment.ID{1, 2}, Ranges: []shareapi.Range{{Offset: 23, Length: 24}, {Offset: 256, Length: 1 << 16}, {Offset: 1 << 32, Length: math.MaxInt64}}},
	{Segment: segment.ID{3}, Ranges: []shareapi.Range{{Length: 100}}, Generation: &segment.Generation{Number: 7}},
	{Ranges: []shareapi.Range{{Offset: -1}}},
	{Ranges: make([]shareapi.Range, shareapi.MaxRangeCount+1)},
	{},
}

func TestDecodeReadRequestAgreesWithGenericDecoder(t *testing.T) {
	compareDecoders := func(header []byte) {
		expected, expectedErr := shareapi.Read.DecodeRequest(header)
		actual, err := shareapi.DecodeReadRequest(header)
		require.Equal(t, expectedErr, err, "header %x", header)
		require.Equal(t, expected, actual, "header %x", header)
	}
	for _, request := range readRequests {
		decoded, err := shareapi.DecodeReadRequest(codec.Marshal(request))
		require.NoError(t, err)
		require.Equal(t, request, *decoded)
	}
	header := codec.Marshal(readRequests[0])
	compareDecoders(append(slices.Clone(header), 0))
	for offset := range header {
		compareDecoders(header[:offset])
		for value := range math.MaxUint8 + 1 {
			changed := slices.Clone(header)
			changed[offset] = byte(value)
			compareDecoders(changed)
		}
	}
}

func TestReadRequestWithoutGenerationHasEncodingOfRelease040(t *testing.T) {
	request := readRequests[0]
	header := codec.Marshal(request)
	require.Equal(t, codec.Marshal([]any{request.Segment, request.Ranges}), header)
	require.LessOrEqual(t, testing.AllocsPerRun(10, func() { _, _ = shareapi.DecodeReadRequest(header) }), 1.0)
}
