package browser

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

// readHeaderScript reads the first block of a BAM in two ranges, as a genome viewer does. Bytes 16 and 17 hold the block's
// length. The header If-Match makes the browser send a preflight request.
const readHeaderScript = `(async url => {
	const first = await fetch(url, {headers: {Range: "bytes=16-17"}});
	const last = new DataView(await first.arrayBuffer()).getUint16(0, true);
	const block = await fetch(url, {headers: {Range: "bytes=0-" + last, "If-Match": first.headers.get("ETag")}});
	const text = await new Response(block.body.pipeThrough(new DecompressionStream("gzip"))).text();
	return [block.status, first.headers.get("Content-Range"), text.slice(0, 3), text.match(/SN:\w+/)].join(" ");
})(%q).catch(error => error.name)`

func TestPageReadsBAMAcrossOrigins(t *testing.T) {
	var origins [2]string
	for index := range origins {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, "viewer") }))
		t.Cleanup(server.Close)
		origins[index] = server.URL
	}
	allowedPage, otherPage := openPage(t, origins[0]), openPage(t, origins[1])
	if _, err := exec.LookPath("samtools"); err != nil {
		t.Skip("needs samtools")
	}
	command := exec.Command("samtools", "view", "-b", "-")
	command.Stdin = strings.NewReader("@SQ\tSN:chr7\tLN:1000\nread1\t0\tchr7\t10\t60\t4M\t*\t0\t0\tACGT\tIIII\n")
	bam, err := command.Output()
	require.NoError(t, err)

	endpoint := gatewaytest.Start(t, clienttest.Open(t, clustertest.Start(t, clustertest.Options{}), coset.Options{}), gateway.Options{})
	put := func(target string, body []byte) {
		response, err := endpoint.Call(t.Context(), http.MethodPut, target, body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.Status, "%s", response.Body)
	}
	put("/viewer", nil)
	put("/viewer/sample.bam", bam)
	signer, err := minio.New(strings.TrimPrefix(endpoint.URL, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(endpoint.Credentials.AccessKey, endpoint.Credentials.SecretKey, ""), Region: "us-east-1",
	})
	require.NoError(t, err)
	url, err := signer.PresignedGetObject(t.Context(), "viewer", "sample.bam", time.Hour, nil)
	require.NoError(t, err)
	script := fmt.Sprintf(readHeaderScript, url)

	require.Equal(t, "TypeError", allowedPage.evaluate(script), "without a rule")
	put("/viewer?cors", fmt.Appendf(nil, `<CORSConfiguration><CORSRule><AllowedOrigin>%s</AllowedOrigin>
		<AllowedMethod>GET</AllowedMethod><AllowedHeader>*</AllowedHeader></CORSRule></CORSConfiguration>`, origins[0]))
	require.Equal(t, fmt.Sprintf("206 bytes 16-17/%d BAM SN:chr7", len(bam)), allowedPage.evaluate(script))
	require.Equal(t, "TypeError", otherPage.evaluate(script), "from another origin")
}
