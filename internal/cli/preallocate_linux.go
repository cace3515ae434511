package cli

import "golang.org/x/sys/unix"

// preallocate reserves size bytes, which halves the cost of writing them on ext4. On tmpfs it would
// only delay the first write. A failure is left for the writes to report.
func (f preallocatingFile) preallocate(size int64) {
	var fileSystem unix.Statfs_t
	if descriptor := int(f.Fd()); size > smallFileSize && unix.Fstatfs(descriptor, &fileSystem) == nil && fileSystem.Type != unix.TMPFS_MAGIC {
		_ = unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, size)
	}
}
