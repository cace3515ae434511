package mount

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/procfs"
)

// getThreadID returns 0 for a caller in another PID namespace.
func getThreadID(ctx context.Context) uint32 {
	if caller, exists := fuse.FromContext(ctx); exists {
		return caller.Pid
	}
	return 0
}

func readStatus(threadID uint32) (procfs.ProcStatus, error) {
	thread, err := procfs.NewProc(int(threadID))
	if err != nil {
		return procfs.ProcStatus{}, err
	}
	return thread.NewStatus()
}

// getProcessID returns threadID if /proc does not tell.
func getProcessID(threadID uint32) uint32 {
	if status, err := readStatus(threadID); err == nil {
		return uint32(status.TGID)
	}
	return threadID
}

// readNumber returns the number that follows label in a file of /proc, or 0 if /proc does not tell.
func readNumber(path, label string, base int) uint32 {
	contents, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut("\n"+string(contents), "\n"+label+":\t")
	digits, _, _ := strings.Cut(rest, "\n")
	number, _ := strconv.ParseUint(digits, base, 32)
	return uint32(number)
}

func getParentID(processID uint32) uint32 {
	return readNumber(fmt.Sprintf("/proc/%d/status", processID), "PPid", 10)
}

// listProcessesSince returns every process that has started since the given time, and possibly older ones.
// The start time in stat cannot be read during an execve. The time of /proc/PID is that of its first lookup, which is never earlier.
func listProcessesSince(since time.Time) (processIDs []uint32) {
	const clockTolerance = time.Second
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		processID, err := strconv.ParseUint(entry.Name(), 10, 32)
		if err != nil {
			continue
		}
		if info, err := entry.Info(); err == nil && info.ModTime().After(since.Add(-clockTolerance)) {
			processIDs = append(processIDs, uint32(processID))
		}
	}
	return processIDs
}

// isKilled reports whether a signal is terminating the process. It is false if /proc does not tell.
func isKilled(processID uint32) bool {
	// An exit frees the memory before it closes the files. Reading stat during an execve would deadlock, because that closes files under its lock.
	if status, err := readStatus(processID); err != nil || status.VmSize > 0 {
		return false
	}
	// proc_pid_stat(5) numbers the fields from 1. The second is a name in parentheses, which may contain any character.
	const exitCodeIndex = 52 - 3
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= exitCodeIndex {
		return false
	}
	exitCode, _ := strconv.ParseUint(fields[exitCodeIndex], 10, 32)
	return syscall.WaitStatus(exitCode).Signaled()
}

func (s *fileSystem) getPath(key string) string {
	return filepath.Join(s.Directory, strings.TrimPrefix(key, s.Prefix))
}

// hasWritableDescriptor reports whether the process has path open for writing, with none of excludedFlags. It is false if /proc does not tell.
// It sends no request to the mount.
func hasWritableDescriptor(processID uint32, path string, excludedFlags uint32) bool {
	links, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", processID))
	return slices.ContainsFunc(links, func(link os.DirEntry) bool {
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", processID, link.Name())); target != path {
			return false
		}
		flags := readNumber(fmt.Sprintf("/proc/%d/fdinfo/%s", processID, link.Name()), "flags", 8)
		return flags&syscall.O_ACCMODE != syscall.O_RDONLY && flags&excludedFlags == 0
	})
}
