package gateway

import (
	"errors"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"unicode/utf8"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// A copy is decoded and encoded again by the gateway: shares are bound to their key, and no server may decode them.

const versionIDQuery = "?versionId="

type copyResult struct {
	ETag         string
	LastModified string
	Checksum     []xmlElement
}

func (r *request) hasCopySource() bool { return len(r.Header["X-Amz-Copy-Source"]) > 0 }

// parseCopySource parses "[/]BUCKET/KEY[?versionId=ID]", in which BUCKET/KEY is percent-encoded and + is a space.
func parseCopySource(text string) (bucket, key string, version coset.VersionID, err error) {
	encodedPath, versionID, _ := strings.Cut(text, versionIDQuery)
	path, err := url.QueryUnescape(encodedPath)
	bucket, key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || bucket == "" || key == "" || !utf8.ValidString(path) {
		return "", "", version, s3error.InvalidArgument.Errorf("x-amz-copy-source must have the form BUCKET/KEY, in percent-encoded UTF-8.")
	}
	version, err = parseVersionID(versionID)
	return bucket, key, version, err
}

// openCopySource pins the source of a copy and evaluates its conditions. The caller closes the result.
func (g *Gateway) openCopySource(r *request) (*coset.Object, error) {
	bucket, key, version, err := parseCopySource(r.Header.Get("X-Amz-Copy-Source"))
	if err != nil {
		return nil, err
	}
	if err := r.pair.requireAction(readAction, bucket, key); err != nil {
		return nil, err
	}
	r.setEncryptionHint()
	source, err := g.client.OpenVersion(r.Context(), bucket, key, coset.LookupOptions{Version: version})
	if errors.Is(err, coset.ErrNotFound) && version != (coset.VersionID{}) {
		return nil, s3error.NoSuchVersion.Errorf("%v", err)
	} else if err != nil {
		return nil, err
	}
	if source.GetInfo().Versioned {
		r.setHeader("x-amz-copy-source-version-id", formatVersionID(source.GetInfo()))
	}
	if evaluateReadConditions(r.Header, "X-Amz-Copy-Source-", source.GetInfo()) != http.StatusOK {
		_ = source.Close()
		return nil, errPreconditionFailed
	}
	return source, nil
}

func (g *Gateway) copyObject(r *request) error {
	r.operation = "CopyObject"
	source, err := g.openCopySource(r)
	if err != nil {
		return err
	}
	defer source.Close()
	reader, err := source.NewRangeReader(r.Context(), 0, -1)
	if err != nil {
		return err
	}
	defer reader.Close()
	sourceMetadata, err := source.ReadMetadata(r.Context())
	if err != nil {
		return err
	}
	metadata, err := r.getCopyMetadata(source.GetInfo(), sourceMetadata)
	if err != nil {
		return err
	}
	algorithm := findChecksum(sourceMetadata).Algorithm
	if name := r.Header.Get("X-Amz-Checksum-Algorithm"); name != "" {
		if algorithm, err = checksum.ParseAlgorithm(name); err != nil {
			return err
		}
	}
	data := checksum.NewReader(reader, source.GetInfo().Size)
	var info coset.ObjectInfo
	err = r.runWithKeepAlive(func() (err error) {
		info, err = g.storeObject(r, data, metadata, algorithm)
		return err
	})
	if err != nil {
		return err
	}
	r.setVersionID(info)
	return r.writeResult("CopyObjectResult", copyResult{
		formatETag(info.Version), formatTime(info.ModifiedAt), formatObjectChecksum(data.GetValue(algorithm)),
	})
}

// getCopyMetadata applies x-amz-metadata-directive. The MD5 describes the contents, so a copy always keeps it.
func (r *request) getCopyMetadata(source coset.ObjectInfo, sourceMetadata coset.Metadata) (metadata coset.Metadata, err error) {
	switch r.Header.Get("X-Amz-Metadata-Directive") {
	case "REPLACE":
		if metadata, err = parseMetadata(r.Header); err != nil {
			return nil, err
		}
	case "COPY", "":
		if source.Bucket == r.bucket && source.Key == r.key && !strings.Contains(r.Header.Get("X-Amz-Copy-Source"), versionIDQuery) {
			return nil, s3error.InvalidRequest.Errorf("A copy of an object onto itself needs x-amz-metadata-directive: REPLACE.")
		}
		metadata = maps.Clone(sourceMetadata)
		maps.DeleteFunc(metadata, func(name, _ string) bool { return isChecksumName(name) })
	default:
		return nil, s3error.InvalidArgument.Errorf("x-amz-metadata-directive must be COPY or REPLACE.")
	}
	if digest := sourceMetadata[contentMD5Name]; digest != "" {
		metadata[contentMD5Name] = digest
	}
	return metadata, nil
}

func (g *Gateway) copyPart(r *request) error {
	r.operation = "UploadPartCopy"
	source, err := g.openCopySource(r)
	if err != nil {
		return err
	}
	defer source.Close()
	selected, err := parseCopyRange(r.Header.Get("X-Amz-Copy-Source-Range"), source.GetInfo().Size)
	if err != nil {
		return err
	}
	reader, err := source.NewRangeReader(r.Context(), selected.offset, selected.length)
	if err != nil {
		return err
	}
	defer reader.Close()
	var part coset.PartInfo
	var value checksum.Value
	err = r.runWithKeepAlive(func() (err error) {
		part, value, err = g.storePart(r, checksum.NewReader(reader, selected.length), nil)
		return err
	})
	if err != nil {
		return err
	}
	return r.writeResult("CopyPartResult", copyResult{formatETag(part.ID), formatTime(part.ModifiedAt), formatPartChecksum(value)})
}
