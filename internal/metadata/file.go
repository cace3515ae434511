// Package metadata defines the entries of sealed metadata that the command line and the gateway share.
package metadata

import (
	"encoding/base64"
	"fmt"
	"hash"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The names of the sealed metadata that describes a stored file.
const (
	// ModificationTimeName holds seconds since 1970. rclone uses the same.
	ModificationTimeName = "x-amz-meta-mtime"
	// SHA256Name holds the SHA-256 of an object or a part, in the form of S3. The gateway uses the same.
	SHA256Name = "x-amz-checksum-sha256"
	// ContentMD5Name holds the MD5 of the whole contents, in base64. The gateway gives it to rclone and s3cmd.
	ContentMD5Name = "content-md5"
	// FileAttributePrefix starts the names under which coset put and sync describe the local file. S3 clients do not see them.
	FileAttributePrefix = "coset-file-"
	// ModeName holds the permission bits, in octal.
	ModeName = FileAttributePrefix + "mode"
	// ChangeStampName holds the inode number and change time of the file that sync has read.
	ChangeStampName = FileAttributePrefix + "change-stamp"
	// RcloneMD5Name and S3cmdAttributeName are where those programs store the MD5 of the contents.
	RcloneMD5Name      = "x-amz-meta-md5chksum"
	S3cmdAttributeName = "x-amz-meta-s3cmd-attrs"
	// ChecksumPrefix starts the names of S3's checksums.
	ChecksumPrefix = "x-amz-checksum-"
)

// IsDerivedFromContents reports whether the entry with the given name is wrong for any other contents, as a checksum is.
func IsDerivedFromContents(name string) bool {
	names := []string{ModificationTimeName, ContentMD5Name, ChangeStampName, RcloneMD5Name, S3cmdAttributeName}
	return slices.Contains(names, name) || strings.HasPrefix(name, ChecksumPrefix)
}

// defaultMode is that of a file without a sealed mode, before the umask. No download is executable.
const defaultMode os.FileMode = 0o666

func FormatMode(mode os.FileMode) string { return fmt.Sprintf("%04o", mode.Perm()) }

func ParseMode(metadata map[string]string) os.FileMode {
	if mode, err := strconv.ParseUint(metadata[ModeName], 8, 32); err == nil {
		return os.FileMode(mode) & defaultMode
	}
	return defaultMode
}

func FormatModificationTime(value time.Time) string {
	if value.Unix() < 0 {
		return "-" + FormatModificationTime(time.Unix(-value.Unix(), -int64(value.Nanosecond())))
	}
	return fmt.Sprintf("%d.%09d", value.Unix(), value.Nanosecond())
}

// sealedTimePattern matches the results of FormatModificationTime, which are seconds in any year.
var sealedTimePattern = regexp.MustCompile(`^(-?)(\d{1,12})\.(\d{9})$`)

// ParseModificationTime also accepts the forms of other tools: RFC 3339, and a number in the largest unit that gives a time
// before the year 2262. isFound is false if metadata has none of them.
func ParseModificationTime(metadata map[string]string) (_ time.Time, isFound bool) {
	text := strings.TrimSpace(metadata[ModificationTimeName])
	if match := sealedTimePattern.FindStringSubmatch(text); match != nil {
		// The pattern admits only valid numbers.
		seconds, _ := strconv.ParseInt(match[1]+match[2], 10, 64)
		nanoseconds, _ := strconv.ParseInt(match[1]+match[3], 10, 64)
		return time.Unix(seconds, nanoseconds), true
	}
	for _, unit := range []string{"s", "ms", "us", "ns", ""} {
		if sinceEpoch, err := time.ParseDuration(text + unit); err == nil {
			return time.Unix(0, int64(sinceEpoch)), true
		}
	}
	parsed, err := time.Parse(time.RFC3339, text)
	return parsed, err == nil
}

// timePrecisions are those of file systems and tools, among them NTFS, exFAT and FAT.
var timePrecisions = []time.Duration{100, time.Microsecond, time.Millisecond, 10 * time.Millisecond, time.Second, 2 * time.Second}

// IsSameTime reports whether one time equals the other, or results from rounding it up or down to one of timePrecisions.
func IsSameTime(first, second time.Time) bool {
	for _, precision := range timePrecisions {
		if first.Sub(second).Abs() < precision && (first.Equal(first.Truncate(precision)) || second.Equal(second.Truncate(precision))) {
			return true
		}
	}
	return first.Equal(second)
}

// FormatCompositeChecksum returns the checksum of a multipart object in the form of S3: the hash of its parts' digests, and their number.
func FormatCompositeChecksum(digestHash hash.Hash, partDigests [][]byte) string {
	for _, digest := range partDigests {
		digestHash.Write(digest)
	}
	return base64.StdEncoding.EncodeToString(digestHash.Sum(nil)) + "-" + strconv.Itoa(len(partDigests))
}
