package gateway_test

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"sync"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway"
)

func checkObjects(f *fixture) {
	for _, size := range []int{0, 1, 65536, 65537, 1_500_001} {
		data := generateBytes(1, size)
		etag := f.putObject("key", data, "Content-Type", "text/x-vcf", "X-Amz-Meta-Sample", "NA12878")
		require.Regexp(f, `^"[0-9a-f]{32}-1"$`, etag)
		for range 2 { // the second read uses the cache
			header := f.requireContents("key", data).Header
			require.Equal(f, []string{etag, "text/x-vcf", "NA12878", fmt.Sprint(size)},
				[]string{header.Get("ETag"), header.Get("Content-Type"), header.Get("X-Amz-Meta-Sample"), header.Get("Content-Length")})
		}
		require.NotEqual(f, etag, f.putObject("key", data), "an ETag must not depend on the contents")
	}
	f.requireError("BucketNotEmpty", "DELETE", "", nil)
	f.requireStatus(http.StatusOK, "PUT", "", nil)
	response := f.requireStatus(http.StatusOK, "POST", "?delete",
		[]byte("<Delete><Object><Key>key</Key><VersionId>null</VersionId></Object><Object><Key>absent</Key></Object></Delete>"))
	require.Equal(f, []string{"key", "absent"}, response.ListElements("Key"))
	require.Empty(f, response.ListElements("Error"))
	f.requireError("NoSuchKey", "GET", "key", nil)
	f.requireStatus(http.StatusNoContent, "DELETE", "key", nil)
	f.requireStatus(http.StatusNoContent, "DELETE", "", nil)
	f.requireError("NoSuchBucket", "GET", "key", nil)
	f.requireError("NoSuchBucket", "PUT", "key", []byte("data"))
}

func checkKeys(f *fixture) {
	keys := []string{"../x", "/a", "50%", "<&>", "a b", "a+b", "a/", "a//b", "é"}
	for _, key := range keys {
		f.putObject(s3utils.EncodePath(key), []byte(key))
	}
	for _, key := range keys {
		f.requireContents(s3utils.EncodePath(key), []byte(key))
	}
	require.Equal(f, keys, f.sendRequest("GET", "", nil).ListElements("Key"))
	encoded := f.sendRequest("GET", "?list-type=2&encoding-type=url", nil)
	require.Equal(f, "url", encoded.GetElement("EncodingType"))
	for i, encodedKey := range encoded.ListElements("Key") {
		key, err := url.QueryUnescape(encodedKey)
		require.NoError(f, err)
		require.Equal(f, keys[i], key)
	}
	require.Equal(f, []string{"", "a%20b", "a%2Bb", "a//b"}, f.sendRequest("GET", "?encoding-type=url&delimiter=b", nil).ListElements("Prefix"))
	f.requireError("InvalidURI", "PUT", "%FF%FF", []byte("data"))
	f.requireError("KeyTooLongError", "PUT", fmt.Sprintf("%01025d", 0), []byte("data"))
}

func checkListing(f *fixture) {
	for _, key := range []string{"p/a", "p/b/1", "p/b/2", "p/c", "p/d/1", "q"} {
		f.putObject(key, nil)
	}
	for query, markerNames := range map[string][2]string{
		"":             {"marker", "NextMarker"},
		"list-type=2&": {"continuation-token", "NextContinuationToken"},
		"versions&":    {"key-marker", "NextKeyMarker"},
	} {
		var names []string
		for marker, isTruncated := "", true; isTruncated; {
			page := f.requireStatus(http.StatusOK, "GET", "?"+query+"prefix=p/&delimiter=/&max-keys=1&"+markerNames[0]+"="+marker, nil)
			names = append(append(names, page.ListElements("Key")...), page.ListElements("Prefix")[1:]...)
			marker, isTruncated = page.GetElement(markerNames[1]), page.GetElement("IsTruncated") == "true"
		}
		require.Equal(f, []string{"p/a", "p/b/", "p/c", "p/d/"}, names, query)
	}
	f.requireError("InvalidArgument", "GET", "?max-keys=-1", nil)
}

