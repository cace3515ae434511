//go:build unix

package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

const bucket = devcluster.Bucket

// objectClient is what the workload needs of the library or of S3. Errors have the library's categories.
type objectClient interface {
	putObject(ctx context.Context, key string, data []byte, conditions coset.Conditions) (coset.ObjectInfo, error)
	// putParts is a multipart upload.
	putParts(ctx context.Context, key string, parts [][]byte) (coset.ObjectInfo, error)
	// readObject returns the bytes that it received even after an error. A negative length reads the whole object.
	readObject(ctx context.Context, key string, offset, length int64) (coset.ObjectInfo, []byte, error)
	statObject(ctx context.Context, key string) (coset.ObjectInfo, error)
	// deleteObject also reports whether success means that the key existed.
	deleteObject(ctx context.Context, key string) (requiresKey bool, err error)
	listObjects(ctx context.Context, prefix string) ([]coset.ObjectInfo, error)
}

// newUnsentError is the error of a write whose final request was never sent, whatever became of the earlier ones.
func newUnsentError(cause error) error {
	return errcode.New(errcode.Unavailable, "the write was not sent: %v", cause)
}

type libraryClient struct{ *coset.Client }

func (c libraryClient) putObject(ctx context.Context, key string, data []byte, conditions coset.Conditions) (coset.ObjectInfo, error) {
	var reader io.Reader = bytes.NewReader(data)
	if len(data)%2 == 1 {
		reader = io.MultiReader(reader) // A stream that cannot seek takes another retry path.
	}
	return c.Put(ctx, bucket, key, reader, coset.PutOptions{Conditions: conditions})
}

func (c libraryClient) putParts(ctx context.Context, key string, parts [][]byte) (coset.ObjectInfo, error) {
	upload, err := c.CreateUpload(ctx, bucket, key, nil)
	infos := make([]coset.PartInfo, len(parts))
	for index := 0; index < len(parts) && err == nil; index++ {
		infos[index], err = c.PutPart(ctx, upload, index+1, bytes.NewReader(parts[index]), coset.PartOptions{})
	}
	if err != nil {
		return coset.ObjectInfo{}, newUnsentError(err)
	}
	return c.CompleteUpload(ctx, upload, infos, coset.CompleteOptions{})
}

func (c libraryClient) readObject(ctx context.Context, key string, offset, length int64) (coset.ObjectInfo, []byte, error) {
	var reader *coset.Reader
	var err error
	if length < 0 {
		reader, err = c.Get(ctx, bucket, key)
	} else {
		reader, err = c.GetRange(ctx, bucket, key, offset, length)
	}
	if err != nil {
		return coset.ObjectInfo{}, nil, err
	}
	defer reader.Close()
	data, err := io.ReadAll(reader)
	return reader.GetInfo(), data, err
}

func (c libraryClient) statObject(ctx context.Context, key string) (coset.ObjectInfo, error) {
	return c.Stat(ctx, bucket, key)
}

func (c libraryClient) deleteObject(ctx context.Context, key string) (bool, error) {
	return true, c.Delete(ctx, bucket, key)
}

func (c libraryClient) listObjects(ctx context.Context, prefix string) ([]coset.ObjectInfo, error) {
	page, err := c.List(ctx, bucket, coset.ListOptions{Prefix: prefix})
	return page.Objects, err
}

// s3Client uses the gateway process, which the campaign kills and replaces.
type s3Client struct {
	gateway *atomic.Pointer[gatewaytest.Process]
}

// call maps the response to the library's errors. S3 does not say whether a failed change took effect.
func (c s3Client) call(ctx context.Context, method, target string, body []byte, headers ...string) (gatewaytest.Response, error) {
	// The requests are independent. With one user agent, the gateway would take a HEAD and a range for one download.
	headers = append(headers, "User-Agent", rand.Text())
	response, err := c.gateway.Load().Call(ctx, method, "/"+bucket+target, body, headers...)
	code := response.GetElement("Code")
	switch {
	case err != nil:
		return response, errcode.New(errcode.OutcomeUnknown, "gateway connection failed")
	case response.Status == http.StatusPreconditionFailed:
		return response, coset.ErrPrecondition
	case response.Status == http.StatusNotFound && (code == "NoSuchKey" || method == http.MethodHead):
		return response, coset.ErrNotFound
	case response.Status == http.StatusForbidden:
		return response, errcode.New(errcode.Permission, "S3 status 403: %s", response.GetElement("Message"))
	case code == "NoSuchUpload":
		return response, coset.ErrUploadNotFound
	case response.Status == http.StatusRequestedRangeNotSatisfiable:
		return response, errRangePastEnd
	case response.Status >= http.StatusInternalServerError || response.Status == http.StatusOK && method == http.MethodPost && code != "":
		return response, errcode.New(errcode.OutcomeUnknown, "S3 status %d %s", response.Status, code)
	case response.Status >= http.StatusMultipleChoices:
		return response, fmt.Errorf("unexpected S3 status %d: %s", response.Status, response.Body)
	}
	return response, nil
}

