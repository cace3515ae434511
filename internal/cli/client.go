package cli

import (
	"context"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/config"
)

// runtimeMemoryBytes is what a client command may use beyond its transfer buffers. With 80 MiB, the sockets'
// buffers and the runtime itself left the live heap within 5% of the collector's goal.
const runtimeMemoryBytes = 104 << 20

// runWithClient returns a RunE that calls run with an open client.
func (f *sharedFlags) runWithClient(run func(*cobra.Command, *coset.Client, []string) error) func(*cobra.Command, []string) error {
	return limitShutdown(func(command *cobra.Command, arguments []string) error {
		client, err := f.openClient(command.Context())
		if err != nil {
			return err
		}
		defer func() { warnBeforeExpiry(command.ErrOrStderr(), client.GetCertificateExpiry()) }()
		defer client.Close()
		// The heap is mostly pooled buffers, so collect only at the limit. That also spares a short command every collection.
		// A program that supplies the connections shares its heap with the command, and keeps its own settings.
		if getDialContext(command.Context()) == nil {
			defer debug.SetMemoryLimit(debug.SetMemoryLimit(client.GetMemoryLimit() + runtimeMemoryBytes))
			defer debug.SetGCPercent(debug.SetGCPercent(-1))
		}
		return run(command, client, arguments)
	})
}

// openClient opens the client library with --config, --timeout and --zone.
func (f *sharedFlags) openClient(ctx context.Context) (*coset.Client, error) {
	return f.openClientWithOptions(ctx, coset.Options{})
}

// openClientWithOptions is openClient for a command that sets further options.
func (f *sharedFlags) openClientWithOptions(ctx context.Context, options coset.Options) (*coset.Client, error) {
	path, err := f.getConfigPath()
	if err != nil {
		return nil, err
	}
	options.Timeout, options.DialContext = f.timeout, getDialContext(ctx)
	if f.zone != config.NoZone {
		options.Zone = &f.zone
	}
	return coset.Open(ctx, path, options)
}
