package cli

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/fdlimit"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/accesslog"
	"github.com/tinmoor/coset/internal/gateway/auth"
	"github.com/tinmoor/coset/internal/gateway/clientsettings"
	"github.com/tinmoor/coset/internal/gateway/laterequest"
	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/httpserver"
)

type gatewayFlags struct {
	listenAddress, metricsAddress string
	certificateFile, keyFile      string
	keysFile, accessLogFile       string
	envFile                       string
	domains                       []string
	memoryLimit, md5SizeLimit     config.ByteSize
	disableCache, isVerbose       bool
}

func newGatewayCommand(shared *base.Flags) *cobra.Command {
	flags := gatewayFlags{md5SizeLimit: gateway.DefaultMD5SizeLimit}
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the S3 protocol to a lab's own tools",
		Long: "Serve the S3 protocol in the foreground, and print the settings for each client.\n\n" +
			"The gateway sees plaintext: run it on a lab's machine, never on a storage server. S3 clients sign\n" +
			"with COSET_S3_ACCESS_KEY and COSET_S3_SECRET_KEY, or with access_key and secret_key from the\n" +
			"[gateway] table of the configuration, or with a key pair of the --keys file. Without any of these,\n" +
			"the gateway derives a pair from the client's private key, and the settings supply it.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runGateway(command, shared, flags) },
	}
	command.AddCommand(newGatewaySettingsCommand(shared), newGatewayCredentialsCommand())
	set := command.Flags()
	set.StringVar(&flags.envFile, "env-file", "", "`FILE` for a shell script with the client settings; the directory FILE.d gets the key pair")
	set.StringVar(&flags.listenAddress, "listen", "127.0.0.1:9000", "`HOST:PORT` of the S3 endpoint; any but a loopback address needs TLS")
	set.StringVar(&flags.keysFile, "keys", "", "TOML `FILE` with key pairs, and roles for people who sign in; it is reloaded when it changes")
	set.StringVar(&flags.accessLogFile, "access-log", "", "`FILE` to which one JSON line per request is appended; - is standard error, the default with a keys file")
	set.StringSliceVar(&flags.domains, "domain", nil, "`NAME` under which clients reach the gateway; BUCKET.NAME is then virtual-hosted")
	set.StringVar(&flags.certificateFile, "tls-certificate", "", "PEM `FILE` with the endpoint's certificate chain")
	set.StringVar(&flags.keyFile, "tls-key", "", "PEM `FILE` with the endpoint's private key")
	set.StringVar(&flags.metricsAddress, "metrics-listen", "", "`HOST:PORT` that serves Prometheus metrics at /metrics")
	set.Var(&flags.memoryLimit, "memory-limit", "memory budget (default: memory_limit of the configuration, or 1GB)")
	set.Lookup("memory-limit").DefValue = "0"
	set.Var(&flags.md5SizeLimit, "md5-size-limit", "store an MD5 only with objects up to this size; rclone and s3cmd wait for that of a larger one (default: no limit)")
	set.Lookup("md5-size-limit").DefValue = "0"
	set.BoolVar(&flags.disableCache, "no-cache", false, "serve no read from a cache in memory")
	set.BoolVar(&flags.isVerbose, "verbose", false, "also log requests that fail through the client's fault")
	return command
}

