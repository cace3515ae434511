package admin

import (
	"context"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

// newOperatorCommand returns a command that calls run with a fleet.Operator, and has --dry-run.
func newOperatorCommand(flags *base.Flags, use, short string, arguments cobra.PositionalArgs, run func(context.Context, *fleet.Operator, []string) error) *cobra.Command {
	operator := new(fleet.Operator)
	command := &cobra.Command{Use: use, Short: short, Args: arguments}
	command.RunE = base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
		operator.Session, operator.Timeout = cluster, flags.Timeout
		operator.Output, operator.Progress = command.OutOrStdout(), command.ErrOrStderr()
		return run(command.Context(), operator, arguments)
	})
	base.RegisterDryRunFlag(command, &operator.IsDryRun)
	return command
}

// newTargetCommand is newOperatorCommand for a command whose arguments are targets.
func newTargetCommand(flags *base.Flags, name, short string, run func(context.Context, *fleet.Operator, []topology.ServerID) error) *cobra.Command {
	return newOperatorCommand(flags, name+" TARGET...", short, cobra.MinimumNArgs(1), func(ctx context.Context, operator *fleet.Operator, targets []string) error {
		servers, err := operator.ResolveTargets(ctx, targets)
		if err != nil {
			return err
		}
		return run(ctx, operator, servers)
	})
}

func registerMarginFlag(command *cobra.Command, margin *uint8) *cobra.Command {
	command.Flags().Uint8Var(margin, "margin", fleet.DefaultMargin, "further server losses that every file and the catalog must survive")
	return command
}

func newApplyConfigCommand(flags *base.Flags) *cobra.Command {
	var isForced bool
	command := newOperatorCommand(flags, "apply-config FILE", "Put a signed configuration into force on all servers, after publishing the certificates in issued/ beside it", cobra.ExactArgs(1),
		func(ctx context.Context, operator *fleet.Operator, arguments []string) error {
			signed, _, err := provision.ReadSignedConfig(arguments[0])
			if err != nil {
				return err
			}
			// A configuration that withdraws a grant revokes the lab's certificate, so its successor must be published first.
			directory := filepath.Join(filepath.Dir(arguments[0]), provision.IssuedDirectoryName)
			if _, err := os.Stat(directory); err == nil {
				if err := operator.PublishCertificates(ctx, directory); err != nil {
					return err
				}
			}
			return operator.ApplyConfig(ctx, signed, isForced)
		})
	command.Flags().BoolVar(&isForced, "force", false, "apply it even if it locks out running servers or this administrator, undoes a limited key's revocations, or ends an upgrade while servers are down")
	return command
}

func newCanStopCommand(flags *base.Flags) *cobra.Command {
	var margin uint8
	return registerMarginFlag(newOperatorCommand(flags, "can-stop TARGET...", "Exit with 0 if it is safe to stop servers, spares, groups or zones now, and with 4 if not",
		cobra.MinimumNArgs(1), func(ctx context.Context, operator *fleet.Operator, targets []string) error {
			return operator.CheckTargetStop(ctx, targets, int(margin))
		}), &margin)
}

func newMaintenanceCommand(flags *base.Flags) *cobra.Command {
	var margin uint8
	maintenance := &cobra.Command{Use: "maintenance", Short: "Keep the placements of groups that will be down beyond the grace period"}
	maintenance.AddCommand(
		registerMarginFlag(newTargetCommand(flags, "begin", "Mark groups or zones, if it is safe to stop them",
			func(ctx context.Context, operator *fleet.Operator, servers []topology.ServerID) error {
				return operator.BeginMaintenance(ctx, servers, int(margin))
			}), &margin),
		newTargetCommand(flags, "end", "Return groups or zones to service",
			func(ctx context.Context, operator *fleet.Operator, servers []topology.ServerID) error {
				return operator.EndMaintenance(ctx, servers)
			}),
	)
	return maintenance
}

func newDrainCommand(flags *base.Flags) *cobra.Command {
	var isCancel, isDetached bool
	command := newOperatorCommand(flags, "drain GROUP", "Move a group's shares and voters to the other groups of its zone", cobra.ExactArgs(1),
		func(ctx context.Context, operator *fleet.Operator, arguments []string) error {
			group, err := topology.ParseGroupID(arguments[0])
			if err != nil {
				return err
			}
			if isCancel {
				return operator.CancelDrain(ctx, group)
			}
			if err := operator.BeginDrain(ctx, group); err != nil || isDetached || operator.IsDryRun {
				return err
			}
			return operator.WaitForDrain(ctx, group)
		})
	command.Flags().BoolVar(&isCancel, "cancel", false, "return the group to service")
	command.Flags().BoolVar(&isDetached, "no-wait", false, "return once the drain has begun; repeat the command to watch it")
	return command
}

func newRebalanceCommand(flags *base.Flags) *cobra.Command {
	return newOperatorCommand(flags, "rebalance", "Watch the automatic rebalancing until each zone's groups have equal placements", cobra.NoArgs,
		func(ctx context.Context, operator *fleet.Operator, _ []string) error {
			return operator.WaitForBalance(ctx)
		})
}

func newRepairCommand(flags *base.Flags) *cobra.Command {
	repair := &cobra.Command{Use: "repair", Short: "Limit, pause or resume repair and moves"}
	repair.AddCommand(newOperatorCommand(flags, "show", "Print the limits", cobra.NoArgs, func(ctx context.Context, operator *fleet.Operator, _ []string) error {
		return operator.ShowRepairLimits(ctx)
	}))
	addAction := func(use, short string, isPaused bool) {
		repair.AddCommand(newOperatorCommand(flags, use, short, cobra.NoArgs, func(ctx context.Context, operator *fleet.Operator, _ []string) error {
			return operator.SetRepairPaused(ctx, isPaused)
		}))
	}
	addAction("pause", "Start no more repair jobs", true)
	addAction("resume", "End a pause", false)
	repair.AddCommand(newOperatorCommand(flags, "limit RATE", "Limit the bytes that each group rebuilds per second, such as 100MB; 0 removes the limit", cobra.ExactArgs(1),
		func(ctx context.Context, operator *fleet.Operator, arguments []string) error {
			var rate config.ByteSize
			if err := rate.Set(strings.TrimSuffix(arguments[0], "/s")); err != nil {
				return errcode.New(errcode.Invalid, "RATE: %w", err)
			}
			return operator.SetRepairRate(ctx, int64(rate))
		}))
	return repair
}
