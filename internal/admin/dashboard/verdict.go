package dashboard

import (
	"fmt"

	"github.com/tinmoor/coset/internal/admin/health"
)

// verdict is the badge of the page. Level is "healthy", "degraded" or "critical".
type verdict struct {
	Level string `json:"level"`
	Text  string `json:"text"`
}

// judgeReport gives every state but full health a reason. Critical means that labs are refused now.
func judgeReport(report *health.Report) verdict {
	switch {
	case report.CatalogError != "":
		return verdict{"critical", "No catalog quorum: reads and writes are refused"}
	case report.SurvivableLosses < 0:
		return verdict{"critical", "Some files are unreadable"}
	case report.Healthy:
		return verdict{"healthy", "Healthy"}
	}
	return verdict{"degraded", "Degraded: " + describeDegradation(report)}
}

func describeDegradation(report *health.Report) string {
	switch {
	case report.ServersUp < report.ServersTotal:
		return fmt.Sprintf("%d of %d servers are down", report.ServersTotal-report.ServersUp, report.ServersTotal)
	case report.Repair.MovingPlacementCount > 0:
		return fmt.Sprintf("%d placements are moving to other groups", report.Repair.MovingPlacementCount)
	case report.DegradedSegmentCount > 0:
		return fmt.Sprintf("%d segments lack shares", report.DegradedSegmentCount)
	case len(report.MissingVoters) > 0:
		return fmt.Sprintf("the catalog voters %v do not vote", report.MissingVoters)
	case !report.Repair.IsSurveyComplete:
		return "the groups are still checking which shares they hold"
	}
	return "the catalog's voters or the configuration are changing"
}
