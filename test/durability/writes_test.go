package durability

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/filesync"
	"github.com/tinmoor/coset/internal/objectpath"
)

// write is one run of a writeKind.
type write struct {
	*fixture
	client      *coset.Client
	bucket, key string
	data        []byte
	// waitForLoss returns after the first loss of servers. A write calls it once a part of its work is stored.
	waitForLoss func()
	// ignoresPurgesUntil is that of a sync.
	ignoresPurgesUntil time.Time
	err                error
}

// writeKind stores write.data under write.key, and returns nil if that is acknowledged.
type writeKind struct {
	name, grants string
	isWriteOnce  bool
	// canStoreAgain means that the write must succeed without repair, because it can get its bytes again.
	canStoreAgain bool
	// prepare, unless nil, runs before any write starts. It returns the function that runs in place of run.
	prepare func(*write) func() error
	run     func(*write) error
}

var writeKinds = []writeKind{
	{name: "stream", canStoreAgain: true, run: putStream},
	{name: "write-only-stream", grants: writeOnlyGrants, run: putStream},
	{name: "write-only-file", grants: writeOnlyGrants, canStoreAgain: true, run: putFile},
	{name: "parts", run: putParts},
	{name: "copy", canStoreAgain: true, prepare: prepareCopy(coset.CopyOptions{})},
	{name: "replacing-move", canStoreAgain: true, prepare: prepareCopy(coset.CopyOptions{Move: true})},
	{name: "rewrite", prepare: prepareRewrite},
	{name: "repeated-completion", prepare: prepareRepeatedCompletion},
	{name: "repeated-put", isWriteOnce: true, prepare: prepareRepeatedPut},
	{name: "write-only-repeated-put", grants: writeOnlyGrants, isWriteOnce: true, prepare: prepareRepeatedPut},
	{name: "unchanged-sync", prepare: prepareSync},
	{name: "write-only-unchanged-sync", grants: writeOnlyGrants, prepare: prepareSync},
}

// pausingReader calls pause once, when three quarters of its bytes have been read.
type pausingReader struct {
	reader *bytes.Reader
	pause  func()
}

func newPausingReader(w *write) *pausingReader {
	return &pausingReader{reader: bytes.NewReader(w.data), pause: sync.OnceFunc(w.waitForLoss)}
}

func (r *pausingReader) Read(data []byte) (int, error) {
	if int64(r.reader.Len()) < r.reader.Size()/4 {
		r.pause()
	}
	return r.reader.Read(data[:min(len(data), 64<<10)])
}

func (r *pausingReader) Seek(offset int64, whence int) (int64, error) {
	return r.reader.Seek(offset, whence)
}

func putStream(w *write) error {
	_, err := w.client.Put(w.t.Context(), w.bucket, w.key, struct{ io.Reader }{newPausingReader(w)}, coset.PutOptions{Tags: coset.Tags{"study": "a"}})
	return err
}

func putFile(w *write) error {
	_, err := w.client.Put(w.t.Context(), w.bucket, w.key, newPausingReader(w), coset.PutOptions{})
	return err
}

// uploadParts stores two parts, and calls pause between them.
func (w *write) uploadParts(pause func()) (upload coset.Upload, parts []coset.PartInfo, err error) {
	upload, err = w.client.CreateUpload(w.t.Context(), w.bucket, w.key, nil)
	if err != nil {
		return upload, nil, err
	}
	first, err := w.client.PutPart(w.t.Context(), upload, 1, bytes.NewReader(w.data[:smallSize]), coset.PartOptions{})
	if err != nil {
		return upload, nil, err
	}
	pause()
	second, err := w.client.PutPart(w.t.Context(), upload, 2, bytes.NewReader(w.data[smallSize:]), coset.PartOptions{})
	return upload, []coset.PartInfo{first, second}, err
}

func putParts(w *write) error {
	upload, parts, err := w.uploadParts(w.waitForLoss)
	if err == nil {
		_, err = w.client.CompleteUpload(w.t.Context(), upload, parts, coset.CompleteOptions{})
	}
	return err
}

func prepareCopy(options coset.CopyOptions) func(*write) func() error {
	return func(w *write) func() error {
		clienttest.PutData(w.t, w.client, w.key+".source", w.data)
		clienttest.PutData(w.t, w.client, w.key, []byte("the previous version"))
		return func() error {
			w.waitForLoss()
			source, err := w.client.OpenObject(w.t.Context(), w.bucket, w.key+".source")
			if err != nil {
				return err
			}
			defer source.Close()
			_, err = w.client.Copy(w.t.Context(), source, w.bucket, w.key, options)
			return err
		}
	}
}

func prepareRewrite(w *write) func() error {
	clienttest.PutData(w.t, w.client, w.key, w.data)
	return func() error {
		w.waitForLoss()
		_, _, err := w.client.Rewrite(w.t.Context(), w.bucket, w.key, coset.RewriteOptions{})
		return err
	}
}

// repeatAfterLoss requires that run succeeds, and returns a function that repeats it after the loss.
func (w *write) repeatAfterLoss(run func() error) func() error {
	require.NoError(w.t, run(), w.key)
	return func() error {
		w.waitForLoss()
		return run()
	}
}

func prepareRepeatedCompletion(w *write) func() error {
	upload, parts, err := w.uploadParts(func() {})
	require.NoError(w.t, err)
	return w.repeatAfterLoss(func() error {
		_, err := w.client.CompleteUpload(w.t.Context(), upload, parts, coset.CompleteOptions{})
		return err
	})
}

func prepareRepeatedPut(w *write) func() error {
	endpoint := w.startGateway(w.client)
	return w.repeatAfterLoss(func() error {
		response, err := endpoint.Call(w.t.Context(), http.MethodPut, "/"+w.bucket+"/"+w.key, w.data)
		switch {
		case err != nil || response.Status == http.StatusOK:
			return err
		case response.Status == http.StatusServiceUnavailable:
			return fmt.Errorf("%w: %s", coset.ErrUnavailable, response.Body)
		default:
			return fmt.Errorf("status %d: %s", response.Status, response.Body)
		}
	})
}

func prepareSync(w *write) func() error {
	directory := w.t.TempDir()
	journalDirectory := w.t.TempDir()
	path := filepath.Join(directory, w.key)
	require.NoError(w.t, os.WriteFile(path, w.data, 0o600))
	modifiedAt := time.Now().Add(-24 * time.Hour)
	require.NoError(w.t, os.Chtimes(path, modifiedAt, modifiedAt))
	return w.repeatAfterLoss(func() error {
		syncer := &filesync.Syncer{Client: w.client, Output: io.Discard, ErrorOutput: io.Discard, JournalDirectory: journalDirectory}
		syncer.IgnoresPurgesUntil = w.ignoresPurgesUntil
		return syncer.UploadTree(w.t.Context(), directory, objectpath.Path{Bucket: w.bucket})
	})
}
