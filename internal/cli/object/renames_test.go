package object

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/filesync"
	"github.com/tinmoor/coset/internal/objectpath"
)

func TestTreeCommandsReachARotatedFile(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		const bucket = clustertest.Bucket
		ctx := t.Context()
		client := clienttest.Open(t, cluster, coset.Options{})
		firstData := []byte("the first result")
		// visitAfterRotation renames directory/z to z.old and stores a new z between the listing of z and its visit.
		visitAfterRotation := func(directory string, visit filesync.VersionVisitor) (renamed coset.ObjectInfo) {
			listed := clienttest.PutData(t, client, directory+"/z", firstData)
			transfer := filesync.NewTreeTransfer(ctx, io.Discard)
			tracker, err := filesync.NewRenameTracker(client, transfer, bucket, directory+"/", visit)
			require.NoError(t, err)
			source, err := client.OpenObject(ctx, bucket, listed.Key)
			require.NoError(t, err)
			defer source.Close()
			renamed, err = client.Copy(ctx, source, bucket, directory+"/z.old", coset.CopyOptions{Move: true})
			require.NoError(t, err)
			clienttest.PutData(t, client, listed.Key, []byte("the second, longer result"))
			require.NoError(t, tracker.StartVisit(listed))
			require.NoError(t, transfer.Finish(tracker.VisitRenamedFiles()))
			return renamed
		}

		for _, name := range []string{"cp", "mv"} {
			command := &copier{client: client, name: name, isMove: name == "mv"}
			visitAfterRotation(name, command.newTreeVisitor(objectpath.Path{Bucket: bucket, Key: name}, objectpath.Path{Bucket: bucket, Key: "archive/" + name}))
			clienttest.RequireData(t, client, "archive/"+name+"/z.old", firstData)
		}

		require.NoError(t, client.ConfigureBucket(ctx, bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		command := &rewriter{client: client, isRecursive: true}
		renamed := visitAfterRotation("rewrite", command.rewriteVersion)
		current, err := client.Stat(ctx, bucket, renamed.Key)
		require.NoError(t, err)
		require.NotEqual(t, renamed.Version, current.Version)
	})
}
