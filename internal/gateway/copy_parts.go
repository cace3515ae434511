package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/byterange"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
)

// partSourceName is the entry of a copied part's metadata that holds its partSource as JSON.
const partSourceName = "coset-copy-source"

var errSourceChanged = s3error.PreconditionFailed.Errorf("The source was overwritten during the copy. Start the copy again.")

// partSource lets the completion, on any gateway, check that the copied parts come from one version.
type partSource struct {
	// KeyHash identifies the source's bucket and key.
	KeyHash []byte
	Version coset.VersionID
	// Offset and Length locate the part in the Size bytes of the source.
	Offset, Length, Size int64
	// IsValidated is set if the request named the version by its ID or ETag.
	IsValidated   bool
	IsDestination bool
	// RangeRefusal is the message of copySource.rangeRefusal.
	RangeRefusal string `json:",omitempty"`
	// MD5 and Mode are those in the source's metadata.
	MD5, Mode string
}

func (g *Gateway) copyPart(r *request) error {
	rangeText := r.Header.Get("X-Amz-Copy-Source-Range")
	source, err := g.openCopySource(r, rangeText != "")
	if err != nil {
		return err
	}
	defer source.Close()
	bytes, err := byterange.ParseCopyRange(rangeText, source.GetInfo().Size)
	if err != nil {
		return cmp.Or(source.rangeRefusal, err)
	}
	reader, err := source.NewRangeReader(r.Context(), bytes.Offset, bytes.Length)
	if err != nil {
		return err
	}
	defer reader.Close()
	metadata, err := formatPartSource(r.Context(), source, bytes)
	if err != nil {
		return err
	}
	upload, err := r.parseUpload()
	if err != nil {
		return err
	}
	var part coset.PartInfo
	var value checksum.Value
	err = r.runWithKeepAlive(func() (err error) {
		if err := g.client.RecordPartSource(r.Context(), upload, source.GetInfo()); err != nil {
			return err
		}
		part, value, err = g.storePart(r, checksum.NewReader(reader, bytes.Length), nil, metadata)
		return err
	})
	if err != nil {
		return err
	}
	return r.writeResult("CopyPartResult", copyResult{s3id.FormatETag(part.ID), formatTime(part.ModifiedAt), s3metadata.FormatPartChecksum(value)})
}

// formatPartSource returns the metadata of the part that copies bytes from source.
func formatPartSource(ctx context.Context, source *copySource, bytes byterange.Range) (coset.Metadata, error) {
	metadata, err := source.ReadMetadata(ctx)
	if err != nil {
		return nil, err
	}
	info := source.GetInfo()
	keyHash := sha256.Sum256([]byte(info.Bucket + "/" + info.Key))
	record := partSource{
		KeyHash: keyHash[:], Version: info.Version, Offset: bytes.Offset, Length: bytes.Length, Size: info.Size,
		IsValidated: source.isNamed, IsDestination: source.isDestination,
		MD5: metadata[s3metadata.ContentMD5Name], Mode: metadata[s3metadata.FileModeName],
	}
	if source.rangeRefusal != nil {
		record.RangeRefusal = convertError(source.rangeRefusal).Message
	}
	text, err := json.Marshal(record)
	return coset.Metadata{partSourceName: string(text)}, err
}

// copiedParts holds the sources of the copied parts of a completion, in order.
type copiedParts struct {
	sources []partSource
	// isWhole is set if the object is exactly one version.
	isWhole bool
}

func parseCopiedParts(partMetadata []coset.Metadata) (copiedParts, error) {
	parts, offset, isPrefix := copiedParts{}, int64(0), true
	for _, metadata := range partMetadata {
		var source partSource
		if metadata[partSourceName] == "" {
			isPrefix = false
			continue
		} else if err := json.Unmarshal([]byte(metadata[partSourceName]), &source); err != nil {
			return parts, s3error.InvalidPart.Errorf("The entry %s in the metadata of a part is malformed.", partSourceName)
		}
		parts.sources = append(parts.sources, source)
		isPrefix = isPrefix && source.Offset == offset && source.Version == parts.sources[0].Version
		offset += source.Length
	}
	parts.isWhole = isPrefix && offset == parts.sources[0].Size
	return parts, nil
}

