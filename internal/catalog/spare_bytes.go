package catalog

import (
	"slices"
)

// GetSpareBytes returns the SpareBytes that all but one of the members have, or 0 if that is unknown.
func (r *GroupReport) GetSpareBytes() int64 {
	var spares []int64
	for _, member := range r.Members {
		if member.Up && member.SpareBytes != 0 {
			spares = append(spares, member.SpareBytes)
		}
	}
	slices.Sort(spares)
	if position := len(spares) - (len(r.Members) - 1); position >= 0 && position < len(spares) {
		return spares[position]
	}
	return 0
}

// GetMinSpareBytes returns the lowest known SpareBytes, also of the members that are down, or 0 if none is known.
func (r *GroupReport) GetMinSpareBytes() (minBytes int64) {
	for _, member := range r.Members {
		if member.SpareBytes != 0 && (minBytes == 0 || member.SpareBytes < minBytes) {
			minBytes = member.SpareBytes
		}
	}
	return minBytes
}

// A share takes up to 1/overheadDivisor of its length, plus shareOverheadBytes, of further space.
const (
	overheadDivisor    = 16
	shareOverheadBytes = 256
)

// EstimateDiskBytes returns the space that the placement needs on each of its servers.
func (t PlacementTotals) EstimateDiskBytes() int64 {
	return t.ShareBytes + t.ShareBytes/overheadDivisor + t.SegmentCount*shareOverheadBytes
}
