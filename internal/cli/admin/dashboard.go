package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"os"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/admin/dashboard"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/httpserver"
)

const dashboardTokenVariable = "COSET_DASHBOARD_TOKEN"

func NewDashboardCommand(flags *base.Flags) *cobra.Command {
	var listenAddress, certificateFile, keyFile string
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a read-only page with the cluster's state",
		Long: "Serve the dashboard in the foreground, and print its address with an access token.\n" +
			"The token is random unless " + dashboardTokenVariable + " is set.",
		Args: cobra.NoArgs,
		RunE: base.RunWithSession(flags, func(command *cobra.Command, cluster *session.Session, _ []string) error {
			tlsConfig, err := httpserver.LoadTLSConfig(certificateFile, keyFile)
			if err != nil {
				return err
			}
			listener, err := httpserver.Listen(listenAddress, tlsConfig)
			if err != nil {
				return err
			}
			defer listener.Close()
			token := cmp.Or(os.Getenv(dashboardTokenVariable), rand.Text())
			page, err := dashboard.Start(command.Context(), dashboard.Options{
				Token: token, Credentials: cluster.Credentials,
				FetchReport: func(ctx context.Context) (*health.Report, error) { return health.FetchReport(ctx, cluster) },
				CheckLabCertificates: func(ctx context.Context) []health.Finding {
					return health.CheckLabCertificates(ctx, cluster, flags.Timeout)
				},
			})
			if err != nil {
				return err
			}
			// A browser keeps the fragment out of requests, and so out of proxies' logs.
			address := url.URL{Scheme: "http", Host: base.GetPublicAddress(listenAddress, listener), Path: "/", Fragment: token}
			if tlsConfig != nil {
				address.Scheme = "https"
			}
			fmt.Fprintln(command.OutOrStdout(), address.String())
			return httpserver.Serve(command.Context(), listener, page)
		}),
	}
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:9100", "`HOST:PORT` of the page; any but a loopback address needs TLS")
	command.Flags().StringVar(&certificateFile, "tls-certificate", "", "PEM `FILE` with the page's certificate chain")
	command.Flags().StringVar(&keyFile, "tls-key", "", "PEM `FILE` with the page's private key")
	return command
}
