package cli

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/clientsettings"
	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/textfile"
)

const (
	accessKeyVariable = "COSET_S3_ACCESS_KEY"
	secretKeyVariable = "COSET_S3_SECRET_KEY" //nolint:gosec // This is the name of a variable.
)

// getConfiguredKeyPair returns the pair of the environment or of settings, or the zero value.
func getConfiguredKeyPair(settings config.Client) signature.Credentials {
	return signature.Credentials{
		AccessKey: cmp.Or(os.Getenv(accessKeyVariable), settings.Gateway.AccessKey),
		SecretKey: cmp.Or(os.Getenv(secretKeyVariable), settings.Gateway.SecretKey),
	}
}

// deriveFromKeyFile applies derive to the client's private key.
func deriveFromKeyFile[Secret any](settings config.Client, derive func(keyPEM []byte) (Secret, error)) (secret Secret, err error) {
	keyPEM, err := textfile.Read(settings.KeyFile, textfile.MaxSize)
	if err != nil {
		return secret, errcode.New(errcode.Config, "key_file: %w", err)
	}
	return derive(keyPEM)
}

// announceGateway prints a shell script that loads the client settings of source, and writes them to envFile unless that is empty.
// source has no key pair if each user has their own. The script holds no secret, because a service's output goes to its log.
func announceGateway(output io.Writer, source clientsettings.Source, envFile string, isLoopback bool) error {
	executable := "coset"
	if path, err := os.Executable(); err == nil && isLoopback {
		executable = path
	}
	requireVariable := func(name string) string { return fmt.Sprintf(`%s="${%[1]s:?}"`, name) }
	var words []string
	switch {
	case source.AccessKey == "":
		words, source.ConfigFile = []string{requireVariable(accessKeyVariable), requireVariable(secretKeyVariable)}, ""
	case os.Getenv(secretKeyVariable) != "":
		words = []string{accessKeyVariable + "=" + clientsettings.QuoteWord(source.AccessKey), requireVariable(secretKeyVariable)}
	default:
		words = []string{accessKeyVariable + "=" + clientsettings.QuoteWord(os.Getenv(accessKeyVariable)), secretKeyVariable + "="}
	}
	endpoint := clientsettings.QuoteWord(source.Endpoint)
	words = append(words, clientsettings.QuoteWord(executable), "gateway settings --endpoint", endpoint)
	for _, flag := range [][2]string{{"--config", source.ConfigFile}, {"--ca-file", source.CertificateFile}} {
		if flag[1] != "" {
			words = append(words, flag[0], clientsettings.QuoteWord(flag[1]))
		}
	}
	formatScript := func(command string) string {
		return fmt.Sprintf("# Coset S3 gateway at %s. Paste this into a shell:\n%s\nexport S3_ENDPOINT_URL=%[1]s\n", endpoint, command)
	}
	script := formatScript(`eval "$(` + strings.Join(words, " ") + ` || echo false)"`)
	if envFile != "" && source.AccessKey == "" {
		err := clientsettings.RequireReplaceable(envFile)
		if err == nil {
			err = atomicfile.Write(envFile, []byte(script), 0o600)
		}
		if err != nil {
			return errcode.New(errcode.Config, "--env-file: %w", err)
		}
	} else if envFile != "" {
		command, err := writeClientSettings(source, envFile)
		if err != nil {
			return err
		}
		script = formatScript(command)
	}
	_, err := io.WriteString(output, script)
	return err
}

// writeClientSettings returns the shell command that loads them.
func writeClientSettings(source clientsettings.Source, envFile string) (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	if err := (clientsettings.Settings{Source: source, Executable: executable}).WriteFiles(getAbsolutePath(envFile)); err != nil {
		return "", errcode.New(errcode.Config, "--env-file: %w", err)
	}
	return ". " + clientsettings.QuoteWord(getAbsolutePath(envFile)), nil
}

