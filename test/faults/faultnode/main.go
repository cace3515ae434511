//go:build unix

// Faultnode is the production server, or a production client, with faults injected around it: in the file system, at
// the transport's tap and in the clock. Only the fault campaign runs it.
//
//	faultnode server --config FILE
//	faultnode put CONFIG BUCKET KEY SEED SIZE CRASH_MESSAGE_NUMBER
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/pidfile"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/test/faults/hook"
)

func main() {
	err := errors.New("usage: faultnode server --config FILE | put CONFIG BUCKET KEY SEED SIZE CRASH_MESSAGE_NUMBER")
	switch {
	case len(os.Args) == 4 && os.Args[1] == "server":
		err = runServer(os.Args[3])
	case len(os.Args) == 8 && os.Args[1] == "put":
		err = runPut(os.Args[2], os.Args[3], os.Args[4], os.Args[5:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// node is a server whose disk is in memory, so that a crash can drop what was not synced. The data directory on the
// real disk is read at the start and replaced at the exit.
type node struct {
	directory, dataDirectory string
	disk                     atomic.Pointer[vfs.MemFS]
	settings                 atomic.Pointer[hook.Settings]
	server                   atomic.Pointer[server.Server]
	writeCount               atomic.Int64
	injectedErrorCount       atomic.Int64
	// power is locked permanently when the process starts to exit. No message and no disk operation passes it afterwards.
	power sync.RWMutex
}

func runServer(configPath string) error {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGUSR1)
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer cancel()
	serverConfig, err := config.LoadServer(configPath)
	if err != nil {
		return err
	}
	lock, err := pidfile.Acquire(serverConfig.PIDFile)
	if err != nil {
		return err
	}
	n := &node{directory: filepath.Dir(configPath), dataDirectory: serverConfig.DataDirectory}
	if err := errors.Join(n.loadDisk(), n.readSettings()); err != nil {
		return err
	}
	go func() {
		for range reloads {
			if err := n.readSettings(); err != nil {
				panic(err)
			}
		}
	}()
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: serverConfig.LogLevel}))
	options := server.Options{Logger: logger, Tap: n.tapMessage, ReadProcessTime: throttle.ReadProcessTime}
	// The directory's name ends in the slot. The same objects then have shares in files and long shares in logs.
	if isEvenSlot := n.directory[len(n.directory)-1]%2 == 0; isEvenSlot {
		options.InlineLength = 64 << 10
	}
	err = n.superviseServer(ctx, serverConfig, options, lock.MarkReady)
	logger.Info("server ended", "error", err)
	n.exit(100, 0)
	return lock.Release()
}

func (n *node) readSettings() error {
	settings := new(hook.Settings)
	content, err := os.ReadFile(filepath.Join(n.directory, hook.FileName))
	if err == nil {
		err = json.Unmarshal(content, settings)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	n.writeCount.Store(0)
	n.settings.Store(settings)
	if settings.CrashesNow {
		n.crash("on request")
	}
	setClockOffset(settings.ClockOffset)
	if running := n.server.Load(); settings.ForgesShares && running != nil {
		if err := forgeShares(running); err != nil {
			return err
		}
	}
	// A node that is saving its disk must not confirm, or the campaign would take it for a running server.
	n.checkPower()
	return os.WriteFile(filepath.Join(n.directory, hook.AppliedFileName), nil, 0o644)
}

// crash cuts the power. It does not return.
func (n *node) crash(reason string) {
	fmt.Fprintln(os.Stderr, "injected crash", reason)
	n.exit(n.settings.Load().UnsyncedPercent, hook.CrashExitCode)
}

func (n *node) exit(unsyncedPercent, code int) {
	n.power.Lock()
	if err := n.saveDisk(unsyncedPercent); err != nil {
		panic(err)
	}
	os.Exit(code)
}

// checkPower blocks permanently once the process is exiting.
func (n *node) checkPower() *hook.Settings {
	n.power.RLock()
	defer n.power.RUnlock()
	return n.settings.Load()
}
