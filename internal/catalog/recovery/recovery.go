// Package recovery rebuilds the catalog from its surviving voters after the loss of its quorum.
package recovery

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// electionWait is how long a catalog may take to elect a leader by itself.
	electionWait = 5 * time.Second
	mapTimeout   = 3 * time.Second
)

// Options configures RecoverCatalog.
type Options struct {
	// IsConfirmed accepts that commits may be lost.
	IsConfirmed bool
	// Timeout bounds the recovery itself, and the wait for the new leader.
	Timeout time.Duration
	// Output receives the findings.
	Output io.Writer
}

// RecoverCatalog returns nil once the catalog answers. It changes nothing if the catalog answers already. If commits may
// be lost or most servers do not answer, and options.IsConfirmed is false, it reports that and fails with errcode.ErrInvalid.
func RecoverCatalog(ctx context.Context, cluster *session.Session, options Options) error {
	if err := cluster.Credentials.GetSelf().RequireAdministrator(); err != nil {
		return err
	}
	if status, err := FindRunningCatalog(ctx, cluster); err != nil {
		return err
	} else if status != nil {
		_, err := fmt.Fprintf(options.Output, "The catalog is running, with the leader %s. Nothing needs to be recovered.\n", status.Leader)
		return err
	}
	plan, err := consensus.PlanRecovery(ctx, cluster.Transport, cluster.Credentials.GetConfig().ListServers())
	if err != nil {
		return err
	}
	if plan.IsLossless && isSuperseded(ctx, cluster, plan.Survivors) {
		plan.MarkLossy()
		fmt.Fprintf(options.Output, "The newest map lists other voters, most of which do not answer: %v\n", cluster.Catalog.GetCachedMap().Voters)
	}
	fmt.Fprint(options.Output, describePlan(plan))
	if (!plan.IsLossless || plan.HasQuorum || !plan.ReachesMostServers) && !options.IsConfirmed {
		return errcode.New(errcode.Invalid,
			"nothing was changed; start the missing voters, or repeat the command with --confirm to continue without them")
	}
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	if err := plan.Execute(ctx); err != nil {
		return err
	}
	status, err := cluster.Catalog.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("the catalog is rebuilt, and the survivors are still copying it; follow that with coset status: %w", err)
	}
	fmt.Fprintf(options.Output, "The catalog is running, with the leader %s. It adds new voters by itself.\n", status.Leader)
	if !plan.IsLossless {
		fmt.Fprintln(options.Output, "Servers keep the shares of any lost commits until 'coset admin release-lost-shares'.")
	}
	return nil
}

// isSuperseded reports whether survivors include fewer than half of the voters in the newest map of any server. They may
// then be voters that an earlier recovery has fenced, and that have not heard of it.
func isSuperseded(ctx context.Context, cluster *session.Session, survivors []topology.ServerID) bool {
	ctx, cancel := context.WithTimeout(ctx, mapTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, server := range cluster.Credentials.GetConfig().ListServers() {
		calls.Go(func() { _, _ = cluster.Catalog.FetchMapFrom(ctx, server) })
	}
	calls.Wait()
	newest := cluster.Catalog.GetCachedMap()
	if newest == nil {
		return false
	}
	missing := slices.DeleteFunc(slices.Clone(newest.Voters), func(voter topology.ServerID) bool { return slices.Contains(survivors, voter) })
	return 2*len(missing) > len(newest.Voters)
}

// FindRunningCatalog returns the status of the catalog, or nil if it does not answer within the time of some elections.
func FindRunningCatalog(ctx context.Context, cluster *session.Session) (*catalog.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	status, err := cluster.Catalog.GetStatus(ctx)
	if err != nil && errcode.IsRetryable(err) {
		return nil, nil
	}
	return status, err
}

func describePlan(plan *consensus.RecoveryPlan) string {
	lastCommit := fmt.Sprintf("entry %d", plan.LastIndex)
	if !plan.LastCommandTime.IsZero() {
		lastCommit += " of " + plan.LastCommandTime.UTC().Format(time.RFC3339)
	}
	verdict := "A quorum of voters is missing, so later commits may be lost."
	switch {
	case plan.IsLossless && plan.HasQuorum:
		verdict = "The survivors hold every commit and should elect a leader by themselves; check the network between them."
	case plan.IsLossless && !plan.ReachesMostServers:
		verdict = "Half or more of the servers do not answer. If they are only cut off, recover on their side and never here: " +
			"two recoveries make two catalogs."
	case plan.IsLossless:
		verdict = "The survivors hold every commit, so nothing is lost."
	case len(plan.Missing) <= (len(plan.Missing)+len(plan.Survivors))/2:
		verdict = "Later commits are lost only if survivors restarted from old disks or have been replaced. Too few voters answer to exclude that."
	}
	return fmt.Sprintf("Surviving voters: %v\nMissing voters: %v\nThe last recovered commit is %s.\n%s\n", plan.Survivors, plan.Missing,
		lastCommit, verdict)
}