// getAbsolutePath keeps an empty path, and a relative one if the working directory is gone.
func getAbsolutePath(path string) string {
	if absolute, err := filepath.Abs(path); err == nil && path != "" {
		return absolute
	}
	return path
}

func newGatewaySettingsCommand(shared *base.Flags) *cobra.Command {
	var source clientsettings.Source
	var envFile string
	command := &cobra.Command{
		Use:   "settings --endpoint URL [--env-file FILE] [--role NAME --token-file FILE]",
		Short: "Write the client settings for a gateway that runs elsewhere, or for your own key pair",
		Long: "Write the client settings for a gateway, and print the shell command that loads them.\n\n" +
			"The key pair comes from " + accessKeyVariable + " and " + secretKeyVariable + ", or else from the client configuration.\n" +
			"With --role, each process signs in with the OIDC token that --token-file then holds.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := completeSource(&source, shared); err != nil {
				return err
			}
			if envFile == "" {
				directory, err := os.UserConfigDir()
				if err != nil {
					return errcode.New(errcode.Config, "%w; pass --env-file", err)
				}
				hash := sha256.Sum256([]byte(source.Endpoint + " " + source.AccessKey + source.Role))
				envFile = filepath.Join(directory, "coset", fmt.Sprintf("gateway-%x.sh", hash[:6]))
			}
			loadCommand, err := writeClientSettings(source, envFile)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), loadCommand)
			}
			return err
		},
	}
	command.Flags().StringVar(&source.Endpoint, "endpoint", "", "`URL` of the gateway: https://HOST:PORT")
	command.Flags().StringVar(&source.CertificateFile, "ca-file", "", "PEM `FILE` with a certificate to trust when a process gets its session token")
	command.Flags().StringVar(&envFile, "env-file", "", "`FILE` for the settings (default: in the directory coset of your configuration directory)")
	command.Flags().StringVar(&source.Role, "role", "", "`NAME` of the gateway's role as which you sign in")
	command.Flags().StringVar(&source.TokenFile, "token-file", "", "`FILE` with your OIDC token")
	base.RequireFlags(command, "endpoint")
	return command
}

// completeSource validates the endpoint of source, and adds the key pair and the client configuration.
func completeSource(source *clientsettings.Source, shared *base.Flags) error {
	endpoint, err := url.Parse(strings.TrimSuffix(source.Endpoint, "/"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.String() != endpoint.Scheme+"://"+endpoint.Host {
		return errcode.New(errcode.Invalid, "--endpoint is %q; expected http://HOST:PORT or https://HOST:PORT", source.Endpoint)
	}
	source.Endpoint, source.CertificateFile = endpoint.String(), getAbsolutePath(source.CertificateFile)
	if source.Role != "" || source.TokenFile != "" {
		if source.TokenFile = getAbsolutePath(source.TokenFile); source.Role == "" || source.TokenFile == "" {
			return errcode.New(errcode.Invalid, "--role and --token-file need each other")
		}
		if !auth.IsSecureURL(endpoint) {
			return errcode.New(errcode.Invalid, "--endpoint is %q; an OIDC token needs https or a loopback address", source.Endpoint)
		}
		return nil
	}
	configPath, configErr := shared.GetConfigPath()
	pair := getConfiguredKeyPair(config.Client{})
	if configErr == nil && (pair.AccessKey == "" || pair.SecretKey == "") {
		settings, err := shared.LoadClientConfig()
		if pair = getConfiguredKeyPair(settings); err == nil && pair == (signature.Credentials{}) {
			pair, err = deriveFromKeyFile(settings, auth.DeriveCredentials)
		}
		if err != nil {
			return err
		}
	}
	if err := auth.ValidateCredentials(pair); err != nil {
		return errcode.New(errcode.Config, "%w; set %s and %s, or pass the gateway's --config", err, accessKeyVariable, secretKeyVariable)
	}
	source.AccessKey, source.SecretKey, source.ConfigFile = pair.AccessKey, pair.SecretKey, getAbsolutePath(configPath)
	return nil
}
