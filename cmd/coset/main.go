// Command coset is the server, client, S3 gateway and operator tool of a Coset cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/tinmoor/coset/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one terminates the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.RunCommand(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
