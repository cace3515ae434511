package coset_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
)

// TestExamples needs real sockets, because the examples open their own clients.
func TestExamples(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 75 processes")
	}
	t.Setenv("COSET_CONFIG", devclustertest.StartCluster(t, devcluster.Options{}).GetClientConfigPath())
	file, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer file.Close()
	defer func(stdout *os.File) { os.Stdout = stdout }(os.Stdout)
	os.Stdout = file
	Example()
	ExampleClient_OpenObject()
	ExampleConditions()
	ExampleClient_CreateUpload()
	output, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Equal(t, ">read1\nGATTACA\nNA12878 TTA\nsecond is refused\n7 bytes in 2 parts\n", string(output))
}
