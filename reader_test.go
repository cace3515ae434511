package coset_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
)

// closedDestination accepts no byte, and returns err.
type closedDestination struct{ err error }

func (d closedDestination) Write([]byte) (int, error)          { return 0, d.err }
func (d closedDestination) WriteAt([]byte, int64) (int, error) { return 0, d.err }

func TestFailedDestinationIsNotTheEndOfTheRange(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		putData(t, client, "key", generateData(1000, 1))
		for _, destination := range []closedDestination{{io.EOF}, {fmt.Errorf("channel: %w", io.EOF)}, {nil}} {
			for _, isParallel := range []bool{false, true} {
				reader, err := client.Get(t.Context(), bucket, "key")
				require.NoError(t, err)
				if isParallel {
					err = reader.WriteToAt(destination)
				} else {
					_, err = reader.WriteTo(destination)
				}
				assert.Error(t, err)
				_, err = io.ReadAll(reader)
				assert.Error(t, err)
				assert.NotErrorIs(t, err, io.EOF)
				require.NoError(t, reader.Close())
			}
		}
	})
}
