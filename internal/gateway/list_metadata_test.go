package gateway_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway"
)

func checkListedMetadata(f *fixture) {
	client, err := minio.New(strings.TrimPrefix(f.endpoint.URL, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(f.endpoint.Credentials.AccessKey, f.endpoint.Credentials.SecretKey, ""), Transport: f.endpoint.HTTPClient.Transport,
	})
	require.NoError(f, err)
	listSamples := func(withVersions bool) (samples []string) {
		for object := range client.ListObjects(f.Context(), f.bucket, minio.ListObjectsOptions{Recursive: true, WithMetadata: true, WithVersions: withVersions}) {
			require.NoError(f, object.Err)
			samples = append(samples, object.Key+"="+object.UserMetadata["X-Amz-Meta-Sample"])
		}
		return samples
	}
	f.putObject("a", []byte("AC"), "X-Amz-Meta-Sample", "P17")
	f.putObject("b", []byte("GT"))
	require.NoError(f, client.EnableVersioning(f.Context(), f.bucket))
	f.putObject("a", []byte("ACGT"), "X-Amz-Meta-Sample", "</P18&>")
	f.putObject("c", nil, "X-Amz-Meta-Sample", "P19")
	f.requireStatus(http.StatusNoContent, "DELETE", "c", nil)
	require.Equal(f, []string{"a=</P18&>", "b="}, listSamples(false))
	require.Equal(f, []string{"a=</P18&>", "a=P17", "b=", "c=", "c=P19"}, listSamples(true))
	require.NotContains(f, string(f.requireStatus(http.StatusOK, "GET", "?list-type=2", nil).Body), "UserMetadata")

	f.putObject("d", nil, "X-Amz-Meta-Sample&", "P20")
	f.requireError("NotImplemented", "GET", "?list-type=2&metadata=true", nil)

	path := filepath.Join(f.TempDir(), "keys.toml")
	keys := fmt.Appendf(nil, "[[key]]\naccess_key = 'lister'\nsecret_key = 'lister-secret'\nbuckets = [%q]\nactions = ['list']\n", f.bucket)
	require.NoError(f, os.WriteFile(path, keys, 0o600))
	lister := f.signAs(f.serveClient(f.client, gateway.Options{KeysFile: path}), "lister")
	lister.requireStatus(http.StatusOK, "GET", "?list-type=2", nil)
	lister.requireError("AccessDenied", "GET", "?list-type=2&prefix=a&metadata=true", nil)
	lister.requireError("AccessDenied", "GET", "?versions&prefix=a&metadata=true", nil)
}
