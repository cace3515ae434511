package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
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
		addFinding(true, report.AdviseOnQuorum(), "%s (%s)", report.GetVerdict().Cause, report.CatalogError)
	} else {
		addFinding(report.SurvivableLosses < 0, report.adviseOnUnreadableFiles(), "some files are unreadable")
		addFinding(report.WriteRefusal != "", "free or add space on the full servers, and start those that are down",
			"writes are refused: %s", report.WriteRefusal)
		if largest := report.LargestFileBytes; largest != nil && report.WriteRefusal == "" {
			addFinding(true, "delete files or add a group", "only files of up to about %s still fit", FormatBytes(*largest))
		}
		addFinding(report.IsMarginUnknown, "stop no server, and check again in a minute", "the safety margin is unknown, so files may be unreadable")
		addFinding(report.DegradedSegmentCount > 0, "follow the repair with coset status; stop no more servers until it ends",
			"%s shares; %s", FormatCount(report.DegradedSegmentCount, "segment lacks", "segments lack"), report.DescribeMargin())
		addFinding(report.Scrub.InconsistentSegmentCount > 0, "run coset admin check --reported, and stop no server until then",
			"%s wrong shares, which only a client can identify", FormatCount(report.Scrub.InconsistentSegmentCount, "segment has", "segments have"))
		addFinding(report.ReducedDimensionSegmentCount > 0,
			"once all zones are up, run coset rewrite -r --reduced-only on each bucket; replaced segments count until their retention ends",
			"%s stored below dimension %d", FormatCount(report.ReducedDimensionSegmentCount, "segment is", "segments are"), credentials.GetConfig().Dimension)
		findings = append(findings, report.listExposureFindings(credentials.GetConfig().RandomCount)...)
		addFinding(report.Renewal.IsStalled, "start the servers that are down, let moves end and resume repair; the coordinators' logs name the cause",
			"the renewal of shares has made no progress for 3 days, with %s left", FormatCount(report.Renewal.DueSegmentCount, "segment", "segments"))
		addFinding(report.UnexportedAuditCount >= catalog.AuditWarningCount,
			"save the output of coset admin audit-log --json --after SEQUENCE, then run coset admin confirm-audit-export with its last sequence",
			"%d audit records are not exported, and the log keeps only the last %d", report.UnexportedAuditCount, catalog.AuditCapacity)
		findings = appendFinding(findings, "buckets refuse reads, because a restore or recovery may have lost commits", report.BlockedBuckets,
			"restore a newer backup, or run coset admin accept-lost-commits --confirm")
		addFinding(report.HasProtectedShares, "run coset admin release-lost-shares --confirm once no newer backup can turn up",
			"since a restore or recovery, servers keep the shares of lost commits, and no kept version expires")
		addFinding(report.Repair.IsPaused, "run coset admin repair resume", "repair is paused")
		findings = appendFinding(findings, "repair is stalled", report.Repair.Stalls, "remove the cause; repair then continues by itself")
		findings = appendFinding(findings, "the rebuild will miss repair_deadline at its rate so far", report.Repair.LateGroups,
			fmt.Sprintf("add capacity to what limits it (%s)", strings.Join(report.Repair.Bottlenecks, "; ")))
		findings = append(findings, report.listVoterFindings(credentials.GetConfig())...)
		findings = append(findings, report.listSpareFindings()...)
	}
	if err := credentials.GetConfig().ValidateTrunkLayout(); err != nil {
		addFinding(true, "run coset cluster add-group", "the zones are too uneven: %v", err)
	}
	self := credentials.GetSelf()
	addFinding(self.NotAfter.Sub(now) < identity.ExpiryWarningPeriod, "renew it",
		"the certificate of client %s expires on %s", self.Name, self.NotAfter.Format(time.DateOnly))
	unencrypted, _ := report.CheckEncryption()
	return append(append(findings, report.ListServerFindings(now)...), unencrypted...)
}

