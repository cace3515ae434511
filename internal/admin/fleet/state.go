// Package fleet checks and carries out an operator's changes to a running cluster:
// a new signed configuration, maintenance, drains and rolling restarts.
package fleet

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	pollInterval      = 250 * time.Millisecond
	inspectionTimeout = 3 * time.Second
	// progressInterval is the shortest time between two progress lines.
	progressInterval = 2 * time.Second
	// maxListedServers limits the server names in one message.
	maxListedServers = 20
)

// Operator changes a cluster through a session with the operate grant.
type Operator struct {
	Session *session.Session
	// Timeout bounds each catalog request, and each wait without progress.
	Timeout time.Duration
	// IsDryRun makes every operation stop after its checks and its plan.
	IsDryRun bool
	// Output receives plans and results, and Progress the lines that are printed while waiting.
	Output, Progress io.Writer
}

// detailsByServer holds the servers that answered an inspection.
type detailsByServer = map[topology.ServerID]*membership.Status

// clusterState is the catalog's view of the cluster, with a configuration that covers its map.
type clusterState struct {
	*catalog.Status
	config *topology.Config
	// servers is set by fetchLiveState only.
	servers detailsByServer
}

func (o *Operator) fetchState(ctx context.Context) (*clusterState, error) {
	if err := o.Session.Credentials.GetSelf().RequireOperator(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	status, err := o.Session.Catalog.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := o.Session.Catalog.FetchMapVersion(ctx, status.Map.Version); err != nil {
		return nil, err
	}
	return &clusterState{Status: status, config: o.Session.Credentials.GetConfig()}, nil
}

// fetchLiveState also asks every server, because the catalog's liveness may be seconds old.
func (o *Operator) fetchLiveState(ctx context.Context) (*clusterState, error) {
	state, err := o.fetchState(ctx)
	if err != nil {
		return nil, err
	}
	inspections := membership.InspectServers(ctx, o.Session.Transport, state.config.ListServers(), inspectionTimeout)
	membership.RetryInspections(ctx, o.Session.Transport, state.Map, inspections)
	state.servers = collectAnswers(inspections)
	return state, ctx.Err()
}

func (o *Operator) inspectServers(ctx context.Context, servers []topology.ServerID) detailsByServer {
	return collectAnswers(membership.InspectServers(ctx, o.Session.Transport, servers, inspectionTimeout))
}

func collectAnswers(inspections []membership.Inspection) detailsByServer {
	answers := detailsByServer{}
	for _, inspection := range inspections {
		if inspection.Err == nil {
			answers[inspection.Server] = inspection.Status
		}
	}
	return answers
}

// ResolveTargets returns the servers that targets name in the cluster's current configuration.
// A spare stands for the server whose slot it holds. One that holds none adds no server.
func (o *Operator) ResolveTargets(ctx context.Context, targets []string) ([]topology.ServerID, error) {
	servers, err := o.resolveSlots(ctx, targets)
	if err == nil && len(servers) == 0 {
		return nil, errcode.New(errcode.Invalid, "the spares %v hold no slot, and this command applies to servers", targets)
	}
	return servers, err
}

// resolveSlots is ResolveTargets whose result may be empty.
func (o *Operator) resolveSlots(ctx context.Context, targets []string) ([]topology.ServerID, error) {
	state, err := o.fetchState(ctx)
	if err != nil {
		return nil, err
	}
	machines, _, err := state.config.ResolveMachineTargets(targets)
	if err != nil {
		return nil, err
	}
	var servers []topology.ServerID
	for _, machine := range machines {
		if !machine.IsSpare() {
			servers = append(servers, machine)
		} else if spare := state.Map.FindSpare(machine); spare != nil && spare.IsHolder {
			servers = append(servers, topology.ServerID{Group: machine.Group, Slot: spare.Slot})
		}
	}
	slices.SortFunc(servers, topology.ServerID.Compare)
	return slices.Compact(servers), nil
}

// commitChange calls change with the request timeout, unless this is a dry run.
func (o *Operator) commitChange(ctx context.Context, change func(context.Context) error) error {
	if o.IsDryRun {
		o.printLine("Dry run: nothing was changed.")
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	return change(ctx)
}

func (o *Operator) printLine(format string, arguments ...any) {
	fmt.Fprintf(o.Output, format+"\n", arguments...)
}

// waitUntilDone polls until describeRemainder returns "". A changed description counts
// as progress and is printed. After timeout without progress, the wait fails with errcode.ErrUnavailable.
func (o *Operator) waitUntilDone(ctx context.Context, timeout time.Duration, describeRemainder func() (string, error)) error {
	var previous, printed string
	changedAt, printedAt := time.Now(), time.Now()
	for {
		remainder, err := describeRemainder()
		switch {
		case err != nil || remainder == "":
			return err
		case remainder != previous:
			previous, changedAt = remainder, time.Now()
		case time.Since(changedAt) > timeout:
			return errcode.New(errcode.Unavailable, "no progress for %s: %s; see 'coset status', then repeat the command", timeout, remainder)
		}
		if remainder != printed && time.Since(printedAt) >= progressInterval {
			printed, printedAt = remainder, time.Now()
			fmt.Fprintln(o.Progress, remainder)
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func formatServers(servers []topology.ServerID) string {
	text := strings.Trim(fmt.Sprint(servers[:min(len(servers), maxListedServers)]), "[]")
	if len(servers) > maxListedServers {
		text += fmt.Sprintf(" and %d more", len(servers)-maxListedServers)
	}
	return text
}
