package gateway_test

import (
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

const otherETag = `"11111111111111111111111111111111-1"`

// mutation is a request. Its headers alternate names and values, and a name may be repeated.
type mutation struct {
	method, target, body string
	headers              []string
}

func (f *fixture) sendMutation(m mutation) gatewaytest.Response {
	request, err := f.endpoint.NewRequest(f.Context(), m.method, "/"+f.bucket+"/"+m.target, []byte(m.body))
	require.NoError(f, err)
	for header := range slices.Chunk(m.headers, 2) {
		request.Header.Add(header[0], header[1])
	}
	response, err := f.endpoint.Send(signer.SignV4(*request, f.endpoint.Credentials.AccessKey, f.endpoint.Credentials.SecretKey, "", "us-east-1"))
	require.NoError(f, err)
	return response
}

func (f *fixture) requireRefusal(m mutation) {
	f.Helper()
	response := f.sendMutation(m)
	require.Contains(f, []int{400, 412, 416, 501}, response.Status, "%q: %s", m, response.Body)
}

// checkMutationLimits sends every mutation with every limit. No limit holds, so applying it and refusing it both give an error.
func checkMutationLimits(f *fixture) {
	const past, future = "Fri, 01 Jan 1999 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"
	etag, sourceETag, upload := f.putObject("key", []byte("aaaa")), f.putObject("source", []byte("bbbb")), f.createUpload("key")
	part, source := f.putPart(upload, 1, []byte("cccc")), []string{"X-Amz-Copy-Source", f.bucket + "/source"}
	mutations := []mutation{
		{"PUT", "key", "dddd", nil}, {"PUT", "key", "", source}, {"POST", "key?uploads", "", nil},
		{"PUT", upload + "&partNumber=2", "dddd", nil}, {"PUT", upload + "&partNumber=2", "", source},
		{"POST", upload, string(formatCompletion(part)), nil}, {"DELETE", f.createUpload("key"), "", nil},
		{"DELETE", "key", "", nil}, {"POST", "?delete", "<Delete><Object><Key>source</Key></Object></Delete>", nil}, {"PUT", "", "", nil},
		{"PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", nil},
		{"PUT", "?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>", nil},
		{"PUT", "?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><AbortIncompleteMultipartUpload>" +
			"<DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>", nil},
		{"DELETE", "?cors", "", nil}, {"DELETE", "?lifecycle", "", nil},
	}
	for _, m := range append(mutations, mutation{method: "DELETE"}) {
		for _, headers := range [][]string{
			{"If-Match", otherETag}, {"If-Match", ""}, {"If-None-Match", "*"}, {"If-None-Match", ""}, {"If-None-Match", otherETag, "If-None-Match", etag},
			{"If-Unmodified-Since", past}, {"If-Modified-Since", future}, {"If-Range", otherETag}, {"Range", "bytes=4-7"}, {"Content-Range", "bytes 4-7/8"},
			{"X-Amz-If-Match-Size", "1"}, {"X-Amz-If-Match-Size", ""}, {"X-Amz-If-Match-Last-Modified-Time", past}, {"X-Amz-If-Match-Initiated-Time", past},
			{"X-Amz-Copy-Source", ""}, {"X-Amz-Copy-Source", source[1] + "?versionId="}, {"X-Amz-Copy-Source-Range", "bytes=4-7"}, {"X-Amz-Copy-Source-Range", ""},
			{"X-Amz-Copy-Source-If-Match", otherETag}, {"X-Amz-Copy-Source-If-Match", ""}, {"X-Amz-Copy-Source-If-None-Match", sourceETag},
			{"X-Amz-Copy-Source-If-Unmodified-Since", past}, {"X-Amz-Copy-Source-If-Unmodified-Since", "2000"}, {"X-Amz-Copy-Source-If-Modified-Since", future},
			{"X-Amz-Expected-Bucket-Owner", "111122223333"}, {"X-Amz-Source-Expected-Bucket-Owner", "111122223333"}, {"X-Amz-Mp-Object-Size", "1"},
			{"X-Amz-Write-Offset-Bytes", "4"}, {"X-Amz-Write-Offset-Bytes", "", "X-Amz-Write-Offset-Bytes", "4"}, {"X-Amz-Rename-Source", "source"},
			{"X-Amz-Mfa", "serial 123456"}, {"X-Amz-Version-Id", "null"}, {"X-Amz-Coset-Write-Once", "yes"}, {"X-Amz-Object-Lock-Mode", "COMPLIANCE"},
		} {
			f.requireRefusal(mutation{m.method, m.target, m.body, slices.Concat(m.headers, headers)})
		}
		separator := map[bool]string{false: "?", true: "&"}[strings.Contains(m.target, "?")]
		for _, query := range []string{"versionId=", "versionid=null", "version-id=null", "versionId=null&versionId=z", "If-Match=1", "x-amz-if-match-size=1"} {
			f.requireRefusal(mutation{m.method, m.target + separator + query, m.body, m.headers})
		}
		for offset := range m.body {
			if strings.HasPrefix(m.body[offset:], "></") {
				f.requireRefusal(mutation{m.method, m.target, m.body[:offset+1] + "<Unknown>1</Unknown>" + m.body[offset+1:], nil})
			}
		}
	}
	for _, object := range []string{
		"<Key>other</Key><Key>key</Key>", "<Key>key</Key><VersionId/>", "<Key>key</Key><ETag></ETag>", "<Key>k<b>x</b>ey</Key>", "<Key>key\r</Key>",
	} {
		f.requireRefusal(mutation{"POST", "?delete", "<Delete><Object>" + object + "</Object></Delete>", nil})
	}
	for _, m := range []mutation{
		{"PUT", "", "", source}, {"PUT", "key", "dddd", source}, {"PUT", "key", "", append([]string{"X-Amz-Checksum-Crc32", formatCRC32([]byte("d"))}, source...)},
		{"POST", upload, string(formatCompletion("<Part><PartNumber>1</PartNumber><ETag>"+otherETag+"</ETag></Part>", part)), nil},
	} {
		f.requireRefusal(m)
	}
	require.Equal(f, []string{etag, sourceETag}, f.sendRequest("GET", "", nil).ListElements("ETag"))
	for _, m := range mutations {
		require.Less(f, f.sendMutation(m).Status, 300, "%q", m)
	}
}

func checkUploadConditions(f *fixture) {
	for _, name := range []string{"If-None-Match", "If-Match"} {
		value := map[string]string{"If-None-Match": "*", "If-Match": f.sendRequest("HEAD", "key", nil).Header.Get("ETag")}[name]
		winner, loser := f.createUpload("key", name, value), f.createUpload("key", name, value)
		completion := formatCompletion(f.putPart(winner, 1, []byte(name)))
		for range 2 {
			f.other.requireStatus(http.StatusOK, "POST", winner, completion)
		}
		f.other.requireError("PreconditionFailed", "POST", loser, formatCompletion(f.putPart(loser, 1, []byte("late"))))
		for header := range f.requireContents("key", []byte(name)).Header {
			require.NotContains(f, header, "X-Amz-Meta-")
		}
	}
}

// checkRepetitionsAfterOverwrite sends requests that resemble an earlier write, although their contents are not stored.
func checkRepetitionsAfterOverwrite(f *fixture) {
	f.bucket += "-once"
	f.other.bucket = f.bucket
	f.requireStatus(http.StatusOK, "PUT", "", nil, "X-Amz-Coset-Write-Once", "true")
	lab, writeOnly := f.cluster.NewLab(clustertest.LabOptions{Name: "repeater", Grants: f.bucket + ":write"}), *f
	writeOnly.client = clienttest.OpenOnLab(f, lab, coset.Options{Timeout: time.Minute})
	writeOnly.endpoint = f.serveClient(writeOnly.client, gateway.Options{})
	writeOnly.putObject("new", nil, "If-None-Match", "*")
	writeOnly.requireError("PreconditionFailed", "PUT", "new", nil, "If-None-Match", "*")
	writeOnly.putObject("key", []byte("aaaa"))
	f.requireStatus(http.StatusNoContent, "DELETE", "key", nil)
	writeOnly.putObject("key", []byte("bbbb"))
	writeOnly.requireError("AccessDenied", "PUT", "key", []byte("aaaa"))
	writeOnly.putObject("key", []byte("bbbb"))
	f.requireContents("key", []byte("bbbb"))

	upload := writeOnly.createUpload("parts")
	replaced, stored := formatCompletion(writeOnly.putPart(upload, 1, []byte("aaaa"))), formatCompletion(f.putPart(upload, 1, []byte("bbbb")))
	etag := writeOnly.requireStatus(http.StatusOK, "POST", upload, stored).GetElement("ETag")
	f.requireStatus(http.StatusNoContent, "DELETE", "parts", nil)
	for _, repeater := range []*fixture{&writeOnly, f.other} {
		repeater.requireError("NoSuchUpload", "POST", upload, replaced)
		require.Equal(f, etag, repeater.requireStatus(http.StatusOK, "POST", upload, stored).GetElement("ETag"))
	}

	// The gateway asks for the body after it has found the key taken.
	f.putObject("large", generateBytes(1, 1<<20))
	ctx := httptrace.WithClientTrace(f.Context(), &httptrace.ClientTrace{Got100Continue: func() { f.other.sendRequest("DELETE", "large", nil) }})
	response, err := f.endpoint.Call(ctx, "PUT", "/"+f.bucket+"/large", make([]byte, 1<<20), "Expect", "100-continue")
	require.NoError(f, err)
	require.Equal(f, http.StatusServiceUnavailable, response.Status)
}
