package mount

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
)

// maxEntryCount bounds the memory of one listing.
const maxEntryCount = 1_000_000

func (d *directory) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	entries, err := d.listEntries()
	return fs.NewListDirStream(entries), d.system.reportError("list", d.prefix, err)
}

func (d *directory) listEntries() ([]fuse.DirEntry, error) {
	entries := append(d.listLocalEntries(), fuse.DirEntry{Name: ".", Mode: fuse.S_IFDIR}, fuse.DirEntry{Name: "..", Mode: fuse.S_IFDIR})
	addEntry := func(key string, mode uint32) {
		name := strings.TrimSuffix(strings.TrimPrefix(key, d.prefix), "/")
		if name != "" && name != "." && name != ".." && len(name) <= unix.NAME_MAX && !strings.ContainsAny(name, "/\x00") {
			entries = append(entries, fuse.DirEntry{Name: strings.Clone(name), Mode: mode})
		} else if key != d.prefix {
			d.system.Logger.Warn("a key is hidden, because it is not a valid path", "key", key)
		}
	}
	options := coset.ListOptions{Prefix: d.prefix, Delimiter: "/"}
	for isTruncated := true; isTruncated; {
		page, err := d.system.Client.List(d.system.ctx, d.system.Bucket, options)
		if err != nil {
			return nil, err
		}
		for _, object := range page.Objects {
			addEntry(object.Key, fuse.S_IFREG)
		}
		for _, prefix := range page.Prefixes {
			addEntry(prefix, fuse.S_IFDIR)
		}
		if len(entries) > maxEntryCount+2 {
			return nil, refusal{syscall.EOVERFLOW, fmt.Sprintf("the directory has more than %d entries; use coset ls", maxEntryCount)}
		}
		isTruncated, options.StartAfter = page.Truncated, page.NextStartAfter
	}
	// A file precedes the prefix of the same name, so the file remains.
	slices.SortStableFunc(entries, func(a, b fuse.DirEntry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b fuse.DirEntry) bool {
		if a.Name == b.Name && a.Mode != b.Mode {
			d.system.Logger.Warn("a directory is hidden by a file of the same name", "key", d.prefix+a.Name)
		}
		return a.Name == b.Name
	}), nil
}

// listLocalEntries returns the files that are being written, which the catalog may not have yet.
func (d *directory) listLocalEntries() (entries []fuse.DirEntry) {
	for name := range d.Children() {
		if d.isUploading(name) {
			entries = append(entries, fuse.DirEntry{Name: name, Mode: fuse.S_IFREG})
		}
	}
	return entries
}
