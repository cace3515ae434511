package ca

import (
	"fmt"
	"maps"
	"net"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

const serverInventoryUsage = "CSV `FILE` with the columns address, zone, group and slot (x0, x1, ... for spares)"

func newClusterInitCommand(flags *issuerFlags) *cobra.Command {
	var inventoryPath, settingsPath string
	plan := provision.ClusterPlan{Timing: topology.NewConfig(nil).Timing}
	command := &cobra.Command{
		Use:   "init --inventory FILE",
		Short: "Create the CA, the signed configuration, each server's files and the client \"admin\"",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if plan.Servers, err = provision.ReadServerInventory(inventoryPath); err != nil {
				return err
			}
			if settingsPath != "" {
				if plan.ServerSettings, err = config.ReadServerSettings(settingsPath); err != nil {
					return err
				}
			}
			issuer, err := provision.InitCluster(flags.directory, plan, flags.getOptions(command))
			if err != nil {
				return err
			}
			if len(issuer.GetConfig().ListSpares()) == 0 {
				fmt.Fprintln(command.OutOrStdout(), "The inventory has no spares (slots x0, x1), so a dead server will wait for 'coset cluster replace-server'.")
			}
			return flags.commitChanges(command, issuer)
		},
	}
	command.Flags().StringVar(&inventoryPath, "inventory", "", serverInventoryUsage)
	command.Flags().StringVar(&settingsPath, "server-settings", "", "TOML `FILE` with settings for every server.toml, later ones included")
	base.RegisterTimingFlags(command, &plan.Timing)
	base.RegisterDryRunFlag(command, &flags.isDryRun)
	base.RequireFlags(command, "inventory")
	return flags.registerServerFlags(command)
}

func newAddGroupsCommand(flags *issuerFlags) *cobra.Command {
	var inventoryPath string
	var command *cobra.Command
	command = flags.newChangeCommand("add-group --inventory FILE", "Add the groups of an inventory and make their servers' files; 20 groups give the trunk guarantee",
		cobra.NoArgs,
		func(issuer *provision.Issuer, _ []string) error {
			entries, err := provision.ReadServerInventory(inventoryPath)
			if err != nil {
				return err
			}
			hadGuarantee := issuer.GetConfig().TrunkGuarantee
			if err = issuer.AddGroups(entries); err == nil && !hadGuarantee && issuer.GetConfig().TrunkGuarantee {
				fmt.Fprintf(command.OutOrStdout(), "With this configuration the cluster gets the trunk guarantee, and cannot shrink below %d groups.\n",
					topology.TrunkGuaranteeGroupCount)
			}
			return err
		})
	command.Flags().StringVar(&inventoryPath, "inventory", "", serverInventoryUsage)
	base.RequireFlags(command, "inventory")
	return flags.registerServerFlags(command)
}

func newAddSparesCommand(flags *issuerFlags) *cobra.Command {
	var inventoryPath string
	command := flags.newChangeCommand("add-spares --inventory FILE", "Add spares, which take over from dead servers of their groups, and make their files",
		cobra.NoArgs,
		func(issuer *provision.Issuer, _ []string) error {
			entries, err := provision.ReadServerInventory(inventoryPath)
			if err != nil {
				return err
			}
			return issuer.AddSpares(entries)
		})
	command.Flags().StringVar(&inventoryPath, "inventory", "", serverInventoryUsage)
	base.RequireFlags(command, "inventory")
	return flags.registerServerFlags(command)
}

func newRemoveGroupCommand(flags *issuerFlags) *cobra.Command {
	var receipt string
	command := flags.newChangeCommand("remove-group GROUP --receipt CODE", "Remove a drained group and revoke its servers", cobra.ExactArgs(1),
		func(issuer *provision.Issuer, arguments []string) error {
			group, err := topology.ParseGroupID(arguments[0])
			if err != nil {
				return err
			}
			return issuer.RemoveGroup(group, receipt)
		})
	command.Flags().StringVar(&receipt, "receipt", "", "`CODE` that 'coset admin drain' printed")
	return command
}

