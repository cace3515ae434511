package localfs

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/unicode/norm"
)

var errFileClaimed = errors.New("a key with other contents has the same file, through a symbolic link or because the file system " +
	"ignores case; fetch this key into another directory")

// fileClaims holds the files that one run has written or found up to date, so that no second key replaces one of them.
type fileClaims struct {
	shards [64]struct {
		mutex sync.Mutex
		// files has the hash of the RequestedName under which each was claimed. A run may fetch the same key again.
		files map[claimedFile]uint64
	}
}

// claimedFile identifies a directory entry. pathHash ignores case and Unicode normalization, as some file systems do. On the
// others, inode tells such names apart.
type claimedFile struct{ pathHash, inode uint64 }

// claimFile calls replace, unless the file is claimed under another name, and claims the result. With a nil replace, it claims the unchanged file.
func (c *fileClaims) claimFile(target *Destination, replace func() error) error {
	directory, err := resolveName(target.root, filepath.Dir(target.name))
	if err != nil {
		return err
	}
	pathHash := xxh3.HashString(norm.NFC.String(strings.ToUpper(filepath.Join(directory, filepath.Base(target.name)))))
	nameHash := xxh3.HashString(target.RequestedName)
	shard := &c.shards[pathHash%uint64(len(c.shards))]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if replace == nil {
		replace = target.checkSameFile
	} else if target.previous != nil {
		claimedHash, isClaimed := shard.files[claimedFile{pathHash, getInode(target.previous)}]
		if isClaimed && claimedHash != nameHash {
			return target.WrapError(errFileClaimed)
		}
	}
	var current fs.FileInfo
	if err = replace(); err == nil {
		current, err = target.statEntry()
	}
	if current != nil {
		if shard.files == nil {
			shard.files = map[claimedFile]uint64{}
		}
		shard.files[claimedFile{pathHash, getInode(current)}] = nameHash
	}
	return err
}
