package health

import (
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/identity"
)

// Diagnose returns the problems of the cluster, the gravest first, and those of the caller's own certificate.
func Diagnose(report *Report, credentials *identity.Credentials, now time.Time) []Finding {
	findings := []Finding{}
	addFinding := func(isPresent bool, action, problemFormat string, arguments ...any) {
		if isPresent {
			findings = append(findings, Finding{fmt.Sprintf(problemFormat, arguments...), action})
		}
	}
	if report.CatalogError != "" {
		addFinding(true, "start the voters that are down, or run coset admin recover-catalog; if every voter's disk is lost, restore a backup",
			"the catalog does not answer: %s", report.CatalogError)
	} else {
		addFinding(report.SurvivableLosses < 0, "start the servers that are down, with their disks", "some files are unreadable")
		addFinding(report.DegradedSegmentCount > 0, "follow the repair with coset status; stop no more servers until it ends",
			"%d segments lack shares; the worst file survives any %d more losses", report.DegradedSegmentCount, max(0, report.FileSurvivableLosses))
		addFinding(report.Repair.IsPaused, "run coset admin repair resume", "repair is paused")
		findings = appendFinding(findings, "repair is stalled", report.Repair.Stalls, "remove the cause; repair then continues by itself")
		findings = append(findings, report.listVoterFindings(credentials.GetConfig())...)
	}
	self := credentials.GetSelf()
	addFinding(self.NotAfter.Sub(now) < certificateWarningAge, "renew it", "the certificate of client %s expires on %s", self.Name, self.NotAfter.Format(time.DateOnly))
	return append(findings, report.ListServerFindings(now)...)
}
