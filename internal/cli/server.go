package cli

import (
	"errors"
	"log/slog"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/pidfile"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/server"
)

func newServerCommand(flags *base.Flags) *cobra.Command {
	return &cobra.Command{
		Use:   "server --config FILE",
		Short: "Run one storage server, or a spare, in the foreground",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := flags.GetConfigPath()
			if err != nil {
				return err
			}
			settings, err := config.LoadServer(path)
			if err != nil {
				return err
			}
			slog.SetDefault(slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: settings.LogLevel})))
			return runServer(command, settings)
		},
	}
}

// runServer serves until a signal arrives or the server fails.
func runServer(command *cobra.Command, settings config.Server) error {
	server.LimitHeap(settings)
	markReady := func() error { return nil }
	if settings.PIDFile != "" {
		file, err := pidfile.Acquire(settings.PIDFile)
		if err != nil {
			return err
		}
		defer file.Release() //nolint:errcheck // The lock also ends with the process.
		markReady = file.MarkReady
	}
	options := server.Options{Logger: slog.Default(), ReadProcessTime: throttle.ReadProcessTime}
	markReady = sync.OnceValue(markReady)
	settings, err := server.WaitForSlot(command.Context(), settings, options, markReady)
	if command.Context().Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	running, err := server.Start(settings, options)
	if err != nil {
		return err
	}
	if err := markReady(); err != nil {
		return errors.Join(err, running.Close())
	}
	return running.Wait(command.Context())
}
