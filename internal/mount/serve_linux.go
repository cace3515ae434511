package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/mount/holders"
)

const (
	maxRequestBytes = 1 << 20
	// maxBackgroundCount bounds the RELEASE requests and the reads of the page cache that the kernel sends at a time.
	maxBackgroundCount = 64
	// memoryBytesPerStream is the part of the client's memory limit that permits one more file with read-ahead.
	memoryBytesPerStream = 16 << 20
)

// fileSystem answers the kernel's requests.
type fileSystem struct {
	// RawFileSystem answers the others with ENOSYS.
	fuse.RawFileSystem
	Options
	// ctx governs the calls of the client. A request's own cancellation would come at any signal, and fail a close with EINTR.
	ctx         context.Context
	isWriteOnce bool
	// pageLimit is the Limit of the pages of a directory. Only tests change it from 0.
	pageLimit int
	// device is the number that the kernel has given the mount.
	device atomic.Uint64
	// streamSlots holds one element for each reader with read-ahead.
	streamSlots chan struct{}
	// bufferMemory counts the bytes of the drafts in memory.
	bufferMemory *semaphore.Weighted
	changes      changeReader
	// changeMutex is shared by the requests that change entries; see beginChange. directoryRenameMutex is acquired before it.
	changeMutex          sync.RWMutex
	directoryRenameMutex sync.Mutex

	// mutex guards the fields below, and is never held during a call of the client or a read of /proc.
	mutex sync.Mutex
	// lastID is that of the last inode or handle.
	lastID  uint64
	inodes  map[uint64]*inode
	handles map[uint64]any
	// files and directories have, by key and prefix, those that an inode or a request refers to.
	files       map[string]*file
	directories map[string]*inode
	usedNumbers map[uint64]bool
	// reservations is by thread ID.
	reservations map[uint32]*reservation
	drafts       map[*file]bool
	// changingDirectories has those with a removalCount.
	changingDirectories map[*directory]bool
	// renamed, unless nil, is closed when the rename of the directory renameSource to renameDestination has ended.
	renamed                         chan struct{}
	renameSource, renameDestination string
	// splitCount counts the failed renames whose keys are not all moved back yet.
	splitCount int
	// outdatedVersions, lossCount and lastLostKey are what recordLoss has recorded.
	outdatedVersions map[string]coset.ObjectInfo
	lossCount        int
	lastLostKey      string
}

func newFileSystem(ctx context.Context, options Options) (*fileSystem, error) {
	if _, err := options.Client.List(ctx, options.Bucket, coset.ListOptions{Prefix: options.Prefix, Limit: 1}); err != nil {
		return nil, err
	}
	bucket, err := statBucket(ctx, options)
	if err != nil {
		return nil, err
	}
	memoryLimit := options.Client.GetMemoryLimit()
	s := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), Options: options, ctx: ctx, isWriteOnce: bucket.WriteOnce,
		streamSlots: make(chan struct{}, max(1, memoryLimit/memoryBytesPerStream)), bufferMemory: semaphore.NewWeighted(memoryLimit / 4),
		inodes: map[uint64]*inode{}, handles: map[uint64]any{}, files: map[string]*file{}, directories: map[string]*inode{},
		usedNumbers: map[uint64]bool{}, reservations: map[uint32]*reservation{}, drafts: map[*file]bool{},
		changingDirectories: map[*directory]bool{}, outdatedVersions: map[string]coset.ObjectInfo{},
	}
	// The first inode gets the node ID of the root.
	s.addDirectory(options.Prefix)
	if err := s.completeInterruptedRenames(); err != nil {
		return nil, err
	}
	return s, s.readChanges()
}

// statBucket also works under a prefix grant, which shows a bucket only in the list of buckets.
func statBucket(ctx context.Context, options Options) (coset.BucketInfo, error) {
	buckets, err := options.Client.ListBuckets(ctx)
	for _, bucket := range buckets {
		if bucket.Name == options.Bucket {
			return bucket, err
		}
	}
	return coset.BucketInfo{}, cmp.Or(err, coset.ErrBucketNotFound)
}

