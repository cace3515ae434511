package cli

import (
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/catalog/recovery"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/topology"
)

func newFetchLineageCommand(flags *sharedFlags) *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "fetch-lineage [--force] FILE",
		Short: "Save the catalog's identity and voters, for 'coset cluster set-lineage'",
		Long: "Save the catalog's identity and voters, for 'coset cluster set-lineage'. The first lineage after an upgrade\n" +
			"ends that upgrade, so the command then refuses unless every server answers and runs this release.",
		Args: cobra.ExactArgs(1),
		RunE: runWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			current, err := recovery.FetchLineage(command.Context(), cluster, isForced)
			if err != nil {
				return err
			}
			contents, err := json.Marshal(provision.LineageFile{
				ClusterID: cluster.Credentials.GetConfig().ClusterID, Lineage: *current, CatalogFormat: topology.LatestCatalogFormat,
			})
			if err != nil {
				return err
			}
			if err := atomicfile.Write(arguments[0], append(contents, '\n'), 0o644); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Saved the catalog's lineage: %s\nNext: coset cluster set-lineage %s\n", current, arguments[0])
			return err
		}),
	}
	command.Flags().BoolVar(&isForced, "force", false, "accept servers that are down; upgrade them before they start again")
	return command
}

func newSetLineageCommand(flags *issuerFlags) *cobra.Command {
	return flags.newChangeCommand("set-lineage FILE", "Sign the catalog's voters, as 'coset admin fetch-lineage' has saved them",
		cobra.ExactArgs(1), func(issuer *provision.Issuer, arguments []string) error {
			var file provision.LineageFile
			contents, err := textfile.Read(arguments[0], textfile.MaxSize)
			if err == nil {
				err = json.Unmarshal(contents, &file)
			}
			if err != nil {
				return errcode.New(errcode.Config, "%s is not a file from 'coset admin fetch-lineage': %v", arguments[0], err)
			}
			return issuer.SetLineage(&file)
		})
}

func newSetMinDimensionCommand(flags *issuerFlags) *cobra.Command {
	return flags.newChangeCommand("set-min-dimension K", "Refuse writes below dimension K: 39 (the default), 40, or 54 for none while a zone is down",
		cobra.ExactArgs(1), func(issuer *provision.Issuer, arguments []string) error {
			dimension, err := strconv.Atoi(arguments[0])
			if err != nil {
				return errcode.New(errcode.Invalid, "dimension %q is not a number", arguments[0])
			}
			return issuer.SetMinDimension(dimension)
		})
}
