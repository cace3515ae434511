package coset_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestListingVerifiesThePrefixesThatTheCatalogCouldNot(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Grants: "genomes:read+write"}), coset.Options{})
		_, err := client.Put(t.Context(), "genomes", "readable/key", strings.NewReader("ACGT"), coset.PutOptions{})
		require.NoError(t, err)
		page := &catalog.ListResponse{CommonPrefixes: []string{"readable/", "verified/", "withdrawn/"}, UnverifiedPrefixes: []string{"readable/", "withdrawn/"}}
		require.NoError(t, coset.OmitWithdrawn(client, t.Context(), "genomes", page))
		require.Equal(t, []string{"readable/", "verified/"}, page.CommonPrefixes)
	})
}

// Each file has its own size, by which the test recognizes it under any key.
func TestListAllHasEveryFileThatIsRenamedBetweenPages(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		const bucket = clustertest.Bucket
		ctx := t.Context()
		client := clienttest.Open(t, cluster, coset.Options{})
		client.SetListAllPageLimit(1)
		listVersions := func(prefix string) iter.Seq2[coset.ObjectInfo, error] {
			return func(yield func(coset.ObjectInfo, error) bool) {
				for version, err := range client.ListAllVersions(ctx, bucket, prefix) {
					if !version.DeleteMarker && !yield(version.ObjectInfo, err) {
						return
					}
				}
			}
		}
		listKeys := func(prefix string) iter.Seq2[coset.ObjectInfo, error] { return client.ListAll(ctx, bucket, prefix) }
		for index, list := range []func(string) iter.Seq2[coset.ObjectInfo, error]{listKeys, listVersions, listKeys, listVersions} {
			isVersioned := index >= 2
			if isVersioned {
				require.NoError(t, client.ConfigureBucket(ctx, bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
			}
			prefix := fmt.Sprint(index, "/")
			for size, name := range []string{"m", "n", "rotated", "s", "vanishing", "z"} {
				clienttest.PutData(t, client, prefix+name, make([]byte, size+1))
			}
			moveKey := func(from, to string) {
				source, err := client.OpenObject(ctx, bucket, prefix+from)
				require.NoError(t, err)
				defer source.Close()
				_, err = client.Copy(ctx, source, bucket, prefix+to, coset.CopyOptions{Move: true})
				require.NoError(t, err)
			}
			var listed []string
			for object, err := range list(prefix) {
				require.NoError(t, err)
				listed = append(listed, fmt.Sprint(strings.TrimPrefix(object.Key, prefix), ":", object.Size))
				if len(listed) == 1 {
					moveKey("z", "a")
					moveKey("rotated", "b")
					moveKey("s", "rotated")
					_, err = client.DeleteObjects(ctx, bucket, []coset.Deletion{{Key: prefix + "vanishing"}})
					require.NoError(t, err)
				}
			}
			expected := []string{"m:1", "n:2", "rotated:3", "s:4", "z:6"}
			if index == 3 {
				// The history has every version once, and needs no former key.
				expected = slices.Concat(expected[:2], []string{"rotated:4", "rotated:3", "s:4", "vanishing:5", "z:6"})
			}
			require.Equal(t, expected, listed, "listing %d", index)
		}
	})
}

func TestListAllOmitsDeletedFilesThatWereNotRenamed(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		const bucket = clustertest.Bucket
		client := clienttest.Open(t, cluster, coset.Options{})
		client.SetListAllPageLimit(1)
		deleteKey := func(key string) {
			_, err := client.DeleteObjects(t.Context(), bucket, []coset.Deletion{{Key: key}})
			require.NoError(t, err)
		}
		for index, key := range []string{"m", "n", "o", "overwritten", "source"} {
			clienttest.PutData(t, client, key, make([]byte, index+1))
		}
		var listedKeys []string
		for object, err := range client.ListAll(t.Context(), bucket, "") {
			require.NoError(t, err)
			listedKeys = append(listedKeys, object.Key)
			if object.Key != "m" {
				continue
			}
			clienttest.PutData(t, client, "b", make([]byte, 10))
			for _, key := range []string{"temporary1", "temporary2"} {
				clienttest.PutData(t, client, key, make([]byte, 10))
				deleteKey(key)
			}
			// An S3 client renames by a copy and a delete, also a file that it has overwritten before.
			clienttest.PutData(t, client, "overwritten", make([]byte, 20))
			clienttest.PutData(t, client, "c", make([]byte, 20))
			clienttest.PutData(t, client, "d", make([]byte, 5))
			deleteKey("overwritten")
			deleteKey("source")
		}
		require.Equal(t, []string{"m", "n", "o", "overwritten", "source"}, listedKeys)
	})
}
