package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestListingHasTheEntriesThatAreRenamedBetweenPages(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		s := &fileSystem{Options: Options{Client: client, Bucket: clustertest.Bucket}, ctx: t.Context(), pageLimit: 1}
		for _, key := range []string{"run/m", "run/y/file", "run/z"} {
			clienttest.PutData(t, client, key, []byte("ACGT"))
		}
		moveKey := func(from, to string) {
			source, err := client.OpenObject(t.Context(), s.Bucket, from)
			require.NoError(t, err)
			defer source.Close()
			_, err = client.Copy(t.Context(), source, s.Bucket, to, coset.CopyOptions{Move: true})
			require.NoError(t, err)
		}
		var names []string
		require.NoError(t, s.visitPagesAndWrites("run/", func(page coset.ListPage) {
			if len(names) == 0 {
				moveKey("run/z", "run/a")
				moveKey("run/a", "run/b")
				moveKey("run/y/file", "run/c/file")
			}
			for _, object := range page.Objects {
				names = append(names, object.Key)
			}
			names = append(names, page.Prefixes...)
		}))
		require.Equal(t, []string{"run/m", "run/b", "run/c/"}, names)
	})
}
