package gateway_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

func (f *fixture) assertMD5(key string, contents []byte) {
	digest, header := md5.Sum(contents), f.requireContents(key, contents, "User-Agent", "rclone/v1.60").Header
	assert.Equal(f, base64.StdEncoding.EncodeToString(digest[:]), header.Get("X-Amz-Meta-Md5chksum"), key)
}

func TestMultipartUploadHasMD5OfItsListedParts(t *testing.T) {
	runInVirtualTime(t, func(f *fixture) {
		for _, expected := range []string{"ACGT", "AC", "GT", "TTGT", "ACGTNN"} {
			upload := f.createUpload(expected)
			second := f.putPart(upload, 2, []byte("GT"))
			parts := []string{f.putPart(upload, 1, []byte("AC")), second}
			time.Sleep(time.Second) // Both parts are hashed meanwhile.
			switch expected {
			case "AC":
				parts = parts[:1]
			case "GT":
				parts = parts[1:]
			case "TTGT":
				parts[0] = f.putPart(upload, 1, []byte("TT"))
			case "ACGTNN":
				parts = append(parts, f.putPart(upload, 9, []byte("NN")))
			}
			f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(parts...))
			f.assertMD5(expected, []byte(expected))
		}
	})
}

// checkClaimedMD5 sends the MD5 of other contents, as s3cmd does with --continue-put or --encrypt.
func checkClaimedMD5(f *fixture) {
	contents, stale := []byte("ACGT"), md5.Sum(nil)
	staleText, limited := base64.StdEncoding.EncodeToString(stale[:]), *f
	limited.endpoint = gatewaytest.Start(f.T, f.client, gateway.Options{MD5SizeLimit: 1})
	for key, headers := range map[string][]string{
		"rclone": {"User-Agent", "rclone/v1.60", "X-Amz-Meta-Md5chksum", staleText},
		"s3cmd":  {"User-Agent", "", "X-Amz-Meta-S3cmd-Attrs", fmt.Sprintf("md5:%x", stale)},
	} {
		for prefix, uploader := range map[string]*fixture{"default/": f, "limited/": &limited} {
			upload := uploader.createUpload(prefix+key, headers...)
			uploader.requireStatus(http.StatusOK, "POST", upload, formatCompletion(uploader.putPart(upload, 1, contents)))
			f.assertMD5(prefix+key, contents)
		}
	}
	_, err := f.client.Put(f.Context(), f.bucket, "unverified", bytes.NewReader(contents), coset.PutOptions{
		Metadata: coset.Metadata{"x-amz-meta-md5chksum": staleText},
	})
	require.NoError(f, err)
	upload := f.createUpload("copy")
	f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.copyPart(upload, 1, "unverified", "0-3")))
	f.assertMD5("copy", contents)
}

func checkComputedMD5(f *fixture) {
	upload := f.createUpload("parts")
	f.other.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.putPart(upload, 1, []byte("ACGT"))))
	f.assertMD5("parts", []byte("ACGT"))
	contents := generateBytes(1, 17<<20)
	f.putObject("large", contents)
	f.assertMD5("large", contents)
}
