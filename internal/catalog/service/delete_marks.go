package service

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
)

// A delete changes no share until its retention ends, so a restore could not detect its loss. The leader therefore acknowledges
// a bucket's first removal of a backed-up version after each backup only once so many servers have a mark that every survey finds one.

const (
	deleteMarkTimeout = 2 * time.Second
	// deleteMarkGracePeriod is how long a broadcast that has enough marks waits for the other servers.
	deleteMarkGracePeriod = 100 * time.Millisecond
)

// deleteMarkCache holds the last broadcast for each bucket since the backup with backupSequence.
type deleteMarkCache struct {
	mutex          sync.Mutex
	backupSequence uint64
	broadcasts     map[string]*deleteMarkBroadcast
}

type deleteMarkBroadcast struct {
	// isStored is valid once done is closed.
	isStored bool
	done     chan struct{}
}

// markDelete follows the commit of mutation, so each backup that lacks it has at most the current sequence.
func (s *Service) markDelete(mutation *catalog.Mutation, result *state.Result) error {
	// An overwrite counts, because the delete of its version would leave no mark.
	removesVersions := mutation.Delete != nil || mutation.Purge != nil || mutation.Commit != nil || mutation.CompleteUpload != nil
	if !removesVersions || result.Code != errcode.OK || result.KeepsBackedUpVersions {
		return nil
	}
	sequence, err := readLocal(s, (*state.View).GetBackupSequence)
	if summary := s.machine.GetSummary(); err == nil && summary != nil {
		if sequence == 0 && (!summary.Map.Origin.PredatesFormat4() || mutation.Delete == nil && mutation.Purge == nil) {
			return nil // Either no backup exists, or every delete leaves a mark.
		}
		broadcast := s.getDeleteMarkBroadcast(mutation.DescribeAccess().Bucket, sequence)
		// Servers of an earlier release store no mark.
		if <-broadcast.done; broadcast.isStored || !summary.HasFormat4 {
			return nil
		}
	}
	return errcode.New(errcode.OutcomeUnknown, "too few servers have recorded the bucket's first delete or overwrite since the last backup of the catalog")
}

func (s *Service) getDeleteMarkBroadcast(bucket string, backupSequence uint64) *deleteMarkBroadcast {
	cache := &s.deleteMarks
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.broadcasts == nil || backupSequence > cache.backupSequence {
		cache.backupSequence, cache.broadcasts = backupSequence, map[string]*deleteMarkBroadcast{}
	}
	broadcasts, request := cache.broadcasts, &shareapi.MarkDeleteRequest{Bucket: bucket, BackupSequence: cache.backupSequence}
	if broadcasts[bucket] == nil {
		broadcast := &deleteMarkBroadcast{done: make(chan struct{})}
		broadcasts[bucket] = broadcast
		go func() {
			ctx, cancel := context.WithTimeout(s.ctx, deleteMarkTimeout)
			defer cancel()
			broadcast.isStored = s.broadcastDeleteMark(ctx, request)
			close(broadcast.done)
			// This lets the remaining calls finish, and limits the rate of repetitions.
			if <-ctx.Done(); !broadcast.isStored {
				cache.mutex.Lock()
				defer cache.mutex.Unlock()
				delete(broadcasts, bucket)
			}
		}()
	}
	return broadcasts[bucket]
}

// broadcastDeleteMark reports whether as many servers of some placement have the mark as have shares of a commit.
func (s *Service) broadcastDeleteMark(ctx context.Context, request *shareapi.MarkDeleteRequest) bool {
	config := s.options.Credentials.GetConfig()
	type outcome struct {
		group topology.GroupID
		err   error
	}
	servers := config.ListServers()
	outcomes := make(chan outcome, len(servers))
	for _, server := range servers {
		go func() {
			_, err := shareapi.MarkDelete.Call(ctx, s.options.Client, server, request)
			outcomes <- outcome{server.Group, err}
		}()
	}
	counts := map[topology.GroupID]int{}
	var gracePeriodEnd <-chan time.Time
	for range servers {
		select {
		case <-gracePeriodEnd:
			return true
		case result := <-outcomes:
			// A full cluster must still delete.
			if result.err == nil || errcode.GetCode(result.err) == errcode.NoSpace {
				counts[result.group]++
			}
		}
		if gracePeriodEnd == nil && sumZoneCounts(config, counts, slices.Max) >= slices.Min(config.ListDimensions()) {
			gracePeriodEnd = time.After(deleteMarkGracePeriod)
		}
	}
	return gracePeriodEnd != nil
}
