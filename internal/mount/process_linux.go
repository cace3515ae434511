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

// hasWritableDescriptor reports whether the process of threadID has path open for writing. It is false if /proc does not tell.
// It sends no request to the mount.
func hasWritableDescriptor(threadID uint32, path string) bool {
	descriptorDirectory := fmt.Sprintf("/proc/%d/fd", threadID)
	links, _ := os.ReadDir(descriptorDirectory)
	return slices.ContainsFunc(links, func(link os.DirEntry) bool {
		if target, _ := os.Readlink(filepath.Join(descriptorDirectory, link.Name())); target != path {
			return false
		}
		info, err := link.Info()
		return err == nil && info.Mode()&0o200 != 0
	})
}
