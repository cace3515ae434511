package service

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// A delete changes no share until its retention ends, so a restore could not detect its loss. The leader therefore acknowledges
// a bucket's first removal of a backed-up version after each backup only once so many servers have a mark that every survey finds one.
// Any other delete leaves a mark with sequence 0, which a restore ignores, and a lossy recovery does not.

const (
	deleteMarkTimeout      = 2 * time.Second
	deleteMarkPollInterval = time.Second
	// maxResentMarkCount bounds one iteration of runDeleteMarks, so that a new leader's old marks do not delay a new one.
	maxResentMarkCount = 32
	// deleteMarkGracePeriod is how long a broadcast that has enough marks waits for the other servers.
	deleteMarkGracePeriod = 100 * time.Millisecond
)

// deleteMarkCache holds the last broadcast of each mark since the backup with backupSequence.
type deleteMarkCache struct {
	mutex          sync.Mutex
	backupSequence uint64
	broadcasts     map[shareapi.MarkDeleteRequest]*deleteMarkBroadcast
}

type deleteMarkBroadcast struct {
	// isStored is valid once done is closed.
	isStored bool
	done     chan struct{}
}

// markDelete follows the commit of mutation, so each backup that lacks it has at most the current sequence.
func (s *Service) markDelete(mutation *catalog.Mutation, result *commands.Result) error {
	_, isMove := mutation.GetMovedKey()
	summary, isDelete := s.machine.GetSummary(), isMove || mutation.Delete != nil || mutation.Purge != nil || mutation.AbortUpload != nil ||
		mutation.SetTags != nil && mutation.SetTags.Tags == nil
	isRemoval, bucket := isDelete || mutation.DeleteBucket != nil, mutation.DescribeAccess().Bucket
	// An overwrite counts, because the delete of its version would leave only a mark with sequence 0.
	changesBackup := (isRemoval || mutation.Commit != nil || mutation.CompleteUpload != nil || mutation.SetTags != nil) && !result.KeepsBackedUpVersions
	// Until a restore is released, a newer backup may have any key, also one that this state lacks.
	if summary != nil && summary.ProtectedEpochEnd != 0 && isRemoval {
		changesBackup = true
	}
	isSuccess := result.Code == errcode.OK || result.IsUnfinished
	isAbsent := result.Code == errcode.UploadNotFound || result.Code == errcode.BucketNotFound
	changesBackup, isDelete, isRemoval = changesBackup && isSuccess, isDelete && isSuccess, isRemoval && (isSuccess || isAbsent)
	if !changesBackup && !isRemoval {
		return nil
	}
	sequence, err := readLocal(s, func(view *queries.View) uint64 {
		if changesBackup {
			return view.GetBackupSequence()
		}
		// mutation may repeat one that has committed with an unknown outcome, and has left no mark.
		return view.GetChangedBackupSequence(bucket)
	})
	if err == nil && summary != nil {
		if sequence == 0 && !isDelete {
			return nil // The delete of the new version leaves the same mark.
		}
		broadcast := s.getDeleteMarkBroadcast(bucket, sequence)
		if <-broadcast.done; broadcast.isStored {
			return nil
		}
	}
	return errcode.New(errcode.OutcomeUnknown, "too few servers have recorded the bucket's first delete or overwrite since the last backup of the catalog")
}

// runDeleteMarks sends the mark of each bucket's last change once, until ctx ends. A removal with an unknown outcome may have left
// none, and a client that lists keys does not repeat it. A later backup does not end that, because an older one may be restored.
// Only the leader runs it.
func (s *Service) runDeleteMarks(ctx context.Context) {
	storedSequences := map[string]uint64{}
	for wait.Sleep(ctx, deleteMarkPollInterval) == nil {
		sequences, _ := readLocal(s, (*queries.View).ListChangedBuckets) // The next iteration repeats a failed read.
		maps.DeleteFunc(sequences, func(bucket string, sequence uint64) bool { return storedSequences[bucket] == sequence })
		newestFirst := slices.SortedFunc(maps.Keys(sequences), func(a, b string) int { return cmp.Or(cmp.Compare(sequences[b], sequences[a]), cmp.Compare(a, b)) })
		for _, bucket := range newestFirst[:min(len(newestFirst), maxResentMarkCount)] {
			broadcast := s.getDeleteMarkBroadcast(bucket, sequences[bucket])
			select {
			case <-broadcast.done:
			case <-ctx.Done():
				return
			}
			if broadcast.isStored {
				storedSequences[bucket] = sequences[bucket]
			}
		}
	}
}

func (s *Service) getDeleteMarkBroadcast(bucket string, backupSequence uint64) *deleteMarkBroadcast {
	cache := &s.deleteMarks
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.broadcasts == nil || backupSequence > cache.backupSequence {
		cache.backupSequence, cache.broadcasts = backupSequence, map[shareapi.MarkDeleteRequest]*deleteMarkBroadcast{}
	}
	broadcasts, request := cache.broadcasts, shareapi.MarkDeleteRequest{Bucket: bucket, BackupSequence: backupSequence}
	if broadcasts[request] == nil {
		broadcast := &deleteMarkBroadcast{done: make(chan struct{})}
		broadcasts[request] = broadcast
		go func() {
			ctx, cancel := context.WithTimeout(s.ctx, deleteMarkTimeout)
			defer cancel()
			broadcast.isStored = s.broadcastDeleteMark(ctx, &request)
			close(broadcast.done)
			// This lets the remaining calls finish, and limits the rate of repetitions.
			if <-ctx.Done(); !broadcast.isStored {
				cache.mutex.Lock()
				defer cache.mutex.Unlock()
				delete(broadcasts, request)
			}
		}()
	}
	return broadcasts[request]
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
			if result.err == nil {
				counts[result.group]++
			}
		}
		if gracePeriodEnd == nil && sumZoneCounts(config, counts, slices.Max) >= slices.Min(config.ListDimensions()) {
			gracePeriodEnd = time.After(deleteMarkGracePeriod)
		}
	}
	return gracePeriodEnd != nil
}
