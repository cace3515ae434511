package secrecy

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// maxListedCount limits the shared hosts of the text form, and the labs that can read every file without a grant on all buckets.
const maxListedCount = 20

func (r *Report) addFindings() {
	addIf := func(condition bool, format string, arguments ...any) {
		if condition {
			r.Findings = append(r.Findings, fmt.Sprintf(format, arguments...))
		}
	}
	tolerated, disks := r.Thresholds.ServerCount, r.RetiredDisks
	addIf(len(r.SharedHosts) > 0, "Hosts are shared, so control of %d host(s) gives more than the %d servers that learn nothing.",
		r.countHostsAboveThreshold(), tolerated)
	addIf(disks.ExposedIndexCount > tolerated, "Retired disks may hold %s. Whoever has them needs no server or link, and no renewal undoes that; "+
		"see coset admin retired-disks.", catalog.DescribeExposure(disks.ExposedIndexCount, tolerated))
	addIf(disks.FreeBlockIndexCount > disks.ExposedIndexCount, "With the renewed rows in their free blocks, retired disks may hold %s.",
		catalog.DescribeExposure(disks.FreeBlockIndexCount, tolerated))
	addIf(disks.ExposedIndexCount > 0 && disks.ExposedIndexCount <= tolerated, "Retired disks may hold %d share index(es) of one file. Whoever has them needs only %d more server(s) or link(s) to learn "+
		"ciphertext; see coset admin retired-disks.", disks.ExposedIndexCount, tolerated+1-disks.ExposedIndexCount)
	addIf(disks.UnknownCount > 0, "The contents of %d retired disk(s) are unknown, and not counted.", disks.UnknownCount)
	addIf(!disks.RestorePoint.IsZero(), "The catalog was restored to %s, so it lacks the disks that joined and left after that.", disks.RestorePoint.Format(time.RFC3339))
	addIf(len(r.Entropy.Kernel) > 0, "%d server(s) have no entropy_device, so the secrecy of their repairs rests on ChaCha20 and is not statistical.", len(r.Entropy.Kernel))
	addIf(len(r.Entropy.Unknown) > 0, "The entropy source of %d server(s) is unknown, because they did not answer or run release 0.4.0.", len(r.Entropy.Unknown))
	addIf(r.ReducedSegmentCount > 0, "%d segment(s) can be rebuilt from a rank below %d; see 'Files have a lower dimension' in docs/operations.md.",
		r.ReducedSegmentCount, r.Thresholds.Dimension)
	addIf(r.Thresholds.TrunkCount == 0, "Without the trunk guarantee, only TLS protects against a tap on all traffic between two groups.")
	r.Limits = []string{
		"A certificate works without being published. Pass each CA's issued/ in --issued to cover those.",
		"Prefix grants, gateways' keys and copies of private keys are not examined.",
		"Two host names may be one machine, and one person may control many hosts.",
		"Servers state their own entropy source. That of each writing lab is unknown.",
		"Files that release 0.4.0 repaired at threshold 6 are not recorded; 6 servers and 6 links still learn nothing of them.",
	}
}

// countHostsAboveThreshold returns the fewest hosts that have more servers than the threshold.
func (r *Report) countHostsAboveThreshold() (hostCount int) {
	var serverCounts []int
	for _, host := range r.SharedHosts {
		serverCounts = append(serverCounts, len(host.Servers))
	}
	slices.Sort(serverCounts)
	remaining := r.Thresholds.ServerCount + 1
	for _, count := range slices.Backward(serverCounts) {
		if remaining > 0 {
			hostCount, remaining = hostCount+1, remaining-count
		}
	}
	return hostCount + max(0, remaining)
}

// WriteText prints the report for a person.
func (r *Report) WriteText(output io.Writer) error {
	table, thresholds, disks := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), r.Thresholds, r.RetiredDisks
	printLine := func(format string, arguments ...any) { fmt.Fprintf(table, format+"\n", arguments...) }
	printLine("Secrecy of cluster %s, configuration %d, at %s", r.ClusterID, r.ConfigSerial, r.CreatedAt.Format(time.RFC3339))
	printLine("\nThresholds")
	printLine("  Learn nothing\tany %d servers, or %d servers and %d links, of which %d may be trunks",
		thresholds.ServerCount, thresholds.ServerCount-thresholds.ServerCount/2, thresholds.ServerCount/2, thresholds.TrunkCount)
	printLine("  Rebuild a file\trank %d of its %d shares; during an outage, a new file may get %d", thresholds.Dimension, thresholds.ShareCount, thresholds.MinDimension)
	printLine("\nShared hosts: %d", len(r.SharedHosts))
	for _, host := range r.SharedHosts[:min(len(r.SharedHosts), maxListedCount)] {
		printLine("  %s\t%d servers, with %d share index(es)", host.Name, len(host.Servers), host.ShareIndexCount)
	}
	if len(r.SharedHosts) > maxListedCount {
		printLine("  --json lists the others")
	}
	printLine("\nEntropy: %d servers with a hardware device, %d with the kernel only, %d unknown", len(r.Entropy.Hardware), len(r.Entropy.Kernel), len(r.Entropy.Unknown))
	printLine("\nRetired disks: %d, of which %d are destroyed and %d may hold shares of existing files, at most %d index(es) of one",
		disks.Count, disks.DestroyedCount, disks.ExposingCount, disks.ExposedIndexCount)
	printLine("\nRenewal: all keys %s, all files %s", formatRenewalTime(r.Renewal.KeysRenewedAt), formatRenewalTime(r.Renewal.RowsRenewedAt))
	printLine("\nSegments with a reduced dimension: %d", r.ReducedSegmentCount)
	for _, dimension := range slices.Sorted(maps.Keys(r.SegmentCounts)) {
		printLine("  dimension %d\t%d segment(s)", dimension, r.SegmentCounts[dimension])
	}
	printLine("\nCan read every file: %d, going by %d certificate(s) of labs", len(r.Readers), r.CertificateCount)
	labCount := 0
	for _, reader := range r.Readers {
		if reader.Kind == "lab" && !reader.CoversLaterBuckets {
			if labCount++; labCount > maxListedCount {
				continue
			}
		}
		detail := "can certify any reader"
		if !reader.ExpiresAt.IsZero() {
			detail = fmt.Sprintf("%s, expires %s", reader.Grants, reader.ExpiresAt.Format(time.DateOnly))
		}
		printLine("  %s\t%s\t%s", reader.Kind, reader.Name, detail)
	}
	if labCount > maxListedCount {
		printLine("  and %d more labs whose grants name every bucket with files; --json lists them", labCount-maxListedCount)
	}
	printLine("\nLimited keys: %d", len(r.LimitedKeys))
	for _, key := range r.LimitedKeys {
		printLine("  %s\tcan read %d bucket(s)\t%s, expires %s", key.Name, key.ReadableBucketCount, key.Grants, key.ExpiresAt.Format(time.DateOnly))
	}
	printLine("\nFindings: %d", len(r.Findings))
	for _, finding := range r.Findings {
		printLine("  - %s", finding)
	}
	printLine("\nLimits of this report\n  - %s", strings.Join(r.Limits, "\n  - "))
	return table.Flush()
}

func formatRenewalTime(renewedAt time.Time) string {
	if renewedAt.IsZero() {
		return "never"
	}
	return "on " + renewedAt.Format(time.DateOnly)
}
