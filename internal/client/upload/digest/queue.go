// Package digest hashes the contents of a write from the buffers of its pieces, beside their encoding.
package digest

import (
	"context"
	"io"
	"sync"

	"github.com/tinmoor/coset/internal/client/upload/piece"
)

// Queue runs tasks in order, on one goroutine that exists while there are any. The zero value is ready.
type Queue struct {
	mutex sync.Mutex
	// tasks[0] is running.
	tasks        []task
	backlogBytes int64
	// finished, unless nil, is closed when the running task ends.
	finished chan struct{}
}

type task struct {
	byteCount int64
	run       func()
}

// AddPiece appends the writing of buffer's data to output, which must not fail. It takes over one ownership of buffer.
func (q *Queue) AddPiece(buffer *piece.Buffer, output io.Writer) {
	q.addTask(buffer.GetLength(), func() {
		_, _ = buffer.WriteTo(output)
		buffer.Release()
	})
}

func (q *Queue) addTask(byteCount int64, run func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.backlogBytes += byteCount
	if q.tasks = append(q.tasks, task{byteCount, run}); len(q.tasks) == 1 {
		go q.runTasks(run)
	}
}

func (q *Queue) runTasks(run func()) {
	for run != nil {
		run()
		q.mutex.Lock()
		q.backlogBytes -= q.tasks[0].byteCount
		if q.tasks[0], q.tasks, run = (task{}), q.tasks[1:], nil; len(q.tasks) > 0 {
			run = q.tasks[0].run
		}
		if q.finished != nil {
			close(q.finished)
			q.finished = nil
		}
		q.mutex.Unlock()
	}
}

// WaitForBacklog waits until at most maxBytes remain to be hashed.
func (q *Queue) WaitForBacklog(ctx context.Context, maxBytes int64) error {
	for {
		q.mutex.Lock()
		if q.backlogBytes <= maxBytes {
			q.mutex.Unlock()
			return nil
		}
		if q.finished == nil {
			q.finished = make(chan struct{})
		}
		finished := q.finished
		q.mutex.Unlock()
		select {
		case <-finished:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Drain waits for the tasks that were added before the call.
func (q *Queue) Drain() {
	done := make(chan struct{})
	q.addTask(0, func() { close(done) })
	<-done
}
