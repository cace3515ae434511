package holders

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// hasOwnNamespace is false if /proc belongs to another PID namespace than this process, in which the kernel numbers the callers.
var hasOwnNamespace = sync.OnceValue(func() bool {
	self, _ := os.Readlink("/proc/self")
	return self == strconv.Itoa(os.Getpid())
})

// readNumber returns the number that follows label in a file of /proc, or 0 if /proc does not tell.
func readNumber(path, label string, base int) int {
	contents, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut("\n"+string(contents), "\n"+label+":")
	line, _, _ := strings.Cut(rest, "\n")
	digits, _, _ := strings.Cut(strings.TrimSpace(line), " ")
	number, _ := strconv.ParseInt(digits, base, 0)
	return int(number)
}

func readStatus(processID int, label string) int {
	return readNumber(fmt.Sprintf("/proc/%d/status", processID), label, 10)
}

// getProcessID returns 0 for a thread that /proc does not show.
func getProcessID(threadID uint32) int {
	if !hasOwnNamespace() {
		return 0
	}
	return readStatus(int(threadID), "Tgid")
}

// processKey tells a process from an earlier one with the same ID. The inode number of /proc/PID can also change while a process runs,
// which makes it look new.
type processKey struct {
	id          int
	inodeNumber uint64
}

func listProcesses() (processes []processKey, err error) {
	descriptor, err := unix.Open("/proc", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	buffer := make([]byte, 32<<10)
	for {
		length, err := unix.Getdents(descriptor, buffer)
		if err != nil || length == 0 {
			return processes, err
		}
		for offset := 0; offset < length; {
			var entry fuse.DirEntry
			offset += entry.Parse(buffer[offset:])
			if id, err := strconv.Atoi(entry.Name); err == nil {
				processes = append(processes, processKey{id, entry.Ino})
			}
		}
	}
}

// exit describes a process that is ending.
type exit struct {
	status syscall.WaitStatus
	// isFork means that the process still runs the program of its parent.
	isFork bool
}

// hasMemory is false for a kernel thread, and for a process that is ending: an exit frees the memory before it closes the files.
func hasMemory(processID int) bool { return readStatus(processID, "VmSize") > 0 }

// findExit returns nil for a process that runs on, or if /proc does not tell.
func findExit(processID int) *exit {
	// Reading stat during an execve would deadlock, because that closes files under its lock.
	if hasMemory(processID) {
		return nil
	}
	// proc_pid_stat(5) numbers the fields from 1. The second is a name in parentheses, which may contain any character.
	const flagsIndex, exitCodeIndex = 9 - 3, 52 - 3
	const forkWithoutExecFlag = 0x40
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= exitCodeIndex {
		return nil
	}
	flags, _ := strconv.ParseUint(fields[flagsIndex], 10, 32)
	status, _ := strconv.ParseUint(fields[exitCodeIndex], 10, 32)
	return &exit{status: syscall.WaitStatus(status), isFork: flags&forkWithoutExecFlag != 0}
}

// getSignal returns the signal that has ended the process, or 0. A shell or a JVM that catches one exits with 128 plus its number.
func (e *exit) getSignal() syscall.Signal {
	const firstCode, lastCode = 128 + 1, 128 + 31
	if e.status.Signaled() {
		return e.status.Signal()
	}
	if code := e.status.ExitStatus(); code >= firstCode && code <= lastCode {
		return syscall.Signal(code - 128)
	}
	return 0
}

// isKill is false for nil, and for SIGPIPE, which is the ordinary end of a pipeline's first command.
func (e *exit) isKill() bool {
	return e != nil && e.getSignal() != 0 && e.getSignal() != syscall.SIGPIPE
}

func ignoresInterrupt(processID int) bool {
	return readNumber(fmt.Sprintf("/proc/%d/status", processID), "SigIgn", 16)&(1<<(syscall.SIGINT-1)) != 0
}

// isRunning is false for a process that is ending, or for which a SIGKILL or SIGTERM is pending.
func isRunning(processID int) bool {
	path := fmt.Sprintf("/proc/%d/status", processID)
	pendingSignals := readNumber(path, "SigPnd", 16) | readNumber(path, "ShdPnd", 16)
	return pendingSignals&(1<<(syscall.SIGKILL-1)|1<<(syscall.SIGTERM-1)) == 0 && hasMemory(processID)
}

// Identity is the device and the inode number of a file. Unlike its path, they are the same in every namespace and after a rename.
type Identity struct {
	Device, InodeNumber uint64
}

// Identify follows links, and sends no request to a FUSE or network file system.
func Identify(path string) (Identity, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, unix.STATX_INO, &stat)
	return Identity{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}, err
}

// listDescriptorFlags returns the flags of each descriptor by which the process can write to file. It fails if the table is unreadable.
func listDescriptorFlags(processID int, file Identity) ([]uint32, error) {
	flags, descriptorCount, err := readTable(fmt.Sprintf("/proc/%d", processID), file)
	if descriptorCount > 0 || hasMemory(processID) {
		return flags, err
	}
	// The first thread has ended, and the others may run on.
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	for _, thread := range threads {
		flags, descriptorCount, err = readTable(fmt.Sprintf("/proc/%d/task/%s", processID, thread.Name()), file)
		if descriptorCount > 0 {
			return flags, err
		}
	}
	return nil, nil
}

// readTable reads the descriptors of the process or thread whose directory in /proc is given.
func readTable(directory string, file Identity) (flags []uint32, descriptorCount int, err error) {
	links, err := os.ReadDir(directory + "/fd")
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ESRCH) {
		return nil, 0, err
	}
	for _, link := range links {
		path := directory + "/fd/" + link.Name()
		identity, err := Identify(path)
		if errors.Is(err, os.ErrPermission) {
			// The refusal can also come from the file system of an unrelated file.
			if _, err := os.Readlink(path); errors.Is(err, os.ErrPermission) && readNumber(directory+"/status", "VmSize", 10) > 0 {
				return nil, len(links), err
			}
		}
		if err != nil || identity != file {
			continue
		}
		descriptorFlags := uint32(readNumber(directory+"/fdinfo/"+link.Name(), "flags", 8))
		if descriptorFlags&syscall.O_ACCMODE != syscall.O_RDONLY {
			flags = append(flags, descriptorFlags)
		}
	}
	return flags, len(links), nil
}
