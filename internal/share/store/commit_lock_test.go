package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/diskqueue"
)

// The holder stands for the commit of 100 rebuilt files on a disk that clients keep busy, and the waiter for an erasure.
func TestWaitForACommitLockHastensBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{queue: diskqueue.New(func() time.Duration { return 0 })}
		defer s.queue.Bypass()()
		unlock := s.lockCommit(segment.ID{})
		go func() {
			defer unlock()
			for range 100 {
				s.queue.Yield()
			}
		}()
		start := time.Now()
		s.lockCommit(segment.ID{})()
		require.Less(t, time.Since(start), 5*time.Second)
	})
}
