package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	maxRequestBytes = 1 << 20
	// memoryBytesPerStream is the part of the client's memory limit that permits one more file with read-ahead.
	memoryBytesPerStream = 16 << 20
)

type fileSystem struct {
	Options
	// ctx governs all calls of the client. A request's context would end at any signal, and fail a close with EINTR.
	ctx context.Context
	// streamSlots holds one element for each reader with read-ahead.
	streamSlots chan struct{}
	// generation distinguishes the inodes of one name, which share an inode number.
	generation atomic.Uint64
	// writers has each *writer that is not released as a key.
	writers sync.Map
}

// listWrittenFiles returns the inode of each writer of key, also if a lookup has replaced it in its directory.
func (s *fileSystem) listWrittenFiles(key string) (files []*file) {
	for handle := range s.writers.Range {
		if written := handle.(*writer).file; written.getInfo().Key == key {
			files = append(files, written)
		}
	}
	return files
}

// Serve mounts the file system and serves it until ctx ends or it is unmounted. Unacknowledged writes are then aborted.
func Serve(ctx context.Context, options Options) (err error) {
	if options.Directory, err = resolveDirectory(options.Directory); err != nil {
		return err
	}
	if _, err := options.Client.List(ctx, options.Bucket, coset.ListOptions{Prefix: options.Prefix, Limit: 1}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	system := &fileSystem{Options: options, ctx: ctx, streamSlots: make(chan struct{}, max(1, options.Client.GetMemoryLimit()/memoryBytesPerStream))}
	server, err := fs.Mount(options.Directory, &directory{system: system, prefix: options.Prefix}, &fs.Options{
		UID: uint32(os.Getuid()), GID: uint32(os.Getgid()),
		MountOptions: fuse.MountOptions{
			Name: "coset", FsName: options.Bucket, DirectMount: true, MaxWrite: maxRequestBytes,
			DisableXAttrs: true, DisableReadDirPlus: true, DisableSplice: true,
			ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
			Logger:            slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
		},
	})
	if err != nil {
		return fmt.Errorf("mount %s, which needs /dev/fuse and either root or fusermount3 from the package fuse3: %w", options.Directory, err)
	}
	options.OnMounted()
	unmounted := make(chan struct{})
	go func() {
		server.Wait()
		close(unmounted)
	}()
	select {
	case <-unmounted:
		return nil
	case <-ctx.Done():
	}
	if server.Unmount() == nil {
		return nil
	}
	options.Logger.Warn("the mount is in use; its open files fail from now on", "directory", options.Directory)
	if syscall.Unmount(options.Directory, syscall.MNT_DETACH) == nil {
		return nil
	}
	if output, err := exec.CommandContext(context.WithoutCancel(ctx), "fusermount3", "-u", "-z", options.Directory).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", options.Directory, err, output)
	}
	return nil
}

// resolveDirectory returns the path in the form that /proc uses.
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
