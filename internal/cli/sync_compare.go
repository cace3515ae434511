package cli

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"io"
	"strings"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/checksum"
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
	file     *inputFile
	object   *coset.PinnedVersion
	metadata coset.Metadata

	sourceTime, destinationTime time.Time
	// isTimeConclusive means that equal times imply equal contents. needsEqualTimes means that different times call for a copy.
	isTimeConclusive, needsEqualTimes bool
}

func (p filePair) isDestinationNewer() bool {
	return !isSameTime(p.sourceTime, p.destinationTime) && p.destinationTime.After(p.sourceTime)
}

// getStoredTime returns the sealed modification time of an object, or else the time of its commit.
func getStoredTime(object *coset.PinnedVersion, metadata coset.Metadata) (_ time.Time, isSealed bool) {
	if sealed, isFound := parseModificationTime(metadata); isFound {
		return sealed, true
	}
	return object.GetInfo().ModifiedAt, false
}

// selectAction decides for both directions.
func (s *syncCommand) selectAction(ctx context.Context, pair filePair) (syncAction, error) {
	switch hasSameTime := isSameTime(pair.sourceTime, pair.destinationTime); {
	case s.skipsNewer && pair.isDestinationNewer():
		return actionSkip, nil
	case pair.file.info.Size() != pair.object.GetInfo().Size:
		return actionCopy, nil
	case s.comparesChecksums:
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
func (s *syncCommand) hasSameContents(ctx context.Context, pair filePair) (bool, error) {
	stored, info := pair.metadata[checksumName], pair.object.GetInfo()
	if strings.Contains(stored, "-") {
		actual, err := s.computeCompositeChecksum(ctx, pair.file, info)
		return actual == stored, err
	}
	if stored == "" {
		digest := sha256.New()
		if err := copyObject(ctx, pair.object, 0, digest, new(progress)); err != nil {
			return false, err
		}
		stored = base64.StdEncoding.EncodeToString(digest.Sum(nil))
	}
	actual, err := computeChecksum(ctx, pair.file, 0, info.Size)
	return actual.Text == stored, err
}

// computeCompositeChecksum returns the checksum that file would have with the parts of the version info.
func (s *syncCommand) computeCompositeChecksum(ctx context.Context, file *inputFile, info coset.ObjectInfo) (string, error) {
	object, err := s.client.OpenVersion(ctx, info.Bucket, info.Key, coset.LookupOptions{Version: info.Version, MetadataOnly: true})
	if err != nil {
		return "", err
	}
	defer object.Close()
	checksums, offset := make([]checksum.Part, info.PartCount), int64(0)
	for index, part := range object.ListParts() {
		if checksums[index], err = computeChecksum(ctx, file, offset, part.Size); err != nil {
			return "", err
		}
		offset += part.Size
	}
	value, err := checksum.SHA256.CombineParts(checksum.Composite, checksums)
	return value.Text, err
}

// computeChecksum returns the value of checksumName for size bytes of file from offset.
func computeChecksum(ctx context.Context, file *inputFile, offset, size int64) (checksum.Part, error) {
	digest, buffer := sha256.New(), make([]byte, min(size+1, 256<<10))
	for end := offset + size; offset < end; offset += resumeSize {
		if _, err := io.CopyBuffer(digest, io.NewSectionReader(file, offset, min(resumeSize, end-offset)), buffer); err != nil {
			return checksum.Part{}, err
		}
		if err := ctx.Err(); err != nil {
			return checksum.Part{}, err
		}
	}
	return checksum.Part{Text: base64.StdEncoding.EncodeToString(digest.Sum(nil)), Size: size}, nil
}
