package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

// Workload is a set of objects and the history of the writes to them. Call Populate, and then Run and
// Verify any number of times, one at a time.
type Workload struct {
	dataset   Dataset
	stores    []Store
	histories []history
	runCount  uint64
	scanCount int
}

// NewWorkload returns a Workload that spreads its operations evenly over stores.
func NewWorkload(dataset Dataset, stores ...Store) (*Workload, error) {
	if err := dataset.Validate(); err != nil {
		return nil, err
	}
	if len(stores) == 0 {
		return nil, errcode.New(errcode.Invalid, "a workload needs at least 1 client")
	}
	dataset.Timeout = cmp.Or(dataset.Timeout, 30*time.Second)
	return &Workload{dataset: dataset, stores: stores, histories: make([]history, dataset.ObjectCount)}, nil
}

// GetKey returns the key of an object, numbered from 0.
func (w *Workload) GetKey(object int) string {
	return fmt.Sprintf("%s%08d", w.dataset.Prefix, object)
}

// Populate writes every object once, with concurrency workers.
func (w *Workload) Populate(ctx context.Context, concurrency int) (*Result, error) {
	return w.visitObjects(ctx, concurrency, false)
}

// AdoptObjects replaces Populate if that has run with the same Dataset, and nothing has been written since.
func (w *Workload) AdoptObjects() {
	for object := range w.histories {
		w.histories[object].confirmVersion(w.histories[object].startWrite())
	}
}

// Verify reads every object once, with concurrency workers.
func (w *Workload) Verify(ctx context.Context, concurrency int) (*Result, error) {
	return w.visitObjects(ctx, concurrency, true)
}

// visitObjects returns its result, and also an error if any object was not visited successfully.
func (w *Workload) visitObjects(ctx context.Context, concurrency int, isRead bool) (*Result, error) {
	load := Load{Concurrency: concurrency, OperationCount: w.dataset.ObjectCount}
	if err := load.Validate(); err != nil {
		return nil, err
	}
	run := newRun(w, load, func(sequence int) operation { return operation{object: sequence, isRead: isRead} })
	run.isStoppedByFailure = !isRead
	result := run.execute(ctx)
	return result, cmp.Or(result.GetError(), ctx.Err())
}

// Run applies load until its limit or the end of ctx, and then waits for the operations in progress.
// The error is about load only: failed operations and wrong answers are in the Result.
func (w *Workload) Run(ctx context.Context, load Load) (*Result, error) {
	if err := load.Validate(); err != nil {
		return nil, err
	}
	w.runCount++
	return newRun(w, load, w.newSelector(load)).execute(ctx), nil
}

func (w *Workload) getContent(object, version int) Content {
	seed := mixBits(mixBits(mixBits(w.dataset.Seed+wordStep)) + uint64(object)<<32 + uint64(version))
	sizeCount := uint64(w.dataset.MaxSize - w.dataset.MinSize + 1)
	return Content{Seed: seed, Size: w.dataset.MinSize + int64(mixBits(^seed)%sizeCount)}
}

func (w *Workload) writeObject(ctx context.Context, store Store, object int, sample *Sample) error {
	history := &w.histories[object]
	version := history.startWrite()
	content := w.getContent(object, version)
	if err := store.Put(ctx, w.GetKey(object), content.NewReader()); err != nil {
		return err
	}
	history.confirmVersion(version)
	sample.Size = content.Size
	return nil
}

func (w *Workload) readObject(ctx context.Context, store Store, object int, sample *Sample, startTime time.Time) error {
	history := &w.histories[object]
	floor := history.getFloor()
	reader, err := store.Get(ctx, w.GetKey(object))
	if errors.Is(err, fs.ErrNotExist) && floor > 0 {
		return fmt.Errorf("%w: an acknowledged object does not exist", ErrMismatch)
	} else if err != nil {
		return err
	}
	defer reader.Close()

	// The first word identifies the version. io.ReadFull would hide a reader's own io.ErrUnexpectedEOF.
	var firstWord [wordSize]byte
	prefixSize := 0
	for prefixSize < wordSize && err == nil {
		var size int
		size, err = reader.Read(firstWord[prefixSize:])
		prefixSize += size
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	sample.FirstByte = time.Since(startTime)
	var content Content
	version, isFound := history.findVersion(floor, func(version int) bool {
		content = w.getContent(object, version)
		return min(content.Size, wordSize) == int64(prefixSize) && content.CheckRange(firstWord[:prefixSize], 0) == nil
	})
	if !isFound {
		return fmt.Errorf("%w: the first %d bytes belong to no current version", ErrMismatch, prefixSize)
	}
	if err := content.CheckReader(reader, int64(prefixSize)); err != nil {
		return err
	}
	// Shorter contents can be equal in two versions.
	if prefixSize == wordSize {
		history.confirmVersion(version)
	}
	sample.Size = content.Size
	return nil
}
