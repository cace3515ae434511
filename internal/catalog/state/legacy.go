package state

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// legacyBlockPrefix and a bucket name, or AllBuckets, form the lab name whose quota blocked that bucket before format 4.
const legacyBlockPrefix = "(blocked)"

// Conversion holds the changes that the offline migration makes besides raising the format. The zero value is that of a backup.
type Conversion struct {
	// ClusterID replaces FormerClusterID. A state with another ID awaits the end of a restore, and keeps it.
	FormerClusterID, ClusterID uint64
	// SignedConfig, unless it is nil, replaces the stored configuration.
	SignedConfig []byte
}

// ReadFormatVersion returns the format of the state in reader, or 0 if the catalog is not initialized.
func ReadFormatVersion(reader pebble.Reader) (int, error) {
	view, cluster := &queries.View{Reader: reader}, new(schema.ClusterRecord)
	view.LoadRecord(schema.ClusterKey, cluster)
	if cluster.Map.CatalogFormat == 0 {
		// A leader of release 0.4.0 raises FormatVersion to that of the configuration, although it keeps the rules of format 4.
		return min(cluster.FormatVersion, 4), view.Err
	}
	return cluster.Map.CatalogFormat, view.Err
}

// ConvertLegacyState brings the state that the indexed batch reads to at least format 5. Equal arguments give equal records.
func ConvertLegacyState(batch *pebble.Batch, conversion Conversion) error {
	m := new(Machine)
	if err := m.loadState(batch); err != nil || m.applied.Cluster == nil {
		return cmp.Or[error](err, errcode.New(errcode.Invalid, "the catalog is not initialized"))
	}
	t := m.newExecution(batch, 0)
	if t.Cluster.FormatVersion < 4 {
		t.convertLegacyRecords()
	}
	lacksFormat5 := t.Cluster.Map.CatalogFormat < 5
	if lacksFormat5 {
		t.raiseToFormat5()
	}
	isRunningCatalog := t.Cluster.ClusterID == conversion.FormerClusterID
	if isRunningCatalog {
		t.EditCluster().ClusterID = conversion.ClusterID
	}
	if conversion.SignedConfig != nil {
		t.Request = &commands.Request{Caller: queries.CatalogCaller, IsLeaderConfig: true}
		if err := t.ApplyConfig(conversion.SignedConfig); err != nil {
			return err
		}
		t.skipAddedDeadLogs()
	}
	// After a restore the servers may have an arbiter record, which the leader then copies.
	if lacksFormat5 && isRunningCatalog {
		t.AddFirstArbiters()
	}
	t.storeChanges()
	return t.Err
}

func (t *execution) raiseToFormat5() {
	cluster := t.EditCluster()
	cluster.FormatVersion = 5
	cluster.Map.CatalogFormat = 5
	t.startPositions(true)
}

func (t *execution) convertLegacyRecords() {
	cluster := t.EditCluster()
	// The origin must follow every date of a version. The wall clock of the last command may lie before those of earlier leaders.
	cluster.Map.Origin = topology.NewCatalogOrigin(t.findLatestAuditTime().ToTime().Add(1), true)
	if cluster.ProtectedSequence > 0 {
		cluster.ProtectedSequence = 0
		t.markAllUnexamined()
	}
	prefix := schema.MakeNameKey(schema.TableUsage, legacyBlockPrefix)
	for key, usage := range queries.ScanRecords[catalog.Usage](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
		// A release of the lost shares has left these records behind.
		if t.DeleteRecord(slices.Clone(key)); usage.QuotaBytes != 0 && len(cluster.ProtectedEpochs) > 0 {
			t.StoreRecord(schema.MakeNameKey(schema.TableBlockedBucket, string(key[len(prefix):])), true)
		}
	}
	t.assignRestoreEpoch()
}

// findLatestAuditTime returns the latest time of the last command and of the last MaxAuditProbeLength audit records.
func (t *execution) findLatestAuditTime() catalog.Timestamp {
	latest, first := t.Counters.Time, t.Counters.AuditSequence-min(t.Counters.AuditSequence, queries.MaxAuditProbeLength)
	for _, record := range queries.ScanRecords[catalog.AuditRecord](&t.View, schema.MakeKey(schema.TableAudit, first), schema.MakePrefixEnd(schema.MakeKey(schema.TableAudit))) {
		latest = max(latest, record.Time)
	}
	return latest
}

// assignRestoreEpoch derives Map.RestoreEpoch for a state that was restored before format 4.
func (t *execution) assignRestoreEpoch() {
	if !t.Cluster.WasRestored && len(t.Cluster.ProtectedEpochs) == 0 || t.Cluster.Map.RestoreEpoch != 0 {
		return
	}
	for _, epochs := range slices.Concat(t.Cluster.ReleasedEpochs, t.Cluster.ProtectedEpochs) {
		cluster := t.EditCluster()
		cluster.Map.RestoreEpoch, cluster.Map.HasProtectedShares = epochs.End, len(cluster.ProtectedEpochs) > 0
	}
	t.skipAddedDeadLogs()
}
