// Package recovery rebuilds the catalog from its surviving voters after the loss of its quorum.
package recovery

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/consensus/recoveryplan"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// electionWait is how long a catalog may take to elect a leader by itself.
	electionWait = 5 * time.Second
	// voterPollInterval is the time between two surveys of a catalog that is adding voters.
	voterPollInterval = time.Second
)

// Options configures RecoverCatalog.
type Options struct {
	// IsConfirmed accepts that commits may be lost.
	IsConfirmed bool
	// Fenced names the servers whose previous machines are off; see applyReplacements.
	Fenced []string
	// Timeout bounds the recovery itself, and the wait for the new leader.
	Timeout time.Duration
	// Output receives the findings.
	Output io.Writer
}

// RecoverCatalog returns nil once the catalog answers. It changes nothing if the catalog answers already. If commits may
// be lost and options.IsConfirmed is false, or if too few servers answer, it reports that and fails with errcode.ErrInvalid.
func RecoverCatalog(ctx context.Context, cluster *session.Session, options Options) error {
	if err := cluster.Credentials.GetSelf().RequireAdministrator(); err != nil {
		return err
	}
	status, err := applyReplacements(ctx, cluster, options.Fenced, options.Output)
	if err != nil {
		return err
	} else if status != nil {
		_, err := fmt.Fprintf(options.Output, "The catalog is running, with the leader %s. Nothing needs to be recovered.\n", status.Leader)
		return err
	}
	plan, err := recoveryplan.MakePlan(ctx, cluster.Transport, cluster.Catalog.GetLineage())
	if err != nil {
		return err
	}
	if plan.NewerLineage != nil {
		fmt.Fprintf(options.Output, "The servers know a later or a competing catalog (%s), whose commits the survivors may lack.\n", plan.NewerLineage)
	}
	fmt.Fprint(options.Output, describePlan(plan))
	if err := plan.Census.CheckAnswerCount(plan.GetThreshold()); err != nil {
		return err
	}
	if (!plan.IsLossless || plan.HasQuorum) && !options.IsConfirmed {
		return errcode.New(errcode.Invalid,
			"nothing was changed; start the missing voters, or repeat the command with --confirm to continue without them")
	}
	ctx, cancel := context.WithTimeout(ctx, options.Timeout+plan.GetLeaseDelay())
	defer cancel()
	if !plan.IsAddingVoters {
		if err := plan.Execute(ctx, plan.GetThreshold()); err != nil {
			return err
		}
	}
	if len(plan.Survivors) == 1 {
		if err := signAddedVoters(ctx, cluster); err != nil {
			return fmt.Errorf("the catalog is rebuilt on %s, and serves only once it has a second voter; repeat the command: %w", plan.Survivors[0], err)
		}
	}
	status, err = cluster.Catalog.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("the catalog is rebuilt, and the survivors are still copying it; follow that with coset status: %w", err)
	}
	fmt.Fprintf(options.Output, "The catalog is running, with the leader %s. It adds new voters by itself.\n", status.Leader)
	if !plan.IsLossless || plan.FollowsLossyRecovery {
		fmt.Fprintln(options.Output, "Buckets that may have lost commits refuse reads until 'coset admin accept-lost-commits --confirm'.")
		fmt.Fprintln(options.Output, "Servers keep the shares of any lost commits until 'coset admin release-lost-shares'.")
	}
	return nil
}

// signAddedVoters repeats the recovery once a sole survivor has added voters. No server may sign them alone, or it could
// forge the catalog for as long as that link is valid.
func signAddedVoters(ctx context.Context, cluster *session.Session) error {
	for {
		plan, err := recoveryplan.MakePlan(ctx, cluster.Transport, cluster.Catalog.GetLineage())
		if err == nil && len(plan.Survivors) > 1 {
			return plan.Execute(ctx, plan.GetThreshold())
		}
		if sleepErr := wait.Sleep(ctx, voterPollInterval); sleepErr != nil {
			return errcode.New(errcode.Unavailable, "wait for the new voters: %w", cmp.Or(err, sleepErr))
		}
	}
}

