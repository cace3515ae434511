// Command virtual measures rebuilds on modelled hard disks in virtual time, where computing takes no time. So its rates are those of
// the disks, the round trips and the schedule alone, on a host of any speed and load. It passes its arguments to go test.
package main

import (
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/tinmoor/coset/test/faults/overlay"
)

func main() {
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() error {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "coset-virtual-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	// The store holds mutexes while it waits for its disk, so a goroutine that waits for one must not stop the clock.
	const idleReason = "\twaitReasonSynctestRun:           true,\n"
	overlayPath, err := overlay.WriteFiles(directory, overlay.NewEdit(filepath.Join(strings.TrimSpace(string(goRoot)), "src/runtime/runtime2.go"), idleReason,
		idleReason+"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,\n"))
	if err != nil {
		return err
	}
	command := exec.Command("go", "test", "-overlay", overlayPath, "-count", "1", "-timeout", "0", "-v", "./test/benchmark/virtual", "-measure")
	command.Args, command.Stdout, command.Stderr = append(command.Args, os.Args[1:]...), os.Stdout, os.Stderr
	return command.Run()
}
