package mount

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// getThreadID returns 0 for a caller in another PID namespace.
func getThreadID(ctx context.Context) uint32 {
	if caller, exists := fuse.FromContext(ctx); exists {
		return caller.Pid
	}
	return 0
}

func (s *fileSystem) getPath(key string) string {
	return filepath.Join(s.Directory, strings.TrimPrefix(key, s.Prefix))
}

// hasWritableDescriptor reports whether the process of threadID has path open for writing. It is false if /proc does not tell.
// It sends no request to the mount.
func hasWritableDescriptor(threadID uint32, path string) bool {
	descriptorDirectory := fmt.Sprintf("/proc/%d/fd", threadID)
	links, _ := os.ReadDir(descriptorDirectory)
	return slices.ContainsFunc(links, func(link os.DirEntry) bool {
		if target, _ := os.Readlink(filepath.Join(descriptorDirectory, link.Name())); target != path {
			return false
		}
		info, err := link.Info()
		return err == nil && info.Mode()&0o200 != 0
	})
}