func checkRanges(f *fixture) {
	etag := f.putObject("ten", []byte("0123456789"))
	require.Equal(f, "bytes */10", f.requireError("InvalidRange", "GET", "ten", nil, "Range", "bytes=10-").Header.Get("Content-Range"))
	response := f.requireStatus(http.StatusPartialContent, "GET", "ten", nil, "Range", "bytes=5-99", "If-Range", etag)
	require.Equal(f, []string{"56789", "bytes 5-9/10"}, []string{string(response.Body), response.Header.Get("Content-Range")})
	f.requireContents("ten", []byte("0123456789"), "Range", "bytes=5-", "If-Range", `"other"`)
	f.requireError("PreconditionFailed", "GET", "ten", nil, "If-Match", `"other"`)
	f.requireStatus(http.StatusNotModified, "GET", "ten", nil, "If-None-Match", etag)
}

func checkConditionalWrites(f *fixture) {
	f.requireError("NoSuchKey", "PUT", "key", nil, "If-Match", "*")
	raceWrites := func(headers ...string) (etag string) {
		var writers sync.WaitGroup
		statuses := make([]int, 8)
		for i := range statuses {
			writers.Go(func() {
				statuses[i] = []*fixture{f, f.other}[i%2].sendRequest("PUT", "key", []byte{byte(i)}, headers...).Status
			})
		}
		writers.Wait()
		winner := f.requireStatus(http.StatusOK, "GET", "key", nil)
		for i, status := range statuses {
			require.Equal(f, map[bool]int{true: http.StatusOK, false: http.StatusPreconditionFailed}[i == int(winner.Body[0])], status)
		}
		return winner.Header.Get("ETag")
	}
	first := raceWrites("If-None-Match", "*")
	second := raceWrites("If-Match", first)
	f.requireError("PreconditionFailed", "DELETE", "key", nil, "If-Match", first)
	f.requireStatus(http.StatusNoContent, "DELETE", "key", nil, "If-Match", second)
}

func checkWriteOnce(f *fixture) {
	f.requireError("BucketAlreadyExists", "PUT", "", nil, "X-Amz-Coset-Write-Once", "true")
	f.requireStatus(http.StatusNoContent, "DELETE", "", nil)
	f.requireStatus(http.StatusOK, "PUT", "", nil, "X-Amz-Coset-Write-Once", "true")
	f.putObject("key", []byte("first"))
	f.putObject("source", []byte("second"))
	f.requireError("AccessDenied", "PUT", "key", []byte("second"))
	f.requireError("AccessDenied", "PUT", "key", make([]byte, 2<<20), "Expect", "100-continue")
	f.requireError("AccessDenied", "PUT", "key", nil, "X-Amz-Copy-Source", f.bucket+"/source")
	upload := f.createUpload("late")
	part := f.putPart(upload, 1, []byte("second"))
	f.putObject("late", []byte("first"))
	f.requireError("AccessDenied", "POST", upload, formatCompletion(part))
	f.requireContents("key", []byte("first"))
	f.requireContents("late", []byte("first"))
}

func checkCopies(f *fixture) {
	data := generateBytes(2, 300_000)
	etag := f.putObject("a%20b", data, "X-Amz-Meta-Sample", "old")
	source := f.bucket + "/a%20b"
	f.putObject("copy", nil, "X-Amz-Copy-Source", "/"+source, "X-Amz-Copy-Source-If-Match", etag)
	require.Equal(f, "old", f.requireContents("copy", data).Header.Get("X-Amz-Meta-Sample"))
	f.requireError("InvalidRequest", "PUT", "a%20b", nil, "X-Amz-Copy-Source", source)
	f.putObject("a%20b", nil, "X-Amz-Copy-Source", source, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Sample", "new")
	require.Equal(f, "new", f.requireContents("a%20b", data).Header.Get("X-Amz-Meta-Sample"))
	f.requireError("PreconditionFailed", "PUT", "copy", nil, "X-Amz-Copy-Source", source, "X-Amz-Copy-Source-If-Match", etag)

	upload := f.createUpload("slice")
	part := f.requireStatus(http.StatusOK, "PUT", upload+"&partNumber=1", nil, "X-Amz-Copy-Source", source, "X-Amz-Copy-Source-Range", "bytes=7-99999")
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion("<Part><PartNumber>1</PartNumber><ETag>"+part.GetElement("ETag")+"</ETag></Part>"))
	f.requireContents("slice", data[7:100_000])
}

