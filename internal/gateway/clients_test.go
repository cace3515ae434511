package gateway_test

import (
	"bytes"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/gateway"
)

// checkClientHabits covers requests that common clients send and that S3 accepts or refuses.
func checkClientHabits(f *fixture) {
	var interimStatus int
	ctx := httptrace.WithClientTrace(f.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		interimStatus = status
		return nil
	}})
	response, err := f.endpoint.Call(ctx, "PUT", "/"+f.bucket+"/empty", nil, "Expect", "100-continue")
	require.NoError(f, err)
	require.Equal(f, []int{http.StatusContinue, http.StatusOK}, []int{interimStatus, response.Status})

	f.putObject("a%20b?user=7&x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32", []byte("ACGT"))
	f.requireContents("a%20b?user_id=7", []byte("ACGT"))
	for _, query := range []string{"acl=true", "unknownSubresource", "partNumber=1"} {
		f.requireError("NotImplemented", "PUT", "a%20b?"+query, []byte("overwritten"))
	}
	f.requireStatus(http.StatusOK, "PUT", "copy", nil, "X-Amz-Copy-Source", f.bucket+"%2Fa+b")
	f.requireContents("copy", []byte("ACGT"))
	f.requireError("InvalidRequest", "PUT", "unchecked", []byte("ACGT"), "X-Amz-Sdk-Checksum-Algorithm", "SHA256")
	upload := f.createUpload("typed", "X-Amz-Checksum-Algorithm", "CRC32", "X-Amz-Checksum-Type", "COMPOSITE")
	f.requireError("BadDigest", "POST", upload, formatCompletion(f.putPart(upload, 1, []byte("ACGT"))), "X-Amz-Checksum-Type", "FULL_OBJECT")

	request, err := f.endpoint.NewRequest(f.Context(), "PUT", "/"+f.bucket+"/latin1", nil, "X-Amz-Meta-Site", "Zürich")
	require.NoError(f, err)
	request.Header.Set("X-Amz-Meta-Site", "Z\xfcrich")
	_, err = f.endpoint.Send(request)
	require.NoError(f, err)
	require.Equal(f, "=?UTF-8?b?WsO8cmljaA==?=", f.requireContents("latin1", nil).Header.Get("X-Amz-Meta-Site"))
	_, err = f.client.Put(f.Context(), f.bucket, "library", bytes.NewReader(nil), coset.PutOptions{Metadata: coset.Metadata{"sample id": "7"}})
	require.NoError(f, err)
	require.Equal(f, "1", f.requireContents("library", nil).Header.Get("X-Amz-Missing-Meta"))

	var created []string
	for range 6 {
		created = append(created, f.requireStatus(http.StatusOK, "POST", "ordered?uploads", nil).GetElement("UploadId"))
	}
	require.Equal(f, created, f.requireStatus(http.StatusOK, "GET", "?uploads&prefix=ordered", nil).ListElements("UploadId"))
}

func checkRepeatedWrites(f *fixture) {
	f.bucket += "-once"
	f.requireStatus(http.StatusOK, "PUT", "", nil, "X-Amz-Coset-Write-Once", "true")
	lab := f.cluster.NewLab(clustertest.LabOptions{Name: "sequencer", Grants: f.bucket + ":write"})
	client := clienttest.OpenOnLab(f, lab, coset.Options{Timeout: time.Minute})
	writeOnly := *f
	writeOnly.endpoint = f.serveClient(client, gateway.Options{MinPartSize: minPartSize, DisableCache: true})
	for name, writer := range map[string]*fixture{"admin": f, "write-only": &writeOnly} {
		for key, contents := range map[string][]byte{"/marker/": nil, "/small": generateBytes(1, 100), "/large": generateBytes(2, 1<<20)} {
			etag := writer.putObject(name+key, contents)
			require.Equal(f, etag, writer.putObject(name+key, contents), name+key)
			writer.requireError("AccessDenied", "PUT", name+key, contents, "X-Amz-Meta-Sample", "7")
			writer.requireError("AccessDenied", "PUT", name+key, generateBytes(3, max(1, len(contents))))
			require.Equal(f, etag, f.requireContents(name+key, contents).Header.Get("ETag"))
		}
	}
	touched := f.requireStatus(http.StatusOK, "PUT", "admin/small", nil,
		"X-Amz-Copy-Source", f.bucket+"/admin/small", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Mtime", "1700000000")
	require.Equal(f, f.requireContents("admin/small", generateBytes(1, 100)).Header.Get("ETag"), touched.GetElement("ETag"))

	upload, part := writeOnly.createUpload("parts", "X-Amz-Meta-Sample", "7", "X-Amz-Checksum-Algorithm", "CRC32"), generateBytes(4, minPartSize)
	completion := formatCompletion(writeOnly.putPart(upload, 1, part), writeOnly.putPart(upload, 2, part))
	for range 2 {
		writeOnly.requireStatus(http.StatusOK, "POST", upload, completion)
	}
	require.Equal(f, "7", f.requireContents("parts", bytes.Repeat(part, 2)).Header.Get("X-Amz-Meta-Sample"))
	writeOnly.requireError("AccessDenied", "PUT", f.createUpload("foreign")+"&partNumber=1", part)
}
