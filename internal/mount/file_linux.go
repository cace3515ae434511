package mount

import (
	"context"
	"os"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinmoor/coset"
)

// blockBytes is the request size that stat recommends.
const blockBytes = 128 << 10

var xBlock, xCache = map[bool]uint32{false: 128 << 10, true: 1 << 20}[os.Getenv("XBLOCK") != ""], os.Getenv("XCACHE") != ""

// file is the inode of a key. The kernel keeps one size per inode, so an inode has readers or writers but never both, and while it
// is open only its own writers change its version. Otherwise a lookup creates another inode.
type file struct {
	fs.Inode
	system *fileSystem

	// mutex is acquired after that of a reader or writer.
	mutex sync.Mutex
	// info is the result of the last lookup or commit. During an upload, its Size counts the written bytes.
	info coset.ObjectInfo
	// pinned is shared by all readers, and nil if readerCount is 0.
	pinned *coset.PinnedVersion
	// readerCount and writerCount count the opens that are not released.
	readerCount, writerCount int
	hasUpload                bool
	// isRetired makes the next lookup create another inode.
	isRetired bool
	// renamedVersions maps a version to the one that its rename has created while the file was open for writing.
	renamedVersions map[coset.VersionID]coset.VersionID
}

var _ interface {
	fs.NodeOpener
	fs.NodeGetattrer
	fs.NodeSetattrer
} = (*file)(nil)

func (f *file) isUploading(key string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.hasUpload && f.info.Key == key
}

func (f *file) getInfo() coset.ObjectInfo {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.info
}

// adoptVersion reports whether this inode can represent the result of a lookup.
func (f *file) adoptVersion(info coset.ObjectInfo) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A lookup that is concurrent with a rename can leave the inode under its former name.
	if f.info.Key != info.Key {
		return false
	}
	if f.hasUpload {
		return true
	}
	if f.isRetired || f.pinned != nil && f.pinned.GetInfo().Version != info.Version || f.writerCount > 0 && f.info.Version != info.Version {
		return false
	}
	f.info = info
	return true
}

func (f *file) fillAttributes(out *fuse.Attr) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	info := f.info
	if f.pinned != nil {
		info = f.pinned.GetInfo()
	}
	out.Mode, out.Nlink, out.Size, out.Blksize, out.Blocks = 0o644, 1, uint64(info.Size), xBlock, uint64(info.Size+511)/512
	out.SetTimes(&info.ModifiedAt, &info.ModifiedAt, &info.ModifiedAt)
}

func (f *file) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	f.fillAttributes(&out.Attr)
	return 0
}

// Setattr ignores the mode and the times, without which touch and rsync fail.
func (f *file) Setattr(_ context.Context, handle fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	err := checkOwner(in)
	if size, isSet := in.GetSize(); isSet && err == nil {
		if opened, isWriter := handle.(*writer); isWriter {
			err = opened.truncate(int64(size))
		} else {
			err = refusal{syscall.ENOTSUP, "only an open file can be truncated"}
		}
	}
	f.fillAttributes(&out.Attr)
	return f.system.reportError("change of attributes", f.getInfo().Key, err)
}

func checkOwner(in *fuse.SetAttrIn) error {
	user, hasUser := in.GetUID()
	group, hasGroup := in.GetGID()
	if hasUser && int(user) != os.Getuid() || hasGroup && int(group) != os.Getgid() {
		return refusal{syscall.EPERM, "all files belong to the user and group of coset mount"}
	}
	return nil
}

// Open answers ESTALE if the inode is open in the other mode. The kernel then repeats the lookup and the open, on another inode.
func (f *file) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if flags&syscall.O_ACCMODE == syscall.O_RDONLY {
		handle, err := f.openReader()
		if handle == nil && err == nil {
			return nil, 0, syscall.ESTALE
		}
		return handle, map[bool]uint32{false: fuse.FOPEN_DIRECT_IO}[xCache], f.system.reportError("open", f.getInfo().Key, err)
	}
	handle := f.addWriter(ctx)
	if handle == nil {
		return nil, 0, syscall.ESTALE
	}
	key := f.getInfo().Key
	var err error
	if f.isUploading(key) {
		err = errUploading
	} else if flags&syscall.O_TRUNC != 0 {
		// An open through /proc/PID/fd makes no lookup, so the key may belong to another file.
		var conditions coset.Conditions
		if !f.isLinked() {
			conditions.IfMatch = handle.version
		}
		handle.size = 0
		err = handle.startUpload(conditions)
	}
	if err != nil {
		f.removeWriter(handle)
	}
	return handle, fuse.FOPEN_DIRECT_IO, f.system.reportError("open", key, err)
}

// isLinked reports whether a directory entry still refers to this inode.
func (f *file) isLinked() bool {
	name, parent := f.Parent()
	return parent != nil && parent.GetChild(name) == &f.Inode
}

// addWriter retires the inode and returns nil if it has a reader.
func (f *file) addWriter(ctx context.Context) *writer {
	handle := &writer{file: f}
	handle.recordCaller(ctx)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.readerCount > 0 {
		f.isRetired = true
		return nil
	}
	handle.version, handle.size = f.info.Version, f.info.Size
	f.writerCount++
	f.system.writers.Store(handle, nil)
	return handle
}

func (f *file) removeWriter(handle *writer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writerCount--
	f.system.writers.Delete(handle)
}

// openReader retires the inode and returns nil if it has a writer without an upload.
// It may share the pinned version, because the lookup of the same system call has found it to be current.
func (f *file) openReader() (_ *reader, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasUpload {
		return nil, errUploading
	} else if f.writerCount > 0 {
		f.isRetired = true
		return nil, nil
	}
	if f.pinned == nil {
		if f.pinned, err = f.system.Client.PinVersion(f.system.ctx, f.system.Bucket, f.info.Key, coset.PinOptions{}); err != nil {
			return nil, err
		}
		f.info = f.pinned.GetInfo()
	}
	f.readerCount++
	return &reader{file: f, version: f.pinned}, nil
}

func (f *file) removeReader() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.readerCount--; f.readerCount == 0 {
		_ = f.pinned.Close()
		f.pinned = nil
	}
}

func (f *file) moveTo(key string, conditions coset.Conditions) error {
	source, err := f.system.Client.OpenObject(f.system.ctx, f.system.Bucket, f.getInfo().Key)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := f.system.Client.Copy(f.system.ctx, source, f.system.Bucket, key, coset.CopyOptions{Move: true, Conditions: conditions})
	if err != nil {
		return err
	}
	for _, written := range append(f.system.listWrittenFiles(source.GetInfo().Key), f) {
		written.recordRename(source.GetInfo().Version, info, written == f)
	}
	return nil
}

// recordRename follows the rename of the version previous, if the inode has that version or isSource says that the kernel renames it.
func (f *file) recordRename(previous coset.VersionID, info coset.ObjectInfo, isSource bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !isSource && (f.info.Version != previous || f.hasUpload) {
		return
	}
	if f.info = info; f.writerCount > 0 && previous != info.Version {
		f.renamedVersions[previous] = info.Version
	}
}

// resolveRenames returns the version that the renames of this file have made of version. The caller holds mutex.
func (f *file) resolveRenames(version coset.VersionID) coset.VersionID {
	if renamed, isRenamed := f.renamedVersions[version]; isRenamed {
		return f.resolveRenames(renamed)
	}
	return version
}
