package mount

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
)

// directoryTimeout is how long the kernel caches that a name is a directory. It caches no file name and no listing.
const directoryTimeout = time.Second

// directory is a prefix. It exists while it has a key, which may be the empty object that Mkdir stores under the prefix itself.
type directory struct {
	fs.Inode
	system *fileSystem
	prefix string
	// isRetained keeps a directory after this mount has changed its entries, so that it does not disappear with its last key.
	isRetained atomic.Bool
}

var _ interface {
	fs.NodeLookuper
	fs.NodeReaddirer
	fs.NodeCreater
	fs.NodeMkdirer
	fs.NodeRmdirer
	fs.NodeUnlinker
	fs.NodeRenamer
	fs.NodeSetattrer
	fs.NodeFsyncer
	fs.NodeStatfser
} = (*directory)(nil)

func findChild[Node any](d *directory, name string) (node *Node) {
	if child := d.GetChild(name); child != nil {
		node, _ = any(child.Operations()).(*Node)
	}
	return node
}

func (d *directory) isUploading(name string) bool {
	child := findChild[file](d, name)
	return child != nil && child.isUploading(d.prefix+name)
}

// Lookup prefers a file to a directory of the same name.
func (d *directory) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	child := findChild[file](d, name)
	if child == nil || !child.isUploading(d.prefix+name) {
		info, err := d.system.Client.Stat(d.system.ctx, d.system.Bucket, d.prefix+name)
		if errors.Is(err, coset.ErrNotFound) {
			return d.lookUpDirectory(ctx, name, out)
		} else if err != nil {
			return nil, d.system.reportError("lookup", d.prefix+name, err)
		}
		if child == nil || !child.adoptVersion(info) {
			child = d.newFile(ctx, info, child)
		}
	}
	child.fillAttributes(&out.Attr)
	return &child.Inode, 0
}

// newFile keeps the inode number of previous, if any, because cp skips a file whose number changes between stat and open.
func (d *directory) newFile(ctx context.Context, info coset.ObjectInfo, previous *file) *file {
	identity := fs.StableAttr{Mode: fuse.S_IFREG, Gen: d.system.generation.Add(1)}
	if previous != nil {
		identity.Ino = previous.StableAttr().Ino
	}
	child := &file{system: d.system, info: info, renamedVersions: map[coset.VersionID]coset.VersionID{}}
	d.NewInode(ctx, child, identity)
	return child
}

func (d *directory) lookUpDirectory(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	child := findChild[directory](d, name)
	if child == nil || !child.isRetained.Load() {
		page, err := d.system.Client.List(d.system.ctx, d.system.Bucket, coset.ListOptions{Prefix: d.prefix + name + "/", Limit: 1})
		if err != nil {
			return nil, d.system.reportError("lookup", d.prefix+name, err)
		} else if len(page.Objects) == 0 {
			return nil, syscall.ENOENT
		}
	}
	out.SetEntryTimeout(directoryTimeout)
	if child != nil {
		return &child.Inode, 0
	}
	return d.newDirectory(ctx, name), 0
}

func (d *directory) newDirectory(ctx context.Context, name string) *fs.Inode {
	return d.NewInode(ctx, &directory{system: d.system, prefix: d.prefix + name + "/"}, fs.StableAttr{Mode: fuse.S_IFDIR})
}

func (d *directory) Create(ctx context.Context, name string, flags, _ uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	d.isRetained.Store(true)
	child := d.newFile(ctx, coset.ObjectInfo{Key: d.prefix + name}, nil)
	// Without O_TRUNC, the caller does not intend to replace what another client has stored since the lookup.
	conditions := coset.Conditions{IfNoneMatch: flags&syscall.O_EXCL != 0 || flags&syscall.O_TRUNC == 0}
	handle := child.addWriter(ctx)
	if err := handle.startUpload(conditions); err != nil {
		child.removeWriter(handle)
		return nil, nil, 0, d.system.reportError("create", d.prefix+name, err)
	}
	child.fillAttributes(&out.Attr)
	return &child.Inode, handle, fuse.FOPEN_DIRECT_IO, 0
}

func (d *directory) Mkdir(ctx context.Context, name string, _ uint32, _ *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	key := d.prefix + name + "/"
	if _, err := d.system.Client.Put(d.system.ctx, d.system.Bucket, key, strings.NewReader(""), coset.PutOptions{}); err != nil {
		return nil, d.system.reportError("mkdir", key, err)
	}
	return d.newDirectory(ctx, name), 0
}

func (d *directory) Rmdir(_ context.Context, name string) syscall.Errno {
	key := d.prefix + name + "/"
	page, err := d.system.Client.List(d.system.ctx, d.system.Bucket, coset.ListOptions{Prefix: key, StartAfter: key, Limit: 1})
	if err != nil {
		return d.system.reportError("rmdir", key, err)
	}
	if child := findChild[directory](d, name); len(page.Objects) > 0 || child != nil && len(child.listLocalEntries()) > 0 {
		return syscall.ENOTEMPTY
	}
	return d.deleteKey(key)
}

func (d *directory) Unlink(_ context.Context, name string) syscall.Errno {
	if d.isUploading(name) {
		return d.system.reportError("delete", d.prefix+name, errUploading)
	}
	return d.deleteKey(d.prefix + name)
}

func (d *directory) deleteKey(key string) syscall.Errno {
	d.isRetained.Store(true)
	if err := d.system.Client.Delete(d.system.ctx, d.system.Bucket, key); !errors.Is(err, coset.ErrNotFound) {
		return d.system.reportError("delete", key, err)
	}
	return 0
}

func (d *directory) Rename(_ context.Context, name string, newParent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	child, destination := findChild[file](d, name), newParent.(*directory)
	var err error
	switch {
	case flags&^unix.RENAME_NOREPLACE != 0:
		err = refusal{syscall.EINVAL, "only the flag RENAME_NOREPLACE is supported"}
	case child == nil:
		err = refusal{syscall.EXDEV, "a directory cannot be renamed atomically; mv copies it instead, and coset mv -r moves no data"}
	case d.isUploading(name) || destination.isUploading(newName):
		err = errUploading
	default:
		d.isRetained.Store(true)
		err = child.moveTo(destination.prefix+newName, coset.Conditions{IfNoneMatch: flags != 0})
	}
	return d.system.reportError("rename", d.prefix+name, err)
}

// Setattr ignores the mode and the times, as that of a file does.
func (d *directory) Setattr(_ context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	out.Mode = 0o755
	return d.system.reportError("chown", d.prefix, checkOwner(in))
}

// Fsync has nothing to do, because each change of a directory is acknowledged before it returns.
func (d *directory) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

// Statfs reports a nominal 1 PiB of free space, because some programs refuse to write to a file system that has none.
func (d *directory) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	const blockCount = 1 << 50 / blockBytes
	*out = fuse.StatfsOut{Blocks: blockCount, Bfree: blockCount, Bavail: blockCount, Bsize: blockBytes, Frsize: blockBytes, NameLen: unix.NAME_MAX}
	return 0
}
