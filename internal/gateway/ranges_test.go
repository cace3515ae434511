package gateway_test

import (
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/gateway/readpin"
)

// refused is the expected value of requireRange for a 412.
const refused = ""

func (f *fixture) requireRange(key, byteRange, expected string, headers ...string) {
	f.Helper()
	headers = append(headers, "Range", "bytes="+byteRange)
	if expected == refused {
		f.requireOverwriteError(f.requireError("PreconditionFailed", "GET", key, nil, headers...))
	} else {
		require.Equal(f, expected, string(f.requireStatus(http.StatusPartialContent, "GET", key, nil, headers...).Body))
	}
}

func (f *fixture) requireOverwriteError(response gatewaytest.Response) {
	f.Helper()
	require.Equal(f, http.StatusPreconditionFailed, response.Status)
	require.Regexp(f, "overwritten.*coset bucket ranges "+f.bucket+" unpinned", response.GetElement("Message"))
}

// newProcess returns a client with one connection of its own, as a process that sends one request at a time.
func (f *fixture) newProcess() *fixture {
	process := *f
	process.endpoint = f.newEndpoint()
	process.endpoint.HTTPClient.Transport.(*http.Transport).MaxConnsPerHost = 1
	f.Cleanup(process.endpoint.HTTPClient.CloseIdleConnections)
	return &process
}

// withSigning returns a copy of f, and of f.other, whose endpoint edit has changed.
func (f *fixture) withSigning(edit func(*gatewaytest.Endpoint)) *fixture {
	copied, endpoint := *f, *f.endpoint
	edit(&endpoint)
	if copied.endpoint = &endpoint; f.other != nil {
		copied.other = f.other.withSigning(edit)
	}
	return &copied
}

// newSession returns a client with a new session token.
func (f *fixture) newSession() *fixture {
	response, err := f.endpoint.Call(f.Context(), "GET", "/?session-token", nil)
	require.NoError(f, err)
	require.NotEmpty(f, response.GetElement("SessionToken"), "%s", response.Body)
	return f.withSigning(func(e *gatewaytest.Endpoint) { e.SessionToken = response.GetElement("SessionToken") })
}

func checkRangesWithStaticKeys(f *fixture) {
	upload := f.createUpload("key")
	f.putPart(upload, 1, []byte("replaced part"))
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.putPart(upload, 1, []byte("aaaa"))))
	f.requireRange("key", "0-1", "aa")
	f.requireRange("key?versionId=null", "-1", "a")
	etag := f.other.putObject("key", []byte("bbbb"))

	// Neither this process's nor another one's opening admits a range.
	for _, client := range []*fixture{f, f.other, f.other.newProcess()} {
		client.requireStatus(http.StatusOK, "HEAD", "key", nil)
		client.requireStatus(http.StatusOK, "GET", "?prefix=key", nil)
		client.requireContents("key", []byte("bbbb"))
		for _, byteRange := range []string{"2-3", "0-", "0-1", "0-3", "0-99", "-2", "-99", "1-", "9-"} {
			client.requireRange("key", byteRange, refused)
		}
	}
	for _, target := range []string{"key?partNumber=1", "key?partNumber=2"} {
		f.requireOverwriteError(f.sendRequest("GET", target, nil))
	}
	require.Contains(f, f.sendRequest("GET", "key", nil, "Range", "bytes=1-").GetElement("Message"), "--env-file")
	f.requireRange("key?versionId=null", "0-1", refused)
	f.requireRange("key", "0-1", refused, "If-Match", "*")
	f.requireRange("key", "0-1", refused, "If-Match", `"0123456789abcdef0123456789abcdef-1", `+etag)
	f.requireRange("key", "0-1", refused, "If-Unmodified-Since", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat))
	f.requireRange("key", "0-1", refused, auth.TokenHeader, "a token of another issuer")
	f.requireRange("key", "0-1", refused, auth.TokenHeader, auth.NewSession("another cluster", math.MaxInt64).FormatToken())
	f.requireError("InvalidToken", "GET", "key", nil, auth.TokenHeader, "coset1.damaged")
	f.requireError("NotImplemented", "GET", "key", nil, "Range", "bytes=0-0,2-3")

	f.requireRange("key", "0-1", "bb", "If-Match", etag)
	f.requireRange("key", "0-1", "bb", "If-Range", etag)
	f.requireContents("key", []byte("bbbb"), "Range", "bytes=2-", "If-Range", `"other"`)
	f.requireStatus(http.StatusPartialContent, "HEAD", "key", nil, "Range", "bytes=2-")
}

