package health

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/identity"
)

const (
	maxClockSkew = 2 * time.Second
	// lowSpacePercent is the share of free space below which a disk is reported.
	lowSpacePercent = 10
	// maxNamedServerCount limits the servers that one finding names.
	maxNamedServerCount = 8
)

// Finding is a problem and the next step against it.
type Finding struct {
	Problem string `json:"problem"`
	Action  string `json:"action"`
}

// serverCheck finds one kind of problem. describe returns a server's name and detail, or "" if it is not affected.
type serverCheck struct {
	problem, action string
	describe        func(server *ServerReport) string
}

func describeIf(isAffected bool, server *ServerReport, format string, arguments ...any) string {
	if !isAffected {
		return ""
	}
	return server.ID.String() + fmt.Sprintf(format, arguments...)
}

func (r *Report) listServerChecks(now time.Time) []serverCheck {
	return []serverCheck{
		{"slow disk or process", "check the disk and the machine's load; the group works around the server meanwhile",
			func(s *ServerReport) string {
				return describeIf(s.IsSlow, s, " (%s per disk operation, timers %s late)",
					s.DiskServiceTime.Round(time.Millisecond), s.SchedulingDelay.Round(time.Millisecond))
			}},
		{"clock skew", "synchronize the clocks; skew affects certificate checks and displayed times, never the order of versions",
			func(s *ServerReport) string {
				return describeIf(math.Abs(s.ClockSkew) > maxClockSkew.Seconds(), s, " (%+.0f s)", s.ClockSkew)
			}},
		{"certificate expires within 30 days", "renew the certificates", func(s *ServerReport) string {
			return describeIf(s.CertificateExpiresAt.Sub(now) < identity.ExpiryWarningPeriod, s, " (%s)", s.CertificateExpiresAt.Format(time.DateOnly))
		}},
		{"disk full, writes and repair refused", "delete files or add a group", func(s *ServerReport) string {
			return describeIf(s.Full, s, "")
		}},
		{"low disk space", "add a group before the disks are full", func(s *ServerReport) string {
			isLow := s.IsNearlyFull || s.AvailableBytes < s.TotalBytes/100*lowSpacePercent
			return describeIf(!s.Full && isLow, s, " (%d%% free)", 100*s.AvailableBytes/max(1, s.TotalBytes))
		}},
		{"corrupt shares dropped since start", "check the disk and replace the server if the count grows; repair rebuilds the shares",
			func(s *ServerReport) string {
				return describeIf(s.DamageCount > 0, s, " (%d)", s.DamageCount)
			}},
		{"earlier release after the end of the upgrade", "install this release and restart the server",
			func(s *ServerReport) string {
				return describeIf(r.hasCatalogFormat6 && !s.HasLatestRelease(), s, "")
			}},
		{"old signed configuration", "check that the server reaches the catalog; until then it lacks the newest revocations",
			func(s *ServerReport) string {
				return describeIf(s.ConfigSerial < r.ConfigSerial, s, " (serial %d)", s.ConfigSerial)
			}},
	}
}

// ListServerProblems returns the problems of one server that is up, each with its detail.
func (r *Report) ListServerProblems(server *ServerReport, now time.Time) (problems []string) {
	for _, check := range r.listServerChecks(now) {
		if description := check.describe(server); server.Up && description != "" {
			problems = append(problems, check.problem+strings.TrimPrefix(description, server.ID.String()))
		}
	}
	return problems
}

// ListServerFindings returns the problems of single servers, one finding for each kind.
func (r *Report) ListServerFindings(now time.Time) (findings []Finding) {
	var live []*ServerReport
	versionCounts := map[string]int{}
	for server := range r.AllServers() {
		if server.Up {
			live = append(live, server)
			versionCounts[server.Version]++
		}
	}
	findings = r.listOutageFindings()
	for _, check := range r.listServerChecks(now) {
		var affected []string
		for _, server := range live {
			if description := check.describe(server); description != "" {
				affected = append(affected, description)
			}
		}
		findings = appendFinding(findings, check.problem, affected, check.action)
	}
	if len(versionCounts) > 1 {
		var versions []string
		for _, version := range slices.Sorted(maps.Keys(versionCounts)) {
			versions = append(versions, version+" on "+FormatCount(versionCounts[version], "server", "servers"))
		}
		findings = appendFinding(findings, "mixed versions", versions, "finish the rolling upgrade")
	}
	return findings
}

// listOutageFindings separates the servers that are not up by their next step.
func (r *Report) listOutageFindings() (findings []Finding) {
	var failed, revoked, silent []string
	for _, group := range r.Groups {
		var silentMembers []string
		for _, server := range group.Servers {
			switch {
			case server.DiskFailure != "":
				failed = append(failed, fmt.Sprintf("%s (%s)", server.ID, server.DiskFailure))
			case server.HasRevocation:
				revoked = append(revoked, server.ID.String())
			case !server.Up:
				silentMembers = append(silentMembers, server.ID.String())
			}
		}
		if len(silentMembers) == len(group.Servers) {
			silentMembers = []string{group.ID + " (whole group)"}
		}
		silent = append(silent, silentMembers...)
	}
	findings = appendFinding(findings, "disk failed", failed,
		"correct the named cause; if the disk is at fault, replace or remount it and restart the server, and repair rebuilds its shares")
	findings = appendFinding(findings, "unreachable after a revocation", revoked,
		"the revoked machine cannot return: run coset cluster replace-server, or if that is done, check the replacement")
	action := "start or replace the servers"
	if count := r.countUnconfirmedOutages(); count > 0 {
		action = "check this machine's network first: " + FormatCount(count, "server that may be up", "servers that may be up") + " cannot be reached from here"
	}
	return appendFinding(findings, "unreachable", silent, action+"; coset status --json has each error")
}

func appendFinding(findings []Finding, problem string, affected []string, action string) []Finding {
	if len(affected) == 0 {
		return findings
	}
	return append(findings, Finding{problem + ": " + formatNames(affected), action})
}