var errRangePastEnd = errcode.New(errcode.Invalid, "the range starts past the end")

func parseObjectInfo(key, size, eTag string) (info coset.ObjectInfo, err error) {
	hexadecimalID, _, _ := strings.Cut(strings.Trim(eTag, `"`), "-")
	version, versionErr := coset.ParseID[coset.VersionID](hexadecimalID)
	length, sizeErr := strconv.ParseInt(size, 10, 64)
	if err := errors.Join(versionErr, sizeErr); err != nil {
		return info, fmt.Errorf("malformed S3 response: %v", err) //nolint:errorlint // Must not match ErrInvalid.
	}
	return coset.ObjectInfo{Key: key, Size: length, Version: version}, nil
}

func (c s3Client) putObject(ctx context.Context, key string, data []byte, conditions coset.Conditions) (coset.ObjectInfo, error) {
	var headers []string
	if conditions.IfNoneMatch {
		headers = []string{"If-None-Match", "*"}
	} else if conditions.IfMatch != (coset.VersionID{}) {
		// The ETag's suffix is not known from a version ID, so it is read first.
		response, err := c.call(ctx, http.MethodHead, "/"+key, nil)
		if err != nil && !errors.Is(err, coset.ErrNotFound) {
			return coset.ObjectInfo{}, newUnsentError(err)
		}
		headers = []string{"If-Match", `"` + conditions.IfMatch.String() + `"`}
		if eTag := response.Header.Get("ETag"); strings.Contains(eTag, conditions.IfMatch.String()) {
			headers[1] = eTag
		}
	}
	response, err := c.call(ctx, http.MethodPut, "/"+key, data, headers...)
	if err != nil {
		return coset.ObjectInfo{}, err
	}
	return parseObjectInfo(key, strconv.Itoa(len(data)), response.Header.Get("ETag"))
}

// putParts sends one part, because S3 allows only the last part to be small.
func (c s3Client) putParts(ctx context.Context, key string, parts [][]byte) (coset.ObjectInfo, error) {
	response, err := c.call(ctx, http.MethodPost, "/"+key+"?uploads", nil)
	target, data := "/"+key+"?uploadId="+url.QueryEscape(response.GetElement("UploadId")), bytes.Join(parts, nil)
	if err == nil {
		response, err = c.call(ctx, http.MethodPut, target+"&partNumber=1", data)
	}
	if err != nil {
		return coset.ObjectInfo{}, newUnsentError(err)
	}
	body := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", response.Header.Get("ETag"))
	if response, err = c.call(ctx, http.MethodPost, target, body); err != nil {
		return coset.ObjectInfo{}, err
	}
	return parseObjectInfo(key, strconv.Itoa(len(data)), response.GetElement("ETag"))
}

func (c s3Client) readObject(ctx context.Context, key string, offset, length int64) (coset.ObjectInfo, []byte, error) {
	var headers []string
	if length >= 0 {
		headers = []string{"Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)}
	}
	response, err := c.call(ctx, http.MethodGet, "/"+key, nil, headers...)
	// A range of an overwritten key needs a validator.
	for length >= 0 && response.Status == http.StatusPreconditionFailed {
		if response, err = c.call(ctx, http.MethodHead, "/"+key, nil); err != nil {
			return coset.ObjectInfo{}, nil, err
		}
		response, err = c.call(ctx, http.MethodGet, "/"+key, nil, append(headers, "If-Match", response.Header.Get("ETag"))...)
	}
	if response.Status != http.StatusOK && response.Status != http.StatusPartialContent {
		return coset.ObjectInfo{}, nil, err
	}
	size := response.Header.Get("Content-Length")
	if response.Status == http.StatusPartialContent {
		_, size, _ = strings.Cut(response.Header.Get("Content-Range"), "/")
	}
	info, parseErr := parseObjectInfo(key, size, response.Header.Get("ETag"))
	return info, response.Body, errors.Join(parseErr, err)
}

func (c s3Client) statObject(ctx context.Context, key string) (coset.ObjectInfo, error) {
	response, err := c.call(ctx, http.MethodHead, "/"+key, nil)
	if err != nil {
		return coset.ObjectInfo{}, err
	}
	return parseObjectInfo(key, response.Header.Get("Content-Length"), response.Header.Get("ETag"))
}

func (c s3Client) deleteObject(ctx context.Context, key string) (bool, error) {
	_, err := c.call(ctx, http.MethodDelete, "/"+key, nil)
	return false, err
}

func (c s3Client) listObjects(ctx context.Context, prefix string) ([]coset.ObjectInfo, error) {
	response, err := c.call(ctx, http.MethodGet, "?list-type=2&prefix="+url.QueryEscape(prefix), nil)
	keys, sizes, eTags := response.ListElements("Key"), response.ListElements("Size"), response.ListElements("ETag")
	objects := make([]coset.ObjectInfo, len(keys))
	for index := 0; index < len(keys) && err == nil; index++ {
		objects[index], err = parseObjectInfo(keys[index], sizes[index], eTags[index])
	}
	return objects, err
}
