package gateway

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"hash"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
)

// The MD5s of parts cannot be combined, and parts arrive in any order at any gateway. So the gateway reads them back in order:
// during the upload as far as it can, and the rest at the completion.

const (
	maxBackgroundHashCount = 8
	uploadHasherCacheSize  = 1024
	hashedPartPageSize     = 16
)

// uploadHasher holds the MD5 of the first parts of an upload.
type uploadHasher struct {
	// lock protects the other fields.
	lock    *semaphore.Weighted
	state   hash.Hash
	partIDs []coset.PartID
	size    int64
}

// getUploadHasher may return different hashers to concurrent first calls, which only repeats work.
func (g *Gateway) getUploadHasher(upload coset.Upload) *uploadHasher {
	hasher, _ := g.caches.uploadHashers.getOrLoad(upload, func() (*uploadHasher, error) {
		return &uploadHasher{lock: semaphore.NewWeighted(1), state: md5.New()}, nil
	})
	return hasher
}

// appendPart leaves h unchanged after an error.
func (h *uploadHasher) appendPart(ctx context.Context, client *coset.Client, part coset.PartInfo) error {
	state, err := h.state.(hash.Cloner).Clone()
	if err == nil {
		err = client.HashPart(ctx, part, state)
	}
	if err == nil {
		h.state, h.partIDs, h.size = state, append(h.partIDs, part.ID), h.size+part.Size
	}
	return err
}

// startHashingParts hashes, in the background, the stored parts of upload that follow the hashed ones without a gap.
// The completion repeats whatever fails.
func (g *Gateway) startHashingParts(r *request, upload coset.Upload) {
	ctx, hasher := r.Context().Value(serverContextKey{}).(context.Context), g.getUploadHasher(upload)
	g.backgroundHashes.TryGo(func() error {
		if !hasher.lock.TryAcquire(1) {
			return nil
		}
		defer hasher.lock.Release(1)
		for {
			page, err := g.client.ListParts(ctx, upload, len(hasher.partIDs), hashedPartPageSize)
			if err != nil || len(page.Parts) == 0 {
				return err
			}
			for _, part := range page.Parts {
				if part.Number != len(hasher.partIDs)+1 || hasher.size+part.Size > g.options.MD5SizeLimit {
					return nil
				} else if err := hasher.appendPart(ctx, g.client, part); err != nil {
					return err
				}
			}
		}
	})
}

// addUploadMD5 adds the MD5 of parts to the metadata of a completion, unless the object inherits one, or the gateway may not read it.
// addMissingMD5 serves the latter.
func (g *Gateway) addUploadMD5(r *request, upload coset.Upload, parts []coset.PartInfo, metadata coset.Metadata) error {
	var size int64
	var partIDs []coset.PartID
	for _, part := range parts {
		size, partIDs = size+part.Size, append(partIDs, part.ID)
	}
	if metadata[s3metadata.ContentMD5Name] != "" || size > g.options.MD5SizeLimit {
		return nil
	}
	hasher := g.getUploadHasher(upload)
	return r.runWithCompletionKeepAlive(func() error {
		if err := hasher.lock.Acquire(r.Context(), 1); err != nil {
			return err
		}
		defer hasher.lock.Release(1)
		if !slices.Equal(hasher.partIDs, partIDs[:min(len(partIDs), len(hasher.partIDs))]) {
			hasher.state, hasher.partIDs, hasher.size = md5.New(), nil, 0
		}
		for _, part := range parts[len(hasher.partIDs):] {
			if err := hasher.appendPart(r.Context(), g.client, part); errors.Is(err, coset.ErrPermission) {
				return nil
			} else if err != nil {
				return err
			}
		}
		metadata[s3metadata.ContentMD5Name] = base64.StdEncoding.EncodeToString(hasher.state.Sum(nil))
		return nil
	})
}
