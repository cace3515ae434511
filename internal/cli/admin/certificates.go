package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
)

func newPublishCertificatesCommand(flags *base.Flags) *cobra.Command {
	return newOperatorCommand(flags, "publish-certificates DIRECTORY",
		"Publish the certificates in DIRECTORY, which is ca/issued or a copy of it; each lab and server then installs its own", cobra.ExactArgs(1),
		func(ctx context.Context, operator *fleet.Operator, arguments []string) error {
			return operator.PublishCertificates(ctx, arguments[0])
		})
}

type certificateDocument struct {
	Subject   string    `json:"subject"`
	Serial    uint64    `json:"serial"`
	ExpiresAt time.Time `json:"expires_at"`
	// State is "installed", "pending" or "revoked".
	State string `json:"state"`
}

func (d certificateDocument) String() string {
	return fmt.Sprintf("%-9s %s %s", d.State, d.ExpiresAt.Format(time.DateOnly), d.Subject)
}

func newPublishedCertificatesCommand(flags *base.Flags) *cobra.Command {
	var isPendingOnly, isJSON bool
	command := &cobra.Command{
		Use:   "certificates [--pending] [--json]",
		Short: "List the published certificates, and who has not installed theirs",
		Long:  "Print one line per lab and server: the state of its newest published certificate, that certificate's expiry, and the subject.",
		Args:  cobra.NoArgs,
		RunE: base.RunWithSessionAndTimeout(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			if _, err := cluster.Catalog.RefreshMap(command.Context()); err != nil {
				return err
			}
			published, err := cluster.Catalog.ListCertificates(command.Context())
			if err != nil {
				return err
			}
			var documents []certificateDocument
			for _, certificate := range published {
				state := certificate.GetState(cluster.Credentials.GetConfig())
				if !isPendingOnly || state == catalog.CertificatePending {
					documents = append(documents, certificateDocument{certificate.Subject, certificate.Serial, certificate.NotAfter.ToTime(), state})
				}
			}
			return base.PrintListing(command.OutOrStdout(), isJSON, func(yield func(certificateDocument, error) bool) {
				slices.Values(documents)(func(document certificateDocument) bool { return yield(document, nil) })
			}, func(document certificateDocument) certificateDocument { return document })
		}),
	}
	command.Flags().BoolVar(&isPendingOnly, "pending", false, "only those who still use an older certificate, or have not connected since")
	command.Flags().BoolVar(&isJSON, "json", false, "print a JSON array, with one element per line")
	return command
}
