// Package secrecy reports what the secrecy of a running cluster depends on.
package secrecy

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

// inspectionTimeout is how long a server may take to answer before its entropy source counts as unknown.
const inspectionTimeout = 5 * time.Second

// Report is the output of coset admin secrecy-report --json. No list in it is nil.
type Report struct {
	ClusterID    string     `json:"cluster_id"`
	ConfigSerial uint64     `json:"config_serial"`
	CreatedAt    time.Time  `json:"created_at"`
	Thresholds   Thresholds `json:"thresholds"`
	// SharedHosts are the hosts with several servers, by the names in the signed configuration.
	SharedHosts  []SharedHost `json:"shared_hosts"`
	Entropy      Entropy      `json:"entropy"`
	RetiredDisks RetiredDisks `json:"retired_disks"`
	Renewal      Renewal      `json:"renewal"`
	// SegmentCounts holds the number of stored segments by dimension. ReducedSegmentCount sums those below Thresholds.Dimension.
	SegmentCounts       map[int]int64 `json:"segment_count_by_dimension"`
	ReducedSegmentCount int64         `json:"reduced_dimension_segment_count"`
	// Readers can read every file. They come from the signed configuration and CertificateCount valid certificates of labs.
	Readers          []Reader `json:"readers_of_every_file"`
	CertificateCount int      `json:"examined_certificate_count"`
	// LimitedKeys lists all of them, also those that are no Readers.
	LimitedKeys []LimitedKey `json:"limited_keys"`
	// Findings say where the cluster is weaker than Thresholds, and Limits what the report cannot see.
	Findings []string `json:"findings"`
	Limits   []string `json:"limits"`
}

// Thresholds come from the signed configuration.
type Thresholds struct {
	ShareCount int `json:"share_count"`
	// ServerCount servers learn nothing of a file. A link counts as one server.
	ServerCount int `json:"tolerated_server_count"`
	// TrunkCount of them may be trunks. It is 0 without the trunk guarantee.
	TrunkCount int `json:"tolerated_trunk_count"`
	// Dimension is the rank that rebuilds a file, and MinDimension the lowest that a new file may get.
	Dimension    int `json:"dimension"`
	MinDimension int `json:"min_dimension"`
}

// SharedHost is a host with several servers or spares.
type SharedHost struct {
	Name    string              `json:"host"`
	Servers []topology.ServerID `json:"servers"`
	// ShareIndexCount counts each spare as another index.
	ShareIndexCount int `json:"share_index_count"`
}

// Entropy groups the servers by the source that each says it draws repair's randomness from.
type Entropy struct {
	Hardware []topology.ServerID `json:"hardware_device"`
	Kernel   []topology.ServerID `json:"kernel_only"`
	// Unknown did not answer, or run release 0.4.0.
	Unknown []topology.ServerID `json:"unknown"`
}

// RetiredDisks counts the disks that have left the cluster.
type RetiredDisks struct {
	Count          int `json:"count"`
	DestroyedCount int `json:"destroyed_count"`
	// ExposingCount are not destroyed and may hold shares of existing files. UnknownCount left before the catalog recorded their contents.
	ExposingCount int `json:"exposing_count"`
	UnknownCount  int `json:"unknown_count"`
	// ExposedIndexCount is the most share indexes of one file on them.
	ExposedIndexCount int `json:"exposed_share_index_count"`
	// FreeBlockIndexCount also counts the rows of earlier generations in their free blocks.
	FreeBlockIndexCount int `json:"free_block_share_index_count"`
	// ExposedKeyIndexCount counts only those with key blocks of the current generation. It is 0 before the first renewal.
	ExposedKeyIndexCount int       `json:"exposed_key_index_count"`
	RestorePoint         time.Time `json:"incomplete_since_restore_to,omitzero"`
}

// Renewal has the start times of the last complete renewals. No key block, or no share, in use is older.
type Renewal struct {
	KeysRenewedAt time.Time `json:"keys_renewed_at,omitzero"`
	RowsRenewedAt time.Time `json:"files_renewed_at,omitzero"`
}

