package bubble

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/gofrs/flock"
)

const slotPollInterval = 50 * time.Millisecond

// slotMutex lets one test of this process poll at a time.
var slotMutex sync.Mutex

// acquireSlot returns a held lock that permits one child process. A child needs a core and 2 to 5 GB, so all the test binaries of
// a user share the slots. A quarter of the cores remain for the tests that run in real time.
func acquireSlot() (*flock.Flock, error) {
	slotMutex.Lock()
	defer slotMutex.Unlock()
	for ; ; time.Sleep(slotPollInterval) {
		for index := range max(1, runtime.NumCPU()*3/4) {
			slot := flock.New(filepath.Join(os.TempDir(), fmt.Sprintf("coset-test-slot-%d-%d", os.Getuid(), index)))
			if isLocked, err := slot.TryLock(); isLocked || err != nil {
				return slot, err
			}
		}
	}
}
