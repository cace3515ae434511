//go:build unix

package faults

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"testing"
)

// interruptHandlers maps each running campaign to the function that kills its processes.
var interruptHandlers sync.Map

// runOnInterrupt registers kill for the duration of the test. Servers run in sessions of their own, so they would
// outlive an interrupted campaign.
func runOnInterrupt(test testing.TB, kill func()) {
	interruptHandlers.Store(&kill, nil)
	test.Cleanup(func() { interruptHandlers.Delete(&kill) })
}

func TestMain(m *testing.M) {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	stop := context.AfterFunc(ctx, func() {
		for kill := range interruptHandlers.Range {
			(*kill.(*func()))()
		}
		fmt.Fprintln(os.Stderr, "interrupted; the clusters' files stay in", os.TempDir())
		os.Exit(1)
	})
	defer stop()
	m.Run()
}
