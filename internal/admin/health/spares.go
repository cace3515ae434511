package health

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
)

// SpareState says what a spare does.
type SpareState string

// The states of a spare. One that stands by can serve only its Server. The state is unknown for some seconds after an election, and without a catalog.
const (
	SpareFree    SpareState = "free"
	SpareServing SpareState = "serving"
	SpareStandby SpareState = "standby"
	SpareDown    SpareState = "down"
	SpareUnknown SpareState = "unknown"
)

// SpareReport is the state of one spare, from the catalog's leader.
type SpareReport struct {
	ID    topology.ServerID `json:"id"`
	State SpareState        `json:"state"`
	// Server is the only one that the spare can serve, or nil.
	Server *topology.ServerID `json:"server,omitempty"`
	// Problem says why the spare's takeover of Server waits.
	Problem string `json:"problem,omitempty"`
}

func (r *Report) addSpares(config *topology.Config, status *catalog.Status) {
	standbys := map[topology.ServerID]catalog.StandbyStatus{}
	for _, standby := range status.Standbys {
		standbys[standby.Machine] = standby
		if server := r.FindServer(standby.Machine); server != nil {
			server.IsPrimaryReturning = true
			server.PrimaryProblem = standby.Problem
		}
	}
	for _, id := range config.ListSpares() {
		standby, hasReported := standbys[id]
		spare := SpareReport{ID: id, State: SpareDown, Problem: standby.Problem}
		if known := status.Map.FindSpare(id); known != nil {
			standby.Slot = &known.Slot
		}
		if standby.Slot != nil {
			spare.Server = &topology.ServerID{Group: id.Group, Slot: *standby.Slot}
		}
		switch isHolder := spare.Server != nil && status.Map.GetHolder(*spare.Server) == id; {
		case isHolder && r.FindServer(*spare.Server) != nil && r.FindServer(*spare.Server).Up:
			spare.State = SpareServing
		case hasReported && spare.Server != nil:
			spare.State = SpareStandby
		case hasReported:
			spare.State = SpareFree
		case !isHolder && status.TermDuration < catalog.GetStandbyTimeout(&config.Timing):
			spare.State = SpareUnknown
		}
		r.Spares = append(r.Spares, spare)
	}
}

// inspectServingSpares replaces the inspections of the slots that spares hold, for a caller that has no map. Each group's newest map
// names its holders. A slot keeps its inspection if the spare does not answer.
func inspectServingSpares(ctx context.Context, cluster *session.Session, inspections []membership.Inspection) {
	newest := map[topology.GroupID]*membership.Status{}
	for _, inspection := range inspections {
		group := inspection.Server.Group
		if inspection.Err == nil && (newest[group] == nil || inspection.Status.MapVersion > newest[group].MapVersion) {
			newest[group] = inspection.Status
		}
	}
	holders := map[topology.ServerID]topology.ServerID{}
	for group, status := range newest {
		for _, spare := range status.SpareHolders {
			holders[topology.ServerID{Group: group, Slot: spare.Slot}] = spare.ID
		}
	}
	var servers []topology.ServerID
	var indexes []int
	for index, inspection := range inspections {
		if _, isHeld := holders[inspection.Server]; isHeld {
			servers = append(servers, inspection.Server)
			indexes = append(indexes, index)
		}
	}
	if len(servers) == 0 {
		return
	}
	client := cluster.Transport.NewPrimaryClient()
	defer client.Close()
	client.SetHolders(holders)
	for position, inspection := range membership.InspectServers(ctx, client, servers, inspectionTimeout) {
		if inspection.Err == nil {
			inspections[indexes[position]] = inspection
		}
	}
}

// addSparesWithoutCatalog knows only the spares that have answered for a slot. The others report to the catalog's leader.
func (r *Report) addSparesWithoutCatalog(config *topology.Config) {
	for _, id := range config.ListSpares() {
		spare := SpareReport{ID: id, State: SpareUnknown}
		for _, server := range r.findGroup(id.Group).Servers {
			if server.Up && server.Spare != nil && *server.Spare == id {
				spare.State = SpareServing
				spare.Server = &server.ID
			}
		}
		r.Spares = append(r.Spares, spare)
	}
}

