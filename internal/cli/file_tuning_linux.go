package cli

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// pipeSize is the largest pipe that Linux grants an unprivileged process by default.
const pipeSize = 1 << 20

// enlargePipe lets stream, if it is a pipe, move data with a sixteenth of the context switches.
func enlargePipe(stream any) {
	if file, isFile := stream.(*os.File); isFile {
		if connection, err := file.SyscallConn(); err == nil {
			_ = connection.Control(func(descriptor uintptr) { _, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, pipeSize) })
		}
	}
}

// preallocate reserves size bytes, and returns the writer of the contents and a function to call after the last write.
// A failure is left for the writes to report.
func (f preallocatingFile) preallocate(size int64) (_ io.Writer, stop func()) {
	var fileSystem unix.Statfs_t
	if descriptor := int(f.Fd()); size > smallFileSize && unix.Fstatfs(descriptor, &fileSystem) == nil {
		if fileSystem.Type != unix.TMPFS_MAGIC {
			// This halves the cost of the writes on ext4. On tmpfs it would only delay the first.
			_ = unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, size)
		} else if size >= hugePageExtentSize && f.Truncate(size) == nil {
			writer := startHugePageWriter(f.File, size)
			return writer, writer.stop
		}
	}
	return f, func() {}
}
