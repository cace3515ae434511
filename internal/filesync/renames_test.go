package filesync

import (
	"context"
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestTrackerVisitsFilesUnderTheirNewKeys(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		renameKey := func(from, to string) error {
			source, err := client.OpenObject(t.Context(), clustertest.Bucket, from)
			if err != nil {
				return err
			}
			defer source.Close()
			_, err = client.Copy(t.Context(), source, clustertest.Bucket, to, coset.CopyOptions{Move: true})
			return err
		}
		stable := clienttest.PutData(t, client, "run/stable", make([]byte, 1))
		listed := clienttest.PutData(t, client, "run/listed", make([]byte, 2))
		clienttest.PutData(t, client, "run/unlisted", make([]byte, 3))

		var mutex sync.Mutex
		var visitedKeys []string
		transfer := NewTreeTransfer(t.Context(), io.Discard)
		tracker, err := NewRenameTracker(client, transfer, clustertest.Bucket, "run/", func(ctx context.Context, version coset.ObjectInfo) (bool, error) {
			if version.Key == "run/second" {
				if err := renameKey("run/second", "run/third"); err != nil {
					return false, err
				}
			}
			_, err := client.Stat(ctx, version.Bucket, version.Key)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				visitedKeys = append(visitedKeys, version.Key)
			}
			return true, err
		})
		require.NoError(t, err)
		require.NoError(t, renameKey("run/listed", "run/second"))
		require.NoError(t, renameKey("run/unlisted", "run/before-the-cursor"))
		clienttest.PutData(t, client, "run/new", make([]byte, 4))
		require.NoError(t, tracker.StartVisit(stable))
		require.NoError(t, tracker.StartVisit(listed))
		require.NoError(t, transfer.Finish(tracker.VisitRenamedFiles()))
		require.ElementsMatch(t, []string{"run/stable", "run/third", "run/before-the-cursor"}, visitedKeys)
	})
}
