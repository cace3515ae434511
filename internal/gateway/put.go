package gateway

import (
	"errors"
	"net/http"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// earlyCheckSize is the body size in bytes from which a lookup of the bucket is cheap next to the upload that it may save.
const earlyCheckSize = 1 << 20

func (g *Gateway) putObject(r *request) error {
	if r.hasCopySource() {
		return g.copyObject(r)
	}
	metadata, err := parseMetadata(r.Header)
	if err != nil {
		return err
	}
	body, algorithm, err := r.openData()
	if err != nil {
		return err
	}
	if length := body.GetDeclaredLength(); length >= 0 && length <= g.options.MD5SizeLimit {
		body.AddAlgorithm(checksum.MD5)
	}
	info, err := g.storeObject(r, body, metadata, algorithm)
	if err != nil {
		return err
	}
	r.setHeader("ETag", formatETag(info.Version))
	r.setChecksumHeader(body.GetValue(algorithm))
	r.writeStatus(http.StatusOK)
	return nil
}

// storeObject writes data under the request's key and conditions. It adds the checksum of algorithm,
// and the MD5 if data computes it, to metadata. Nothing is stored unless data ends with io.EOF.
func (g *Gateway) storeObject(r *request, data *checksum.Reader, metadata coset.Metadata, algorithm *checksum.Algorithm) (coset.ObjectInfo, error) {
	length := data.GetDeclaredLength()
	conditions, err := g.resolveWriteConditions(r)
	if err == nil && (length < 0 || length >= earlyCheckSize) {
		err = g.checkKeyIsWritable(r)
	}
	if err != nil {
		return coset.ObjectInfo{}, err
	}
	data.AddAlgorithm(algorithm)
	info, err := g.client.Put(r.Context(), r.bucket, r.key, data, coset.PutOptions{
		Conditions: conditions.Conditions,
		Metadata:   metadata,
		SizeHint:   max(0, length),
		GetTrailingMetadata: func() coset.Metadata {
			checksums := collectChecksums(data, algorithm)
			if value := data.GetValue(checksum.MD5); value.Algorithm != nil {
				checksums[contentMD5Name] = value.Text
			}
			return checksums
		},
	})
	r.setEncryptionHint()
	return info, conditions.convertError(err)
}

// checkKeyIsWritable refuses, before its data is sent, a write that the commit would refuse.
func (g *Gateway) checkKeyIsWritable(r *request) error {
	bucket, err := g.client.StatBucket(r.Context(), r.bucket)
	if err != nil || !bucket.WriteOnce {
		return err
	}
	if _, err = g.client.Stat(r.Context(), r.bucket, r.key); errors.Is(err, coset.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return s3error.AccessDenied.Errorf("The key exists and the bucket is write-once. Use another key.")
}
