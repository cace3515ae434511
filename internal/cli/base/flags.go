// Package base holds the flags, connections, output formats and exit codes that all commands share.
package base

import (
	"cmp"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	ConfigVariable = "COSET_CONFIG"
	defaultTimeout = 30 * time.Second
)

// Flags holds the flags that every command accepts. Read them in RunE.
type Flags struct {
	ConfigPath string
	Timeout    time.Duration
	// zone is config.NoZone unless --zone is given.
	zone int
}

func (f *Flags) RegisterFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringVar(&f.ConfigPath, "config", "", "configuration `FILE` (default $"+ConfigVariable+")")
	flags.DurationVar(&f.Timeout, "timeout", defaultTimeout, "fail after this long without progress")
	flags.IntVar(&f.zone, "zone", config.NoZone, "zone `N` in which this client runs; it prefers shares there")
	flags.Lookup("zone").DefValue = "0" // The help text omits a zero default.
	root.PersistentPreRunE = func(*cobra.Command, []string) error {
		if f.Timeout <= 0 {
			return errcode.New(errcode.Invalid, "--timeout is %s; it must be positive", f.Timeout)
		}
		if flags.Changed("zone") && f.zone < 0 {
			return errcode.New(errcode.Invalid, "--zone is %d; zones count from 0", f.zone)
		}
		return nil
	}
}

// GetConfigPath returns the path from --config or COSET_CONFIG.
func (f *Flags) GetConfigPath() (string, error) {
	path := cmp.Or(f.ConfigPath, os.Getenv(ConfigVariable))
	if path == "" {
		return "", errcode.New(errcode.Config, "no configuration file: pass --config FILE or set %s", ConfigVariable)
	}
	return path, nil
}

// LoadClientConfig reads the client configuration, with --zone applied.
func (f *Flags) LoadClientConfig() (config.Client, error) {
	path, err := f.GetConfigPath()
	if err != nil {
		return config.Client{}, err
	}
	client, err := config.LoadClient(path)
	if f.zone != config.NoZone {
		client.Zone = f.zone
	}
	return client, err
}

func RegisterDryRunFlag(command *cobra.Command, isDryRun *bool) {
	command.Flags().BoolVar(isDryRun, "dry-run", false, "check and print the change, but do not make it")
}

// RequireFlags marks flags as required. An unknown name is a programming error.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// StandardStream is the FILE argument for standard input or output.
const StandardStream = "-"
