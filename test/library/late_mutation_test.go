package library

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

// prepareKeyMutations returns mutations of key by name, after it has stored a kept version, a current one and an unfinished upload.
func prepareKeyMutations(t *testing.T, owner *coset.Client, key string) (map[string]func(*coset.Client) error, coset.Upload) {
	ctx, kept := t.Context(), putData(t, owner, key, []byte("kept"))
	putData(t, owner, key, []byte("current"))
	upload, err := owner.CreateUpload(ctx, bucket, key, nil)
	require.NoError(t, err)
	part, err := owner.PutPart(ctx, upload, 1, strings.NewReader("part"), coset.PartOptions{})
	require.NoError(t, err)
	getError, expiry := func(_ any, err error) error { return err }, 24*time.Hour
	return map[string]func(*coset.Client) error{
		"put": func(c *coset.Client) error {
			return getError(c.Put(ctx, bucket, key, strings.NewReader("put"), coset.PutOptions{}))
		},
		"delete": func(c *coset.Client) error { return c.Delete(ctx, bucket, key) },
		"undelete": func(c *coset.Client) error {
			return getError(c.Undelete(ctx, bucket, key, kept.Version, coset.Conditions{}))
		},
		"purge": func(c *coset.Client) error { return getError(c.Purge(ctx, bucket, key, coset.PurgeOptions{})) },
		"purge-prefix": func(c *coset.Client) error {
			return getError(c.Purge(ctx, bucket, "", coset.PurgeOptions{Recursive: true}))
		},
		"create": func(c *coset.Client) error { return getError(c.CreateUpload(ctx, bucket, key, nil)) },
		"part": func(c *coset.Client) error {
			return getError(c.PutPart(ctx, upload, 1, strings.NewReader("other"), coset.PartOptions{}))
		},
		"complete": func(c *coset.Client) error {
			return getError(c.CompleteUpload(ctx, upload, []coset.PartInfo{part}, coset.CompleteOptions{}))
		},
		"abort": func(c *coset.Client) error { return c.AbortUpload(ctx, upload) },
		"configure": func(c *coset.Client) error {
			expiry += time.Hour
			return c.ConfigureBucket(ctx, bucket, coset.BucketSettings{VersionExpiry: &expiry})
		},
	}, upload
}

// describeBucketState formats everything that a mutation of prepareKeyMutations can change.
func describeBucketState(t *testing.T, client *coset.Client, upload coset.Upload) string {
	versions, err := client.ListVersions(t.Context(), bucket, coset.ListVersionsOptions{})
	require.NoError(t, err)
	uploads, err := client.ListUploads(t.Context(), bucket, coset.ListUploadsOptions{})
	require.NoError(t, err)
	info, err := client.StatBucket(t.Context(), bucket)
	require.NoError(t, err)
	parts, err := client.ListParts(t.Context(), upload, 0, 0)
	if err != nil {
		require.ErrorIs(t, err, coset.ErrUploadNotFound)
	}
	state := fmt.Sprint(versions.Versions, len(uploads.Uploads), info.VersionExpiry)
	for _, part := range parts.Parts {
		state += fmt.Sprint(part.ID)
	}
	return state
}

func TestLateMutationDoesNotFollowALaterOne(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		// A purge waits ten times the timeout for the shares of a failed put.
		lab, other := cluster.NewLab(clustertest.LabOptions{}), openClient(t, cluster, coset.Options{Timeout: 3 * time.Second})
		dialer := &clienttest.DelayingDialer{Dial: lab.DialContext}
		sender, err := coset.Open(t.Context(), lab.ConfigPath, coset.Options{Timeout: 3 * time.Second, DialContext: dialer.DialContext})
		require.NoError(t, err)
		defer sender.Close()
		require.NoError(t, other.ConfigureBucket(t.Context(), bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		for _, names := range [][2]string{
			{"put", "put"}, {"put", "delete"}, {"put", "purge"}, {"put", "purge-prefix"}, {"delete", "put"}, {"delete", "complete"},
			{"delete", "undelete"}, {"undelete", "put"}, {"complete", "put"}, {"purge", "put"}, {"purge-prefix", "put"},
			{"part", "part"}, {"abort", "part"}, {"create", "purge"}, {"configure", "configure"},
		} {
			key := names[0] + "-after-" + names[1]
			mutations, upload := prepareKeyMutations(t, other, key)
			putData(t, sender, "connects-to-leader", nil)
			address, _ := cluster.GetConfig().GetAddress(cluster.WaitForLeader())
			dialer.SetOutage(address)
			require.ErrorIs(t, mutations[names[0]](sender), coset.ErrOutcomeUnknown, key)
			dialer.SetOutage("")
			if err := mutations[names[1]](other); err != nil {
				// The catalog has acknowledged the purge. Waiting for the erasure of the timed-out put's shares would exclude that put by itself.
				require.Regexp(t, "^the keys are removed, .* an idle or failed upload", err.Error(), key)
			}
			expected := describeBucketState(t, other, upload)
			require.Positive(t, dialer.DeliverBytes(), key)
			assert.Equal(t, expected, describeBucketState(t, other, upload), key)
		}
	})
}

func TestDistantWriterOfAContendedKeyIsNotStarved(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		var writers sync.WaitGroup
		var isDone atomic.Bool
		defer writers.Wait()
		defer isDone.Store(true)
		for range 3 {
			near := openClient(t, cluster, coset.Options{})
			writers.Go(func() {
				for ; !isDone.Load(); time.Sleep(50 * time.Millisecond) {
					_, err := near.Put(t.Context(), bucket, "hot", bytes.NewReader(nil), coset.PutOptions{})
					assert.NoError(t, err)
				}
			})
		}
		lab := cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{Delay: 100 * time.Millisecond}})
		distant := clienttest.OpenOnLab(t, lab, coset.Options{Timeout: 5 * time.Second})
		for range 3 {
			putData(t, distant, "hot", []byte("distant"))
		}
	})
}
