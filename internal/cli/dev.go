package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/errcode"
)

func newDevCommand() *cobra.Command {
	dev := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine and inject faults",
		Long: `Run a cluster of server processes on loopback addresses, and inject faults.

A TARGET is g03s07 (one server), g03 (a group), z1 (a zone) or all.
Groups and slots count from 0, and group g is in zone g mod 5.
g03x00 is a spare of g03, and belongs to the targets g03, z3 and all.`,
	}
	directory := dev.PersistentFlags().String("dir", "", "`DIRECTORY` of the cluster (required)")
	addAction := func(use, short string, arguments cobra.PositionalArgs, run func(*cobra.Command, *devcluster.Cluster, []string) error) {
		dev.AddCommand(&cobra.Command{Use: use, Short: short, Args: arguments, RunE: func(command *cobra.Command, targets []string) error {
			cluster, err := openDevCluster(*directory)
			if err != nil {
				return err
			}
			return run(command, cluster, targets)
		}})
	}
	oneOrMore := cobra.MinimumNArgs(1)
	dev.AddCommand(newDevStartCommand(directory))
	addAction("stop [TARGET...]", "Stop servers cleanly, paused ones included (default all)", cobra.ArbitraryArgs,
		func(command *cobra.Command, cluster *devcluster.Cluster, targets []string) error {
			return cluster.Stop(command.Context(), targets...)
		})
	addAction("kill TARGET...", "Send SIGKILL", oneOrMore,
		func(command *cobra.Command, cluster *devcluster.Cluster, targets []string) error {
			return cluster.Kill(command.Context(), targets...)
		})
	addAction("pause TARGET...", "Send SIGSTOP", oneOrMore,
		func(command *cobra.Command, cluster *devcluster.Cluster, targets []string) error {
			return cluster.Pause(command.Context(), targets...)
		})
	addAction("resume TARGET...", "Send SIGCONT", oneOrMore,
		func(command *cobra.Command, cluster *devcluster.Cluster, targets []string) error {
			return cluster.Resume(command.Context(), targets...)
		})
	addAction("wipe TARGET...", "Erase the state of stopped servers, as a new disk would", oneOrMore,
		func(_ *cobra.Command, cluster *devcluster.Cluster, targets []string) error {
			return cluster.Wipe(targets...)
		})
	addAction("partition TARGET...", "Drop all traffic between the targets and everything else", oneOrMore,
		func(_ *cobra.Command, cluster *devcluster.Cluster, targets []string) error {
			return cluster.Partition(targets...)
		})
	addAction("heal", "End the partition", cobra.NoArgs,
		func(_ *cobra.Command, cluster *devcluster.Cluster, _ []string) error { return cluster.Heal() })
	addAction("migrate", "Run the steps of 'coset migrate' on a stopped cluster of an earlier release", cobra.NoArgs,
		func(_ *cobra.Command, cluster *devcluster.Cluster, _ []string) error { return cluster.Migrate() })
	addAction("list [TARGET...]", "Print each server's address and process state (default all)", cobra.ArbitraryArgs, printDevServers)
	return dev
}

func openDevCluster(directory string) (*devcluster.Cluster, error) {
	if directory == "" {
		return nil, errcode.New(errcode.Invalid, "--dir is required: it names the directory of the local cluster")
	}
	return devcluster.Open(directory, "")
}

func newDevStartCommand(directory *string) *cobra.Command {
	options := devcluster.Options{Timing: devcluster.DefaultTiming}
	command := &cobra.Command{
		Use:   "start [TARGET...]",
		Short: "Create a cluster, or start its stopped servers (default all)",
		Long: `On first use, create a cluster with the bucket "genomes" and wait until it accepts writes.
Later, start the stopped servers among the targets. The flags for size, ports and timing apply on first use only.`,
		RunE: func(command *cobra.Command, targets []string) error {
			cluster, err := openDevCluster(*directory)
			if errors.Is(err, fs.ErrNotExist) {
				options.Directory = *directory
				return createDevCluster(command, options, targets)
			} else if err != nil {
				return err
			}
			return cluster.Start(command.Context(), targets...)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.GroupCount, "groups", devcluster.DefaultGroupCount, "number of groups of 15 servers")
	flags.IntVar(&options.SpareCount, "spares", devcluster.DefaultSpareCount, "number of spares in each group, which serve in place of servers that stay down")
	flags.IntVar(&options.BasePort, "base-port", devcluster.DefaultBasePort, "first `PORT`; each server takes one, and then each spare")
	flags.IntVar(&options.MetricsBasePort, "metrics-base-port", 0, "first `PORT` of the servers' metrics endpoints (default none)")
	base.RegisterTimingFlags(command, &options.Timing)
	return command
}

func createDevCluster(command *cobra.Command, options devcluster.Options, targets []string) error {
	if options.GroupCount == 0 || options.BasePort == 0 {
		return errcode.New(errcode.Invalid, "--groups and --base-port must not be 0")
	}
	if len(targets) > 1 || len(targets) == 1 && targets[0] != devcluster.AllServers {
		return errcode.New(errcode.Invalid, "%s holds no local cluster; create one with 'coset dev start' and no target", options.Directory)
	}
	cluster, err := devcluster.Create(command.Context(), options)
	if err != nil && cluster != nil {
		return fmt.Errorf("%w\nSome servers may be running: repeat the command, or run 'coset dev stop --dir %s'", err, options.Directory)
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Started %d groups with the bucket %s. Client configuration: %s\n", options.GroupCount, devcluster.Bucket, cluster.GetClientConfigPath())
	return err
}

func printDevServers(command *cobra.Command, cluster *devcluster.Cluster, targets []string) error {
	config, err := cluster.ReadConfig()
	if err != nil {
		return err
	}
	if len(targets) == 0 {
		targets = []string{devcluster.AllServers}
	}
	servers, _, err := config.ResolveMachineTargets(targets)
	if err != nil {
		return err
	}
	for _, server := range servers {
		state, err := cluster.GetProcessState(server)
		if err != nil {
			return err
		}
		address, _ := config.GetMachineAddress(server)
		fmt.Fprintln(command.OutOrStdout(), server, address, state)
	}
	return nil
}
