package mount

import (
	"slices"
	"syscall"
	"time"
)

// holders tracks the processes that share one open of a file, because FUSE does not tell which close is the last.
type holders struct {
	openedAt time.Time
	// processIDs has the opener, the writers and their ancestors with a descriptor, each until it closes its last one.
	processIDs []uint32
	// lastThreadID saves consecutive writes of one thread the reads of /proc.
	lastThreadID uint32
}

func newHolders(openerThreadID uint32) holders {
	return holders{openedAt: time.Now(), processIDs: []uint32{getProcessID(openerThreadID)}, lastThreadID: openerThreadID}
}

// recordWriter resolves the process now, because the thread may end before the file is closed.
func (h *holders) recordWriter(threadID uint32, path string) {
	if threadID == h.lastThreadID {
		return
	}
	h.lastThreadID = threadID
	for processID := getProcessID(threadID); !slices.Contains(h.processIDs, processID); {
		h.processIDs = append(h.processIDs, processID)
		if processID = getParentID(processID); !hasWritableDescriptor(processID, path, 0) {
			return
		}
	}
}

// recordClose stops tracking closerID if it has no descriptor of path left.
func (h *holders) recordClose(closerID uint32, path string) {
	if index := slices.Index(h.processIDs, closerID); index >= 0 && !hasWritableDescriptor(closerID, path, 0) {
		h.processIDs, h.lastThreadID = slices.Delete(h.processIDs, index, index+1), 0
	}
}

// hasDescriptor reports whether closerID, a tracked process or one that has started since the open has path open for writing.
// For the last kind, O_CLOEXEC descriptors do not count: a fork by another thread would take the commit and its error from the writer's close.
func (h *holders) hasDescriptor(closerID uint32, path string) bool {
	isAnyHolding := func(processIDs []uint32, excludedFlags uint32) bool {
		return slices.ContainsFunc(processIDs, func(processID uint32) bool { return hasWritableDescriptor(processID, path, excludedFlags) })
	}
	return isAnyHolding(h.processIDs, 0) || hasWritableDescriptor(closerID, path, 0) || isAnyHolding(listProcessesSince(h.openedAt), syscall.O_CLOEXEC)
}

func (h *holders) hasKilledProcess() bool {
	return slices.ContainsFunc(h.processIDs, isKilled)
}
