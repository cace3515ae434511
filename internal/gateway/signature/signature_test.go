package signature

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"hash"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

var testCredentials = Credentials{AccessKey: "lab/one", SecretKey: "secret"}

type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

func newUnsignedRequest(t testing.TB, method, target string, body []byte) *http.Request {
	request, err := http.NewRequest(method, "http://127.0.0.1:9000"+target, bytes.NewReader(body))
	require.NoError(t, err)
	return request
}

// receiveRequest returns request as a server parses it.
func receiveRequest(t testing.TB, request *http.Request) *http.Request {
	var wire bytes.Buffer
	require.NoError(t, request.Write(&wire))
	received, err := http.ReadRequest(bufio.NewReader(&wire))
	require.NoError(t, err)
	return received
}

func newSignedRequest(t testing.TB) *http.Request {
	request := newUnsignedRequest(t, http.MethodPut, "/bucket/a%20b%2B%C3%A9//c?uploadId=x%2Fy&partNumber=1", nil)
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	request.Header.Set("X-Amz-Meta-Note", "two   words")
	return receiveRequest(t, signer.SignV4(*request, testCredentials.AccessKey, testCredentials.SecretKey, "", "US"))
}

func verifyAt(request *http.Request, now time.Time) (*Verified, error) {
	return VerifyRequest(request, request.URL.Query(), func(accessKey string) string {
		return map[string]string{testCredentials.AccessKey: testCredentials.SecretKey}[accessKey]
	}, now)
}

func TestHeaderSignature(t *testing.T) {
	editAuthorization := func(old, replacement string) func(*http.Request) {
		return func(r *http.Request) {
			r.Header.Set("Authorization", strings.Replace(r.Header.Get("Authorization"), old, replacement, 1))
		}
	}
	for name, test := range map[string]struct {
		modify   func(*http.Request)
		expected s3error.Code
	}{
		"unmodified":        {func(*http.Request) {}, s3error.Code{}},
		"method":            {func(r *http.Request) { r.Method = http.MethodDelete }, s3error.SignatureDoesNotMatch},
		"path":              {func(r *http.Request) { r.URL.Path += "d" }, s3error.SignatureDoesNotMatch},
		"query":             {func(r *http.Request) { r.URL.RawQuery += "&acl" }, s3error.SignatureDoesNotMatch},
		"host":              {func(r *http.Request) { r.Host = "localhost" }, s3error.SignatureDoesNotMatch},
		"signed header":     {func(r *http.Request) { r.Header.Set("X-Amz-Meta-Note", "x") }, s3error.SignatureDoesNotMatch},
		"unsigned header":   {func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "b/k") }, s3error.AccessDenied},
		"no authorization":  {func(r *http.Request) { r.Header.Del("Authorization") }, s3error.AccessDenied},
		"no date":           {func(r *http.Request) { r.Header.Del("X-Amz-Date") }, s3error.AccessDenied},
		"no payload hash":   {func(r *http.Request) { r.Header.Del("X-Amz-Content-Sha256") }, s3error.InvalidRequest},
		"version 2":         {func(r *http.Request) { r.Header.Set("Authorization", "AWS key:c2ln") }, s3error.InvalidRequest},
		"access key":        {editAuthorization("lab/one", "lab/two"), s3error.InvalidAccessKeyID},
		"region":            {editAuthorization("/US/", "/EU/"), s3error.SignatureDoesNotMatch},
		"service":           {editAuthorization("/s3/", "/iam/"), s3error.AuthorizationHeaderMalformed},
		"host is not named": {editAuthorization("host;", ""), s3error.AuthorizationHeaderMalformed},
	} {
		t.Run(name, func(t *testing.T) {
			request := newSignedRequest(t)
			test.modify(request)
			_, err := verifyAt(request, time.Now())
			require.Equal(t, test.expected, s3error.GetCode(err), "%v", err)
		})
	}
	for _, skew := range []time.Duration{-16 * time.Minute, 16 * time.Minute} {
		_, err := verifyAt(newSignedRequest(t), time.Now().Add(skew))
		require.Equal(t, s3error.RequestTimeTooSkewed, s3error.GetCode(err))
	}
}

func TestPresignedURL(t *testing.T) {
	presign := func(lifetimeSeconds int64) *http.Request {
		request := newUnsignedRequest(t, http.MethodGet, "/bucket/key", nil)
		return receiveRequest(t, signer.PreSignV4(*request, testCredentials.AccessKey, testCredentials.SecretKey, "", "us-east-1", lifetimeSeconds))
	}
	request := presign(3600)
	request.Header.Set("Range", "bytes=5-")
	_, err := verifyAt(request, time.Now().Add(59*time.Minute))
	require.NoError(t, err)
	for _, offset := range []time.Duration{61 * time.Minute, -16 * time.Minute} {
		_, err = verifyAt(request, time.Now().Add(offset))
		require.Equal(t, s3error.AccessDenied, s3error.GetCode(err))
	}
	request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "Expires=3600", "Expires=7200", 1)
	_, err = verifyAt(request, time.Now())
	require.Equal(t, s3error.SignatureDoesNotMatch, s3error.GetCode(err))
	for _, lifetimeSeconds := range []int64{-7, 0, 604801} {
		_, err = verifyAt(presign(lifetimeSeconds), time.Now())
		require.Equal(t, s3error.AccessDenied, s3error.GetCode(err))
	}
	_, err = verifyAt(newUnsignedRequest(t, http.MethodGet, "/b/k?AWSAccessKeyId=k&Expires=1&Signature=s", nil), time.Now())
	require.ErrorContains(t, err, "signature_version='s3v4'")
}

