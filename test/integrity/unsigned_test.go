package integrity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

// applyPromisedLoss leaves the shares that remain of a write without one server per group, after the loss of a group plus 2 servers.
func (f *storedFile) applyPromisedLoss() {
	config := f.cluster.GetConfig()
	acknowledged := config.Shape.GetAllShares().Subtract(mrlrc.NewShareSet(14, 29, 44, 59, 74))
	require.True(f, config.SatisfiesWriteRule(acknowledged, config.Dimension))
	remaining := acknowledged.Subtract(config.Shape.GetZoneShares(4)).Subtract(mrlrc.NewShareSet(57, 58))
	require.Equal(f, config.Dimension, remaining.Count(), "no share is left as a witness")
	for index := range config.Shape.GetAllShares().Subtract(remaining).All() {
		require.NoError(f, f.cluster.GetServer(f.servers[index]).Store.Delete(f.record.Descriptor.ComputeID()))
	}
}

func TestUnsignedFileSurvivesPromisedLossWithoutWitness(t *testing.T) {
	runWithoutRepair(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		f := storeFile(t, cluster, "file", clienttest.GenerateData("file", 5000), false)
		f.applyPromisedLoss()
		client := openReader(t, cluster, memnet.Link{})
		clienttest.RequireData(t, client, f.key, f.data)
		require.EqualValues(t, 1, client.GetStatistics().UnverifiedCount)
	})
}

func TestKnownBugUnsignedReadWithoutWitnessAcceptsForgery(t *testing.T) {
	runWithoutRepair(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		f := storeFile(t, cluster, "file", clienttest.GenerateData("file", 5000), false)
		f.forgeRow(0, firstDataShare)
		f.applyPromisedLoss()
		actual, err := clienttest.ReadData(t.Context(), openReader(t, cluster, memnet.Link{}), f.key)
		knownbug.ExpectFailure(t, func(t assert.TestingT) {
			assert.True(t, err != nil || actual[0] == f.data[0], "the read returned forged bytes")
		})
	})
}

func TestDoctorNamesBucketsWithUnsignedSegments(t *testing.T) {
	runWithoutRepair(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		data := clienttest.GenerateData("file", 5000)
		storeFile(t, cluster, "signed", data, true)
		require.Empty(t, health.CheckUnsignedSegments(t.Context(), cluster.Session, time.Minute))
		storeFile(t, cluster, "unsigned", data, false)
		notes := health.CheckUnsignedSegments(t.Context(), cluster.Session, time.Minute)
		require.Len(t, notes, 1)
		require.Contains(t, notes[0].Problem, "1 segment of share format 1")
		require.Contains(t, notes[0].Action, "coset rewrite -r "+clustertest.Bucket)
	})
}
