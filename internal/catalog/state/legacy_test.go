package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

func (h *harness) setRecord(key []byte, record any) {
	require.NoError(h, h.database.Set(key, codec.Marshal(record), pebble.NoSync))
}

// convertLegacyState stores the cluster record in formatVersion, as edit has changed it, and converts that state.
func (h *harness) convertLegacyState(formatVersion int, edit func(*schema.ClusterRecord)) {
	cluster := h.GetCluster()
	cluster.FormatVersion, cluster.Map.CatalogFormat, cluster.Map.Origin = formatVersion, 0, 0
	edit(cluster)
	h.setRecord(schema.ClusterKey, cluster)
	require.ErrorContains(h, h.machine.Load(h.database), "coset migrate")
	batch := h.database.NewIndexedBatch()
	require.NoError(h, ConvertLegacyState(batch, Conversion{}))
	require.NoError(h, batch.Commit(pebble.NoSync))
	require.NoError(h, h.machine.Load(h.database))
	require.True(h, h.getMap().Origin.LackedFormat4At(h.GetCounters().Time.ToTime()))
}

func TestConversionLocatesSegmentsOfFormat1Restore(t *testing.T) {
	h := newHarness(t)
	record := h.commitKey("key", 1)
	h.convertLegacyState(1, func(cluster *schema.ClusterRecord) { cluster.ProtectedSequence = h.GetCounters().Sequence })
	require.True(t, h.GetPlacementTotals(record.Placement).HasUnexaminedSegments())
	require.Equal(t, catalog.ShareUnknown, h.classifyShare(5, record).State)
}

func TestConversionKeepsTheBlockedBuckets(t *testing.T) {
	for name, protectedEpochs := range map[string][]schema.EpochRange{"protected": {{First: 1, End: 7}}, "released": nil} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.setRecord(schema.MakeNameKey(schema.TableUsage, legacyBlockPrefix+testBucket), &catalog.Usage{QuotaBytes: 1})
			h.setRecord(schema.MakeNameKey(schema.TableUsage, legacyBlockPrefix+schema.AllBuckets), &catalog.Usage{})
			h.convertLegacyState(3, func(cluster *schema.ClusterRecord) { cluster.ProtectedEpochs = protectedEpochs })
			require.Empty(t, h.ListUsage("").Items)
			require.NoError(t, h.CheckNotBlocked("other"))
			if protectedEpochs == nil {
				require.NoError(t, h.CheckNotBlocked(testBucket))
				return
			}
			require.ErrorIs(t, h.CheckNotBlocked(testBucket), errcode.ErrUnavailable)
			require.True(t, h.getMap().HasProtectedShares && h.getMap().RestoreEpoch == 7)
		})
	}
}

func TestRestoreOfConvertedBackupBlocksBuckets(t *testing.T) {
	h := newHarness(t)
	h.convertLegacyState(3, func(*schema.ClusterRecord) {})
	require.NoError(t, h.CheckNotBlocked(testBucket))
	require.Zero(t, h.getMap().RestoreEpoch+h.getMap().CertificateEpoch)
	h.restoreStateAt(1)
	require.ErrorIs(t, h.CheckNotBlocked(testBucket), errcode.ErrUnavailable)
	require.NotZero(t, h.getMap().CertificateEpoch)
}

func TestLegacyLogEntryStopsTheMember(t *testing.T) {
	r := newReplica(t)
	_, err := r.machine.Apply(r.database.NewIndexedBatch(), 2, codec.Marshal(&commands.Command{InitializeLegacy: &commands.Initialization{FormatVersion: 3}}))
	require.ErrorContains(t, err, "coset migrate")
}

// A leader of release 0.5.0 sends this command if it is given a configuration with format 6.
func TestEarlierLeaderDoesNotEnableFormat6(t *testing.T) {
	h := newHarness(t)
	h.replica = newReplica(t)
	h.View = &queries.View{Reader: h.database}
	h.applyCommand(commands.NewInitializeCommand(&commands.Initialization{ClusterID: 1, SignedConfig: h.identities.GetSignedConfig(), FormatVersion: 5}))
	h.applyCommand(&commands.Command{InitializeFormat5: &commands.Initialization{ClusterID: 1, FormatVersion: 6}})
	require.False(t, h.getMap().HasFormat6())
	h.applyCommand(commands.NewInitializeCommand(&commands.Initialization{ClusterID: 1, FormatVersion: 6}))
	require.True(t, h.getMap().HasFormat6())
}

func TestConversionLeavesUninstalledGroupsOutOfTheArbiters(t *testing.T) {
	h := newHarness(t)
	cluster := h.GetCluster()
	cluster.FormatVersion = 4
	cluster.Map.CatalogFormat = 0
	cluster.Map.Arbiters = nil
	clear(cluster.Map.FindGroup(9).Servers)
	h.setRecord(schema.ClusterKey, cluster)
	batch := h.database.NewIndexedBatch()
	require.NoError(t, ConvertLegacyState(batch, Conversion{FormerClusterID: cluster.ClusterID, ClusterID: cluster.ClusterID + 1}))
	require.NoError(t, batch.Commit(pebble.NoSync))
	require.Equal(t, h.config.ListGroupIDs()[:9], h.GetCluster().Map.Arbiters.Groups)
}