// listExposureFindings returns at most one finding on the retired disks. toleratedCount share indexes reveal nothing.
func (r *Report) listExposureFindings(toleratedCount int) []Finding {
	const destruction = "destroy the disks that coset admin retired-disks lists, and record that with --confirm-destroyed"
	const finalAction = destruction + "; no renewal undoes what they reveal"
	problem := "retired disks hold " + catalog.DescribeExposure(r.ExposedIndexCount, toleratedCount)
	switch {
	case r.ExposedIndexCount > toleratedCount:
		return []Finding{{problem, finalAction}}
	case r.FreeBlockIndexCount > toleratedCount:
		return []Finding{{"with the renewed rows in their free blocks, retired disks may hold " + catalog.DescribeExposure(r.FreeBlockIndexCount, toleratedCount), finalAction}}
	case r.ExposedIndexCount >= catalog.ExposureWarningCount:
		return []Finding{{problem, destruction + "; or run coset admin renew-shares --retired-disks"}}
	default:
		return nil
	}
}

// AdviseOnQuorum returns the next step for a catalog that does not answer. Voters is then that of the servers' newest map.
func (r *Report) AdviseOnQuorum() string {
	const recovery = "have an administrator run coset admin recover-catalog, or if no voter has a disk left, restore a backup"
	downVoters := slices.DeleteFunc(slices.Clone(r.Voters), func(voter topology.ServerID) bool {
		server := r.FindServer(voter)
		return server == nil || server.Up
	})
	voterList := fmt.Sprint(downVoters)
	if slices.ContainsFunc(downVoters, func(voter topology.ServerID) bool { return r.FindServer(voter).HasRevocation }) {
		voterList += " (for a revoked machine, its replacement)"
	}
	hasVoterQuorum := len(r.Voters)-len(downVoters) >= quorum.GetSize(len(r.Voters))
	switch {
	case hasVoterQuorum && r.answerCount < r.lineageQuorumSize && len(r.listExhaustedVoters()) == 0:
		return fmt.Sprintf("a quorum of the voters runs, but only %d servers answer, and the catalog can need half of the installed servers plus 8; "+
			"start any of the servers that are down, or if they are running, check the network", r.answerCount)
	case r.IsCallerCutOff:
		// A leader that has just lost its quorum is still heard, so the voters may be the cause here too.
		advice := "check this machine's network, and run coset status in another zone, where the catalog may work; " +
			"if the servers that do not answer are down, start them"
		if len(downVoters) > 0 {
			advice += ", above all the voters " + voterList
		}
		return advice
	case len(r.listExhaustedVoters()) > 0:
		return "free space on the file systems of those servers, outside their data directories; the catalog then continues by itself"
	case len(downVoters) > 0:
		return fmt.Sprintf("start the voters %s with their disks; if those are lost, %s", voterList, recovery)
	case len(r.Voters) == 0 && r.ServersUp < r.ServersTotal:
		return "start the servers that are down, because no server knows the voters yet; if their disks are lost, " + recovery
	default:
		return "no voter can be started; check the network between the voters and their logs, and if they have lost their state " +
			"or wait for a confirmation, " + recovery
	}
}

func (r *Report) adviseOnUnreadableFiles() string {
	switch {
	case r.Repair.IsLocatingShares:
		return "wait; the restored catalog is still locating shares"
	case r.ServersUp < r.ServersTotal:
		return "start the servers that are down, with their disks; coset admin list-unreadable names the files"
	case r.hasStandby():
		return "delete only the keys that coset admin list-unreadable calls lost; for the others, " + StandbyAdvice
	default:
		return "every server is up, so run coset admin list-unreadable, then write those keys again or delete them; a locked version can be deleted only when its lock ends"
	}
}

// DescribeMargin returns a clause about SurvivableLosses.
func (r *Report) DescribeMargin() string {
	switch {
	case r.IsMarginUnknown:
		return "the safety margin is unknown until the servers are surveyed"
	case r.SurvivableLosses < 0:
		return "some files are unreadable"
	default:
		return fmt.Sprintf("every file survives any %s (shares %d, catalog %d)",
			FormatCount(r.SurvivableLosses, "more server loss", "more server losses"), r.FileSurvivableLosses, r.CatalogSurvivableLosses)
	}
}
