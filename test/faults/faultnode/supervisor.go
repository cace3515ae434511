//go:build unix

package main

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/wait"
)

const restartDelay = 200 * time.Millisecond

// superviseServer runs the server until ctx ends. A server that stops itself after an injected disk error is started
// again, as by systemd, however long its shutdown takes. Any other failure is returned, and the campaign reports the exit.
func (n *node) superviseServer(ctx context.Context, settings config.Server, options server.Options, markReady func() error) error {
	for {
		errorCount, disk := n.injectedErrorCount.Load(), n.disk.Load()
		options.FS = errorfs.Wrap(reportingDisk{disk, n}, errorfs.InjectorFunc(n.injectDiskFault))
		running, err := server.Start(settings, options)
		if err == nil {
			n.server.Store(running)
			if err = markReady(); err == nil {
				err = running.Wait(ctx)
			}
		}
		if n.injectedErrorCount.Load() == errorCount || wait.Sleep(ctx, restartDelay) != nil {
			return err
		}
		options.Logger.Info("restarting the server after a disk error", "error", err)
		n.replaceDisk()
	}
}

// replaceDisk continues on a copy, which has no file locks and which no goroutine of the previous server can write to.
func (n *node) replaceDisk() {
	n.power.Lock()
	defer n.power.Unlock()
	n.disk.Store(n.cloneDisk(100))
}