// hasSourceMD5 reports whether partMetadata belongs to a part that was copied from an object with a computed MD5.
func hasSourceMD5(partMetadata coset.Metadata) bool {
	parts, err := parseCopiedParts([]coset.Metadata{partMetadata})
	return err == nil && len(parts.sources) > 0 && parts.sources[0].MD5 != ""
}

// checkVersions refuses two versions of one key unless the client named both.
func (p copiedParts) checkVersions() error {
	unvalidatedVersions := map[string]coset.VersionID{}
	for _, source := range p.sources {
		if !source.IsValidated {
			unvalidatedVersions[string(source.KeyHash)] = source.Version
		}
	}
	if slices.ContainsFunc(p.sources, func(source partSource) bool {
		version, isFound := unvalidatedVersions[string(source.KeyHash)]
		return isFound && version != source.Version
	}) {
		return errSourceChanged
	}
	return nil
}

// hasUnvalidatedSource reports whether a part was copied by a request that did not name the version of its source.
func (p copiedParts) hasUnvalidatedSource() bool {
	return slices.ContainsFunc(p.sources, func(source partSource) bool { return !source.IsValidated })
}

// findRangeRefusal returns the deferred 412 of a part, unless the parts are exactly one version of their own key. That equals a
// CopyObject onto itself, which needs no pin.
func (p copiedParts) findRangeRefusal() error {
	index := slices.IndexFunc(p.sources, func(source partSource) bool { return source.RangeRefusal != "" })
	if index < 0 || p.isWhole {
		return nil
	}
	return s3error.PreconditionFailed.Errorf("%s", p.sources[index].RangeRefusal)
}

// getReplacedVersion returns the version of the upload's own key that a part was copied from, or zero.
func (p copiedParts) getReplacedVersion() coset.VersionID {
	if index := slices.IndexFunc(p.sources, func(source partSource) bool { return source.IsDestination }); index >= 0 {
		return p.sources[index].Version
	}
	return coset.VersionID{}
}

// getWholeVersion returns the version whose exact bytes the parts hold, or zero.
func (p copiedParts) getWholeVersion() coset.VersionID {
	if p.isWhole {
		return p.sources[0].Version
	}
	return coset.VersionID{}
}

// getInheritedMetadata returns the entries of the source that S3 clients cannot copy, because they do not see them.
func (p copiedParts) getInheritedMetadata() coset.Metadata {
	metadata := coset.Metadata{}
	if index := slices.IndexFunc(p.sources, func(source partSource) bool { return source.Mode != "" }); index >= 0 {
		metadata[s3metadata.FileModeName] = p.sources[index].Mode
	}
	if p.isWhole && p.sources[0].MD5 != "" {
		metadata[s3metadata.ContentMD5Name] = p.sources[0].MD5
	}
	return metadata
}

// verifyCopiedParts applies the rules of CopyObject to the parts of a completion.
func (g *Gateway) verifyCopiedParts(r *request, upload coset.Upload, partMetadata []coset.Metadata) (copiedParts, error) {
	parts, err := parseCopiedParts(partMetadata)
	if err == nil {
		err = cmp.Or(parts.findRangeRefusal(), parts.checkVersions())
	}
	if err != nil || !parts.isWhole || !parts.sources[0].IsDestination || !r.mayBeMoving() {
		return parts, err
	}
	metadata, err := g.client.ReadUploadMetadata(r.Context(), upload)
	if err != nil {
		return parts, err
	}
	sourceMetadata, err := g.readVersionMetadata(r.Context(), coset.ObjectInfo{Bucket: r.bucket, Key: r.key})
	if err != nil {
		return parts, err
	}
	return parts, r.checkMoveKeepsMetadata(metadata, sourceMetadata)
}
