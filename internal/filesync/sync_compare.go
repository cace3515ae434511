package filesync

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"io"
	"strings"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/metadata"
)

// syncAction is what sync does with one file.
type syncAction int

const (
	actionCopy syncAction = iota
	actionUnchanged
	actionSkip
)

// filePair is a local file and the object of the same name.
type filePair struct {
	file     *localfs.InputFile
	object   *coset.PinnedVersion
	metadata coset.Metadata

	sourceTime, destinationTime time.Time
	// isTimeConclusive means that equal times imply equal contents. needsEqualTimes means that different times call for a copy.
	isTimeConclusive, needsEqualTimes bool
}

func (p filePair) isDestinationNewer() bool {
	return !metadata.IsSameTime(p.sourceTime, p.destinationTime) && p.destinationTime.After(p.sourceTime)
}

// getStoredTime returns the sealed modification time of an object, or else the time of its commit.
func getStoredTime(object *coset.PinnedVersion, entries coset.Metadata) (_ time.Time, isSealed bool) {
	if sealed, isFound := metadata.ParseModificationTime(entries); isFound {
		return sealed, true
	}
	return object.GetInfo().ModifiedAt, false
}

// selectAction decides for both directions.
func (s *Syncer) selectAction(ctx context.Context, pair filePair) (syncAction, error) {
	switch hasSameTime := metadata.IsSameTime(pair.sourceTime, pair.destinationTime); {
	case s.SkipsNewer && pair.isDestinationNewer():
		return actionSkip, nil
	case pair.file.Info.Size() != pair.object.GetInfo().Size:
		return actionCopy, nil
	case s.ComparesChecksums:
	case hasSameTime && pair.isTimeConclusive:
		return actionUnchanged, nil
	case !hasSameTime && pair.needsEqualTimes:
		return actionCopy, nil
	}
	isSame, err := s.hasSameContents(ctx, pair)
	if isSame {
		return actionUnchanged, err
	}
	return actionCopy, err
}

// hasSameContents reads the local file. It downloads the object only if that has no sealed checksum.
func (s *Syncer) hasSameContents(ctx context.Context, pair filePair) (bool, error) {
	stored, info := pair.metadata[metadata.SHA256Name], pair.object.GetInfo()
	if strings.Contains(stored, "-") {
		actual, err := s.computeCompositeChecksum(ctx, pair.file, info)
		return actual == stored, err
	}
	if stored == "" {
		digest := sha256.New()
		if err := CopyObject(ctx, pair.object, 0, digest, new(Progress)); err != nil {
			return false, err
		}
		stored = base64.StdEncoding.EncodeToString(digest.Sum(nil))
	}
	actual, err := computeChecksum(ctx, pair.file, 0, info.Size)
	return base64.StdEncoding.EncodeToString(actual) == stored, err
}

// computeCompositeChecksum returns the checksum that file would have with the parts of the version info.
func (s *Syncer) computeCompositeChecksum(ctx context.Context, file *localfs.InputFile, info coset.ObjectInfo) (string, error) {
	object, err := s.Client.OpenVersion(ctx, info.Bucket, info.Key, coset.LookupOptions{Version: info.Version, MetadataOnly: true})
	if err != nil {
		return "", err
	}
	defer object.Close()
	checksums, offset := make([][]byte, info.PartCount), int64(0)
	for index, part := range object.ListParts() {
		if checksums[index], err = computeChecksum(ctx, file, offset, part.Size); err != nil {
			return "", err
		}
		offset += part.Size
	}
	return metadata.FormatCompositeChecksum(sha256.New(), checksums), nil
}

// computeChecksum returns the SHA-256 of size bytes of file from offset.
func computeChecksum(ctx context.Context, file *localfs.InputFile, offset, size int64) ([]byte, error) {
	digest, buffer := sha256.New(), make([]byte, min(size+1, 256<<10))
	for end := offset + size; offset < end; offset += localfs.ResumeSize {
		if _, err := io.CopyBuffer(digest, io.NewSectionReader(file, offset, min(localfs.ResumeSize, end-offset)), buffer); err != nil {
			return nil, err
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	return digest.Sum(nil), nil
}

func (p filePair) isKnownEqual() bool {
	return p.file.HoldsVersion(p.object.GetInfo().Version, p.metadata[metadata.ChangeStampName])
}