func checkRangesWithTokens(f *fixture) {
	f.putObject("key", []byte("00"))
	f.putObject("key", []byte("aa"))
	reader := f.newSession()
	reader.requireRange("key", "0-0", "a")
	reader.other.requireRange("key", "1-1", "a")
	f.putObject("created", []byte("cc"))
	reader.requireRange("created", "1-1", "c")

	// A partial read blocks no other process, and the read of another process does not let an open file continue.
	f.putObject("key", []byte("bbbb"))
	f.newSession().requireRange("key", "0-3", "bbbb")
	for _, client := range []*fixture{reader, reader.other} {
		client.requireStatus(http.StatusOK, "HEAD", "key", nil)
		client.requireContents("key", []byte("bbbb"))
		client.requireRange("key", "0-1", refused)
		client.requireRange("key", "0-", refused)
	}

	// A process reads its own writes, on every gateway, and nobody else's.
	bystander := f.newSession()
	for _, write := range map[string]func(){
		"put":  func() { reader.putObject("key", []byte("cc")) },
		"copy": func() { reader.putObject("key", nil, "X-Amz-Copy-Source", f.bucket+"/created") },
		"parts": func() {
			upload := reader.createUpload("key")
			reader.requireStatus(http.StatusOK, "POST", upload, formatCompletion(reader.putPart(upload, 1, []byte("cc"))))
		},
	} {
		write()
		reader.other.requireRange("key", "-1", "c")
		bystander.requireRange("key", "-1", refused)
	}
	f.putObject("created", nil, "X-Amz-Copy-Source", f.bucket+"/key")
	reader.requireRange("created", "-1", refused)
}

// A copy of a key onto itself keeps its bytes, and so neither ends a read nor starts one.
func checkRangesAfterMetadataUpdate(f *fixture) {
	for key, update := range map[string]func(*fixture){
		"copy": func(client *fixture) {
			client.putObject("copy", nil, "X-Amz-Copy-Source", f.bucket+"/copy", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Mode", "600")
		},
		"parts": func(client *fixture) {
			upload := client.createUpload("parts", "X-Amz-Meta-Mode", "600")
			client.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.newSession().copyPart(upload, 1, "parts", "0-3")))
		},
	} {
		f.putObject(key, []byte("aaaa"))
		reader, writer := f.newSession(), f.newSession()
		update(f)
		f.requireRange(key, "2-3", "aa")
		reader.requireRange(key, "2-3", "aa")
		writer.putObject(key, []byte("bbbb"))
		update(reader)
		f.requireRange(key, "2-3", refused)
		reader.requireRange(key, "2-3", refused)
		writer.requireRange(key, "2-3", "bb")
	}
	f.putObject("prefix", []byte("aaaa"))
	upload := f.createUpload("prefix")
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.copyPart(upload, 1, "prefix", "0-2")))
	f.requireRange("prefix", "1-2", refused)
}