// PrepareRestore applies the replacements of fenced, as applyReplacements does. It returns an error if the catalog runs, or could still run
// on the servers that do not answer.
func PrepareRestore(ctx context.Context, cluster *session.Session, fenced []string, output io.Writer) error {
	if status, err := applyReplacements(ctx, cluster, fenced, output); err != nil {
		return err
	} else if status != nil {
		return errcode.New(errcode.Precondition, "the catalog is running, with the leader %s; a restore is only for the loss of its voters", status.Leader)
	}
	return recoveryplan.CheckRestore(ctx, cluster.Transport, cluster.Catalog.GetLineage())
}

// applyReplacements applies the client's configuration on the servers, unless the catalog runs or fenced is empty. fenced holds targets
// such as g03s07, g03 or z1, whose previous machines are off. It returns the status of a catalog that runs before or after that, or nil.
func applyReplacements(ctx context.Context, cluster *session.Session, fenced []string, output io.Writer) (*catalog.Status, error) {
	status, err := findRunningCatalog(ctx, cluster)
	if status != nil || err != nil || len(fenced) == 0 {
		return status, err
	}
	servers, _, err := cluster.Credentials.GetConfig().ResolveTargets(fenced)
	if err != nil {
		return nil, fmt.Errorf("--fenced: %w", err)
	}
	replacedCount, err := cluster.Catalog.GetLineage().ApplyReplacements(ctx, cluster.Transport, servers)
	if err != nil || replacedCount == 0 {
		return nil, err
	}
	fmt.Fprintf(output, "The servers have applied configuration %d, which replaces %s.\n", cluster.Credentials.GetConfig().Serial,
		english.Plural(replacedCount, "server", ""))
	return findRunningCatalog(ctx, cluster)
}

// findRunningCatalog returns the status of the catalog, or nil if it does not answer within the time of some elections.
func findRunningCatalog(ctx context.Context, cluster *session.Session) (*catalog.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	status, err := cluster.Catalog.GetStatus(ctx)
	if err == nil {
		_, err = cluster.Catalog.RefreshMap(ctx) // A leader is of no use unless two voters of the lineage confirm its map.
	}
	if err != nil && errcode.IsRetryable(err) {
		return nil, nil
	}
	return status, err
}

func describePlan(plan *recoveryplan.Plan) string {
	lastCommit := fmt.Sprintf("entry %d", plan.LastIndex)
	if !plan.LastCommandTime.IsZero() {
		lastCommit += " of " + plan.LastCommandTime.UTC().Format(time.RFC3339)
	}
	verdict := "A quorum of voters is missing, so later commits may be lost."
	switch tally := plan.Census.Count(plan.GetThreshold()); {
	case !tally.IsSufficient():
		verdict = fmt.Sprintf("Only %d servers answer, and a recovery needs %d. If the others are only cut off, "+
			"recover on their side and never here: two recoveries make two catalogs.", tally.AnswerCount, tally.RequiredCount)
	case plan.IsAddingVoters:
		verdict = "The survivor is copying the catalog to new voters, which this command must then sign."
	case plan.IsLossless && plan.FollowsLossyRecovery:
		verdict = "The previous recovery may have lost commits. The survivors hold every commit since then."
	case plan.IsLossless && plan.HasQuorum:
		verdict = "The survivors hold every commit and should elect a leader by themselves; check the network between them."
	case plan.IsLossless:
		verdict = "The survivors hold every commit, so nothing is lost."
	case len(plan.Missing) <= (len(plan.Missing)+len(plan.Survivors))/2:
		verdict = "Later commits are lost only if survivors restarted from old disks or have been replaced. Too few voters answer to exclude that."
	}
	return fmt.Sprintf("Surviving voters: %v\nMissing voters: %v\nThe last recovered commit is %s.\n%s\n", plan.Survivors, plan.Missing,
		lastCommit, verdict)
}