func runGateway(command *cobra.Command, shared *base.Flags, flags gatewayFlags) error {
	ctx := command.Context()
	settings, err := shared.LoadClientConfig()
	if err != nil {
		return err
	}
	options := flags.getOptions(command, settings)
	if options.Credentials == (signature.Credentials{}) && options.KeysFile == "" {
		if options.Credentials, err = deriveFromKeyFile(settings, auth.DeriveCredentials); err != nil {
			return err
		}
	}
	if options.KeysFile != "" {
		if options.SessionSecret, err = deriveFromKeyFile(settings, auth.DeriveSessionSecret); err != nil {
			return err
		}
	}
	if err := options.Validate(); err != nil {
		return err
	}
	if flags.accessLogFile != "" && flags.accessLogFile != base.StandardStream {
		file, err := accesslog.OpenFile(flags.accessLogFile, options.Logger)
		if err != nil {
			return errcode.New(errcode.Config, "--access-log: %w", err)
		}
		defer file.Close()
		// Rotation scripts usually send this signal, which would end the process.
		signal.Ignore(syscall.SIGHUP)
		options.AccessLog, options.AccessLogFile = slog.New(slog.NewJSONHandler(file, nil)), file
	} else if flags.accessLogFile != "" || options.KeysFile != "" {
		options.AccessLog = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))
	}
	certificateFile := cmp.Or(flags.certificateFile, settings.Gateway.TLSCertificateFile)
	tlsConfig, err := httpserver.LoadTLSConfig(certificateFile, cmp.Or(flags.keyFile, settings.Gateway.TLSKeyFile))
	if err != nil {
		return err
	}
	listener, err := httpserver.Listen(flags.listenAddress, tlsConfig)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := laterequest.CheckListenAddress(listener.Addr()); err != nil {
		return err
	}
	// The remaining fifth covers the executable's pages and the collector's overshoot.
	debug.SetMemoryLimit(options.MemoryLimit / 5 * 4)
	client, err := shared.OpenClientWithOptions(ctx, coset.Options{MemoryLimit: gateway.GetClientMemoryLimit(options.MemoryLimit)})
	if err != nil {
		return err
	}
	defer client.Close()
	base.WarnBeforeExpiry(command.ErrOrStderr(), client.GetCertificateExpiry())
	publicAddress := base.GetPublicAddress(flags.listenAddress, listener)
	publicHost, _, _ := net.SplitHostPort(publicAddress)
	options.Domains = append(flags.domains, publicHost)
	endpoint, err := gateway.New(client, options)
	if err != nil {
		return err
	}
	if err := serveGatewayMetrics(ctx, endpoint, flags.metricsAddress); err != nil {
		return err
	}
	configPath, _ := shared.GetConfigPath() // LoadClientConfig has found it.
	source := clientsettings.Source{
		Endpoint: "http://" + publicAddress, AccessKey: options.Credentials.AccessKey, SecretKey: options.Credentials.SecretKey,
		ConfigFile: getAbsolutePath(configPath),
	}
	if tlsConfig != nil {
		source.Endpoint, source.CertificateFile = "https://"+publicAddress, getAbsolutePath(certificateFile)
	}
	if err := announceGateway(command.OutOrStdout(), source, flags.envFile, listener.Addr().(*net.TCPAddr).IP.IsLoopback()); err != nil {
		return err
	}
	return endpoint.Serve(ctx, listener)
}

func (f gatewayFlags) getOptions(command *cobra.Command, settings config.Client) gateway.Options {
	level := slog.LevelInfo
	if f.isVerbose {
		level = slog.LevelDebug
	}
	return gateway.Options{
		DescriptorLimit: int(fdlimit.GetLimit()),
		Credentials:     getConfiguredKeyPair(settings),
		KeysFile:        cmp.Or(f.keysFile, settings.Gateway.KeysFile),
		MemoryLimit:     int64(cmp.Or(f.memoryLimit, settings.MemoryLimit, gateway.DefaultMemoryLimit)),
		MD5SizeLimit:    int64(cmp.Or(f.md5SizeLimit, -1)), // in Options, 0 selects the default
		DisableCache:    f.disableCache,
		Logger:          slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level})),
	}
}

// serveGatewayMetrics serves /metrics at address until ctx ends. An empty address disables it.
func serveGatewayMetrics(ctx context.Context, endpoint *gateway.Gateway, address string) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errcode.New(errcode.Config, "--metrics-listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", endpoint.NewMetricsHandler())
	go func() { _ = httpserver.Serve(ctx, listener, mux) }()
	return nil
}
