package server

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// detectEncryption reports whether directory is on dm-crypt, or returns nil if it cannot tell.
func detectEncryption(directory string) *bool {
	var status unix.Stat_t
	if unix.Stat(directory, &status) != nil {
		return nil
	}
	return new(isDeviceEncrypted(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))))
}

// isDeviceEncrypted reports whether the block device with the sysfs directory device is a dm-crypt mapping, or
// is stacked on such mappings only, as LVM or RAID may be.
func isDeviceEncrypted(device string) bool {
	uuid, _ := os.ReadFile(filepath.Join(device, "dm/uuid")) // Only device-mapper devices have one.
	if strings.HasPrefix(string(uuid), "CRYPT-LUKS") || strings.HasPrefix(string(uuid), "CRYPT-PLAIN") {
		return true
	}
	lower, _ := os.ReadDir(filepath.Join(device, "slaves")) // A partition has none.
	return len(lower) > 0 && !slices.ContainsFunc(lower, func(entry os.DirEntry) bool {
		return !isDeviceEncrypted(filepath.Join(device, "slaves", entry.Name()))
	})
}
