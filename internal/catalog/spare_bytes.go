package catalog

import "slices"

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

// A share takes up to 1/overheadDivisor of its length, plus shareOverheadBytes, of further space.
const (
	overheadDivisor    = 16
	shareOverheadBytes = 256
)

// EstimateDiskBytes returns the space that the placement needs on each of its servers.
func (t PlacementTotals) EstimateDiskBytes() int64 {
	return t.ShareBytes + t.ShareBytes/overheadDivisor + t.SegmentCount*shareOverheadBytes
}
