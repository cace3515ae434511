package gateway_test

import (
	"crypto/md5"
	"encoding/base64"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func checkComputedMD5(f *fixture) {
	upload := f.createUpload("parts")
	f.other.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.putPart(upload, 1, []byte("ACGT"))))
	f.assertMD5("parts", []byte("ACGT"))
	contents := generateBytes(1, 17<<20)
	f.putObject("large", contents)
	f.assertMD5("large", contents)
}
