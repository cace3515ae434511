package download

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// ReadTags returns the tags of the catalog's answer to a lookup of bucket and key, which must have a TagsID. They authenticate only
// if a writer of key has sealed them for that version.
func (d *Downloader) ReadTags(ctx context.Context, bucket, key string, record *catalog.Version) (map[string]string, error) {
	tags := record.Tags
	if tags == nil || !tags.Descriptor.IsSigned || catalog.GetTag(tags.Descriptor.ComputeID()) != record.TagsID {
		return nil, errcode.New(errcode.Corrupt, "the catalog returned no signed segment with the tags ID %x", record.TagsID)
	}
	version, err := d.OpenSegment(bucket, segment.NewTagsBinding(key, record.ID), *tags)
	if err != nil {
		return nil, err
	}
	trailer, err := version.ReadTrailer(ctx)
	return trailer.Metadata, err
}
