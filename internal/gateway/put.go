package gateway

import (
	"errors"
	"io"
	"net/http"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
)

// earlyCheckSize is the body size in bytes from which a lookup of the bucket is cheap next to the upload that it may save.
const earlyCheckSize = 1 << 20

func (g *Gateway) putObject(r *request) error {
	if err := g.parseWrittenLock(r); err != nil {
		return err
	}
	if r.hasCopySource() {
		return g.copyObject(r)
	}
	metadata, err := s3metadata.Parse(r.Header)
	if err != nil {
		return err
	}
	tags, err := s3metadata.ParseTags(r.Header)
	if err != nil {
		return err
	}
	body, algorithm, err := r.openData()
	if err != nil {
		return err
	}
	var info coset.ObjectInfo
	err = r.runWithUploadKeepAlive(func() (err error) {
		info, err = g.storeObject(r, body, metadata, tags, algorithm, coset.VersionID{})
		return err
	})
	if err != nil {
		return err
	}
	r.setEncryptionHint()
	r.setVersionID(info)
	r.setHeader("ETag", s3id.FormatETag(info.Version))
	r.setChecksumHeader(body.GetValue(algorithm))
	r.writeStatus(http.StatusOK)
	return nil
}

// resolveObjectConditions is resolveWriteConditions for a PutObject or CopyObject, which has the contents of any replacedVersion.
func (g *Gateway) resolveObjectConditions(r *request, replacedVersion coset.VersionID) (writeConditions, error) {
	conditions, err := g.resolveWriteConditions(r, replacedVersion)
	conditions.MayStartMove = replacedVersion != coset.VersionID{} && r.mayBeMoving()
	r.addKeyHistory(&conditions.Conditions, replacedVersion)
	conditions.Lock = r.lock
	conditions.CopiedFrom = r.copiedFrom
	conditions.KeepsTags = replacedVersion != coset.VersionID{} && r.Header.Get(taggingDirectiveHeader) != "REPLACE"
	conditions.isStricter = conditions.isStricter || conditions.KeepsTags
	return conditions, err
}

// storeObject writes data under the request's key and conditions. It adds the checksum of algorithm,
// and the MD5 if data computes it, to metadata. Nothing is stored unless data ends with io.EOF.
// replacedVersion is that of resolveWriteConditions.
func (g *Gateway) storeObject(
	r *request, data *checksum.Reader, metadata coset.Metadata, tags coset.Tags, algorithm *checksum.Algorithm, replacedVersion coset.VersionID,
) (coset.ObjectInfo, error) {
	length := data.GetDeclaredLength()
	conditions, err := g.resolveObjectConditions(r, replacedVersion)
	mayBeWriteOnce, existing := true, (*coset.ObjectInfo)(nil)
	if err == nil && (length < 0 || length >= earlyCheckSize) {
		mayBeWriteOnce, existing, err = g.findTakenKey(r)
	}
	if err != nil {
		return coset.ObjectInfo{}, err
	}
	data.AddAlgorithm(algorithm)
	isWithinMD5Limit := length >= 0 && length <= g.options.MD5SizeLimit || g.options.MD5SizeLimit >= maxBodySize
	options := coset.PutOptions{Conditions: conditions.Conditions, Metadata: metadata, Tags: tags, SizeHint: max(0, length), StartedAt: r.startedAt}
	options.GetTrailingMetadata = func() coset.Metadata { return collectObjectChecksums(data, algorithm) }
	if isWithinMD5Limit && metadata[s3metadata.ContentMD5Name] == "" {
		options.Hash = data.AddExternalAlgorithm(checksum.MD5)
	}
	input, digest := io.Reader(data), g.newContentDigest()
	if mayBeWriteOnce {
		input = io.TeeReader(data, digest)
	}
	var info coset.ObjectInfo
	switch {
	case existing == nil:
		info, err = g.client.Put(r.Context(), r.bucket, r.key, input, options)
	case length >= 0 && length != existing.Size:
		return info, errWriteOnce
	default:
		err = coset.ErrWriteOnce
	}
	// A repetition commits nothing, so it would leave no mark of a move.
	if errors.Is(err, coset.ErrWriteOnce) && !conditions.IfNoneMatch && !conditions.MayStartMove {
		if _, err := io.Copy(io.Discard, input); err != nil {
			return info, err
		}
		if info, err = g.findRepeatedWrite(r, digest, metadata, tags); err == nil &&
			(r.lock.Mode != 0 && r.lock.Retention != info.Lock.Retention || r.lock.HasLegalHold && !info.Lock.HasLegalHold) {
			err = errWriteOnce
		}
		return info, err
	}
	if err == nil && mayBeWriteOnce {
		g.caches.recentWrites.add(r.getRecentWriteKey(digest), recentWrite{info, metadata, tags})
	}
	return info, conditions.convertError(err)
}

// collectObjectChecksums returns the checksum of algorithm, and the MD5 if data has computed it.
func collectObjectChecksums(data *checksum.Reader, algorithm *checksum.Algorithm) coset.Metadata {
	checksums := s3metadata.CollectChecksums(data, algorithm)
	if value := data.GetValue(checksum.MD5); value.Algorithm != nil {
		checksums[s3metadata.ContentMD5Name] = value.Text
	}
	return checksums
}
