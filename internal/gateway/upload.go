package gateway

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3lock"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

const (
	checksumAlgorithmName = checksum.HeaderPrefix + "algorithm"
	checksumTypeName      = checksum.HeaderPrefix + "type"

	partMetadataConcurrency = 16
)

// uploadChecksum is the checksum that CreateMultipartUpload asked for. The zero value is none.
type uploadChecksum struct {
	algorithm    *checksum.Algorithm
	checksumType string
}

// parseUploadChecksum validates an algorithm name and a checksum type, and applies S3's default type.
func parseUploadChecksum(algorithmName, checksumType string) (uploadChecksum, error) {
	if algorithmName == "" {
		return uploadChecksum{}, nil
	}
	algorithm, err := checksum.ParseAlgorithm(algorithmName)
	if err != nil {
		return uploadChecksum{}, err
	}
	defaultType := checksum.Composite
	if algorithm == checksum.CRC64NVME {
		defaultType = checksum.FullObject
	}
	checksumType = cmp.Or(strings.ToUpper(checksumType), defaultType)
	if checksumType != checksum.Composite && (checksumType != checksum.FullObject || !algorithm.IsCRC()) {
		return uploadChecksum{}, s3error.InvalidRequest.Errorf("The checksum type must be %s, or %s with a CRC.", checksum.Composite, checksum.FullObject)
	}
	return uploadChecksum{algorithm, checksumType}, nil
}

// uploadSettings is what CreateMultipartUpload asked for.
type uploadSettings struct {
	checksum   uploadChecksum
	conditions etagConditions
	lock       coset.Lock
}

func (g *Gateway) readUploadSettings(ctx context.Context, upload coset.Upload) (uploadSettings, error) {
	return g.caches.uploads.getOrLoad(upload, func() (settings uploadSettings, err error) {
		metadata, err := g.client.ReadUploadMetadata(ctx, upload)
		if err != nil {
			return settings, err
		}
		settings.conditions = etagConditions{metadata[uploadIfMatchName], metadata[uploadIfNoneMatchName]}
		if settings.lock, err = s3lock.ParseUploadMetadata(metadata); err != nil {
			return settings, err
		}
		settings.checksum, err = parseUploadChecksum(metadata[checksumAlgorithmName], metadata[checksumTypeName])
		return settings, err
	})
}

func (g *Gateway) readUploadChecksum(ctx context.Context, upload coset.Upload) (uploadChecksum, error) {
	settings, err := g.readUploadSettings(ctx, upload)
	return settings.checksum, err
}

// readPartMetadata returns the metadata of each part.
func (g *Gateway) readPartMetadata(ctx context.Context, parts []coset.PartInfo) ([]coset.Metadata, error) {
	metadata := make([]coset.Metadata, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partMetadataConcurrency)
	for i, part := range parts {
		group.Go(func() (err error) {
			metadata[i], err = g.caches.parts.getOrLoad(part.ID, func() (coset.Metadata, error) {
				return g.client.ReadPartMetadata(ctx, part)
			})
			return err
		})
	}
	return metadata, group.Wait()
}

func (r *request) parseUpload() (coset.Upload, error) {
	id, err := coset.ParseID[coset.UploadID](r.query.Get("uploadId"))
	if err != nil {
		return coset.Upload{}, coset.ErrUploadNotFound
	}
	return coset.Upload{Bucket: r.bucket, Key: r.key, ID: id}, nil
}

// uploadName holds the elements that identify an upload in a response.
type uploadName struct {
	Bucket   string
	Key      s3xml.Text
	UploadID string `xml:"UploadId"`
}

func formatUploadName(upload coset.Upload) uploadName {
	return uploadName{upload.Bucket, s3xml.Text(upload.Key), upload.ID.String()}
}

