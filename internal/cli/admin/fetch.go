package admin

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/catalog/recovery"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/provision"
)

func newFetchLineageCommand(flags *base.Flags) *cobra.Command {
	return &cobra.Command{
		Use:   "fetch-lineage FILE",
		Short: "Save the catalog's identity and voters, for 'coset cluster set-lineage'",
		Args:  cobra.ExactArgs(1),
		RunE: base.RunWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			current, err := recovery.FetchLineage(command.Context(), cluster)
			if err != nil {
				return err
			}
			contents, err := json.Marshal(provision.LineageFile{
				ClusterID: cluster.Credentials.GetConfig().ClusterID, Lineage: *current,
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
}

func newFetchConfigCommand(flags *base.Flags) *cobra.Command {
	return &cobra.Command{
		Use:   "fetch-config FILE",
		Short: "Save the signed configuration that the cluster uses, for 'coset cluster update-ca'",
		Args:  cobra.ExactArgs(1),
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			operator := &fleet.Operator{Session: cluster, Timeout: flags.Timeout}
			signed, err := operator.FetchSignedConfig(command.Context())
			if err != nil {
				return err
			}
			certificates, err := operator.FetchPublishedCertificates(command.Context())
			if err != nil {
				return err
			}
			certificatesPath := arguments[0] + provision.PublishedSuffix
			if err := atomicfile.WriteFrom(certificatesPath, 0o644, func(file io.Writer) error { return base.PrintJSON(file, certificates) }); err != nil {
				return err
			}
			if err := atomicfile.Write(arguments[0], signed, 0o644); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Saved the cluster's configuration to %s, and its published certificates to %s\n", arguments[0], certificatesPath)
			return err
		}),
	}
}
