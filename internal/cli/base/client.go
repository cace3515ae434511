package base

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

// RunWithClient returns a RunE that calls run with an open client.
func (f *Flags) RunWithClient(run func(*cobra.Command, *coset.Client, []string) error) func(*cobra.Command, []string) error {
	return limitShutdown(func(command *cobra.Command, arguments []string) error {
		client, err := f.OpenClient(command.Context())
		if err != nil {
			return err
		}
		defer func() { WarnBeforeExpiry(command.ErrOrStderr(), client.GetCertificateExpiry()) }()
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

// OpenClient opens the client library with --config, --timeout and --zone.
func (f *Flags) OpenClient(ctx context.Context) (*coset.Client, error) {
	return f.OpenClientWithOptions(ctx, coset.Options{})
}

// OpenClientWithOptions is OpenClient for a command that sets further options.
func (f *Flags) OpenClientWithOptions(ctx context.Context, options coset.Options) (*coset.Client, error) {
	path, err := f.GetConfigPath()
	if err != nil {
		return nil, err
	}
	options.Timeout, options.DialContext = f.Timeout, getDialContext(ctx)
	if f.zone != config.NoZone {
		options.Zone = &f.zone
	}
	return coset.Open(ctx, path, options)
}
