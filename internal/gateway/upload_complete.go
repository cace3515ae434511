package gateway

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

// completion is the parsed body of CompleteMultipartUpload.
type completion struct {
	parts []coset.PartInfo // only Number and ID are set before verifyCompletion
	// checksums holds, by index in parts, the checksums that the client listed.
	checksums map[int][]checksum.Value
}

func parseCompletion(body []byte) (completion, error) {
	var document struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Parts   []struct {
			PartNumber int
			ETag       string
			Others     []s3xml.Element `xml:",any"`
		} `xml:"Part"`
	}
	if err := s3xml.Parse(body, &document); err != nil {
		return completion{}, err
	}
	if len(document.Parts) == 0 || len(document.Parts) > coset.MaxPartNumber {
		return completion{}, s3error.MalformedXML.Errorf("The request lists %d parts; it must list 1 to %d.", len(document.Parts), coset.MaxPartNumber)
	}
	result := completion{checksums: map[int][]checksum.Value{}}
	for _, part := range document.Parts {
		index := len(result.parts)
		if index > 0 && part.PartNumber <= result.parts[index-1].Number {
			return completion{}, s3error.InvalidPartOrder.Errorf("The parts must be listed in ascending order, each number once.")
		}
		if part.PartNumber < 1 || part.PartNumber > coset.MaxPartNumber {
			return completion{}, s3error.InvalidPart.Errorf("PartNumber must be from 1 to %d.", coset.MaxPartNumber)
		}
		result.parts = append(result.parts, coset.PartInfo{Number: part.PartNumber, ID: s3id.ParseETag[coset.PartID](part.ETag)})
		for _, element := range part.Others {
			// Clients may echo a part as ListParts returns it. Its ETag already fixes its size and time.
			if name, ok := strings.CutPrefix(element.XMLName.Local, s3metadata.ChecksumElementPrefix); !ok && name != "Size" && name != "LastModified" {
				return completion{}, s3error.MalformedXML.Errorf("The element %.80s is unknown in Part.", name)
			} else if ok && element.Text != "" {
				algorithm, err := checksum.ParseAlgorithm(name)
				if err != nil {
					return completion{}, err
				}
				result.checksums[index] = append(result.checksums[index], checksum.Value{Algorithm: algorithm, Text: element.Text})
			}
		}
	}
	return result, nil
}

// completeUpload sends htslib its status only after the commit, because it takes any 200 for success.
func (g *Gateway) completeUpload(r *request) (err error) {
	defer func() { err = r.recordErrorAfterPadding(err) }()
	upload, err := r.parseUpload()
	if err != nil {
		return err
	}
	// The checksum headers of this operation describe the object, not the body.
	body, err := r.readDocument(nil)
	if err != nil {
		return err
	}
	listed, err := parseCompletion(body)
	if err != nil {
		return err
	}
	var conditions writeConditions
	value, copied, err := g.verifyCompletion(r, upload, listed)
	if err == nil {
		conditions, err = g.resolveCompletionConditions(r, upload, copied.getReplacedVersion())
	}
	metadata := copied.getInheritedMetadata()
	if r.setEncryptionHint(); err == nil {
		err = g.addUploadMD5(r, upload, listed.parts, metadata)
	}
	// An upload that has ended can no longer commit, so the call below then succeeds only as a repetition.
	isRepeated := err != nil
	if code := s3error.GetCode(err); code == s3error.PreconditionFailed || code == s3error.InvalidRequest {
		// The version that fails the condition may be this upload's own.
		if _, listErr := g.client.ListParts(r.Context(), upload, 0, 1); listErr != nil {
			err = listErr
		}
	}
	if isRepeated && !errors.Is(err, coset.ErrUploadNotFound) {
		// Clients abort an upload after a refused part, but not after a refused completion.
		if copied.findRangeRefusal() != nil {
			_ = g.client.AbortUpload(r.Context(), upload) // Otherwise it expires.
		}
		return err
	}
	conditions.MayStartMove = copied.getReplacedVersion() != coset.VersionID{} && r.mayBeMoving()
	conditions.Lock = r.lock
	options := coset.CompleteOptions{
		Conditions: conditions.Conditions, MinPartSize: g.options.MinPartSize, Metadata: metadata, RecordWriteDuration: true,
	}
	if value.Algorithm != nil {
		options.Metadata[value.Algorithm.GetHeaderName()] = value.Text
	}
	r.addKeyHistory(&options.Conditions, copied.getWholeVersion())
	info, err := g.client.CompleteUpload(r.Context(), upload, listed.parts, options)
	if err != nil {
		return conditions.convertError(err)
	}
	if isRepeated {
		value = g.readCompletedChecksum(r.Context(), info)
	}
	r.setVersionID(info)
	return r.writeResult("CompleteMultipartUploadResult", struct {
		Location string
		Bucket   string
		Key      s3xml.Text
		ETag     string
		Checksum []s3xml.Element
	}{s3utils.EncodePath("/" + r.bucket + "/" + r.key), r.bucket, s3xml.Text(r.key), s3id.FormatETag(info.Version), s3metadata.FormatObjectChecksum(value)})
}

