package localfs

import (
	"context"
	"encoding/base64"
	"errors"
	"hash"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/tinmoor/coset"
)

// ContentHashes computes the checksums of an upload, by the name under which each is sealed.
type ContentHashes map[string]hash.Hash

func (h ContentHashes) Write(data []byte) (int, error) {
	for _, digest := range h {
		digest.Write(data)
	}
	return len(data), nil
}

func (h ContentHashes) GetMetadata() coset.Metadata {
	metadata := coset.Metadata{}
	for name, digest := range h {
		metadata[name] = base64.StdEncoding.EncodeToString(digest.Sum(nil))
	}
	return metadata
}

// VerifiedReader reads a range of a file in passes, each of which starts with a Seek. A pass that gives other bytes than an
// earlier one ends with ErrFileChanged in place of io.EOF, so that no upload commits them.
type VerifiedReader struct {
	file   *InputFile
	Source io.ReadSeeker

	digest *xxh3.Hasher
	// expectedSum is nil until a pass has ended.
	expectedSum *xxh3.Uint128
}

func NewVerifiedReader(file *InputFile, source io.ReadSeeker) *VerifiedReader {
	return &VerifiedReader{file: file, Source: source, digest: xxh3.New()}
}

func (r *VerifiedReader) Seek(offset int64, whence int) (int64, error) {
	r.digest.Reset()
	return r.Source.Seek(offset, whence)
}

func (r *VerifiedReader) Read(data []byte) (int, error) {
	count, err := r.Source.Read(data)
	_, _ = r.digest.Write(data[:count])
	if errors.Is(err, io.EOF) {
		sum := r.digest.Sum128()
		if r.expectedSum != nil && sum != *r.expectedSum {
			return 0, r.file.newChangeError()
		}
		r.expectedSum = &sum
	}
	return count, err
}

// CopyPass writes one pass to output, and seeks back to its start.
func (r *VerifiedReader) CopyPass(ctx context.Context, output io.Writer) error {
	start, err := r.Seek(0, io.SeekCurrent)
	buffer := make([]byte, min(r.file.Info.Size()+4096, 256<<10))
	for count := ResumeSize; count == ResumeSize && err == nil; {
		if err = ctx.Err(); err == nil {
			count, err = io.CopyBuffer(struct{ io.Writer }{output}, io.LimitReader(r, ResumeSize), buffer)
		}
	}
	if err == nil {
		_, err = r.Seek(start, io.SeekStart)
	}
	return err
}