// Serve mounts the file system and serves it until ctx ends or it is unmounted. Files that are still being written are then discarded.
// The rename of a directory is completed first. Serve returns an error if a write was lost whose program may not have seen that.
func Serve(ctx context.Context, options Options) (err error) {
	if options.Directory, err = resolveDirectory(options.Directory); err != nil {
		return err
	}
	// Only during the start does the end of ctx cancel the client's calls directly.
	callCtx, cancelCalls := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelCalls()
	stopCancellation := context.AfterFunc(ctx, cancelCalls)
	system, err := newFileSystem(callCtx, options)
	stopCancellation()
	if err != nil {
		return err
	}
	server, err := fuse.NewServer(system, options.Directory, &fuse.MountOptions{
		Name: "coset", FsName: options.Bucket, DirectMount: true, MaxWrite: maxRequestBytes, MaxBackground: maxBackgroundCount,
		DisableXAttrs: true, DisableReadDirPlus: true, DisableSplice: true,
		ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_DIRECT_IO_ALLOW_MMAP | fuse.CAP_FLOCK_LOCKS,
		Logger:            slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
	})
	if err != nil {
		return fmt.Errorf("mount %s, which needs /dev/fuse and either root or fusermount3 from the package fuse3: %w", options.Directory, err)
	}
	root, identifyErr := holders.Identify(options.Directory)
	system.device.Store(root.Device)
	unmounted := make(chan struct{})
	go func() {
		server.Serve()
		close(unmounted)
	}()
	if err := cmp.Or(server.WaitMount(), identifyErr); err != nil {
		return errors.Join(fmt.Errorf("examine the mount %s: %w", options.Directory, err), server.Unmount())
	}
	options.OnMounted()
	select {
	case <-unmounted:
	case <-ctx.Done():
		// A canceled rename would leave the keys of its directory under two names.
		system.directoryRenameMutex.Lock()
		cancelCalls()
		system.directoryRenameMutex.Unlock()
		if server.Unmount() != nil {
			return errors.Join(system.detachMount(), system.endDrafts(false))
		}
	}
	return system.endDrafts(true)
}

func (s *fileSystem) detachMount() error {
	s.Logger.Warn("the mount is in use; its open files fail from now on", "directory", s.Directory)
	if syscall.Unmount(s.Directory, syscall.MNT_DETACH) == nil {
		return nil
	}
	if output, err := exec.CommandContext(context.WithoutCancel(s.ctx), "fusermount3", "-u", "-z", s.Directory).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", s.Directory, err, output)
	}
	return nil
}

// endDrafts returns the result of the mount. If isUnused, no file is open, and the unmount has only dropped their RELEASE requests.
func (s *fileSystem) endDrafts(isUnused bool) error {
	for _, key := range s.listDrafts("") {
		f := s.lockFile(key)
		if f.draft != nil && isUnused && f.draft.mayBeClosed() {
			for _, author := range slices.Clone(f.draft.authors) {
				s.reportError("close", key, author.leaveDraft())
			}
		} else if f.draft != nil {
			err := refusal{syscall.EIO, "the mount has ended while the file was being written"}
			s.reportError("write", key, err)
			s.recordLoss(key, f.base)
			f.endDraft(err)
		}
		s.unlockFile(f)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.splitCount > 0 {
		return fmt.Errorf("%d renamed directories have keys under both names; mount again on this machine to complete their renames", s.splitCount)
	}
	if s.lossCount > 0 {
		return fmt.Errorf("%d written files were not stored, the last with the key %q; their programs may have reported no error", s.lossCount, s.lastLostKey)
	}
	return nil
}

// resolveDirectory returns an absolute path without links.
func resolveDirectory(path string) (string, error) {
	if info, err := os.Stat(path); errors.Is(err, syscall.ENOTCONN) {
		return "", errcode.New(errcode.Invalid, "%s is the mount point of a process that has ended; unmount it with fusermount3 -u", path)
	} else if err != nil || !info.IsDir() {
		return "", errcode.New(errcode.Invalid, "the mount point %s must be an accessible directory", path)
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}
