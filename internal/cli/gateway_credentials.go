package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gateway/clientsettings"
)

func newGatewayCredentialsCommand() *cobra.Command {
	var path string
	var isShell bool
	command := &cobra.Command{
		Use:   "credentials [--shell]",
		Short: "Print the key pair of the loaded client settings with a new session token",
		Long: "Print the key pair of the client settings with a new session token. The settings run this as the credential_process\n" +
			"of each S3 client. For a program that reads only environment variables, run:\n\n" +
			"  (eval \"$(coset gateway credentials --shell)\" && PROGRAM)",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if path = cmp.Or(path, os.Getenv(clientsettings.SourceVariable)); path == "" {
				return errcode.New(errcode.Config, "no client settings: load those that coset gateway prints, or pass --settings")
			}
			source, err := clientsettings.LoadSource(path)
			if err == nil {
				source, err = source.SignIn(command.Context())
			}
			if err != nil {
				return err
			}
			credentials, err := source.FetchCredentials(command.Context())
			if err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "warning: this process will get 412 for ranges of overwritten keys: %v\n", err)
			}
			if isShell {
				_, err = fmt.Fprintf(command.OutOrStdout(), "export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s AWS_SESSION_TOKEN=%s\n",
					clientsettings.QuoteWord(credentials.AccessKeyID), clientsettings.QuoteWord(credentials.SecretAccessKey), clientsettings.QuoteWord(credentials.SessionToken))
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(credentials) //nolint:gosec // The secret key is the requested output.
		},
	}
	command.Flags().StringVar(&path, "settings", "", "the settings' source.json `FILE` (default $"+clientsettings.SourceVariable+")")
	command.Flags().BoolVar(&isShell, "shell", false, "print a shell command that exports them, instead of JSON")
	return command
}
