package shareapi

import "github.com/tinmoor/coset/internal/codec"

// requiredReadFieldCount counts the fields of a ReadRequest before Generation.
const requiredReadFieldCount = 2

// MarshalCBOR implements cbor.Marshaler.
func (r ReadRequest) MarshalCBOR() ([]byte, error) {
	return codec.MarshalArray(requiredReadFieldCount, r.Segment, r.Ranges, r.Generation), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *ReadRequest) UnmarshalCBOR(encoded []byte) error {
	*r = ReadRequest{}
	return codec.UnmarshalArray(encoded, requiredReadFieldCount, &r.Segment, &r.Ranges, &r.Generation)
}

// DecodeReadRequest is Read.DecodeRequest, without reflection for a valid request that names no generation.
// Every read sends that request to 54 servers.
func DecodeReadRequest(header []byte) (*ReadRequest, error) {
	scanner, decoded := codec.NewScanner(header), new(struct {
		request ReadRequest
		ranges  [MaxRangeCount]Range
	})
	request := &decoded.request
	scanner.ExpectArray(requiredReadFieldCount)
	scanner.ScanBytes(request.Segment[:])
	request.Ranges = decoded.ranges[:scanner.ScanArrayLength(MaxRangeCount)]
	for index := range request.Ranges {
		scanner.ExpectArray(2)
		request.Ranges[index] = Range{Offset: scanner.ScanNonNegative(), Length: scanner.ScanNonNegative()}
	}
	if !scanner.IsComplete() {
		return Read.DecodeRequest(header)
	}
	return request, nil
}