// FetchReport asks the catalog and every server. certificates are those of labs, in PEM; it ignores the invalid ones.
func FetchReport(ctx context.Context, cluster *session.Session, certificates [][]byte) (*Report, error) {
	status, err := cluster.Catalog.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := cluster.Catalog.RefreshMap(ctx); err != nil {
		return nil, err
	}
	retired, err := cluster.Catalog.ListRetiredDisks(ctx)
	if err != nil {
		return nil, err
	}
	buckets, err := cluster.Catalog.ListBuckets(ctx)
	if err != nil {
		return nil, err
	}
	config := cluster.Credentials.GetConfig()
	report := newReport(config)
	report.addSegments(status)
	report.addRenewal(&status.Renewal.Round)
	report.addRetiredDisks(retired)
	report.addEntropy(membership.InspectServers(ctx, cluster.Transport, config.ListServers(), inspectionTimeout))
	report.addReaders(cluster.Credentials, certificates, buckets)
	report.addFindings()
	return report, ctx.Err()
}

func newReport(config *topology.Config) *Report {
	report := &Report{
		ClusterID: config.ClusterID, ConfigSerial: config.Serial, CreatedAt: time.Now().UTC().Truncate(time.Second),
		Thresholds: Thresholds{
			ShareCount: config.CountShares(), ServerCount: config.RandomCount, Dimension: config.Dimension, MinDimension: slices.Min(config.ListWriteDimensions()),
		},
		SharedHosts: []SharedHost{}, SegmentCounts: map[int]int64{}, Readers: []Reader{}, LimitedKeys: []LimitedKey{}, Findings: []string{},
		Entropy: Entropy{Hardware: []topology.ServerID{}, Kernel: []topology.ServerID{}, Unknown: []topology.ServerID{}},
	}
	if config.TrunkGuarantee {
		report.Thresholds.TrunkCount = config.GetTrunkCount()
	}
	hosts := provision.GroupServersByHost(config)
	for _, name := range slices.Sorted(maps.Keys(hosts)) {
		if servers := hosts[name]; len(servers) > 1 {
			report.SharedHosts = append(report.SharedHosts, SharedHost{Name: name, Servers: servers, ShareIndexCount: countShareIndexes(config, servers)})
		}
	}
	return report
}

func countShareIndexes(config *topology.Config, machines []topology.ServerID) int {
	indexes, spareCount := map[int]bool{}, 0
	for _, machine := range machines {
		if index, isServer := config.GetShareIndex(machine); isServer {
			indexes[index] = true
		} else {
			spareCount++
		}
	}
	return min(len(indexes)+spareCount, config.CountShares())
}

func (r *Report) addSegments(status *catalog.Status) {
	for _, totals := range status.Placements {
		r.ReducedSegmentCount += totals.CountReducedSegments(r.Thresholds.Dimension)
		for dimension, count := range totals.SegmentCounts {
			if count > 0 {
				r.SegmentCounts[dimension] += count
			}
		}
	}
}

func (r *Report) addRenewal(round *keyrenewal.Round) {
	if round.CompletedStartTime != 0 {
		r.Renewal.KeysRenewedAt = catalog.Timestamp(round.CompletedStartTime).ToTime()
	}
	if round.CompletedRowsStartTime != 0 {
		r.Renewal.RowsRenewedAt = catalog.Timestamp(round.CompletedRowsStartTime).ToTime()
	}
}

func (r *Report) addRetiredDisks(retired *catalog.RetiredDisks) {
	r.RetiredDisks = RetiredDisks{Count: len(retired.Disks), ExposedIndexCount: retired.ExposedIndexCount, ExposedKeyIndexCount: retired.ExposedKeyIndexCount, RestorePoint: retired.GetRestorePoint()}
	r.RetiredDisks.FreeBlockIndexCount = retired.FreeBlockIndexCount
	for _, disk := range retired.Disks {
		switch {
		case disk.DestroyedBy != "":
			r.RetiredDisks.DestroyedCount++
		case disk.ExposesFiles:
			r.RetiredDisks.ExposingCount++
		case disk.Server == nil:
			r.RetiredDisks.UnknownCount++
		}
	}
}

func (r *Report) addEntropy(inspections []membership.Inspection) {
	for _, inspection := range inspections {
		switch {
		case inspection.Err != nil || inspection.Status.HasEntropyDevice == nil:
			r.Entropy.Unknown = append(r.Entropy.Unknown, inspection.Server)
		case *inspection.Status.HasEntropyDevice:
			r.Entropy.Hardware = append(r.Entropy.Hardware, inspection.Server)
		default:
			r.Entropy.Kernel = append(r.Entropy.Kernel, inspection.Server)
		}
	}
}
