package cli

import (
	"cmp"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	configVariable = "COSET_CONFIG"
	defaultTimeout = 30 * time.Second
)

// sharedFlags holds the flags that every command accepts. Read them in RunE.
type sharedFlags struct {
	configPath string
	timeout    time.Duration
	// zone is config.NoZone unless --zone is given.
	zone int
}

func (f *sharedFlags) registerFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringVar(&f.configPath, "config", "", "configuration `FILE` (default $"+configVariable+")")
	flags.DurationVar(&f.timeout, "timeout", defaultTimeout, "fail after this long without progress")
	flags.IntVar(&f.zone, "zone", config.NoZone, "zone `N` in which this client runs; it prefers shares there")
	flags.Lookup("zone").DefValue = "0" // The help text omits a zero default.
	root.PersistentPreRunE = func(*cobra.Command, []string) error {
		if f.timeout <= 0 {
			return errcode.New(errcode.Invalid, "--timeout is %s; it must be positive", f.timeout)
		}
		if flags.Changed("zone") && f.zone < 0 {
			return errcode.New(errcode.Invalid, "--zone is %d; zones count from 0", f.zone)
		}
		return nil
	}
}

// getConfigPath returns the path from --config or COSET_CONFIG.
func (f *sharedFlags) getConfigPath() (string, error) {
	path := cmp.Or(f.configPath, os.Getenv(configVariable))
	if path == "" {
		return "", errcode.New(errcode.Config, "no configuration file: pass --config FILE or set %s", configVariable)
	}
	return path, nil
}

// loadClientConfig reads the client configuration, with --zone applied.
func (f *sharedFlags) loadClientConfig() (config.Client, error) {
	path, err := f.getConfigPath()
	if err != nil {
		return config.Client{}, err
	}
	client, err := config.LoadClient(path)
	if f.zone != config.NoZone {
		client.Zone = f.zone
	}
	return client, err
}
