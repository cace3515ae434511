package localfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// partialFile is a download that can be continued. After each ResumeSize bytes it is renamed to end in a checkpoint: the version,
// and the number and checksum of the bytes so far. The checksum makes a sync of the file needless.
//
// Two processes never share one: its name has a random part, and to continue it a process locks and renames it. Where locks do
// not work, the previous writer stores the same bytes at the same offsets, until its own rename fails.
type partialFile struct {
	temporaryFile
	digest               *xxh3.Hasher
	size, checkpointSize int64
}

func (f *partialFile) formatCheckpoint() string {
	return fmt.Sprintf("-%s-%d-%x", f.Version, f.size, f.digest.Sum128().Bytes())
}

func (f *partialFile) saveCheckpoint() error {
	name := newTemporaryName(f.name) + f.formatCheckpoint()
	if err := f.root.Rename(f.temporaryName, name); err != nil {
		return err
	}
	f.temporaryName, f.checkpointSize = name, f.size
	return nil
}

func (f *partialFile) Write(data []byte) (int, error) {
	count, err := f.temporaryFile.Write(data)
	_, _ = f.digest.Write(data[:count])
	if f.size += int64(count); err == nil && f.size-f.checkpointSize >= ResumeSize {
		err = f.saveCheckpoint()
	}
	return count, err
}

// adoptFile continues the temporary file name if it is unused, and its bytes match its checkpoint for the version.
func (f *partialFile) adoptFile(output *OutputDirectory, name string) (isAdopted bool) {
	_, checkpoint, isSameVersion := strings.Cut(name, "-"+f.Version.String()+"-")
	sizeText, _, _ := strings.Cut(checkpoint, "-")
	size, err := strconv.ParseInt(sizeText, 10, 64)
	if !isSameVersion || err != nil {
		return false
	}
	file, _ := output.openUnusedFile(name, os.O_RDWR)
	if file == nil {
		return false
	}
	// Only its owner can set the times of a file.
	if output.root.Chtimes(name, time.Now(), time.Now()) != nil {
		_ = file.Close()
		return false
	}
	adopted := partialFile{temporaryFile: f.temporaryFile, digest: xxh3.New()}
	adopted.file, adopted.temporaryName = file, name
	adopted.size, err = io.CopyN(adopted.digest, file, size)
	if err != nil || !strings.HasSuffix(name, adopted.formatCheckpoint()) || adopted.saveCheckpoint() != nil {
		_ = file.Close()
		return false
	}
	*f = adopted
	return true
}

// ResumeDownload is ReplaceFile that continues an earlier download of attributes.version, and keeps its own after an interruption.
func ResumeDownload(ctx context.Context, target Destination, attributes FileAttributes, write func(offset int64, output io.Writer) error) error {
	f := &partialFile{temporaryFile: temporaryFile{FileAttributes: attributes, Destination: target}, digest: xxh3.New()}
	for _, temporaryName := range target.tree.temporaryNames {
		if f.adoptFile(target.tree, temporaryName) {
			break
		}
	}
	err := f.open()
	if err == nil {
		if err = f.file.Truncate(f.size); err == nil {
			err = write(f.size, f)
		}
		err = f.finish(err)
	}
	if _, isLost := errors.AsType[*os.LinkError](err); isLost && errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("another process has taken over the download to %q: %w", target.name, err)
	}
	if err != nil && (f.checkpointSize == 0 || !IsInterruption(ctx, err)) {
		_ = f.root.Remove(f.temporaryName)
	}
	return err
}

// ResumeSize is the unit in which an interrupted transfer is continued. Tests lower it.
var ResumeSize int64 = 32 << 20