func newReplaceServerCommand(flags *issuerFlags) *cobra.Command {
	var entry provision.ServerEntry
	command := flags.newChangeCommand("replace-server SERVER", "Revoke a server and make the files of its replacement", cobra.ExactArgs(1),
		func(issuer *provision.Issuer, arguments []string) (err error) {
			if entry.ID, err = topology.ParseServerID(arguments[0]); err != nil {
				return err
			}
			if entry.Address != "" {
				if entry.Address, err = provision.ParseAddress(entry.Address); err != nil {
					return err
				}
			}
			return issuer.ReplaceServer(entry)
		})
	command.Flags().StringVar(&entry.Address, "address", "", "`HOST:PORT` of the replacement, which may be a spare of the group (default unchanged)")
	command.Flags().StringVar(&entry.MetricsAddress, "metrics-address", "", "`HOST:PORT` of the replacement's metrics endpoint")
	return flags.registerServerFlags(command)
}

func newReplaceZoneCommand(flags *issuerFlags) *cobra.Command {
	var inventoryPath string
	command := flags.newChangeCommand("replace-zone --inventory FILE", "Revoke the servers and spares of a lost zone, and make the files of their replacements",
		cobra.NoArgs,
		func(issuer *provision.Issuer, _ []string) error {
			entries, err := provision.ReadServerInventory(inventoryPath)
			if err != nil {
				return err
			}
			return issuer.ReplaceZone(entries)
		})
	command.Flags().StringVar(&inventoryPath, "inventory", "", serverInventoryUsage)
	base.RequireFlags(command, "inventory")
	return flags.registerServerFlags(command)
}

func newSetTimingCommand(flags *issuerFlags) *cobra.Command {
	var timing topology.Timing
	command := flags.newChangeCommand("set-timing", "Change cluster-wide durations", cobra.NoArgs,
		func(issuer *provision.Issuer, _ []string) error {
			issuer.SetTiming(timing)
			return nil
		})
	base.RegisterTimingFlags(command, &timing)
	return command
}

func newHostsCommand(flags *issuerFlags) *cobra.Command {
	var inventoryPath string
	command := &cobra.Command{
		Use:   "hosts {--inventory FILE | TARGET...}",
		Short: "Print the ID and host of each server of an inventory, or of targets in the CA's configuration",
		RunE: func(command *cobra.Command, targets []string) (err error) {
			var entries []provision.ServerEntry
			switch {
			case (inventoryPath == "") == (len(targets) == 0):
				err = errcode.New(errcode.Invalid, "give either --inventory, or targets such as g03s07, g03, z1 or all")
			case inventoryPath != "":
				entries, err = provision.ReadServerInventory(inventoryPath)
			default:
				entries, err = provision.ListTargetEntries(flags.getSignedConfigPath(), targets)
			}
			if err != nil {
				return err
			}
			for _, entry := range entries {
				host, _, _ := net.SplitHostPort(entry.Address)
				fmt.Fprintln(command.OutOrStdout(), entry.ID, host)
			}
			return nil
		},
	}
	command.Flags().StringVar(&inventoryPath, "inventory", "", serverInventoryUsage)
	return command
}

func newShowClusterCommand(flags *issuerFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "show [FILE]",
		Short: "Print a signed configuration (default the CA's newest)",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			_, signed, err := provision.ReadSignedConfig(append(arguments, flags.getSignedConfigPath())[0])
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "cluster %s, configuration %d\n", signed.ClusterID, signed.Serial)
			fmt.Fprintf(output, "code: %d shares, dimension %d, %d random symbols; trunk guarantee: %t\n",
				signed.CountShares(), signed.Dimension, signed.RandomCount, signed.TrunkGuarantee)
			fmt.Fprintf(output, "timing: %+v\n", signed.Timing)
			for _, authority := range signed.Authorities {
				fmt.Fprintln(output, "CA", identity.GetAuthorityName(authority))
			}
			for _, key := range signed.LimitedKeys {
				fmt.Fprintln(output, identity.DescribeLimitedKey(&key))
			}
			for _, subject := range slices.Sorted(maps.Keys(signed.Revocations)) {
				fmt.Fprintf(output, "revoked %s up to serial %d\n", subject, signed.Revocations[subject])
			}
			for _, group := range signed.Groups {
				for slot, server := range signed.ListGroupServers(group.ID) {
					fmt.Fprintf(output, "server %s z%d %s\n", server, group.Zone, group.Addresses[slot])
				}
				for _, spare := range group.Spares {
					fmt.Fprintf(output, "spare %s z%d %s\n", spare.ID, group.Zone, spare.Address)
				}
			}
			return nil
		},
	}
}
