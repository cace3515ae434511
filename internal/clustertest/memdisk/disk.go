// Package memdisk is an in-memory disk for testing/synctest that can lose power and be slow, blocked, full or failed.
package memdisk

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DefaultCapacity is the size of a new disk, in bytes.
const DefaultCapacity = 1 << 40

// Image is an immutable copy of a disk's contents.
type Image struct{ files *vfs.MemFS }

// Disk is a device whose contents outlive the processes that mount it. It is safe for concurrent use.
type Disk struct {
	mount atomic.Pointer[mount]
	fault atomic.Pointer[activeFault]
	// capacity and foreignBytes are the size of the disk and the part of it that no file accounts for.
	capacity, foreignBytes atomic.Int64
}

// New returns an empty disk without faults.
func New() *Disk {
	disk := new(Disk)
	disk.fault.Store(newActiveFault(Fault{}))
	disk.capacity.Store(DefaultCapacity)
	disk.replaceFiles(vfs.NewCrashableMem())
	return disk
}

// GetFS returns the file system for a process. After Crash, Wipe or Restore it refers to a private copy without faults,
// so that the killed process can run to its end without effect.
func (d *Disk) GetFS() vfs.FS { return d.mount.Load() }

// GetFiles returns the present contents, without faults, for a test to inspect or damage.
func (d *Disk) GetFiles() *vfs.MemFS { return d.mount.Load().MemFS }

// Crash detaches the running process. Of the unsynced blocks and directory entries, it keeps unsyncedPercent, which seed selects.
func (d *Disk) Crash(unsyncedPercent int, seed uint64) {
	d.replaceFiles(d.mount.Load().cloneFiles(unsyncedPercent, seed))
}

// Copy returns the present contents, synced or not.
func (d *Disk) Copy() Image { return Image{d.mount.Load().cloneFiles(100, 0)} }

// CopyCrashedFiles returns the contents that Crash would leave, and leaves the running process attached.
func (d *Disk) CopyCrashedFiles(unsyncedPercent int, seed uint64) *vfs.MemFS {
	return d.mount.Load().cloneFiles(unsyncedPercent, seed)
}

// Restore replaces the contents with image.
func (d *Disk) Restore(image Image) { d.replaceFiles(image.files.CrashClone(vfs.CrashCloneCfg{})) }

// Wipe replaces the device with an empty one that has no fault.
func (d *Disk) Wipe() {
	d.replaceFiles(vfs.NewCrashableMem())
	d.foreignBytes.Store(0)
	d.SetFault(Fault{})
}

func (d *Disk) replaceFiles(files *vfs.MemFS) {
	if previous := d.mount.Swap(&mount{MemFS: files, disk: d, detached: make(chan struct{})}); previous != nil {
		close(previous.detached)
	}
}

// SetCapacity sets the size of the disk. A write that does not fit fails with ENOSPC.
func (d *Disk) SetCapacity(capacity int64) { d.capacity.Store(capacity) }

// SetFreeBytes adds or removes another program's data, so that at most freeBytes are free now.
func (d *Disk) SetFreeBytes(freeBytes int64) {
	d.foreignBytes.Store(max(0, d.capacity.Load()-d.CountFileBytes()-freeBytes))
}

// CountFileBytes returns the total size of all files.
func (d *Disk) CountFileBytes() int64 { return countFileBytes(d.GetFiles(), "/") }

// isSpaceLimited reports whether free space must be computed, which takes a walk over all files.
func (d *Disk) isSpaceLimited() bool {
	return d.capacity.Load()-d.foreignBytes.Load() < DefaultCapacity
}

func (d *Disk) countFreeBytes() int64 {
	if !d.isSpaceLimited() {
		return d.capacity.Load()
	}
	return max(0, d.capacity.Load()-d.foreignBytes.Load()-d.CountFileBytes())
}

// countFileBytes counts a file that is removed during the walk as empty.
func countFileBytes(files vfs.FS, path string) (size int64) {
	info, err := files.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := files.List(path)
	for _, name := range names {
		size += countFileBytes(files, files.PathJoin(path, name))
	}
	return size
}

// CreateDirectory creates path with the empty files fileNames, and makes all of it durable.
func (d *Disk) CreateDirectory(path string, fileNames ...string) error {
	files := d.GetFiles()
	if err := files.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for _, name := range fileNames {
		if err := syncAndClose(files.Create(files.PathJoin(path, name), vfs.WriteCategoryUnspecified)); err != nil {
			return err
		}
	}
	for ; ; path = files.PathDir(path) {
		if err := syncAndClose(files.OpenDir(path)); err != nil || path == files.PathDir(path) {
			return err
		}
	}
}

func syncAndClose(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// mount is one process's view of a Disk.
type mount struct {
	*vfs.MemFS
	disk *Disk
	// detached is closed when the disk has got other files.
	detached chan struct{}
	// cloneMutex excludes a clone from the operations that take the clone lock of MemFS twice, and would deadlock.
	cloneMutex sync.Mutex
}

func (m *mount) cloneFiles(unsyncedPercent int, seed uint64) *vfs.MemFS {
	m.cloneMutex.Lock()
	defer m.cloneMutex.Unlock()
	return m.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

func (m *mount) isAttached() bool { return m.disk.mount.Load() == m }
