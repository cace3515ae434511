package health

import (
	"fmt"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
)

// Level is the severity of a Verdict.
type Level string

// The levels. Degraded still guarantees that every file is readable and that writes are accepted; Critical does not.
const (
	Healthy  Level = "healthy"
	Degraded Level = "degraded"
	Critical Level = "critical"
)

// RefusalSuffix ends the cause of a cluster without a catalog quorum.
const RefusalSuffix = ": reads and writes are refused"

// Verdict summarizes a report for coset status and the dashboard. Cause is empty at the level Healthy only.
type Verdict struct {
	Level Level  `json:"level"`
	Cause string `json:"cause"`
}

// GetVerdict returns the level of the report, and its most severe cause.
func (r *Report) GetVerdict() Verdict {
	switch {
	case r.IsCallerCutOff:
		return Verdict{Critical, "the catalog cannot be reached from here"}
	case r.CatalogError != "" && len(r.listExhaustedVoters()) > 0:
		return Verdict{Critical, "the catalog has stopped, because its disks are full: " + formatNames(r.listExhaustedVoters())}
	case r.CatalogError != "":
		return Verdict{Critical, "no catalog quorum" + RefusalSuffix}
	case r.SurvivableLosses < 0:
		return Verdict{Critical, "some files are unreadable"}
	case r.Scrub.InconsistentSegmentCount > 0:
		return Verdict{Critical, FormatCount(r.Scrub.InconsistentSegmentCount, "segment has", "segments have") + " wrong shares"}
	case r.WriteRefusal != "":
		return Verdict{Critical, "writes are refused: " + r.WriteRefusal}
	case len(r.BlockedBuckets) > 0:
		return Verdict{Critical, fmt.Sprintf("buckets refuse reads until %s: %.200s", catalog.UnblockStep, strings.Join(r.BlockedBuckets, ", "))}
	case r.IsMarginUnknown:
		return Verdict{Critical, "the safety margin is unknown: " + r.describeDegradation()}
	case r.Healthy:
		return Verdict{Level: Healthy}
	}
	return Verdict{Degraded, r.describeDegradation()}
}

func (r *Report) describeDegradation() string {
	switch downCount := r.ServersTotal - r.ServersUp; {
	case r.countUnconfirmedOutages() > 0:
		return fmt.Sprintf("%d of %d servers cannot be reached from here", downCount, r.ServersTotal)
	case downCount == 1:
		return fmt.Sprintf("1 of %d servers is down", r.ServersTotal)
	case downCount > 0:
		return fmt.Sprintf("%d of %d servers are down", downCount, r.ServersTotal)
	case r.describeFullDisks() != "":
		return r.describeFullDisks()
	case r.Repair.MovingPlacementCount > 0:
		return FormatCount(r.Repair.MovingPlacementCount, "placement is", "placements are") + " moving to other groups"
	case r.DegradedSegmentCount > 0:
		return FormatCount(r.DegradedSegmentCount, "segment lacks", "segments lack") + " shares"
	case len(r.MissingVoters) > 0:
		return fmt.Sprintf("catalog voters that do not vote: %v", r.MissingVoters)
	case !r.Repair.IsSurveyComplete || r.IsMarginUnknown:
		return "the groups are still checking which shares they hold"
	}
	return "the catalog's voters or the configuration are changing"
}
