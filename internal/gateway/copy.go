package gateway

import (
	"cmp"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"unicode/utf8"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/checksum"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
	"github.com/tinmoor/coset/internal/gateway/s3xml"
)

// A CopyObject within a bucket shares the segments of its source if it can. Any other copy is decoded and encoded again by the gateway.

type copyResult struct {
	ETag         string
	LastModified string
	Checksum     []s3xml.Element
}

// copySource is the pinned source of a copy.
type copySource struct {
	*coset.Object
	// isNamed is set if the request names the version by its ID or ETag.
	isNamed bool
	// isDestination is set if the request selects whichever version is current in the key that it writes.
	isDestination bool
	// rangeRefusal is the 412 for an unpinned range of the destination. A completion with all of its ranges is exempt from it.
	rangeRefusal error
}

func (r *request) hasCopySource() bool { return len(r.Header["X-Amz-Copy-Source"]) > 0 }

// parseCopySource parses "[/]BUCKET/KEY[?versionId=ID]", in which BUCKET/KEY is percent-encoded and + is a space.
func parseCopySource(text string) (bucket, key string, version coset.VersionID, err error) {
	encodedPath, versionID, _ := strings.Cut(text, s3id.VersionIDQuery)
	path, err := url.QueryUnescape(encodedPath)
	bucket, key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || bucket == "" || key == "" || !utf8.ValidString(path) {
		return "", "", version, s3error.InvalidArgument.Errorf("x-amz-copy-source must have the form BUCKET/KEY, in percent-encoded UTF-8.")
	}
	version, err = s3id.ParseVersionID(versionID)
	return bucket, key, version, err
}

// openCopySource pins the source of a copy and evaluates its conditions. The caller closes the result.
func (g *Gateway) openCopySource(r *request, isPartial bool) (*copySource, error) {
	bucket, key, version, err := parseCopySource(r.Header.Get("X-Amz-Copy-Source"))
	if err != nil {
		return nil, err
	}
	if err := r.pair.RequireAction(auth.Read, bucket, key); err != nil {
		return nil, err
	}
	isDestination := bucket == r.bucket && key == r.key
	if isDestination {
		if isDestination, err = g.selectsCurrentVersion(r, version); err != nil {
			return nil, err
		}
	}
	read, err := g.startRead(r, bucket, version, r.Header.Get("X-Amz-Copy-Source-If-Match"))
	if err != nil {
		return nil, err
	}
	r.setEncryptionHint()
	source, err := g.client.OpenVersion(r.Context(), bucket, key, coset.LookupOptions{Version: version})
	if errors.Is(err, coset.ErrNotFound) && version != (coset.VersionID{}) {
		return nil, s3error.NoSuchVersion.Errorf("%v", err)
	} else if err != nil {
		return nil, err
	}
	if !source.GetInfo().Lock.IsUsable() {
		_ = source.Close()
		return nil, s3error.AccessDenied.Errorf("The source was purged, and only its lock keeps this version. A copy would make it readable again.")
	}
	if source.GetInfo().Versioned {
		r.setHeader("x-amz-copy-source-version-id", s3id.FormatVersionID(source.GetInfo()))
	}
	if status, err := g.evaluateLookupConditions(r, "X-Amz-Copy-Source-", source.GetInfo(), version); err != nil || status != http.StatusOK {
		_ = source.Close()
		return nil, cmp.Or(err, errPreconditionFailed)
	}
	var rangeErr error
	if isPartial {
		rangeErr = read.CheckRange(r.Context(), source.GetInfo())
	}
	if rangeErr != nil && (!isDestination || s3error.GetCode(rangeErr) != s3error.PreconditionFailed) {
		_ = source.Close()
		return nil, rangeErr
	}
	return &copySource{source, read.NamesVersion(source.GetInfo().Version), isDestination, rangeErr}, nil
}

// selectsCurrentVersion reports whether version, in the request's key, would also select the result of the next write.
func (g *Gateway) selectsCurrentVersion(r *request, version coset.VersionID) (bool, error) {
	if version != coset.NullVersion {
		return version == coset.VersionID{}, nil
	}
	current, err := g.client.Stat(r.Context(), r.bucket, r.key)
	if errors.Is(err, coset.ErrNotFound) {
		_, isMarker := coset.GetDeleteMarker(err)
		return !isMarker, nil
	}
	return !current.Versioned, err
}

