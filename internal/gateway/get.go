package gateway

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/byterange"
	"github.com/tinmoor/coset/internal/gateway/readpin"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/s3id"
	"github.com/tinmoor/coset/internal/gateway/s3lock"
	"github.com/tinmoor/coset/internal/gateway/s3metadata"
	"github.com/tinmoor/coset/internal/httpserver"
)

// minBulkRangeLength is below the part size with which S3 clients download in parallel.
const minBulkRangeLength = 1 << 20

// selection is what a GetObject or HeadObject request asks for.
type selection struct {
	byterange.Range
	isPartial bool
	part      *coset.PartInfo // set if the request names a part of a multipart object
}

// getObject serves GetObject and HeadObject. The whole response comes from the version that pinObject returns.
func (g *Gateway) getObject(r *request) error {
	if err := g.offerVersionRegion(r); err != nil {
		return err
	}
	var read *readpin.Read
	if r.Method == http.MethodGet {
		var err error
		if read, err = g.startRead(r, r.bucket, r.version, r.Header.Get("If-Match"), r.Header.Get("If-Range")); err != nil {
			return err
		}
	}
	object, parts, err := g.pinObject(r)
	if err != nil {
		return r.convertLookupError(err)
	}
	defer object.Close()
	info := object.GetInfo()
	if err := r.checkNotWithdrawn(info); err != nil {
		return err
	}
	status, err := g.evaluateLookupConditions(r, "", info, r.version)
	if err != nil {
		return err
	}
	switch status {
	case http.StatusPreconditionFailed:
		return errPreconditionFailed
	case http.StatusNotModified:
		r.setVersionHeaders(info)
		r.writeStatus(http.StatusNotModified)
		return nil
	}
	selected, err := r.selectBytes(info, parts)
	body := &download{gateway: g, request: r, object: object, info: info}
	defer body.close()
	if r.Method == http.MethodGet {
		body.remaining = selected.Range
	}
	// The first block and the metadata take the same round trip. That precedes the status, so that a refused read gets an error status.
	if err := body.start(); err != nil {
		return err
	}
	// A malformed request gets its own error.
	if code := s3error.GetCode(err); read != nil && (err == nil || code == s3error.InvalidRange || code == s3error.InvalidPart) {
		if err := r.checkPin(read, info); err != nil {
			return err
		}
	}
	if err != nil {
		if s3error.GetCode(err) == s3error.InvalidRange {
			r.setHeader("Content-Range", "bytes */"+strconv.FormatInt(info.Size, 10))
		}
		return err
	}
	metadata, err := object.ReadMetadata(r.Context())
	if err != nil {
		return err
	}
	if err := body.readFirstBlock(); err != nil {
		return err
	}
	if r.confirmAdmission != nil {
		if err := r.confirmAdmission(); err != nil {
			return err
		}
	}
	if err := g.setRequestedChecksum(r, selected, metadata); err != nil {
		return err
	}
	if metadata, err = body.addMissingMD5(metadata, selected.isPartial); err != nil {
		return err
	}
	if err := r.setTagHeaders(object); err != nil {
		return err
	}
	r.setMetadataHeaders(metadata)
	r.writeObjectStatus(info, selected)
	// If the process ends during the body, the kernel must not end it cleanly.
	httpserver.SetResetOnClose(r.getConnection(), true)
	if err := body.writeBlocks(); err != nil {
		return err
	}
	httpserver.SetResetOnClose(r.getConnection(), http.NewResponseController(r.writer).Flush() != nil)
	return nil
}

// checkCapacity refuses a request during an overload. Parts and long ranges are exempt, because they usually continue a transfer.
func (g *Gateway) checkCapacity(r *request) error {
	if _, length := byterange.Estimate(r.Header.Get("Range")); length >= minBulkRangeLength || r.query.Has("partNumber") || r.query.Has("uploadId") {
		return nil
	}
	ctx, confirm, err := g.client.Admit(r.Context())
	if err == nil && r.operation == "GetObject" {
		r.Request, r.confirmAdmission = r.WithContext(ctx), confirm
	}
	return err
}

// asksForRange includes bytes=0-, with which a reader seeks back to the start of its open file.
func (r *request) asksForRange() bool {
	return r.Header.Get("Range") != "" || r.query.Has("partNumber")
}

// checkPin follows the lookup of a GET. It also refuses a range beyond the end of a shorter version, because a client
// may take 416 for the end of the file.
func (r *request) checkPin(read *readpin.Read, info coset.ObjectInfo) error {
	if r.asksForRange() && (r.query.Has("partNumber") || r.keepsRange(info)) {
		return read.CheckRange(r.Context(), info)
	}
	return read.CheckWhole(r.Context(), info)
}

// keepsRange applies If-Range. A date is not a strong validator, so only the ETag keeps the range.
func (r *request) keepsRange(info coset.ObjectInfo) bool {
	ifRange := r.Header.Get("If-Range")
	return ifRange == "" || s3id.ParseETag[coset.VersionID](ifRange) == info.Version
}

// pinObject returns the requested version, and its parts if the request names one.
func (g *Gateway) pinObject(r *request) (*coset.PinnedVersion, []coset.PartInfo, error) {
	options := coset.PinOptions{LookupOptions: coset.LookupOptions{Version: r.version, MetadataOnly: r.Method == http.MethodHead}}
	if r.query.Has("partNumber") {
		object, err := g.client.OpenVersion(r.Context(), r.bucket, r.key, options.LookupOptions)
		if err != nil {
			return nil, nil, err
		}
		return object.PinnedVersion, object.ListParts(), nil
	}
	if r.Method == http.MethodGet {
		options.Offset, options.Length = byterange.Estimate(r.Header.Get("Range"))
		options.SelectPrefetch = func(lastSeen coset.ObjectInfo) (offset, length int64) { return g.selectPrefetch(r, lastSeen) }
	}
	version, err := g.client.PinVersion(r.Context(), r.bucket, r.key, options)
	return version, nil, err
}