func checkTwoGateways(f *fixture) {
	for i := range 5 {
		data := []byte{byte(i)}
		f.putObject("key", data, "X-Amz-Meta-Round", fmt.Sprint(i))
		require.Equal(f, fmt.Sprint(i), f.other.requireContents("key", data).Header.Get("X-Amz-Meta-Round"))
	}
	f.requireStatus(http.StatusNoContent, "DELETE", "key", nil)
	f.other.requireError("NoSuchKey", "GET", "key", nil)

	_, err := f.client.Put(f.Context(), f.bucket, "native", http.NoBody, coset.PutOptions{Metadata: coset.Metadata{"sample": "NA12878"}})
	require.NoError(f, err)
	require.Equal(f, "NA12878", f.other.requireContents("native", nil).Header.Get("X-Amz-Meta-Sample"))
}

func checkMD5Metadata(f *fixture) {
	data := []byte("contents")
	digest := md5.Sum(data)
	f.putObject("key", data)
	for userAgent, expected := range map[string][]string{
		"rclone/v1.60": {base64.StdEncoding.EncodeToString(digest[:]), ""},
		"":             {"", fmt.Sprintf("md5:%x", digest)},
		"Boto3/1.26":   {"", ""},
	} {
		header := f.requireContents("key", data, "User-Agent", userAgent).Header
		require.Equal(f, expected, []string{header.Get("X-Amz-Meta-Md5chksum"), header.Get("X-Amz-Meta-S3cmd-Attrs")}, userAgent)
	}
}

// checkStaleMD5 passes on the metadata of other contents, as a program does that edits an object.
func checkStaleMD5(f *fixture) {
	data, stale := []byte("contents"), md5.Sum(nil)
	digest, headers := md5.Sum(data), []string{
		"X-Amz-Meta-Md5chksum", base64.StdEncoding.EncodeToString(stale[:]), "X-Amz-Meta-S3cmd-Attrs", fmt.Sprintf("md5:%x/uid:7", stale),
	}
	f.putObject("single", data, headers...)
	upload := f.createUpload("parts", headers...)
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.putPart(upload, 1, data)))
	limited := *f
	limited.endpoint = f.serveClient(f.client, gateway.Options{MD5SizeLimit: 1})
	upload = limited.createUpload("unhashed", headers...)
	limited.requireStatus(http.StatusOK, "POST", upload, formatCompletion(limited.putPart(upload, 1, data)))
	limited.putObject("copy", nil, "X-Amz-Copy-Source", f.bucket+"/unhashed")
	computed := []string{base64.StdEncoding.EncodeToString(digest[:]), fmt.Sprintf("uid:7/md5:%x", digest)}
	upload = f.createUpload("rclone", "X-Amz-Meta-Md5chksum", computed[0], "User-Agent", "rclone/v1.60")
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.putPart(upload, 1, data)))
	upload = f.createUpload("part-copy", headers...)
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.copyPart(upload, 1, "rclone", "0-7")))
	for key, expected := range map[string][]string{"single": computed, "part-copy": computed, "copy": computed, "parts": computed, "unhashed": computed} {
		require.Equal(f, expected, []string{
			f.requireContents(key, data, "User-Agent", "rclone/v1.60").Header.Get("X-Amz-Meta-Md5chksum"),
			f.requireContents(key, data, "User-Agent", "").Header.Get("X-Amz-Meta-S3cmd-Attrs"),
		}, key)
	}
}

func checkBrowsersDoNotCache(f *fixture) {
	f.putObject("plain", nil)
	f.putObject("cached", nil, "Cache-Control", "max-age=60")
	for key, expected := range map[string]string{"plain": "no-store", "cached": "max-age=60", "plain?response-cache-control=private": "private"} {
		require.Equal(f, expected, f.requireContents(key, nil, "User-Agent", "Mozilla/5.0").Header.Get("Cache-Control"))
	}
	require.Empty(f, f.requireContents("plain", nil).Header.Get("Cache-Control"))
}
