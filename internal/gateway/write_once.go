package gateway

import (
	"cmp"
	"errors"
	"hash/maphash"
	"io"
	"maps"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
)

// A write-once bucket refuses to overwrite a key. But clients repeat a PUT whose response was lost, and Arrow
// repeats directory markers. So a write of what the key already holds succeeds, and changes nothing.

// rcloneTimeName is the metadata that rclone rewrites after a file was touched. A write-once object keeps its first value.
const rcloneTimeName = s3metadata.UserPrefix + "mtime"

var errWriteOnce = s3error.AccessDenied.Errorf("The key exists with other contents, metadata or tags, and the bucket is write-once. Use another key.")

var errDeletedDuringWrite = s3error.ServiceUnavailable.Errorf("The key was taken, and was deleted during the request. Nothing was stored. Send it again.")

// contentDigest identifies contents within this process. Its seed is secret, so clients cannot construct a collision.
type contentDigest struct {
	hash maphash.Hash
	size int64
}

func (g *Gateway) newContentDigest() *contentDigest {
	digest := new(contentDigest)
	digest.hash.SetSeed(g.digestSeed)
	return digest
}

func (d *contentDigest) Write(data []byte) (int, error) {
	d.size += int64(len(data))
	return d.hash.Write(data)
}

// recentWriteKey identifies a write to a write-once bucket, for a key pair that cannot read it back.
type recentWriteKey struct {
	accessKey, bucket, key string
	size                   int64
	contentHash            uint64
}

type recentWrite struct {
	info     coset.ObjectInfo
	metadata coset.Metadata
	tags     coset.Tags
}

func (r *request) getRecentWriteKey(digest *contentDigest) recentWriteKey {
	return recentWriteKey{r.accessKey, r.bucket, r.key, digest.size, digest.hash.Sum64()}
}

// findTakenKey reports whether the request's bucket is write-once, and returns the key's version if it is
// and the key is known to exist. A client without the read grant learns that only from the commit.
func (g *Gateway) findTakenKey(r *request) (isWriteOnce bool, existing *coset.ObjectInfo, err error) {
	bucket, err := g.client.StatBucket(r.Context(), r.bucket)
	if err != nil || !bucket.WriteOnce {
		return false, nil, err
	}
	info, err := g.client.Stat(r.Context(), r.bucket, r.key)
	if errors.Is(err, coset.ErrNotFound) || errors.Is(err, coset.ErrPermission) || !info.Lock.IsUsable() {
		return true, nil, nil
	}
	return true, &info, err
}

// findRepeatedWrite returns the current version of the request's key if it has the contents of digest, metadata and any tags, and otherwise errWriteOnce.
func (g *Gateway) findRepeatedWrite(r *request, digest *contentDigest, metadata coset.Metadata, tags coset.Tags) (coset.ObjectInfo, error) {
	var object *coset.Object
	// Without this check, a key pair could confirm a guess of contents that it may not read.
	err := coset.ErrPermission
	if r.pair.IsAllowed(auth.Read, r.bucket, r.key) {
		object, err = g.client.OpenObject(r.Context(), r.bucket, r.key)
	}
	if errors.Is(err, coset.ErrPermission) {
		if recent, isFound := g.caches.recentWrites.get(r.getRecentWriteKey(digest)); isFound && isSameMetadata(recent.metadata, metadata) && maps.Equal(recent.tags, tags) {
			return recent.info, g.checkStillCurrent(r, recent.info.Version)
		}
		return coset.ObjectInfo{}, errWriteOnce
	} else if errors.Is(err, coset.ErrNotFound) {
		return coset.ObjectInfo{}, errDeletedDuringWrite
	} else if err != nil {
		return coset.ObjectInfo{}, err
	}
	defer object.Close()
	if !object.GetInfo().Lock.IsUsable() {
		return coset.ObjectInfo{}, errWriteOnce
	}
	storedMetadata, err := object.ReadMetadata(r.Context())
	if err != nil {
		return coset.ObjectInfo{}, err
	}
	if object.GetInfo().Size != digest.size || !isSameMetadata(storedMetadata, metadata) {
		return coset.ObjectInfo{}, errWriteOnce
	}
	if len(tags) > 0 {
		if storedTags, err := object.ReadTags(r.Context()); err != nil || !maps.Equal(storedTags, tags) {
			return coset.ObjectInfo{}, cmp.Or[error](err, errWriteOnce)
		}
	}
	reader, err := object.NewRangeReader(r.Context(), 0, -1)
	if err != nil {
		return coset.ObjectInfo{}, err
	}
	defer reader.Close()
	stored := g.newContentDigest()
	if _, err := io.Copy(stored, reader); err != nil {
		return coset.ObjectInfo{}, err
	}
	if stored.hash.Sum64() != digest.hash.Sum64() {
		return coset.ObjectInfo{}, errWriteOnce
	}
	return object.GetInfo(), g.checkStillCurrent(r, object.GetInfo().Version)
}

// checkStillCurrent returns nil if version is current in the request's key, which is in a write-once bucket. It needs no read grant:
// the catalog refuses this write in any case, and evaluates IfMatch before the write-once rule. It then records a change of the key,
// so that no earlier delete can follow. It gives that refusal only when it would acknowledge a write of version: if the version is not
// withdrawn, its shares satisfy the write rule, and the keepers have its lock.
func (g *Gateway) checkStillCurrent(r *request, version coset.VersionID) error {
	_, err := g.client.Put(r.Context(), r.bucket, r.key, strings.NewReader(""), coset.PutOptions{Conditions: coset.Conditions{IfMatch: version}})
	switch {
	case errors.Is(err, coset.ErrWriteOnce):
		return nil
	case errors.Is(err, coset.ErrPrecondition):
		return errWriteOnce
	case errors.Is(err, coset.ErrNotFound):
		return errDeletedDuringWrite
	default:
		return cmp.Or[error](err, errWriteOnce)
	}
}

// isSameMetadata ignores the digests of the contents, a default content type, rclone's time and file attributes.
func isSameMetadata(stored, written coset.Metadata) bool {
	normalize := func(metadata coset.Metadata) coset.Metadata {
		metadata = maps.Clone(metadata)
		maps.DeleteFunc(metadata, func(name, value string) bool {
			return s3metadata.IsHiddenName(name) || name == s3metadata.RcloneMD5Name || name == rcloneTimeName || name == "content-type" && value == s3metadata.DefaultContentType
		})
		return metadata
	}
	return maps.Equal(normalize(stored), normalize(written))
}
