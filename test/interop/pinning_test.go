package interop

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

// pausingRelay forwards the requests of one client. After the first response with contents, it holds each request until resumed is closed.
type pausingRelay struct {
	proxy   *httputil.ReverseProxy
	paused  chan struct{}
	resumed <-chan struct{}

	mutex        sync.Mutex
	pauseOnce    sync.Once
	servedETags  map[string]bool
	refusalCount int
}

func newPausingRelay(target *atomic.Pointer[url.URL], resumed <-chan struct{}) *pausingRelay {
	proxy := &httputil.ReverseProxy{
		Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true},
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target.Load())
			request.Out.Host = request.In.Host
		},
	}
	return &pausingRelay{proxy: proxy, paused: make(chan struct{}), resumed: resumed, servedETags: map[string]bool{}}
}

func (p *pausingRelay) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	response := p.forwardRequest(request)
	maps.Copy(writer.Header(), response.Header())
	writer.WriteHeader(response.Code)
	_, _ = io.Copy(writer, response.Body)
}

func (p *pausingRelay) forwardRequest(request *http.Request) *httptest.ResponseRecorder {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.servedETags) > 0 {
		p.pauseOnce.Do(func() { close(p.paused) })
		<-p.resumed
	}
	response := httptest.NewRecorder()
	p.proxy.ServeHTTP(response, request.WithContext(context.Background()))
	if etag := response.Header().Get("ETag"); request.Method == http.MethodGet && response.Code < http.StatusMultipleChoices && etag != "" {
		p.servedETags[etag] = true
	} else if response.Code == http.StatusPreconditionFailed {
		p.refusalCount++
	}
	return response
}

// downloadScripts read $BUCKET/$KEY in several requests, and write it to the file output.
var downloadScripts = map[string]string{
	"awscli": `run_aws s3 cp --quiet "s3://$BUCKET/$KEY" output`,
	"boto3": `python3 -c 'import boto3, os
boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"]).download_file(os.environ["BUCKET"], os.environ["KEY"], "output")'`,
	"s5cmd": `s5cmd cp --part-size 5 "s3://$BUCKET/$KEY" output`,
	"rclone": `export RCLONE_MULTI_THREAD_CHUNK_SIZE=5M # Version 1.60 lacks the flag.
rclone --retries 1 --low-level-retries 1 copyto --multi-thread-cutoff 5M --multi-thread-streams 4 --ignore-checksum "coset:$BUCKET/$KEY" output`,
	"arrow": `arrow-python -c 'import os, pyarrow.fs
filesystem = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], request_timeout=120)
file = filesystem.open_input_file(os.environ["BUCKET"] + "/" + os.environ["KEY"])
open("output", "wb").write(file.read(1000) + file.read())'`,
	"samtools": `samtools view -o output "s3+http://$BUCKET/$KEY##idx##$FIXTURES/sample.bam.bai" chr2:500000-510000`,
}

// pinningCase is one client's download, during which its key is overwritten and its gateway is replaced.
type pinningCase struct {
	bucket, client string
	relay          *pausingRelay
	url            string
	ended          chan struct{}
	output         []byte
	err            error
}

func (c *pinningCase) formatScript() string {
	return "export BUCKET=" + c.bucket + " KEY=" + c.client + " AWS_ENDPOINT_URL=" + c.url + " S3_ENDPOINT_URL=" + c.url +
		" RCLONE_CONFIG_COSET_ENDPOINT=" + c.url + " HTS_S3_HOST=" + strings.TrimPrefix(c.url, "http://") + "\n" + downloadScripts[c.client] + "\n"
}

// checkOverwriteDuringDownloads uses the --env-file of a gateway without a key pair, which is dead in the second half.
// The unpinned bucket is the negative control.
func (s *suite) checkOverwriteDuringDownloads(t *testing.T) {
	envFile := filepath.Join(t.TempDir(), "a lab's settings", "env.sh")
	first := s.startGatewayWithoutKeys(t, "--env-file", envFile)
	requirePrivateFiles(t, filepath.Dir(envFile))
	storeVersion := func(version string) {
		s.runScript(t, first, `{ echo `+version+`; cat "$FIXTURES/large.bin"; } | head -c 20000001 >file
for bucket in pinned unpinned; do
	for key in awscli boto3 s5cmd rclone arrow; do coset put file $bucket/$key; done
	coset put "$FIXTURES/sample.bam" $bucket/samtools
done`)
	}
	s.runScript(t, first, "coset bucket create pinned; coset bucket create unpinned; coset bucket ranges unpinned unpinned")
	storeVersion("first")

	var target atomic.Pointer[url.URL]
	setTarget := func(gateway *gatewaytest.Process) {
		target.Store(&url.URL{Scheme: "http", Host: strings.TrimPrefix(gateway.URL, "http://")})
	}
	setTarget(first)
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	cases := []*pinningCase{{bucket: "unpinned", client: "s5cmd"}, {bucket: "unpinned", client: "arrow"}, {bucket: "unpinned", client: "samtools"}}
	for client := range downloadScripts {
		cases = append(cases, &pinningCase{bucket: "pinned", client: client})
	}
	for _, c := range cases {
		c.relay, c.ended = newPausingRelay(&target, resumed), make(chan struct{})
		server := httptest.NewServer(c.relay)
		t.Cleanup(server.Close)
		c.url = server.URL
		command := s.newScriptCommand(t, first, c.formatScript())
		go func() {
			defer close(c.ended)
			c.output, c.err = command.CombinedOutput()
		}()
	}
	defer resume()
	for _, c := range cases {
		select {
		case <-c.relay.paused:
		case <-c.ended:
			t.Fatalf("%s ended before its second request: %v: %s", c.client, c.err, c.output)
		}
	}
	storeVersion("second")
	first.Kill()
	setTarget(s.startGatewayWithoutKeys(t))
	time.Sleep(retention + 2*time.Second)
	resume()

	for _, c := range cases {
		<-c.ended
		t.Run(c.bucket+"/"+c.client, func(t *testing.T) {
			if c.bucket == "unpinned" {
				require.NoError(t, c.err, "%s", c.output)
				require.Len(t, c.relay.servedETags, 2)
				return
			}
			assert.Error(t, c.err, "%s", c.output)
			assert.Len(t, c.relay.servedETags, 1)
			assert.Positive(t, c.relay.refusalCount)
			comparison := `coset get "$BUCKET/$KEY" - | cmp - output`
			if c.client == "samtools" {
				comparison = `samtools view "$FIXTURES/sample.bam" chr2:500000-510000 | cmp - output`
			}
			t.Parallel()
			s.runScript(t, first, c.formatScript()+comparison)
		})
	}
}

// requirePrivateFiles fails if another user can read a file below directory.
func requirePrivateFiles(t *testing.T, directory string) {
	require.NoError(t, filepath.Walk(directory, func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			require.Equal(t, os.FileMode(0o600), info.Mode().Perm(), path)
		}
		return err
	}))
}
