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

// getProcessID returns threadID if /proc does not tell.
func getProcessID(threadID uint32) uint32 {
	if thread, err := procfs.NewProc(int(threadID)); err == nil {
		if status, err := thread.NewStatus(); err == nil {
			return uint32(status.TGID)
		}
	}
	return threadID
}

// isKilled reports whether a signal is terminating the process of threadID. It is false if /proc does not tell.
func isKilled(threadID uint32) bool {
	// proc_pid_stat(5) numbers the fields from 1. The second is a name in parentheses, which may contain any character.
	const flagsIndex, exitCodeIndex, exitingFlag = 9 - 3, 52 - 3, 0x4
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", threadID))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= exitCodeIndex {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsIndex], 10, 32)
	exitCode, _ := strconv.ParseUint(fields[exitCodeIndex], 10, 32)
	return flags&exitingFlag != 0 && syscall.WaitStatus(exitCode).Signaled()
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
