package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
)

const taggingDirectiveHeader = "X-Amz-Tagging-Directive"

// tagCountTimeout bounds the delay of an object whose tags cannot be read.
const tagCountTimeout = 3 * time.Second

func (g *Gateway) getObjectTagging(r *request) error {
	tags, info, err := g.client.GetTags(r.Context(), r.bucket, r.key, r.version)
	if err != nil {
		return r.convertLookupError(err)
	}
	if err := r.checkNotWithdrawn(info); err != nil {
		return err
	}
	r.setVersionID(info)
	return r.writeResult("Tagging", s3metadata.Tagging{TagSet: s3metadata.NewTagSet(tags)})
}

func (g *Gateway) putObjectTagging(r *request) error {
	var document s3metadata.Tagging
	if err := r.readXML(&document); err != nil {
		return err
	}
	tags, err := document.TagSet.ToTags()
	if err != nil {
		return err
	}
	return g.replaceTags(r, tags, http.StatusOK)
}

func (g *Gateway) deleteObjectTagging(r *request) error {
	return g.replaceTags(r, nil, http.StatusNoContent)
}

// checkKeptTags applies the catalog's rule for the tags of a kept version to a key pair, which may lack the gateway's admin grant.
func (g *Gateway) checkKeptTags(r *request, selected coset.ObjectInfo) error {
	if r.version == (coset.VersionID{}) || selected.TagsID == (coset.TagsID{}) {
		return nil
	}
	current, err := g.client.Stat(r.Context(), r.bucket, r.key)
	if err != nil && !errors.Is(err, coset.ErrNotFound) {
		return err
	}
	if err == nil && current.Version == selected.Version {
		return nil
	}
	return r.pair.RequireAction(auth.Admin, r.bucket, r.key)
}

func (g *Gateway) replaceTags(r *request, tags coset.Tags, status int) error {
	if !r.pair.IsAllowed(auth.Admin, r.bucket, r.key) {
		info, err := g.client.StatVersion(r.Context(), r.bucket, r.key, r.version)
		if err != nil {
			return r.convertLookupError(err)
		}
		if err := cmp.Or(r.checkNotWithdrawn(info), g.checkKeptTags(r, info)); err != nil {
			return err
		}
	}
	info, err := g.client.PutTags(r.Context(), r.bucket, r.key, r.version, tags)
	if err != nil {
		return r.convertLookupError(err)
	}
	r.setVersionID(info)
	r.writeStatus(status)
	return nil
}

// getCopyTags applies x-amz-tagging-directive. The result is not nil.
func (r *request) getCopyTags(source *copySource) (coset.Tags, error) {
	switch r.Header.Get(taggingDirectiveHeader) {
	case "REPLACE":
		return s3metadata.ParseTags(r.Header)
	case "COPY", "":
		tags, err := source.ReadTags(r.Context())
		if tags == nil {
			tags = coset.Tags{}
		}
		return tags, err
	default:
		return nil, s3error.InvalidArgument.Errorf("x-amz-tagging-directive must be COPY or REPLACE.")
	}
}

// setTagHeaders omits the count for a range, so that a region query reads no further segment. Tags that cannot be read count as one:
// the object stays readable, and a program that copies it still asks for them. MinIO's directive ACCESS asks for the tags themselves.
func (r *request) setTagHeaders(object *coset.PinnedVersion) error {
	ctx, isRequested := r.Context(), r.Header.Get(taggingDirectiveHeader) == "ACCESS"
	if object.GetInfo().TagsID == (coset.TagsID{}) || r.asksForRange() && !isRequested {
		return nil
	}
	if !isRequested {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, tagCountTimeout)
		defer cancel()
	}
	tags, err := object.ReadTags(ctx)
	if r.setHeader("x-amz-tagging-count", strconv.Itoa(max(1, len(tags)))); !isRequested {
		return nil
	}
	r.setHeader("x-amz-tagging", s3metadata.FormatTags(tags))
	return err
}
