package cli

import (
	"context"
	"encoding/base64"
	"errors"
	"hash"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/tinmoor/coset"
)

// contentHashes computes the checksums of an upload, by the name under which each is sealed.
type contentHashes map[string]hash.Hash

func (h contentHashes) Write(data []byte) (int, error) {
	for _, digest := range h {
		digest.Write(data)
	}
	return len(data), nil
}

func (h contentHashes) getMetadata() coset.Metadata {
	metadata := coset.Metadata{}
	for name, digest := range h {
		metadata[name] = base64.StdEncoding.EncodeToString(digest.Sum(nil))
	}
	return metadata
}

// verifiedReader reads a range of a file in passes, each of which starts with a Seek. A pass that gives other bytes than an
// earlier one ends with errFileChanged in place of io.EOF, so that no upload commits them.
type verifiedReader struct {
	file   *inputFile
	source io.ReadSeeker
	// hashes receive the bytes of the current pass.
	hashes contentHashes

	digest *xxh3.Hasher
	// expectedSum is nil until a pass has ended.
	expectedSum *xxh3.Uint128
}

func newVerifiedReader(file *inputFile, source io.ReadSeeker) *verifiedReader {
	return &verifiedReader{file: file, source: source, digest: xxh3.New()}
}

func (r *verifiedReader) Seek(offset int64, whence int) (int64, error) {
	r.digest.Reset()
	for _, digest := range r.hashes {
		digest.Reset()
	}
	return r.source.Seek(offset, whence)
}

func (r *verifiedReader) Read(data []byte) (int, error) {
	count, err := r.source.Read(data)
	_, _ = r.digest.Write(data[:count])
	_, _ = r.hashes.Write(data[:count])
	if errors.Is(err, io.EOF) {
		sum := r.digest.Sum128()
		if r.expectedSum != nil && sum != *r.expectedSum {
			return 0, r.file.newChangeError()
		}
		r.expectedSum = &sum
	}
	return count, err
}

// copyPass writes one pass to output, and seeks back to its start.
func (r *verifiedReader) copyPass(ctx context.Context, output io.Writer) error {
	start, err := r.Seek(0, io.SeekCurrent)
	buffer := make([]byte, min(r.file.info.Size()+4096, 256<<10))
	for count := resumeSize; count == resumeSize && err == nil; {
		if err = ctx.Err(); err == nil {
			count, err = io.CopyBuffer(struct{ io.Writer }{output}, io.LimitReader(r, resumeSize), buffer)
		}
	}
	if err == nil {
		_, err = r.Seek(start, io.SeekStart)
	}
	return err
}
