package clitest

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
)

func ReadSealedMetadata(t *testing.T, path string) coset.Metadata {
	var document struct{ Metadata coset.Metadata }
	require.NoError(t, json.Unmarshal([]byte(RunSuccessfully(t, "stat", "--json", path)), &document))
	return document.Metadata
}

func LookUpSegment(t *testing.T, cluster *clustertest.Cluster, key string) segment.ID {
	return LookUpBucketSegment(t, cluster, clustertest.Bucket, key)
}

func LookUpBucketSegment(t *testing.T, cluster *clustertest.Cluster, bucket, key string) segment.ID {
	version, err := cluster.Session.Catalog.Lookup(t.Context(), bucket, key)
	require.NoError(t, err)
	return version.Head.Descriptor.ComputeID()
}

func PutText(t *testing.T, text, path string, flags ...string) {
	t.Helper()
	RunWithInput(t, base.ExitSuccess, text, append(flags, "put", "-", path)...)
}
