package ca

import (
	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/provision"
)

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
