package interop

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/httpserver"
)

// failureReply is one way in which a server can end a request: it sends text, and then a FIN or a reset.
type failureReply struct {
	text    string
	isReset bool
}

func (f failureReply) sendReply(writer http.ResponseWriter) {
	if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
		_, _ = io.WriteString(connection, f.text)
		time.Sleep(100 * time.Millisecond) // A reset discards unsent bytes.
		httpserver.SetResetOnClose(connection, f.isReset)
		_ = connection.Close()
	}
}

// A scripted server gives bcftools each kind of reply with which a gateway could report a failed read or upload.
// That none has an effect is the reason for the limit in docs/s3.md.
func TestNoReplyFailsBcftools116(t *testing.T) {
	if testing.Short() {
		t.Skip("runs external programs")
	}
	programDirectory, directory := linkPrograms(t), t.TempDir()
	runScript := func(host, script string) (string, error) {
		command := exec.CommandContext(t.Context(), "sh", "-ec", script)
		command.Dir, command.Env = directory, []string{
			"PATH=" + programDirectory, "HOME=" + directory, "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_EC2_METADATA_DISABLED=true",
			"HTS_S3_HOST=" + host, "HTS_S3_ADDRESS_STYLE=path",
		}
		output, err := command.Output()
		return string(output), err
	}
	version, err := runScript("", "bcftools --version-only")
	require.NoError(t, err)
	if !strings.HasPrefix(version, "1.16") {
		skipUnlessRequired(t, "the bug is in bcftools 1.16, and this is %s", version)
	}
	text := bytes.NewBufferString("##fileformat=VCFv4.2\n##contig=<ID=1>\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n")
	for position := range uint64(200_000) {
		fmt.Fprintf(text, "1\t%d\t%x\tA\tC\t.\t.\t.\n", position+1, position*0x9e3779b97f4a7c15)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "local.vcf"), text.Bytes(), 0o600))
	_, err = runScript("", "bgzip local.vcf; tabix local.vcf.gz")
	require.NoError(t, err)
	contents, err := os.ReadFile(filepath.Join(directory, "local.vcf.gz"))
	require.NoError(t, err)

	replies := []failureReply{
		{}, {isReset: true}, {text: "no HTTP"}, {text: "HTTP/1.1 206 OK\r\nContent-Length: 99\r\n\r\nshort", isReset: true},
		{text: "HTTP/1.1 206 OK\r\n\r\n" + strings.Repeat("damaged", 10_000)},
	}
	for _, status := range []int{200, 307, 400, 403, 404, 412, 416, 500, 503} {
		replies = append(replies, failureReply{text: fmt.Sprintf("HTTP/1.1 %d Error\r\nConnection: close\r\nContent-Length: 8\r\n\r\n<Error/>", status)})
	}
	for name, script := range map[string]string{
		"read":   "bcftools view -H -r 1:190000 's3+http://runs/key.vcf.gz##idx##local.vcf.gz.tbi'",
		"upload": "bcftools view -r 1:1 -Oz -o s3+http://runs/key.vcf.gz local.vcf.gz",
	} {
		t.Run(name, func(t *testing.T) {
			reportedCount := 0
			for _, reply := range replies {
				var hasFailed atomic.Bool
				server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					_, _ = io.Copy(io.Discard, request.Body)
					var offset int
					_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset)
					switch {
					case request.URL.Query().Has("uploads"):
						_, _ = io.WriteString(writer, "<UploadId>1</UploadId>")
					case request.Method == http.MethodGet && (offset == 0 || offset > len(contents)-100): // the header and the end marker
						http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(contents))
					default:
						hasFailed.Store(true)
						reply.sendReply(writer)
					}
				}))
				output, err := runScript(server.Listener.Addr().String(), script)
				server.Close()
				require.True(t, hasFailed.Load(), "bcftools did not reach the failing request: %v", err)
				require.NotContains(t, output, "190000")
				if err != nil {
					t.Logf("%.40q: %v", reply.text, err)
					reportedCount++
				}
			}
			require.Zero(t, reportedCount, "a reply makes bcftools fail, so the gateway should send it")
		})
	}
}
