package library

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

const (
	bucket = clustertest.Bucket
	// rowSize is the number of file bytes in a row at the full dimension, after its tag and its proof.
	rowSize = 42*1016 - 16 - 240
)

func openClient(t testing.TB, cluster *clustertest.Cluster, options coset.Options) *coset.Client {
	return clienttest.Open(t, cluster, options)
}

// generateData returns bytes that depend on size and seed.
func generateData(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed, byte(size), byte(size >> 8)}).Read(data)
	return data
}

// newStream returns a reader of data that has neither a length nor Seek.
func newStream(data []byte) io.Reader { return struct{ io.Reader }{bytes.NewReader(data)} }

// callbackReader calls a function and yields no bytes. Within io.MultiReader, it marks a point of a stream.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func putData(t testing.TB, client *coset.Client, key string, data []byte) coset.ObjectInfo {
	t.Helper()
	info, err := client.Put(t.Context(), bucket, key, bytes.NewReader(data), coset.PutOptions{})
	require.NoError(t, err)
	require.EqualValues(t, len(data), info.Size)
	return info
}

func requireReaderData(t testing.TB, reader io.Reader, expected []byte) {
	t.Helper()
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, len(expected), len(actual))
	require.True(t, bytes.Equal(expected, actual), "the contents differ")
}

func requireObjectData(t testing.TB, client *coset.Client, key string, expected []byte) {
	t.Helper()
	reader, err := client.Get(t.Context(), bucket, key)
	require.NoError(t, err)
	defer reader.Close()
	requireReaderData(t, reader, expected)
}