// StandbyAdvice applies to unreadable files while a machine that has served a slot is a standby.
const StandbyAdvice = "a standby may store the missing shares, and gets its slot within the grace period; keep the keys and check again then"

// hasStandby reports whether a machine that holds no slot may store shares.
func (r *Report) hasStandby() bool {
	for server := range r.AllServers() {
		if server.IsPrimaryReturning {
			return true
		}
	}
	return slices.ContainsFunc(r.Spares, func(spare SpareReport) bool {
		return spare.State == SpareStandby || spare.State == SpareUnknown && spare.Server != nil
	})
}

// DescribeSpares returns a clause such as "17 of 20 free; g03x00 serves as g03s07", or "" for a cluster without spares.
func (r *Report) DescribeSpares() string {
	if len(r.Spares) == 0 {
		return ""
	}
	counts := map[SpareState]int{}
	for _, spare := range r.Spares {
		counts[spare.State]++
	}
	description := fmt.Sprintf("%d of %d free", counts[SpareFree], len(r.Spares))
	if r.CatalogError != "" {
		description = fmt.Sprintf("%d in all", len(r.Spares))
	}
	for _, state := range []SpareState{SpareServing, SpareStandby, SpareDown, SpareUnknown} {
		if counts[state] > 0 {
			description += fmt.Sprintf(", %d %s", counts[state], state)
		}
	}
	if serving := r.listServingSpares(); len(serving) > 0 && len(serving) <= maxNamedServerCount {
		description += " (" + strings.Join(serving, ", ") + ")"
	}
	return description
}

func (r *Report) listServingSpares() (descriptions []string) {
	for _, spare := range r.Spares {
		if spare.State == SpareServing {
			descriptions = append(descriptions, fmt.Sprintf("%s as %s", spare.ID, spare.Server))
		}
	}
	return descriptions
}

func (r *Report) listSpareFindings() (findings []Finding) {
	var waiting, down, exhausted []string
	for _, spare := range r.Spares {
		if spare.Problem != "" {
			waiting = append(waiting, fmt.Sprintf("%s (%s)", spare.ID, spare.Problem))
		}
		if spare.State == SpareDown {
			down = append(down, spare.ID.String())
		}
		if group := spare.ID.Group.String(); !slices.Contains(exhausted, group) && !slices.ContainsFunc(r.Spares, func(other SpareReport) bool {
			return other.ID.Group == spare.ID.Group && (other.State == SpareFree || other.State == SpareUnknown)
		}) {
			exhausted = append(exhausted, group)
		}
	}
	findings = appendFinding(findings, "a takeover waits", waiting, "start the servers that are down; the spare then continues by itself")
	var replaced, waitingPrimaries []string
	for _, spare := range r.Spares {
		if spare.State != SpareServing {
			continue
		}
		server := r.FindServer(*spare.Server)
		if server.PrimaryProblem != "" {
			waitingPrimaries = append(waitingPrimaries, fmt.Sprintf("%s (%s)", server.ID, server.PrimaryProblem))
		} else if !server.IsPrimaryReturning {
			replaced = append(replaced, fmt.Sprintf("%s as %s", spare.ID, server.ID))
		}
	}
	findings = appendFinding(findings, "spares still serve in place of machines that run again", waitingPrimaries,
		"free disk space or resume repair; each machine then gets its slot back")
	findings = appendFinding(findings, "spares serve in place of dead machines", replaced,
		"start each dead machine with its disk, or make its spare the server with coset cluster replace-server --address")
	findings = appendFinding(findings, "spares are down", down, "start them, or run coset cluster revoke and add others")
	return appendFinding(findings, "no free spare, so the next dead server waits for an operator", exhausted, "run coset cluster add-spares")
}

// findReturningPrimary returns a server whose primary is about to get its slot back, or nil. None does in a group with a full server.
func (r *Report) findReturningPrimary() *ServerReport {
	for server := range r.AllServers() {
		if server.IsPrimaryReturning && server.PrimaryProblem == "" && !slices.ContainsFunc(r.findGroup(server.ID.Group).Servers, func(other ServerReport) bool { return other.Full }) {
			return server
		}
	}
	return nil
}
