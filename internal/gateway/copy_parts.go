package gateway

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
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
	IsValidated bool
	// IsRecentlyReplaced is set only in an unvalidated part at Offset 0.
	IsRecentlyReplaced bool
	IsDestination      bool
	// MD5 and Mode are those in the source's metadata.
	MD5, Mode string
}

func (g *Gateway) copyPart(r *request) error {
	source, err := g.openCopySource(r)
	if err != nil {
		return err
	}
	defer source.Close()
	rangeText := r.Header.Get("X-Amz-Copy-Source-Range")
	read := objectRead{kind: unvalidatedRange, info: source.GetInfo(), selectedVersion: source.selectedVersion}
	if read.bytes, err = parseCopyRange(rangeText, read.info.Size); err != nil {
		return err
	}
	if isVersionNamed(read.info, read.selectedVersion, r.Header.Get("X-Amz-Copy-Source-If-Match")) {
		read.kind = validatedRange
	} else if rangeText == "" {
		read.kind = openingRead
	}
	finishTracking, err := g.guardRead(r, read)
	if err != nil {
		return err
	}
	var part coset.PartInfo
	defer func() { finishTracking(part.Size) }()
	reader, err := source.NewRangeReader(r.Context(), read.bytes.offset, read.bytes.length)
	if err != nil {
		return err
	}
	defer reader.Close()
	metadata, err := g.formatPartSource(r, source, read)
	if err != nil {
		return err
	}
	var value checksum.Value
	err = r.runWithKeepAlive(func() (err error) {
		part, value, err = g.storePart(r, checksum.NewReader(reader, read.bytes.length), nil, metadata)
		return err
	})
	if err != nil {
		return err
	}
	return r.writeResult("CopyPartResult", copyResult{formatETag(part.ID), formatTime(part.ModifiedAt), formatPartChecksum(value)})
}

// formatPartSource returns the metadata of the part that read copies from source.
func (g *Gateway) formatPartSource(r *request, source *copySource, read objectRead) (coset.Metadata, error) {
	metadata, err := source.ReadMetadata(r.Context())
	if err != nil {
		return nil, err
	}
	keyHash := sha256.Sum256([]byte(read.info.Bucket + "/" + read.info.Key))
	record := partSource{
		KeyHash: keyHash[:], Version: read.info.Version, Offset: read.bytes.offset, Length: read.bytes.length, Size: read.info.Size,
		IsValidated: read.kind == validatedRange, IsDestination: source.isDestination,
		MD5: metadata[contentMD5Name], Mode: metadata[fileModeName],
	}
	if !record.IsValidated && record.Offset == 0 && record.Length < record.Size {
		if record.IsRecentlyReplaced, err = g.client.HasRecentReplacement(r.Context(), read.info); err != nil {
			return nil, err
		}
	}
	text, err := json.Marshal(record)
	return coset.Metadata{partSourceName: string(text)}, err
}

// copiedParts holds the sources of the copied parts of a completion, in order.
type copiedParts struct {
	sources []partSource
	// isPrefix is set if the object is exactly a prefix of one version, and isWhole if it is all of it.
	isPrefix, isWhole bool
}

func parseCopiedParts(partMetadata []coset.Metadata) (copiedParts, error) {
	parts, offset := copiedParts{isPrefix: true}, int64(0)
	for _, metadata := range partMetadata {
		var source partSource
		if metadata[partSourceName] == "" {
			parts.isPrefix = false
			continue
		} else if err := json.Unmarshal([]byte(metadata[partSourceName]), &source); err != nil {
			return parts, s3error.InvalidPart.Errorf("The entry %s in the metadata of a part is malformed.", partSourceName)
		}
		parts.sources = append(parts.sources, source)
		parts.isPrefix = parts.isPrefix && source.Offset == offset && source.Version == parts.sources[0].Version
		offset += source.Length
	}
	parts.isWhole = parts.isPrefix && offset == parts.sources[0].Size
	return parts, nil
}

// hasSourceMD5 reports whether partMetadata belongs to a part that was copied from an object with a computed MD5.
func hasSourceMD5(partMetadata coset.Metadata) bool {
	parts, err := parseCopiedParts([]coset.Metadata{partMetadata})
	return err == nil && len(parts.sources) > 0 && parts.sources[0].MD5 != ""
}

// copiesWholeObjects reports whether r is from a transfer tool. It takes a source's size from a listing, which may be hours old.
func (r *request) copiesWholeObjects() bool {
	return r.isFromRclone() || r.isFromS3cmd() || r.getProgram() == awsProgram && !strings.HasPrefix(r.getAWSCommand(), "s3api.")
}

// checkVersions refuses two versions of one key unless the client named both, and a prefix whose length may be the size of an earlier version.
func (p copiedParts) checkVersions(copiesWholeObjects bool) error {
	unvalidatedVersions := map[string]coset.VersionID{}
	for _, source := range p.sources {
		if !source.IsValidated {
			unvalidatedVersions[string(source.KeyHash)] = source.Version
		}
	}
	if p.isPrefix && !p.isWhole && (copiesWholeObjects && !p.sources[0].IsValidated || p.sources[0].IsRecentlyReplaced) ||
		slices.ContainsFunc(p.sources, func(source partSource) bool {
			version, isFound := unvalidatedVersions[string(source.KeyHash)]
			return isFound && version != source.Version
		}) {
		return errSourceChanged
	}
	return nil
}

// getReplacedVersion returns the version of the upload's own key that a part was copied from, or zero.
func (p copiedParts) getReplacedVersion() coset.VersionID {
	if index := slices.IndexFunc(p.sources, func(source partSource) bool { return source.IsDestination }); index >= 0 {
		return p.sources[index].Version
	}
	return coset.VersionID{}
}

// getInheritedMetadata returns the entries of the source that S3 clients cannot copy, because they do not see them.
func (p copiedParts) getInheritedMetadata() coset.Metadata {
	metadata := coset.Metadata{}
	if index := slices.IndexFunc(p.sources, func(source partSource) bool { return source.Mode != "" }); index >= 0 {
		metadata[fileModeName] = p.sources[index].Mode
	}
	if p.isWhole && p.sources[0].MD5 != "" {
		metadata[contentMD5Name] = p.sources[0].MD5
	}
	return metadata
}

// verifyCopiedParts applies the rules of CopyObject to the parts of a completion.
func (g *Gateway) verifyCopiedParts(r *request, upload coset.Upload, partMetadata []coset.Metadata) (copiedParts, error) {
	parts, err := parseCopiedParts(partMetadata)
	if err == nil {
		err = parts.checkVersions(r.copiesWholeObjects())
	}
	if err != nil || !parts.isWhole || !parts.sources[0].IsDestination {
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
	// A client that moves a key onto itself sends the source's metadata, or none.
	if visible := selectVisibleMetadata(metadata); len(visible) == 0 || maps.Equal(visible, selectVisibleMetadata(sourceMetadata)) {
		return parts, s3error.InvalidRequest.Errorf("A multipart copy of an object onto itself must set other metadata.")
	}
	g.recordSelfCopy(r)
	return parts, nil
}
