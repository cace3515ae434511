package gateway

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
)

// rclone and s3cmd keep an object's MD5 in its user metadata. That entry may belong to other contents, and without it they take
// a changed file of equal size for stored. So they get only an MD5 that Coset has computed, at the latest when they ask for it.

// memoryPerVersionHasher is the part of the memory limit for which the gateway caches one versionHasher of about 600 bytes.
const memoryPerVersionHasher = 16 << 10

const s3cmdMD5Prefix = "md5:"

func (r *request) isFromRclone() bool { return strings.HasPrefix(r.UserAgent(), "rclone/") }

// isFromS3cmd recognizes s3cmd, which is the only common client that sends no User-Agent.
func (r *request) isFromS3cmd() bool {
	return r.UserAgent() == "" || strings.HasPrefix(r.UserAgent(), "s3cmd")
}

// replaceClientMD5 gives rclone and s3cmd the result of findMD5, or none, in the entry of visible where each looks for it
// when the ETag is not an MD5. Other clients get exactly the metadata that was stored.
func (r *request) replaceClientMD5(visible coset.Metadata, digest []byte) {
	switch {
	case r.isFromRclone():
		if delete(visible, s3metadata.RcloneMD5Name); digest != nil {
			visible[s3metadata.RcloneMD5Name] = base64.StdEncoding.EncodeToString(digest)
		}
	case r.isFromS3cmd():
		attributes := slices.DeleteFunc(strings.Split(visible[s3metadata.S3cmdAttributeName], "/"), func(attribute string) bool {
			return attribute == "" || strings.HasPrefix(attribute, s3cmdMD5Prefix) && attribute != s3cmdMD5Prefix+hex.EncodeToString(digest)
		})
		if attribute := s3cmdMD5Prefix + hex.EncodeToString(digest); digest != nil && !slices.Contains(attributes, attribute) {
			attributes = append(attributes, attribute)
		}
		if delete(visible, s3metadata.S3cmdAttributeName); len(attributes) > 0 {
			visible[s3metadata.S3cmdAttributeName] = strings.Join(attributes, "/")
		}
	}
}

// findMD5 returns the MD5 that Coset computed, or nil.
func findMD5(metadata coset.Metadata) []byte {
	if digest, err := base64.StdEncoding.DecodeString(metadata[s3metadata.ContentMD5Name]); err == nil && len(digest) == md5.Size {
		return digest
	}
	return nil
}

// addUploadMD5 adds the MD5 of parts to the metadata of a completion, unless the object inherits one, or the gateway would have to read
// back a part and may not. addMissingMD5 serves the latter.
func (g *Gateway) addUploadMD5(r *request, upload coset.Upload, parts []coset.PartInfo, metadata coset.Metadata) error {
	var size int64
	for _, part := range parts {
		size += part.Size
	}
	if metadata[s3metadata.ContentMD5Name] != "" || size > g.options.MD5SizeLimit {
		return nil
	}
	return r.runWithCompletionKeepAlive(func() error {
		digest, err := g.client.ComputeUploadMD5(r.Context(), upload, parts)
		if err == nil {
			metadata[s3metadata.ContentMD5Name] = base64.StdEncoding.EncodeToString(digest)
		} else if errors.Is(err, coset.ErrPermission) {
			return nil
		}
		return err
	})
}

// versionHasher holds the MD5 of the first bytes of a version, so that a repeated request continues where its client gave up.
type versionHasher struct {
	// lock protects the other fields.
	lock   *semaphore.Weighted
	state  hash.Hash
	offset int64
}

// addMissingMD5 returns metadata with an MD5, which it computes for a version that was stored without one, if the client of d may compare it.
func (d *download) addMissingMD5(metadata coset.Metadata, isPartial bool) (coset.Metadata, error) {
	r := d.request
	if !r.isFromRclone() && !r.isFromS3cmd() || findMD5(metadata) != nil || isPartial && r.Method == http.MethodGet {
		return metadata, nil
	}
	// Its read-ahead would hold memory that the hash needs. The download opens another reader later.
	d.closeReader()
	hasher, _ := d.gateway.caches.versionHashers.getOrLoad(getVersionKey(d.info), func() (*versionHasher, error) {
		return &versionHasher{lock: semaphore.NewWeighted(1), state: md5.New()}, nil
	})
	if err := hasher.lock.Acquire(r.Context(), 1); err != nil {
		return nil, err
	}
	defer hasher.lock.Release(1)
	if hasher.offset < d.info.Size {
		err := hasher.appendRemainder(r, d.gateway.client, d.info)
		if errors.Is(err, coset.ErrNotFound) {
			return nil, s3error.SlowDown.Errorf("The object changed while the gateway computed its MD5. Repeat the request.")
		} else if err != nil {
			return nil, err
		}
	}
	completed := coset.Metadata{}
	maps.Copy(completed, metadata)
	completed[s3metadata.ContentMD5Name] = base64.StdEncoding.EncodeToString(hasher.state.Sum(nil))
	return completed, nil
}

// appendRemainder makes a lookup of its own, so that the audit log records a read even for a HEAD.
func (h *versionHasher) appendRemainder(r *request, client *coset.Client, info coset.ObjectInfo) error {
	version, err := client.PinVersion(r.Context(), info.Bucket, info.Key, coset.PinOptions{LookupOptions: coset.LookupOptions{Version: info.Version}})
	if err != nil {
		return err
	}
	defer version.Close()
	reader, err := version.NewRangeReader(r.Context(), h.offset, info.Size-h.offset)
	if err != nil {
		return err
	}
	defer reader.Close()
	count, err := io.Copy(h.state, reader)
	h.offset += count
	return err
}
