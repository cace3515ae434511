package gateway_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/gateway"
)

func (f *fixture) assertMD5(key string, contents []byte) {
	digest, header := md5.Sum(contents), f.requireContents(key, contents, "User-Agent", "rclone/v1.60").Header
	assert.Equal(f, base64.StdEncoding.EncodeToString(digest[:]), header.Get("X-Amz-Meta-Md5chksum"), key)
}

func TestMultipartUploadHasMD5OfItsListedParts(t *testing.T) {
	t.Parallel()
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
	limited.endpoint = f.serveClient(f.client, gateway.Options{MD5SizeLimit: 1})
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
	f.assertMD5("unverified", contents)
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

func TestWriteOnlyMultipartUploadHasRightMD5(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Name: "sequencer", Grants: clustertest.Bucket + ":write"})
		contents, digest := []byte("ACGT"), md5.Sum([]byte("ACGT"))
		headersByKey := map[string][]string{"missing": nil, "wrong": {"User-Agent", "rclone/v1.60", "X-Amz-Meta-Md5chksum", "AAAAAAAAAAAAAAAAAAAAAA=="}}
		runWithGateway(t, cluster, clienttest.OpenOnLab(t, lab, coset.Options{Timeout: time.Minute}), func(f *fixture) {
			for key, headers := range headersByKey {
				upload := f.createUpload(key, headers...)
				f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.putPart(upload, 1, contents)))
				f.requireStatus(http.StatusForbidden, "HEAD", key, nil, "User-Agent", "rclone/v1.60")
			}
		})
		for key := range headersByKey {
			runWithGateway(t, cluster, openClient(t, cluster, time.Minute), func(f *fixture) { f.assertMD5(key, contents) })
			runWithGateway(t, cluster, openClient(t, cluster, time.Minute), func(f *fixture) {
				header := f.requireStatus(http.StatusOK, "HEAD", key, nil, "User-Agent", "").Header
				require.Equal(t, fmt.Sprintf("md5:%x", digest), header.Get("X-Amz-Meta-S3cmd-Attrs"))
			})
		}
	})
}

func TestMissingMD5IsComputedOnceAcrossAbandonedRequests(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		contents := generateBytes(1, 12<<20)
		_, err := openClient(t, cluster, time.Minute).Put(t.Context(), clustertest.Bucket, "key", bytes.NewReader(contents), coset.PutOptions{})
		require.NoError(t, err)
		// The object needs about 3 s.
		lab := cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{BitsPerSecond: 50e6}})
		runWithGateway(t, cluster, clienttest.OpenOnLab(t, lab, coset.Options{}), func(f *fixture) {
			sendHead := func(timeout time.Duration, userAgent string) (string, error) {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				request, err := f.endpoint.NewRequest(ctx, "HEAD", "/"+f.bucket+"/key", nil, "User-Agent", userAgent)
				require.NoError(t, err)
				response, err := f.endpoint.Send(request)
				if err != nil {
					return "", err
				}
				return response.Header.Get("X-Amz-Meta-Md5chksum"), nil
			}
			_, err := sendHead(time.Second, "aws-cli/2")
			require.NoError(t, err, "other clients do not wait for the MD5")
			var actual string
			requestCount := 0
			for ; actual == "" && requestCount < 10; requestCount++ {
				actual, _ = sendHead(2*time.Second, "rclone/v1.60")
			}
			require.Greater(t, requestCount, 1)
			digest := md5.Sum(contents)
			require.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), actual)
			cached, err := sendHead(time.Second, "rclone/v1.60")
			require.NoError(t, err)
			require.Equal(t, actual, cached)
		})
	})
}
