// Package pidfile identifies a running server by a record lock on its PID file.
// The kernel reports the lock's holder and releases the lock when the process
// exits, so a recycled process ID is never mistaken for the server.
package pidfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
)

// File is a PID file that this process holds.
type File struct{ file *os.File }

// Acquire locks and empties the PID file. It fails if another process holds it.
func Acquire(path string) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := lockFile(file); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s; this server may be running already: %w", path, err), file.Close())
	}
	if err := file.Truncate(0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{file}, nil
}

// MarkReady writes the process ID, which tells readers that the server accepts connections.
func (f *File) MarkReady() error {
	_, err := fmt.Fprintln(f.file, os.Getpid())
	return err
}

// Release unlocks the file.
func (f *File) Release() error { return f.file.Close() }

// FindHolder returns the ID of the process that holds the PID file, or 0, and whether
// that process has called MarkReady. The holder itself must not call FindHolder:
// closing any descriptor of the file releases the lock.
func FindHolder(path string) (pid int, isReady bool, err error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	defer file.Close()
	if pid, err = findLockHolder(file); err != nil || pid == 0 {
		return 0, false, err
	}
	contents, err := os.ReadFile(path)
	return pid, strings.TrimSpace(string(contents)) == strconv.Itoa(pid), err
}

// SignalHolder sends signal to the holder of the PID file, if there is one.
func SignalHolder(path string, signal os.Signal) error {
	pid, _, err := FindHolder(path)
	if err != nil || pid == 0 {
		return err
	}
	// On Linux, the Process is a pidfd. If the holder is unchanged after it was opened, it refers to the holder.
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer process.Release() //nolint:errcheck // Release fails only for a nil Process.
	if current, _, err := FindHolder(path); err != nil || current != pid {
		return err
	}
	if err := process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}
