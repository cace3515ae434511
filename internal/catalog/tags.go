package catalog

import (
	"cmp"

	"github.com/tinmoor/coset/internal/topology"
)

// The tags of a version are sealed in a segment of their own, with segment.RoleTags. Its binding has the key, and the version's ID in
// place of an upload's. The segment's GetTag is the tags ID, which is zero for a version without tags. Tags need format 5.

// SetTagsRequest replaces the tags of one version.
type SetTagsRequest struct {
	Bucket, Key string
	Version     Tag
	// MayBeKept also accepts a kept version. Otherwise Version must be current.
	MayBeKept bool `cbor:",omitempty"`
	// Tags is nil to remove the tags.
	Tags *WrittenSegment `cbor:",omitempty"`
	// IfTags, if set, must be the version's tags ID.
	IfTags *Tag `cbor:",omitempty"`
}

func (r *SetTagsRequest) validate() error {
	return cmp.Or(ValidateBucketName(r.Bucket), ValidateKey(r.Key))
}

// GetAttachedTags returns the tags that the mutation registers together with the head of a version, or nil.
func (m *Mutation) GetAttachedTags() *WrittenSegment {
	switch {
	case m.Commit != nil:
		return m.Commit.Tags
	case m.CompleteUpload != nil:
		return m.CompleteUpload.Tags
	default:
		return nil
	}
}

// validateTags returns errcode.ErrInvalid unless the mutation's tags, if it has any, can belong to its version.
func (m *Mutation) validateTags(config *topology.Config) error {
	var version Tag
	tags, bucket := m.GetAttachedTags(), m.DescribeAccess().Bucket
	if tags != nil {
		head := &m.GetWrittenSegment().Record.Descriptor
		if version = GetTag(head.ComputeID()); tags.Record.Descriptor.Writer != head.Writer || tags.Record.Descriptor == *head {
			return newInvalidError("the tags must be a second segment of the head's writer")
		}
	} else if m.SetTags != nil && m.SetTags.Tags != nil {
		tags, version = m.SetTags.Tags, m.SetTags.Version
	} else {
		return nil
	}
	if descriptor := &tags.Record.Descriptor; descriptor.Bucket != bucket || tags.Record.Upload != version || !descriptor.IsSigned || descriptor.IsCopy {
		return newInvalidError("the tags are not a signed segment for version %x in bucket %.80q", version, bucket)
	}
	return tags.validateWithoutData(config)
}
