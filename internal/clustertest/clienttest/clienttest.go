// Package clienttest opens clients of the public package on a clustertest.Cluster, and writes and verifies objects.
// It is separate from clustertest so that the packages that the public package imports can use that one in their tests.
package clienttest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
)

// Open returns a client on a new lab with an administrator's grant, in options.Zone. It is closed when the test ends.
func Open(test testing.TB, cluster *clustertest.Cluster, options coset.Options) *coset.Client {
	return OpenOnLab(test, cluster.NewLab(clustertest.LabOptions{Zone: options.Zone}), options)
}

// OpenOnLab is Open for an existing lab.
func OpenOnLab(test testing.TB, lab *clustertest.Lab, options coset.Options) *coset.Client {
	options.DialContext = lab.DialContext
	client, err := coset.Open(test.Context(), lab.ConfigPath, options)
	require.NoError(test, err)
	test.Cleanup(func() { require.NoError(test, client.Close()) })
	return client
}

// GenerateData returns size bytes that depend only on label.
func GenerateData(label string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(label))).Read(data) // It never fails.
	return data
}

// PutData stores data under key in clustertest.Bucket.
func PutData(test testing.TB, client *coset.Client, key string, data []byte) coset.ObjectInfo {
	test.Helper()
	info, err := client.Put(test.Context(), clustertest.Bucket, key, bytes.NewReader(data), coset.PutOptions{})
	require.NoError(test, err, "put %s", key)
	require.EqualValues(test, len(data), info.Size)
	return info
}

// PutObjects stores objectCount objects of size bytes under prefix0, prefix1 and so on, and returns their contents by key.
func PutObjects(test testing.TB, client *coset.Client, prefix string, objectCount, size int) map[string][]byte {
	test.Helper()
	objects := map[string][]byte{}
	for index := range objectCount {
		key := fmt.Sprint(prefix, index)
		objects[key] = GenerateData(key, size)
		PutData(test, client, key, objects[key])
	}
	return objects
}

// ReadData returns the contents of key in clustertest.Bucket. After an error, it returns the bytes read before it.
func ReadData(ctx context.Context, client *coset.Client, key string) ([]byte, error) {
	reader, err := client.Get(ctx, clustertest.Bucket, key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

// RequireData fails the test unless key has the contents expected.
func RequireData(test testing.TB, client *coset.Client, key string, expected []byte) {
	test.Helper()
	actual, err := ReadData(test.Context(), client, key)
	require.NoError(test, err, "get %s", key)
	require.True(test, bytes.Equal(expected, actual), "the %d bytes of %s differ from the %d expected", len(actual), key, len(expected))
}

// RequireObjects is RequireData for each entry of objects.
func RequireObjects(test testing.TB, client *coset.Client, objects map[string][]byte) {
	test.Helper()
	for key, expected := range objects {
		RequireData(test, client, key, expected)
	}
}