func checkRangesAfterDeletion(f *fixture) {
	for name, remove := range map[string]func(){
		"deleted": func() { f.requireStatus(http.StatusNoContent, "DELETE", "deleted", nil) },
		"purged": func() {
			_, err := f.client.Purge(f.Context(), f.bucket, "purged", coset.PurgeOptions{})
			require.NoError(f, err)
		},
	} {
		require.NoError(f, putWithLibrary(f, name, "aaaa"))
		before := f.newSession()
		before.requireRange(name, "0-1", "aa")
		remove()
		after := f.newSession()
		require.NoError(f, putWithLibrary(f, name, "bbbb"))
		before.requireRange(name, "2-3", refused)
		f.requireRange(name, "2-3", refused)
		after.requireRange(name, "2-3", "bb")
		require.NoError(f, f.client.Delete(f.Context(), f.bucket, name))
	}
	require.NoError(f, putWithLibrary(f, "key", "aaaa"))
	before := f.newSession()
	require.NoError(f, f.client.Delete(f.Context(), f.bucket, "key"))
	require.NoError(f, f.client.DeleteBucket(f.Context(), f.bucket))
	require.NoError(f, f.client.CreateBucket(f.Context(), f.bucket, coset.BucketOptions{}))
	for _, key := range []string{"key", "new"} {
		require.NoError(f, putWithLibrary(f, key, "bbbb"))
	}
	for _, client := range []*fixture{f, before} {
		client.requireRange("key", "2-3", refused)
		client.requireRange("new", "2-3", "bb")
	}
}

func putWithLibrary(f *fixture, key, contents string) error {
	_, err := f.client.Put(f.Context(), f.bucket, key, strings.NewReader(contents), coset.PutOptions{})
	return err
}

func checkRangesOfKeptVersions(f *fixture) {
	f.putObject("null", []byte("aaaa"))
	require.NoError(f, f.client.ConfigureBucket(f.Context(), f.bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
	writer := f.newSession()
	getVersionID := func(client *fixture, contents string) string {
		return client.requireStatus(http.StatusOK, "PUT", "key", []byte(contents)).Header.Get("X-Amz-Version-Id")
	}
	first, second := getVersionID(writer, "aaaa"), getVersionID(f, "bbbb")
	f.requireRange("key?versionId="+first, "0-1", "aa")
	reader := f.newSession()
	reader.requireRange("key", "0-1", "bb")
	writer.requireContents("key", []byte("bbbb"))

	// The destruction of the newer version makes the first one current again.
	f.requireStatus(http.StatusNoContent, "DELETE", "key?versionId="+second, nil)
	for _, client := range []*fixture{f, reader, writer} {
		client.requireRange("key", "2-3", refused)
	}
	f.newSession().requireRange("key", "2-3", "aa")

	// The ID null passes from a kept version to a new one.
	f.requireStatus(http.StatusNoContent, "DELETE", "null", nil)
	reader = f.newSession()
	reader.requireRange("null?versionId=null", "0-1", "aa")
	require.NoError(f, f.client.ConfigureBucket(f.Context(), f.bucket, coset.BucketSettings{Versioning: new(coset.VersioningSuspended)}))
	f.putObject("null", []byte("bbbb"))
	reader.requireRange("null?versionId=null", "2-3", refused)
	f.newSession().requireRange("null?versionId=null", "2-3", "bb")
}

func checkVersionRegions(f *fixture) {
	withRegion := func(region string) *fixture {
		return f.withSigning(func(e *gatewaytest.Endpoint) { e.Region = region })
	}
	openFile := func(client *fixture, headers ...string) *fixture {
		return withRegion(client.requireError("AuthorizationHeaderMalformed", "GET", "key", nil, headers...).GetElement("Region"))
	}
	htslibHeaders := []string{"User-Agent", "htslib/1.16"}
	withRegion(readpin.VersionRegion).requireError("NoSuchKey", "GET", "key", nil)
	f.putObject("key", []byte("aaaa"))
	f.requireContents("key", []byte("aaaa"), htslibHeaders...)
	first := openFile(withRegion(readpin.VersionRegion))
	first.other.requireRange("key", "2-3", "aa")

	f.putObject("key", []byte("bbbb"))
	first.other.requireRange("key", "2-3", refused)
	first.requireRange("key", "0-", refused, htslibHeaders...)
	f.requireOverwriteError(first.sendRequest("GET", "key", nil, htslibHeaders...))
	f.requireRange("key", "2-3", refused, htslibHeaders...)
	openFile(f, htslibHeaders...).requireRange("key", "2-3", "bb")
	openFile(withRegion(readpin.VersionRegion)).requireRange("key", "2-3", "bb")
}

func checkUnpinnedRanges(f *fixture) {
	f.putObject("key", []byte("aaaa"))
	reader := f.newSession()
	f.putObject("key", []byte("bbbb"))
	for _, isUnpinned := range []bool{true, false} {
		require.NoError(f, f.client.ConfigureBucket(f.Context(), f.bucket, coset.BucketSettings{HasUnpinnedRanges: &isUnpinned}))
		for _, client := range []*fixture{f, reader, reader.other} {
			client.requireRange("key", "2-3", map[bool]string{true: "bb", false: refused}[isUnpinned])
		}
	}
}

func TestRangeIsRefusedAfterAnyPause(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		f.putObject("key", []byte("aaaa"))
		reader := f.newSession()
		for _, client := range []*fixture{f, reader} {
			client.requireStatus(http.StatusOK, "HEAD", "key", nil)
			client.requireRange("key", "0-3", "aaaa")
		}
		f.putObject("key", []byte("bbbb"))
		for range 3 {
			f.requireRange("key", "2-3", refused)
			reader.requireRange("key", "2-3", refused)
			f.newSession().requireRange("key", "2-3", "bb")
			time.Sleep(2 * f.client.GetRetention())
		}
	})
}

