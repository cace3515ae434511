package base

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

const (
	// shutdownTimeout is how long an interrupted client command may take to clean up and report.
	shutdownTimeout = 5 * time.Second
	// ErrorOutputTimeout is how long an interrupted command waits to print its error.
	ErrorOutputTimeout = time.Second
)

// limitShutdown returns a RunE that ends at most shutdownTimeout after the command's context.
func limitShutdown(run func(*cobra.Command, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		return RunUntilInterrupted(command.Context(), shutdownTimeout, func() error { return run(command, arguments) })
	}
}

// RunUntilInterrupted returns the result of run, or leaves run behind once ctx has ended for timeout. No context interrupts
// the open of a named pipe, or a write to a pipe whose reader does not read.
func RunUntilInterrupted(ctx context.Context, timeout time.Duration, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return fmt.Errorf("%w, and the command was still blocked after %s; the outcome of an unfinished write is unknown", context.Cause(ctx), timeout)
	}
}