func (g *Gateway) copyObject(r *request) error {
	source, err := g.openCopySource(r, false)
	if err != nil {
		return err
	}
	defer source.Close()
	sourceMetadata, err := source.ReadMetadata(r.Context())
	if err != nil {
		return err
	}
	metadata, err := r.getCopyMetadata(source.GetInfo(), sourceMetadata)
	if err != nil {
		return err
	}
	tags, err := r.getCopyTags(source)
	if err != nil {
		return err
	}
	algorithm := s3metadata.FindChecksum(sourceMetadata).Algorithm
	if name := r.Header.Get("X-Amz-Checksum-Algorithm"); name != "" {
		if algorithm, err = checksum.ParseAlgorithm(name); err != nil {
			return err
		}
	}
	r.copiedFrom = new(source.GetInfo())
	var replacedVersion coset.VersionID
	if source.isDestination {
		replacedVersion = source.GetInfo().Version
	}
	var info coset.ObjectInfo
	value := s3metadata.FindChecksum(sourceMetadata)
	err = r.runWithKeepAlive(func() (err error) {
		// A new checksum needs the bytes, and so does the recognition of a repeated write to a write-once bucket.
		if algorithm == value.Algorithm && (findMD5(metadata) != nil || source.GetInfo().Size > g.options.MD5SizeLimit) {
			info, err = g.shareSource(r, source, metadata, sourceMetadata, tags, replacedVersion)
			if !errors.Is(err, coset.ErrNotShareable) && !errors.Is(err, coset.ErrWriteOnce) {
				return err
			}
		}
		reader, err := source.NewRangeReader(r.Context(), 0, source.GetInfo().Size)
		if err != nil {
			return err
		}
		defer reader.Close()
		data := checksum.NewReader(reader, source.GetInfo().Size)
		if info, err = g.storeObject(r, data, metadata, tags, algorithm, replacedVersion); err == nil {
			value = data.GetValue(algorithm)
		}
		return err
	})
	if err != nil {
		return err
	}
	r.setVersionID(info)
	return r.writeResult("CopyObjectResult", copyResult{s3id.FormatETag(info.Version), formatTime(getLastModified(info)), s3metadata.FormatObjectChecksum(value)})
}

// shareSource stores a copy that has the parts and the checksum of its source, or returns coset.ErrNotShareable.
func (g *Gateway) shareSource(r *request, source *copySource, metadata, sourceMetadata coset.Metadata, tags coset.Tags, replacedVersion coset.VersionID) (coset.ObjectInfo, error) {
	conditions, err := g.resolveObjectConditions(r, replacedVersion)
	if err != nil {
		return coset.ObjectInfo{}, err
	}
	options := coset.CopyOptions{Conditions: conditions.Conditions, Metadata: coset.Metadata{}, Tags: tags, ShareOnly: true, StartedAt: r.startedAt}
	maps.Copy(options.Metadata, metadata)
	for name, value := range sourceMetadata {
		if s3metadata.IsChecksumName(name) {
			options.Metadata[name] = value
		}
	}
	info, err := g.client.Copy(r.Context(), source.Object, r.bucket, r.key, options)
	return info, conditions.convertError(err)
}

// getCopyMetadata applies x-amz-metadata-directive. A copy always keeps the MD5 and the file's mode, which S3 clients cannot send.
func (r *request) getCopyMetadata(source coset.ObjectInfo, sourceMetadata coset.Metadata) (metadata coset.Metadata, err error) {
	isOntoItself := source.Bucket == r.bucket && source.Key == r.key && !strings.Contains(r.Header.Get("X-Amz-Copy-Source"), s3id.VersionIDQuery)
	switch r.Header.Get("X-Amz-Metadata-Directive") {
	case "REPLACE":
		if metadata, err = s3metadata.Parse(r.Header); err != nil {
			return nil, err
		}
		if isOntoItself {
			if err := r.checkMoveKeepsMetadata(metadata, sourceMetadata); err != nil {
				return nil, err
			}
		}
	case "COPY", "":
		if isOntoItself {
			return nil, s3error.InvalidRequest.Errorf("A copy of an object onto itself needs x-amz-metadata-directive: REPLACE.")
		}
		metadata = maps.Clone(sourceMetadata)
		maps.DeleteFunc(metadata, func(name, _ string) bool {
			return s3metadata.IsChecksumName(name) || strings.HasPrefix(name, s3metadata.UploadEntryPrefix)
		})
	default:
		return nil, s3error.InvalidArgument.Errorf("x-amz-metadata-directive must be COPY or REPLACE.")
	}
	for _, name := range []string{s3metadata.ContentMD5Name, s3metadata.FileModeName} {
		if value := sourceMetadata[name]; value != "" {
			metadata[name] = value
		}
	}
	return metadata, nil
}
