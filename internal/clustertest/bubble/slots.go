package bubble

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/procfs"
)

const slotPollInterval = 50 * time.Millisecond

// slotMutex lets one test of this process poll at a time.
var slotMutex sync.Mutex

// acquireSlot returns a held lock that permits one child process. A child needs a core and 2 to 5 GB, so all the test binaries of
// a user share the slots. A quarter of the cores and of the memory remain for the other tests.
func acquireSlot() (*flock.Flock, error) {
	slotMutex.Lock()
	defer slotMutex.Unlock()
	for ; ; time.Sleep(slotPollInterval) {
		for index := range countUsableSlots() {
			slot := flock.New(filepath.Join(os.TempDir(), fmt.Sprintf("coset-test-slot-%d-%d", os.Getuid(), index)))
			if isLocked, err := slot.TryLock(); isLocked || err != nil {
				return slot, err
			}
		}
	}
}

func countUsableSlots() int {
	if isMemoryLow() {
		return 1
	}
	return max(1, runtime.NumCPU()*3/4)
}

// isMemoryLow reports whether less than a quarter of the memory is available. Without /proc it reports false.
func isMemoryLow() bool {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	memory, err := fs.Meminfo()
	return err == nil && memory.MemAvailable != nil && *memory.MemAvailable < *memory.MemTotal/4
}
