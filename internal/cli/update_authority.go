package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/provision"
)

func newFetchConfigCommand(flags *sharedFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "fetch-config FILE",
		Short: "Save the signed configuration that the cluster uses, for 'coset cluster update-ca'",
		Args:  cobra.ExactArgs(1),
		RunE: runWithSession(flags, func(command *cobra.Command, cluster *session.Session, arguments []string) error {
			operator := &fleet.Operator{Session: cluster, Timeout: flags.timeout}
			signed, err := operator.FetchSignedConfig(command.Context())
			if err != nil {
				return err
			}
			certificates, err := operator.FetchPublishedCertificates(command.Context())
			if err != nil {
				return err
			}
			certificatesPath := arguments[0] + provision.PublishedSuffix
			if err := atomicfile.WriteFrom(certificatesPath, 0o644, func(file io.Writer) error { return printJSON(file, certificates) }); err != nil {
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

func newUpdateAuthorityCommand(flags *issuerFlags) *cobra.Command {
	return flags.newChangeCommand("update-ca FILE [CERTIFICATE...]",
		"Bring a ca/ that was restored from a copy up to date with the cluster's signed configuration and with later certificates",
		cobra.MinimumNArgs(1), func(issuer *provision.Issuer, arguments []string) error {
			_, current, err := provision.ReadSignedConfig(arguments[0])
			if err != nil {
				return err
			}
			if err := issuer.AdoptConfig(current); err != nil {
				return err
			}
			for _, path := range arguments[1:] {
				if err := issuer.AdoptCertificate(path); err != nil {
					return err
				}
			}
			return issuer.AdoptPublished(arguments[0] + provision.PublishedSuffix)
		})
}
