package gateway

import (
	"encoding/xml"
	"errors"
	"maps"
	"net/http"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

// The parameter metadata=true is MinIO's extension of listings. Its clients take a listing without metadata for objects that have none.

const (
	// maxMetadataPageSize bounds the time and memory of a page, because each entry costs a read.
	maxMetadataPageSize     = 100
	metadataReadConcurrency = 16
)

// elementNamePattern matches the header names that are also XML names.
var elementNamePattern = regexp.MustCompile(`^[A-Za-z][\w.-]*$`)

type listedMetadata struct {
	Entries []s3xml.Element
}

func (r *request) listsMetadata() bool { return r.query.Get("metadata") == "true" }

// addListedMetadata sets UserMetadata and UserTags in entries, if r asks for it. Each entry is described again by the version whose metadata it gets.
// A listed object that has been deleted meanwhile gets none.
func (g *Gateway) addListedMetadata(r *request, page *listing, entries []*objectEntry) error {
	if !r.listsMetadata() {
		return nil
	}
	if err := r.pair.RequireAction(auth.Read, r.bucket, r.query.Get("prefix")); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(r.Context())
	group.SetLimit(metadataReadConcurrency)
	for _, entry := range entries {
		group.Go(func() error {
			options := coset.PinOptions{LookupOptions: coset.LookupOptions{Version: entry.version, MetadataOnly: true}}
			object, err := g.client.PinVersion(ctx, r.bucket, entry.key, options)
			if errors.Is(err, coset.ErrNotFound) {
				return nil
			} else if err != nil {
				return err
			}
			defer object.Close()
			if err := r.checkNotWithdrawn(object.GetInfo()); err != nil {
				return err
			}
			metadata, err := object.ReadMetadata(ctx)
			if err != nil {
				return err
			}
			tags, err := object.ReadTags(ctx)
			if err != nil {
				return err
			}
			*entry = page.newObjectEntry(object.GetInfo(), entry.Owner)
			entry.UserTags = s3metadata.FormatTags(tags)
			entry.UserMetadata, err = formatListedMetadata(entry.key, metadata)
			return err
		})
	}
	return group.Wait()
}

func formatListedMetadata(key string, metadata coset.Metadata) (*listedMetadata, error) {
	visible, result := s3metadata.SelectVisible(metadata), &listedMetadata{}
	for _, name := range slices.Sorted(maps.Keys(visible)) {
		if !elementNamePattern.MatchString(name) {
			return nil, s3error.NotImplemented.Errorf("The key %q has the metadata name %q, which a listing cannot hold. Use HeadObject.", key, name)
		}
		elementName := name
		if !slices.Contains(s3metadata.ContentHeaderNames, name) {
			elementName = http.CanonicalHeaderKey(name)
		}
		result.Entries = append(result.Entries, s3xml.Element{XMLName: xml.Name{Local: elementName}, Text: visible[name]})
	}
	return result, nil
}