func (g *Gateway) createUpload(r *request) error {
	metadata, err := s3metadata.Parse(r.Header)
	if err != nil {
		return err
	}
	settings, err := parseUploadChecksum(r.Header.Get(checksumAlgorithmName), r.Header.Get(checksumTypeName))
	if err != nil {
		return err
	}
	if settings.algorithm != nil {
		metadata[checksumAlgorithmName], metadata[checksumTypeName] = settings.algorithm.Name, settings.checksumType
		r.setHeader(checksumAlgorithmName, settings.algorithm.Name)
		r.setHeader(checksumTypeName, settings.checksumType)
	}
	// htslib programs reliably fail only if their first request does. Other clients may expect a 412 from the completion.
	if r.isFromHtslib() {
		if _, existing, err := g.findTakenKey(r); err != nil || existing != nil {
			return cmp.Or[error](err, errWriteOnce)
		}
	}
	conditions := r.getETagConditions()
	if _, err := g.evaluateWriteHeaders(r, conditions); err != nil {
		return err
	}
	if err := g.parseWrittenLock(r); err != nil {
		return err
	}
	conditions.addToMetadata(metadata)
	s3lock.AddToUploadMetadata(r.lock, metadata)
	tags, err := s3metadata.ParseTags(r.Header)
	if err != nil {
		return err
	}
	upload, err := g.client.CreateTaggedUpload(r.Context(), r.bucket, r.key, metadata, tags)
	if err != nil {
		return err
	}
	g.caches.uploads.add(upload, uploadSettings{settings, conditions, r.lock})
	r.setEncryptionHint()
	return r.writeResult("InitiateMultipartUploadResult", formatUploadName(upload))
}

func (g *Gateway) uploadPart(r *request) error {
	if r.hasCopySource() {
		return g.copyPart(r)
	}
	body, algorithm, err := r.openData()
	if err != nil {
		return err
	}
	var part coset.PartInfo
	var value checksum.Value
	err = r.runWithUploadKeepAlive(func() (err error) {
		part, value, err = g.storePart(r, body, algorithm, coset.Metadata{})
		return err
	})
	if err != nil {
		return err
	}
	r.setEncryptionHint()
	r.setHeader("ETag", s3id.FormatETag(part.ID))
	r.setChecksumHeader(value)
	r.writeStatus(http.StatusOK)
	return nil
}

// storePart writes data as the request's part. It seals with it metadata and every checksum that CompleteMultipartUpload
// may send: that of the upload, that of sentAlgorithm, and CRC64NVME, which is S3's default.
// The returned checksum is that of sentAlgorithm, or else of the upload.
func (g *Gateway) storePart(
	r *request, data *checksum.Reader, sentAlgorithm *checksum.Algorithm, metadata coset.Metadata,
) (part coset.PartInfo, value checksum.Value, err error) {
	number, err := r.parsePartNumber()
	if err != nil {
		return part, value, err
	}
	upload, err := r.parseUpload()
	if err != nil {
		return part, value, err
	}
	settings, err := g.readUploadSettings(r.Context(), upload)
	if err != nil {
		return part, value, err
	}
	data.MarkConcurrent()
	algorithms := []*checksum.Algorithm{sentAlgorithm, cmp.Or(settings.checksum.algorithm, checksum.CRC64NVME)}
	for _, algorithm := range algorithms {
		data.AddAlgorithm(algorithm)
	}
	getChecksums := func() coset.Metadata { return s3metadata.CollectChecksums(data, algorithms...) }
	options := coset.PartOptions{Metadata: metadata, GetTrailingMetadata: getChecksums, SizeHint: max(0, data.GetDeclaredLength())}
	options.AdmitData = r.reserveBodyMemory
	// A copy usually inherits the MD5 of its source.
	if !hasSourceMD5(metadata) && options.SizeHint <= g.options.MD5SizeLimit {
		options.MD5SizeLimit = g.options.MD5SizeLimit
	}
	if part, err = g.client.PutPart(r.Context(), upload, number, data, options); err != nil {
		return part, value, err
	}
	maps.Copy(metadata, getChecksums())
	g.caches.parts.add(part.ID, metadata)
	return part, data.GetValue(cmp.Or(sentAlgorithm, settings.checksum.algorithm)), nil
}

func (g *Gateway) abortUpload(r *request) error {
	upload, err := r.parseUpload()
	if err != nil {
		return err
	}
	if err := g.client.AbortUpload(r.Context(), upload); err != nil {
		return err
	}
	r.writeStatus(http.StatusNoContent)
	return nil
}