// readCompletedChecksum returns the checksum of a completed upload, or the zero Value if its version can no longer be read.
func (g *Gateway) readCompletedChecksum(ctx context.Context, info coset.ObjectInfo) checksum.Value {
	metadata, _ := g.readVersionMetadata(ctx, info)
	return s3metadata.FindChecksum(metadata)
}

// readVersionMetadata reads the current version if info.Version is zero.
func (g *Gateway) readVersionMetadata(ctx context.Context, info coset.ObjectInfo) (coset.Metadata, error) {
	object, err := g.client.OpenVersion(ctx, info.Bucket, info.Key, coset.LookupOptions{Version: info.Version, MetadataOnly: true})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return object.ReadMetadata(ctx)
}

// storedParts holds the record and the metadata of each part of a completion.
type storedParts struct {
	parts    []coset.PartInfo
	metadata []coset.Metadata
	// metadataErr is set if the client lacks the read grant, and some metadata is nil because it was not cached.
	metadataErr error
}

// verifyCompletion returns the object's checksum, if it has one, and the sources of its copied parts. It reads no part's contents.
func (g *Gateway) verifyCompletion(r *request, upload coset.Upload, listed completion) (value checksum.Value, copied copiedParts, err error) {
	var stored storedParts
	if stored.parts, err = g.client.ResolveParts(r.Context(), upload, listed.parts); err != nil {
		return value, copied, err
	}
	copy(listed.parts, stored.parts)
	stored.metadata, stored.metadataErr = g.readPartMetadata(r.Context(), stored.parts)
	if stored.metadataErr != nil && !errors.Is(stored.metadataErr, coset.ErrPermission) {
		return value, copied, stored.metadataErr
	}
	if copied, err = g.verifyCopiedParts(r, upload, stored.metadata); err != nil {
		return value, copied, err
	}
	// The unknown parts may have been copied from another version.
	if stored.metadataErr != nil && copied.hasUnvalidatedSource() {
		return value, copied, s3error.AccessDenied.Errorf("This gateway cannot check that all parts were copied from one version, because it may not read " +
			"the destination and does not know some parts. Start the copy again through one gateway, or with x-amz-copy-source-if-match.")
	}
	value, err = g.verifyObjectChecksum(r, upload, listed, stored)
	return value, copied, err
}

// verifyObjectChecksum compares every checksum and the size in the request with the stored parts, and returns the object's checksum, if it has one.
func (g *Gateway) verifyObjectChecksum(r *request, upload coset.Upload, listed completion, stored storedParts) (checksum.Value, error) {
	sentValues, err := checksum.ParseHeaders(r.Header)
	if err != nil {
		return checksum.Value{}, err
	}
	settings, err := g.readUploadChecksum(r.Context(), upload)
	if err != nil {
		return checksum.Value{}, err
	}
	if settings.algorithm == nil && len(sentValues) > 0 {
		if settings, err = parseUploadChecksum(sentValues[0].Algorithm.Name, cmp.Or(r.Header.Get(checksumTypeName), sentValues[0].GetType())); err != nil {
			return checksum.Value{}, err
		}
	}
	if sentType := r.Header.Get(checksumTypeName); sentType != "" && settings.algorithm != nil && !strings.EqualFold(sentType, settings.checksumType) {
		return checksum.Value{}, s3error.BadDigest.Errorf("x-amz-checksum-type differs from the type %s that the upload has.", settings.checksumType)
	}
	sizeText := r.Header.Get("X-Amz-Mp-Object-Size")
	if settings.algorithm == nil && len(listed.checksums) == 0 && sizeText == "" {
		return checksum.Value{}, nil
	}
	parts, size, err := verifyListedParts(listed, stored, settings.algorithm)
	if err != nil {
		return checksum.Value{}, err
	}
	if sizeText != "" && sizeText != strconv.FormatInt(size, 10) {
		return checksum.Value{}, s3error.InvalidRequest.Errorf("x-amz-mp-object-size differs from the size of the parts, %d bytes.", size)
	}
	if settings.algorithm == nil {
		return checksum.Value{}, nil
	}
	value, err := settings.algorithm.CombineParts(settings.checksumType, parts)
	for _, sent := range sentValues {
		if err == nil && (sent.Algorithm != value.Algorithm || !value.Matches(sent.Text)) {
			return checksum.Value{}, s3error.BadDigest.Errorf("The %s checksum of the object differs from the one in the request.", sent.Algorithm.Name)
		}
	}
	return value, err
}

// verifyListedParts checks the listed checksums of the parts. It returns each part's checksum of algorithm, and their total size.
func verifyListedParts(listed completion, stored storedParts, algorithm *checksum.Algorithm) ([]checksum.Part, int64, error) {
	if stored.metadataErr != nil {
		return nil, 0, stored.metadataErr
	}
	parts, metadata := stored.parts, stored.metadata
	checksums := make([]checksum.Part, len(parts))
	var size int64
	for i, part := range parts {
		for _, sent := range listed.checksums[i] {
			if s3metadata.GetChecksum(metadata[i], sent.Algorithm) != sent {
				return nil, 0, s3error.InvalidPart.Errorf("Part %d was not uploaded with the listed %s checksum.", part.Number, sent.Algorithm.Name)
			}
		}
		checksums[i] = checksum.Part{Text: s3metadata.GetChecksum(metadata[i], algorithm).Text, Size: part.Size}
		size += part.Size
	}
	return checksums, size, nil
}
