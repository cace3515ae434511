package filesync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/fdlimit"
)

// A file takes one slot per slotBytes, so that up to slotCount small files, or slotCount/maxSlotsPerFile
// large ones, share the client's memory budget at a time.
const (
	slotCount       = 512
	slotBytes       = 64 << 10
	maxSlotsPerFile = 128
)

// descriptorLimitPerFile is the part of the descriptor limit that admits one transfer. A transfer holds up to 3 descriptors,
// which leaves three quarters of the limit to the connections.
const descriptorLimitPerFile = 12

// ErrFilesFailed is the result of a TreeTransfer that has tried every file.
var ErrFilesFailed = errors.New("files failed, as listed above; the others were transferred")

// TreeTransfer runs the transfers of a recursive command in parallel. A failure that concerns one file is
// reported and the others go on. Any other failure stops them all.
type TreeTransfer struct {
	Ctx         context.Context
	cancel      context.CancelCauseFunc
	slots       *semaphore.Weighted
	errorOutput io.Writer
	// minSlotsPerFile keeps the open files within the descriptor limit.
	minSlotsPerFile int64

	mutex                 sync.Mutex
	fileCount, errorCount int
	// unknownErr is the first error that leaves the outcome of a write unknown.
	unknownErr error
}

func NewTreeTransfer(ctx context.Context, errorOutput io.Writer) *TreeTransfer {
	t := &TreeTransfer{slots: semaphore.NewWeighted(slotCount), errorOutput: errorOutput}
	maxFileCount := max(1, fdlimit.GetLimit()/descriptorLimitPerFile)
	t.minSlotsPerFile = (slotCount + maxFileCount - 1) / maxFileCount
	t.Ctx, t.cancel = context.WithCancelCause(ctx)
	return t
}

// StartFile waits for room and then runs transfer in the background. It returns an error once the command has stopped.
func (t *TreeTransfer) StartFile(size int64, transfer func(context.Context) error) error {
	weight := max(min(1+size/slotBytes, maxSlotsPerFile), t.minSlotsPerFile)
	if err := t.slots.Acquire(t.Ctx, weight); err != nil {
		return err
	}
	go func() {
		defer t.slots.Release(weight)
		t.recordResult(transfer(t.Ctx))
	}()
	return nil
}

// waitUntilIdle waits for the running transfers. It returns an error once the command has stopped.
func (t *TreeTransfer) waitUntilIdle() error {
	if err := t.slots.Acquire(t.Ctx, slotCount); err != nil {
		return err
	}
	t.slots.Release(slotCount)
	return nil
}

func (t *TreeTransfer) recordResult(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fileCount++
	switch {
	case err == nil:
	case concernsOneFile(err):
		fmt.Fprintf(t.errorOutput, "coset: %v\n", err)
		t.errorCount++
	default:
		t.cancel(err)
		if t.unknownErr == nil && errors.Is(err, coset.ErrOutcomeUnknown) {
			t.unknownErr = err
		}
	}
}

func (t *TreeTransfer) printNotice(format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	fmt.Fprintf(t.errorOutput, "coset: "+format+"\n", arguments...)
}

func concernsOneFile(err error) bool {
	for _, target := range []error{
		coset.ErrInvalid, coset.ErrNotFound, coset.ErrVersionExpired, coset.ErrCorrupt, coset.ErrPrecondition, coset.ErrLocked, coset.ErrWriteOnce,
		coset.ErrUploadNotFound, coset.ErrInvalidPart,
	} {
		if errors.Is(err, target) {
			return true
		}
	}
	_, isPathError := errors.AsType[*fs.PathError](err)
	_, isLinkError := errors.AsType[*os.LinkError](err)
	return (isPathError || isLinkError) && !errors.Is(err, syscall.ENOSPC)
}

// Finish waits for the transfers and returns the command's result. listErr is the result of enumerating the files.
func (t *TreeTransfer) Finish(listErr error) error {
	if listErr != nil {
		t.cancel(listErr)
	}
	_ = t.slots.Acquire(context.Background(), slotCount)
	err := context.Cause(t.Ctx)
	t.cancel(nil)
	switch {
	case t.unknownErr != nil && !errors.Is(err, coset.ErrOutcomeUnknown):
		return fmt.Errorf("%w; also %w", err, t.unknownErr)
	case err != nil:
		return err
	case t.errorCount > 0:
		return fmt.Errorf("%d of %d %w", t.errorCount, t.fileCount, ErrFilesFailed)
	}
	return nil
}
