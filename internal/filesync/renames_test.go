package filesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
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

// Before each visit, another client removes the visited file and writes a new one of its size.
func TestTrackerEndsBesideShortLivedFilesOfOneSize(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		const bucket = clustertest.Bucket
		ctx := t.Context()
		client := clienttest.Open(t, cluster, coset.Options{})
		putKey := func(key string) error {
			_, err := client.Put(ctx, bucket, key, strings.NewReader("ACGT"), coset.PutOptions{})
			return err
		}
		deleteKey := func(key string) error {
			_, err := client.DeleteObjects(ctx, bucket, []coset.Deletion{{Key: key}})
			return err
		}
		renameKey := func(from, to string) error {
			source, err := client.OpenObject(ctx, bucket, from)
			if err != nil {
				return err
			}
			defer source.Close()
			_, err = client.Copy(ctx, source, bucket, to, coset.CopyOptions{Move: true})
			return err
		}
		for prefix, test := range map[string]struct {
			replaceKey         func(key, nextKey string) error
			expectedVisitCount int
			expectedErr        error
		}{
			"sequential/": {func(key, nextKey string) error { return errors.Join(deleteKey(key), putKey(nextKey)) }, 2, nil},
			"consumed/": {func(key, nextKey string) error {
				return errors.Join(renameKey(key, key+".final"), deleteKey(key+".final"), putKey(nextKey))
			}, 2, nil},
			"overlapping/": {func(key, nextKey string) error { return errors.Join(putKey(nextKey), deleteKey(key)) }, maxCopyRoundCount + 1, nil},
			// This file exists throughout, so its omission is an error.
			"renamed/": {renameKey, maxRenameRoundCount + 1, coset.ErrUnavailable},
		} {
			first := clienttest.PutData(t, client, prefix+"0", []byte("ACGT"))
			visitCount := 0
			transfer := NewTreeTransfer(ctx, io.Discard)
			tracker, err := NewRenameTracker(client, transfer, bucket, prefix, func(_ context.Context, version coset.ObjectInfo) (bool, error) {
				visitCount++
				return false, cmp.Or(test.replaceKey(version.Key, fmt.Sprint(prefix, visitCount)), coset.ErrNotFound)
			})
			require.NoError(t, err)
			require.NoError(t, tracker.StartVisit(first))
			trackerErr := tracker.VisitRenamedFiles()
			require.NoError(t, transfer.Finish(nil), prefix)
			require.ErrorIs(t, trackerErr, test.expectedErr, prefix)
			require.Equal(t, test.expectedVisitCount, visitCount, prefix)
		}
	})
}
