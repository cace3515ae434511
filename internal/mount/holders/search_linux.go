package holders

import (
	"maps"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// searchTimeout ends a deadlock, on a kernel that locks the descriptors in /proc during the execve whose close waits for the search.
const searchTimeout = 5 * time.Second

// Result is that of a search for holders, in ascending order of certainty that the file stays open.
type Result int

const (
	// NoHolder means that the close is the last one.
	NoHolder Result = iota
	// Undecided means that a process which may have the descriptor is hidden.
	Undecided
	// HeldUntilExec means that the only holders have not written, and close the descriptor at their execve.
	HeldUntilExec
	// Held means that another close will follow.
	Held
)

// search has its own copy of the job's state, because it can outlast its caller.
type search struct {
	file               Identity
	earlierProcesses   map[processKey]bool
	groupID, sessionID int
	trackedIDs         []int
	isOtherOpen        func(flags uint32) bool
}

// FindHolders must be called before a close returns. It ignores the descriptors for whose flags isOtherOpen is true.
//
// A holder that forks or duplicates its descriptor, and closes it, can escape one pass. It then waits in that close, so it cannot
// escape the second. A result of NoHolder is valid if no other close of the file has arrived meanwhile.
func (j *Job) FindHolders(isOtherOpen func(flags uint32) bool) Result {
	if j.isHidden {
		return Undecided
	}
	s := &search{j.file, j.earlierProcesses, j.groupID, j.sessionID, slices.Collect(maps.Keys(j.processes)), isOtherOpen}
	results := make(chan Result, 1)
	go func() {
		result := s.runPass()
		if result == NoHolder {
			result = s.runPass()
		}
		results <- result
	}()
	select {
	case result := <-results:
		return result
	case <-time.After(searchTimeout):
		return Undecided
	}
}

func (s *search) runPass() (result Result) {
	for _, id := range s.trackedIDs {
		found, err := s.examineProcess(id)
		if found != NoHolder {
			return Held
		} else if err != nil {
			result = Undecided
		}
	}
	processes, err := listProcesses()
	if err != nil {
		return Undecided
	}
	for _, key := range processes {
		isNew := !s.earlierProcesses[key]
		if slices.Contains(s.trackedIDs, key.id) || !isNew && !s.isInGroup(key.id) {
			continue
		}
		found, err := s.examineProcess(key.id)
		if found == Held {
			return Held
		} else if err != nil && isNew && s.mayHaveInherited(key.id) {
			found = Undecided
		}
		result = max(result, found)
	}
	return result
}

func (s *search) examineProcess(id int) (result Result, err error) {
	descriptorFlags, err := listDescriptorFlags(id, s.file)
	for _, flags := range descriptorFlags {
		if s.isOtherOpen(flags) {
			continue
		} else if flags&syscall.O_CLOEXEC == 0 {
			return Held, nil
		}
		result = HeldUntilExec
	}
	return result, err
}

// isInGroup selects the earlier processes to which a program may send its descriptor: its own workers.
func (s *search) isInGroup(id int) bool {
	groupID, err := unix.Getpgid(id)
	return err == nil && groupID == s.groupID
}

// mayHaveInherited tells a process of the job that has changed its user from the unrelated processes of other users.
func (s *search) mayHaveInherited(id int) bool {
	if sessionID, err := unix.Getsid(id); err == nil && sessionID == s.sessionID {
		return true
	}
	for ; id != 0; id = readStatus(id, "PPid") {
		if slices.Contains(s.trackedIDs, id) {
			return true
		}
	}
	return false
}