// selectPrefetch returns the range that the download of r reads from the cluster if lastSeen is still current.
func (g *Gateway) selectPrefetch(r *request, lastSeen coset.ObjectInfo) (offset, length int64) {
	status := evaluateReadConditions(r.Header, "", lastSeen)
	selected, err := r.selectBytes(lastSeen, nil)
	if err != nil || status == http.StatusPreconditionFailed || status == http.StatusNotModified {
		return 0, 0
	}
	d := download{gateway: g, request: r, info: lastSeen, remaining: selected.Range}
	if d.takeCachedBlock(); d.remaining.Length == 0 || r.reservation.Budget.HasWaiters() || d.reserveMemory() != nil {
		return 0, 0
	}
	return d.remaining.Offset, d.getReadLength()
}

func (r *request) selectBytes(info coset.ObjectInfo, parts []coset.PartInfo) (selection, error) {
	rangeText := r.Header.Get("Range")
	if r.query.Has("partNumber") {
		if rangeText != "" {
			return selection{}, s3error.InvalidRequest.Errorf("A request cannot have both Range and partNumber.")
		}
		return r.selectPart(info, parts)
	}
	if rangeText == "" || !r.keepsRange(info) {
		return selection{Range: byterange.Range{Length: info.Size}}, nil
	}
	selected, err := byterange.Parse(rangeText, info.Size)
	return selection{Range: selected, isPartial: true}, err
}

// selectPart selects a part by its position. An object that was not assembled from parts is its own first part.
func (r *request) selectPart(info coset.ObjectInfo, parts []coset.PartInfo) (selection, error) {
	number, err := r.parsePartNumber()
	if err != nil {
		return selection{}, err
	}
	if number > max(1, len(parts)) {
		return selection{}, s3error.InvalidPart.Errorf("The object has no part %d.", number)
	}
	selected := selection{Range: byterange.Range{Length: info.Size}}
	if len(parts) > 0 {
		for _, part := range parts[:number-1] {
			selected.Offset += part.Size
		}
		selected.part = &parts[number-1]
		selected.Length = selected.part.Size
	}
	selected.isPartial = selected.Length > 0
	return selected, nil
}

// setRequestedChecksum returns the stored checksum if the client asked for it and it covers exactly the selected bytes.
func (g *Gateway) setRequestedChecksum(r *request, selected selection, metadata coset.Metadata) error {
	value := s3metadata.FindChecksum(metadata)
	if value.Algorithm == nil || r.Header.Get("X-Amz-Checksum-Mode") != "ENABLED" || r.Header.Get("Range") != "" {
		return nil
	}
	checksumType := value.GetType()
	if selected.part != nil {
		partMetadata, err := g.readPartMetadata(r.Context(), []coset.PartInfo{*selected.part})
		if err != nil {
			return err
		}
		value = s3metadata.GetChecksum(partMetadata[0], value.Algorithm)
	}
	r.setChecksumHeader(value)
	r.setHeader("x-amz-checksum-type", checksumType)
	return nil
}

func (r *request) setVersionHeaders(info coset.ObjectInfo) {
	r.setVersionID(info)
	r.setHeader("ETag", s3id.FormatETag(info.Version))
	r.setHeader("Last-Modified", getLastModified(info).UTC().Format(http.TimeFormat))
}

func (r *request) writeObjectStatus(info coset.ObjectInfo, selected selection) {
	r.setVersionHeaders(info)
	// curl discards a response whose date is not after its If-Modified-Since.
	if since, err := http.ParseTime(r.Header.Get("If-Modified-Since")); err == nil && r.Header.Get("If-None-Match") == "" && !getLastModified(info).After(since) {
		r.writer.Header().Del("Last-Modified")
	}
	r.setEncryptionHint()
	s3lock.FormatHeaders(info.Lock, r.setHeader)
	r.setHeader("Accept-Ranges", "bytes")
	r.setHeader("Content-Length", strconv.FormatInt(selected.Length, 10))
	if selected.part != nil {
		r.setHeader("x-amz-mp-parts-count", strconv.Itoa(info.PartCount))
	}
	status := http.StatusOK
	if selected.isPartial {
		r.setHeader("Content-Range", selected.FormatContentRange(info.Size))
		status = http.StatusPartialContent
	}
	r.writeStatus(status)
}

// setMetadataHeaders returns the content headers and user metadata of an object to the client.
func (r *request) setMetadataHeaders(metadata coset.Metadata) {
	r.setHeader("Content-Type", s3metadata.DefaultContentType)
	// A browser would serve ranges of an old version from its cache. S3 tools would store this header with a copy.
	if strings.HasPrefix(r.UserAgent(), "Mozilla/") || r.Header.Get("X-Amz-Signature") != "" {
		r.setHeader("Cache-Control", "no-store")
	}
	missingCount := 0
	visible := s3metadata.SelectVisible(metadata)
	r.replaceClientMD5(visible, findMD5(metadata))
	for name, value := range visible {
		switch {
		case slices.Contains(s3metadata.ContentHeaderNames, name):
			r.setHeader(http.CanonicalHeaderKey(name), value)
		case httpguts.ValidHeaderFieldName(name):
			r.setHeader(name, s3metadata.EncodeValue(value))
		default:
			missingCount++
			r.setHeader("x-amz-missing-meta", strconv.Itoa(missingCount))
		}
	}
	for _, name := range s3metadata.ContentHeaderNames {
		if value := r.query.Get("response-" + name); value != "" {
			r.setHeader(http.CanonicalHeaderKey(name), value)
		}
	}
}