var chunkedForms = []string{signedChunks, signedChunksWithTrailer, unsignedChunksWithTrailer}

// encodeChunked returns a function that decodes bodies under the headers of a request that carries data, and that request's body.
func encodeChunked(t testing.TB, form string, data []byte) (decode func([]byte) ([]byte, http.Header, error), body []byte) {
	request := newUnsignedRequest(t, http.MethodPut, "/bucket/key", data)
	trailer := http.Header{"X-Amz-Checksum-Crc32": {"AAAAAA=="}}
	if form == unsignedChunksWithTrailer {
		request.Header.Set("X-Amz-Content-Sha256", form)
		request = signer.SignV4Trailer(*request, testCredentials.AccessKey, testCredentials.SecretKey, "", "us-east-1", trailer)
	} else {
		if form == signedChunksWithTrailer {
			request.Trailer = trailer
		}
		request = signer.StreamingSignV4(request, testCredentials.AccessKey, testCredentials.SecretKey, "", "us-east-1",
			int64(len(data)), time.Now().UTC(), closableHash{sha256.New()})
	}
	request = receiveRequest(t, request)
	body, err := io.ReadAll(request.Body)
	require.NoError(t, err)
	verified, err := verifyAt(request, time.Now())
	require.NoError(t, err)
	return func(body []byte) ([]byte, http.Header, error) {
		payload, err := verified.OpenPayload(request, bytes.NewReader(body))
		if err != nil {
			return nil, nil, err
		}
		decoded, err := io.ReadAll(payload)
		return decoded, payload.Trailer, err
	}, body
}

func TestChunkedRoundTrip(t *testing.T) {
	for _, form := range chunkedForms {
		for _, size := range []int{1, 12, 65535, 65536, 65537, 200_000} {
			data := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			decode, body := encodeChunked(t, form, data)
			decoded, trailer, err := decode(body)
			require.NoError(t, err, "%s, %d bytes", form, size)
			require.Equal(t, data, decoded)
			require.Equal(t, form != signedChunks, trailer.Get("X-Amz-Checksum-Crc32") == "AAAAAA==")
		}
	}
}

func TestSignedChunksDetectEveryModification(t *testing.T) {
	for _, form := range []string{signedChunks, signedChunksWithTrailer} {
		decode, body := encodeChunked(t, form, []byte("twelve bytes"))
		for index := range len(bytes.TrimRight(body, "\r\n")) {
			modified := bytes.Clone(body)
			modified[index] ^= 1
			_, _, err := decode(modified)
			require.NotZero(t, s3error.GetCode(err), "%s: byte %d flipped", form, index)
			_, _, err = decode(body[:index])
			require.NotZero(t, s3error.GetCode(err), "%s: truncated to %d bytes", form, index)
		}
	}
}

func FuzzChunkedBody(f *testing.F) {
	data := []byte("twelve bytes")
	var decoders []func([]byte) ([]byte, http.Header, error)
	for _, form := range chunkedForms {
		decode, body := encodeChunked(f, form, data)
		decoders = append(decoders, decode)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for i, decode := range decoders {
			decoded, _, err := decode(body)
			if err != nil {
				require.NotZero(t, s3error.GetCode(err))
			} else if chunkedForms[i] != unsignedChunksWithTrailer {
				require.Equal(t, data, decoded)
			}
		}
	})
}

func FuzzAuthorization(f *testing.F) {
	seed := newSignedRequest(f)
	f.Add(seed.Header.Get("Authorization"), seed.Header.Get("X-Amz-Date"), "")
	f.Add("", "", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=lab/one/20270101/r/s3/aws4_request"+
		"&X-Amz-Date=20270101T000000Z&X-Amz-Expires=60&X-Amz-SignedHeaders=host&X-Amz-Signature=00")
	f.Fuzz(func(t *testing.T, authorization, date, query string) {
		request := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: "/other", RawQuery: query}, Header: http.Header{
			"Authorization": {authorization}, "X-Amz-Date": {date}, "X-Amz-Content-Sha256": {unsignedPayload},
		}}
		_, err := verifyAt(request, time.Now())
		require.NotZero(t, s3error.GetCode(err))
	})
}
