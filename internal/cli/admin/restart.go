package admin

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/topology"
)

func newRestartCommand(flags *base.Flags) *cobra.Command {
	var script string
	var margin uint8
	var maxBatchSize uint16
	var plan fleet.RestartPlan
	plan.RestartServer = func(ctx context.Context, server topology.ServerID, address string) error {
		host, _, _ := net.SplitHostPort(address)
		shell := exec.CommandContext(ctx, "sh", "-c", script)
		shell.Env = append(os.Environ(), "COSET_SERVER="+server.String(), "COSET_HOST="+host)
		if output, err := shell.CombinedOutput(); err != nil {
			return fmt.Errorf("--command failed (%w): %s", err, bytes.TrimSpace(output))
		}
		return nil
	}
	command := newTargetCommand(flags, "restart --command SCRIPT", "Restart servers in turn, each batch only when that is safe",
		func(ctx context.Context, operator *fleet.Operator, servers []topology.ServerID) error {
			plan.Servers, plan.Margin, plan.MaxBatchSize = servers, int(margin), int(maxBatchSize)
			return operator.RestartServers(ctx, plan)
		})
	command.Long = `Restart servers in batches of at most one server of each group and one catalog voter. Each batch waits for the check
of can-stop, for the previous batch to serve again, and until the other servers of its groups are up and lack no share.
The standbys of those servers follow, and the free spares of whole groups.
The first failure ends the run. If SCRIPT returns before the server is back, as a reboot does, raise --timeout.`
	command.Example = `  coset admin restart all --command 'ssh "$COSET_HOST" sudo systemctl restart "coset-server@$COSET_SERVER"'`
	command.Flags().StringVar(&script, "command", "", "shell `SCRIPT` that restarts the server $COSET_SERVER on $COSET_HOST")
	command.Flags().Uint16Var(&maxBatchSize, "batch-size", 0, "largest number of servers that restart together (default one per group)")
	command.Flags().DurationVar(&plan.MinUptime, "min-uptime", 0, "skip servers that started more recently, to resume an interrupted run")
	command.Flags().BoolVar(&plan.AllowsRankLoss, "allow-rank-loss", false, "also restart a server whose group has another that is down or lacks shares, within --margin")
	base.RequireFlags(command, "command")
	return registerMarginFlag(command, &margin)
}
