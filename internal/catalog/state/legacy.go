package state

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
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
	view, cluster := &View{reader: reader}, new(clusterRecord)
	view.loadRecord(clusterKey, cluster)
	return cluster.FormatVersion, view.err
}

// ConvertLegacyState brings the state that the indexed batch reads to at least format 4. Equal arguments give equal records.
func ConvertLegacyState(batch *pebble.Batch, conversion Conversion) error {
	m := new(Machine)
	if err := m.loadState(batch); err != nil || m.cluster == nil {
		return cmp.Or[error](err, errcode.New(errcode.Invalid, "the catalog is not initialized"))
	}
	t := &transaction{View: View{reader: batch, cache: &m.cachedCounters}, Machine: m, batch: batch}
	if t.cluster.FormatVersion < topology.PreviousCatalogFormat {
		t.convertLegacyRecords()
	}
	if t.cluster.ClusterID == conversion.FormerClusterID {
		t.editCluster().ClusterID = conversion.ClusterID
	}
	if conversion.SignedConfig != nil {
		t.request = &Request{Caller: catalogCaller, IsLeaderConfig: true}
		if err := t.applyConfig(conversion.SignedConfig); err != nil {
			return err
		}
		t.skipAddedDeadLogs()
	}
	t.storeChanges()
	return t.err
}

func (t *transaction) convertLegacyRecords() {
	cluster := t.editCluster()
	cluster.FormatVersion = topology.PreviousCatalogFormat
	// The origin must follow every date of a version. The wall clock of the last command may lie before those of earlier leaders.
	cluster.Map.Origin = topology.NewCatalogOrigin(t.findLatestAuditTime().ToTime().Add(1), true)
	if cluster.ProtectedSequence > 0 {
		cluster.ProtectedSequence = 0
		t.markAllUnexamined()
	}
	prefix := makeNameKey(tableUsage, legacyBlockPrefix)
	for key, usage := range scanRecords[catalog.Usage](&t.View, prefix, makePrefixEnd(prefix)) {
		// A release of the lost shares has left these records behind.
		if t.deleteRecord(slices.Clone(key)); usage.QuotaBytes != 0 && len(cluster.ProtectedEpochs) > 0 {
			t.storeRecord(makeNameKey(tableBlockedBucket, string(key[len(prefix):])), true)
		}
	}
	t.assignRestoreEpoch()
}

// findLatestAuditTime returns the latest time of the last command and of the last maxAuditProbeLength audit records.
func (t *transaction) findLatestAuditTime() catalog.Timestamp {
	latest, first := t.counters.Time, t.counters.AuditSequence-min(t.counters.AuditSequence, maxAuditProbeLength)
	for _, record := range scanRecords[catalog.AuditRecord](&t.View, makeKey(tableAudit, first), makePrefixEnd(makeKey(tableAudit))) {
		latest = max(latest, record.Time)
	}
	return latest
}

// assignRestoreEpoch derives Map.RestoreEpoch for a state that was restored before format 4.
func (t *transaction) assignRestoreEpoch() {
	if !t.cluster.WasRestored && len(t.cluster.ProtectedEpochs) == 0 || t.cluster.Map.RestoreEpoch != 0 {
		return
	}
	for _, epochs := range slices.Concat(t.cluster.ReleasedEpochs, t.cluster.ProtectedEpochs) {
		cluster := t.editCluster()
		cluster.Map.RestoreEpoch, cluster.Map.HasProtectedShares = epochs.End, len(cluster.ProtectedEpochs) > 0
	}
	t.skipAddedDeadLogs()
}