// presignURL returns a function that requests a range with a URL that is signed now.
func (f *fixture) presignURL(key string) func(byteRange string) gatewaytest.Response {
	unsigned, err := http.NewRequestWithContext(f.Context(), http.MethodGet, f.endpoint.URL+"/"+f.bucket+"/"+key, nil)
	require.NoError(f, err)
	keys := f.endpoint.Credentials
	signed := signer.PreSignV4(*unsigned, keys.AccessKey, keys.SecretKey, f.endpoint.SessionToken, "us-east-1", 3600)
	return func(byteRange string) gatewaytest.Response {
		request := signed.Clone(f.Context())
		request.Header.Set("Range", "bytes="+byteRange)
		response, err := f.endpoint.Send(request)
		require.NoError(f, err)
		return response
	}
}

func TestPresignedURLIsPinnedByItsTime(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		// The session is older than every version, and writes them all.
		for _, client := range []*fixture{f, f.newSession()} {
			for _, fraction := range []time.Duration{0, 400 * time.Millisecond, 900 * time.Millisecond} {
				client.putObject("key", []byte("0000"))
				time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + fraction)))
				client.putObject("key", []byte("aaaa"))
				getRange, signedAt := client.presignURL("key"), time.Now()
				require.Equal(f, "aa", string(getRange("0-1").Body))
				require.Less(f, time.Since(signedAt), 2600*time.Millisecond)
				client.putObject("key", []byte("bbbb"))
				f.requireOverwriteError(getRange("2-3"))
				time.Sleep(5 * time.Second)
				f.requireOverwriteError(getRange("2-3"))
				f.requireOverwriteError(getRange("0-"))
			}
		}
	})
}

func TestPresignedURLFromClockThatIsAhead(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		checker := readpin.NewChecker(f.client)
		startRead := func(pin readpin.Pin, clockOffset time.Duration) (time.Duration, error) {
			startedAt := time.Now()
			pin.PresignedAt = startedAt.Add(clockOffset)
			_, err := checker.StartRead(f.Context(), f.bucket, pin)
			return time.Since(startedAt), err
		}
		delay, err := startRead(readpin.Pin{}, 5*time.Second)
		require.NoError(f, err)
		require.Greater(f, delay, 6*time.Second)
		_, err = startRead(readpin.Pin{}, time.Minute)
		require.ErrorContains(f, err, "Correct the signer's clock")

		delay, err = startRead(readpin.Pin{HasVersionID: true}, time.Minute)
		require.NoError(f, err)
		require.Zero(f, delay)
		require.NoError(f, f.client.ConfigureBucket(f.Context(), f.bucket, coset.BucketSettings{HasUnpinnedRanges: new(true)}))
		_, err = startRead(readpin.Pin{}, time.Minute)
		require.NoError(f, err)
	})
}
