//go:build unix

package main

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/test/faults/hook"
)

// rewriteHeader decodes header, lets change modify the value and encodes it in place. The length must stay the same.
func rewriteHeader[Value any](header []byte, change func(*Value)) {
	var value Value
	if err := codec.Unmarshal(header, &value); err != nil {
		panic(err)
	}
	change(&value)
	encoded := codec.Marshal(&value)
	if len(encoded) != len(header) {
		panic("the lie changes the length of the message")
	}
	copy(header, encoded)
}

func rewriteReply[Value any](header []byte, change func(*Value)) {
	rewriteHeader(header, func(reply *catalog.Reply[Value]) {
		if reply.Value != nil {
			change(reply.Value)
		}
	})
}

func falsifyCatalogMessage(event transport.TapEvent, lie hook.CatalogLie) {
	if !event.IsResponse {
		if lie == hook.OtherKey && event.Method == catalog.StampedLookupEndpoint.Method {
			rewriteHeader(event.Header, func(request *catalog.StampedLookupRequest) { request.Key = getOtherKey(request.Key) })
		} else if lie == hook.OtherKey && event.Method == catalog.LookupEndpoint.Method {
			rewriteHeader(event.Header, func(request *catalog.LookupRequest) { request.Key = getOtherKey(request.Key) })
		}
		return
	}
	switch event.Method {
	case catalog.StampedLookupEndpoint.Method:
		rewriteReply(event.Header, func(response *catalog.StampedLookupResponse) { falsifyVersion(response.Version, lie) })
	case catalog.LookupEndpoint.Method:
		rewriteReply(event.Header, func(version *catalog.Version) { falsifyVersion(version, lie) })
	case catalog.MapEndpoint.Method:
		rewriteReply(event.Header, func(response *catalog.MapResponse) {
			if response.Map != nil && lie == hook.OneGroupPlacement {
				for _, placement := range response.Map.Placements {
					copy(placement.Groups, slices.Repeat(placement.Groups[:1], len(placement.Groups)))
				}
			}
		})
	}
}

func getOtherKey(key string) string { return key[:len(key)-1] + string(key[len(key)-1]^1) }

func falsifyVersion(version *catalog.Version, lie hook.CatalogLie) {
	if version == nil {
		return
	}
	last := &version.Head
	hasSources := version.Sources != nil && len(version.Sources.Records) > 0
	if hasSources {
		last = &version.Sources.Records[len(version.Sources.Records)-1]
	}
	switch lie {
	case hook.ShortData:
		version.Size, last.DataLength = version.Size-8, last.DataLength-8
		if !hasSources {
			last.TrailerLength += 8
		}
	case hook.ShortSegment:
		version.Size, last.DataLength = version.Size-1000, last.DataLength-1000
	case hook.LowerDimension:
		last.Descriptor.Dimension = 40
	case hook.SwappedParts:
		if hasSources {
			slices.Reverse(version.Sources.Hint)
			last.Descriptor.Nonce[0] ^= 1
		}
	}
}
