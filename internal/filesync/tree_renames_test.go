package filesync

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/objectpath"
)

// Large files take a quarter of the slots each, so the last one starts only after the first download has renamed it.
func TestTreeDownloadReachesAFileThatIsRenamedAfterItsListing(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		const bucket = clustertest.Bucket
		client := clienttest.Open(t, cluster, coset.Options{})
		copyKey := func(from, to string, isMove bool) {
			source, err := client.OpenObject(t.Context(), bucket, from)
			if assert.NoError(t, err) {
				defer source.Close()
				_, err = client.Copy(t.Context(), source, bucket, to, coset.CopyOptions{Move: isMove})
				assert.NoError(t, err)
			}
		}
		clienttest.PutData(t, client, "tree/z", make([]byte, maxSlotsPerFile*slotBytes))
		expectedNames := []string{"a", "m", "n", "o", "p"}
		for _, name := range expectedNames[1:] {
			copyKey("tree/z", "tree/"+name, false)
		}
		renamed := make(chan struct{})
		directory := t.TempDir()
		download := func(_ context.Context, object *coset.PinnedVersion, _ localfs.Destination, _ *Progress) error {
			if object.GetInfo().Key == "tree/m" {
				copyKey("tree/z", "tree/a", true)
				close(renamed)
			}
			<-renamed
			return os.WriteFile(filepath.Join(directory, filepath.Base(object.GetInfo().Key)), nil, 0o600)
		}
		source := objectpath.Path{Bucket: bucket, Key: "tree/"}
		require.NoError(t, TransferRemoteTree(t.Context(), io.Discard, client, source, &localfs.OutputDirectory{Path: directory}, nil, withoutPrefetch, download))
		for _, name := range expectedNames {
			require.FileExists(t, filepath.Join(directory, name))
		}
	})
}

// Each scenario changes the prefix after the visit of "first", and before that of "second".
func TestTrackerKeepsEveryFileThatIsRenamedAndChanged(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		const bucket = clustertest.Bucket
		client := clienttest.Open(t, cluster, coset.Options{})
		renameKey := func(from, to string) {
			source, err := client.OpenObject(t.Context(), bucket, from)
			require.NoError(t, err)
			defer source.Close()
			_, err = client.Copy(t.Context(), source, bucket, to, coset.CopyOptions{Move: true})
			require.NoError(t, err)
		}
		for prefix, test := range map[string]struct {
			changeKeys    func(prefix string)
			expectedSizes map[string]int64
		}{
			"rotated/": {func(prefix string) {
				renameKey(prefix+"first", prefix+"archive")
				renameKey(prefix+"second", prefix+"first")
			}, map[string]int64{"archive": 1, "first": 2}},
			"appended/": {func(prefix string) {
				renameKey(prefix+"second", prefix+"final")
				clienttest.PutData(t, client, prefix+"final", make([]byte, 3))
			}, map[string]int64{"first": 1, "final": 3}},
		} {
			first := clienttest.PutData(t, client, prefix+"first", make([]byte, 1))
			second := clienttest.PutData(t, client, prefix+"second", make([]byte, 2))
			var mutex sync.Mutex
			sizes := map[string]int64{}
			transfer := NewTreeTransfer(t.Context(), io.Discard)
			tracker, err := NewRenameTracker(client, transfer, bucket, prefix, func(ctx context.Context, version coset.ObjectInfo) (bool, error) {
				current, err := client.Stat(ctx, bucket, version.Key)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil {
					sizes[strings.TrimPrefix(version.Key, prefix)] = current.Size
				}
				return true, err
			})
			require.NoError(t, err)
			require.NoError(t, tracker.StartVisit(first))
			require.NoError(t, transfer.waitUntilIdle())
			test.changeKeys(prefix)
			require.NoError(t, tracker.StartVisit(second))
			require.NoError(t, transfer.Finish(tracker.VisitRenamedFiles()))
			require.Equal(t, test.expectedSizes, sizes, prefix)
		}
	})
}
