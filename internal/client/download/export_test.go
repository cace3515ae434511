package download

import "github.com/tinmoor/coset/internal/catalog"

// NewVersionRecord returns the self-consistent answer that a catalog would give for these segments.
func NewVersionRecord(head catalog.SegmentRecord, parts ...catalog.SegmentRecord) *catalog.Version {
	summary := catalog.VersionSummary{ID: catalog.GetTag(head.Descriptor.ComputeID()), Size: head.DataLength, PartCount: len(parts)}
	for _, part := range parts {
		summary.Size += part.DataLength
	}
	return &catalog.Version{VersionSummary: summary, Head: head, Parts: parts}
}
