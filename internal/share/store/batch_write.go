package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/diskqueue"
	"github.com/tinmoor/coset/internal/share/store/staging"
)

const (
	// repairWritebackInterval is the writebackInterval of a rebuilt share. Each writeback costs a seek.
	repairWritebackInterval = 16 << 20
	// A commit of rebuilt shares takes no further ones at maxRepairCommitBytes, or while there are clients at maxSharedLogBytes
	// in the log, for which their writes wait.
	maxRepairCommitBytes = 64 << 20
	maxSharedLogBytes    = 8 << 20
	// A commit of files costs 6 seeks, however many it has. So the writebacks of jobs that are up to fileCommitDelay younger go first, and
	// their files can join it. An order is a time in nanoseconds.
	fileCommitDelay = time.Second
	// maxParallelRangeCount bounds the goroutines of a batch, each of which may wait for a commit.
	maxParallelRangeCount = 256
)

// RepairedRange holds the arguments and the result of the write of one share's part in a repair job.
type RepairedRange struct {
	Descriptor segment.Descriptor
	// ShareLength is the length that the share has once all its ranges have arrived. For an extent that is stored with a lower length,
	// only the ranges from that length on are needed, and the first of them closes the share. A replacement needs those from its VerifiedLength on.
	ShareLength int64
	Mode        RepairMode
	// RowHash is that of RangeWrite. A stored share with another one is neither extended nor replaced.
	RowHash segment.RunHash
	// KeyBlock and Data may be empty. Offset is that of Data in the share.
	KeyBlock, Data []byte
	Offset         int64

	// IsStored is true only if the share is durable with ShareLength.
	IsStored bool
	Err      error
}

// WriteRepairedBatch is WriteRepaired for the ranges of a job. The shares that it and concurrent calls complete have one commit.
// order is that of ReadBatch. Once ctx has ended, it starts no further range.
func (s *Store) WriteRepairedBatch(ctx context.Context, order int64, ranges []RepairedRange) {
	var stagedWrites errgroup.Group
	stagedWrites.SetLimit(maxParallelRangeCount)
	var group commitGroup
	var stagedIndexes []int
	var groupBytes int64
	maxGroupBytes := s.getMaxRepairLogBytes()
	writes := make([]RangeWrite, len(ranges))
	for index := range ranges {
		write := &writes[index]
		*write = s.newRepairWrite(&ranges[index])
		if groupBytes += int64(len(write.Data)); groupBytes > maxGroupBytes {
			s.commitGroup(&group)
			groupBytes = int64(len(write.Data))
		}
		if write.order = order; ctx.Err() != nil {
			write.setResult(false, context.Cause(ctx))
		} else if !s.joinGroupIfWhole(&group, write, ranges[index].KeyBlock) {
			stagedIndexes = append(stagedIndexes, index)
		}
	}
	// A staging may wait for one of the group's commit locks, so the group must not wait for a goroutine.
	stagedWrites.Go(func() error {
		s.commitGroup(&group)
		return nil
	})
	for _, index := range stagedIndexes {
		stagedWrites.Go(func() error {
			s.stageRepaired(&writes[index], ranges[index].KeyBlock)
			return nil
		})
	}
	_ = stagedWrites.Wait() // The errors are in writes.
	for index, write := range writes {
		ranges[index].IsStored, ranges[index].Err = write.IsStored, write.Err
	}
}

// joinGroupIfWhole returns false if write needs a staging. Otherwise write has its result, or gets it from the group's commit.
func (s *Store) joinGroupIfWhole(group *commitGroup, write *RangeWrite, keyBlock []byte) bool {
	if write.Offset != int64(len(keyBlock)) || !s.isWholeSmallShare(write, len(keyBlock)) {
		return false
	}
	key := makeStagingKey(write.Descriptor.ComputeID(), write.Origin)
	if err := s.options.VerifyBlocks(key.ID, write.Descriptor.Dimension, 0, keyBlock); err != nil {
		write.setResult(false, err)
		return true
	}
	// WaitAsNeeded would wait for the lock of an obsolete staging, while the group holds commit locks.
	return !s.admitWrite(key, write, WaitForOneCommit) || s.joinGroup(group, key.ID, write, keyBlock)
}

func (s *Store) stageRepaired(write *RangeWrite, keyBlock []byte) {
	if len(keyBlock) > 0 {
		keyWrite := *write
		keyWrite.Offset, keyWrite.Data = 0, keyBlock
		write.setResult(s.writeRange(keyWrite))
	}
	if write.Err == nil && len(write.Data) > 0 {
		write.setResult(s.writeRange(*write))
	}
}

// repairCommit holds new shares, whose commit locks and stagings its caller holds.
type repairCommit struct {
	order   int64
	records []inlineRecord
	// files holds the stagings of those records that have files.
	files []*staging.Share
	// finish ends the caller's wait for the turn, once another caller has set err.
	finish context.CancelFunc
	err    error
}

// repairCommits holds the commits that wait for the queue's turn.
type repairCommits struct {
	mutex   sync.Mutex
	pending []*repairCommit
}

// takeGroup removes and returns own and the other commits of the lowest orders, within the limits. Its result lacks own if another
// caller has taken that.
func (r *repairCommits) takeGroup(own *repairCommit, maxLogBytes int64) []*repairCommit {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Contains(r.pending, own) {
		return nil
	}
	var group []*repairCommit
	var logBytes, totalBytes int64
	slices.SortStableFunc(r.pending, func(a, b *repairCommit) int { return cmp.Compare(a.order, b.order) })
	r.pending = slices.DeleteFunc(r.pending, func(commit *repairCommit) bool {
		if commit != own && (logBytes >= maxLogBytes || totalBytes >= maxRepairCommitBytes) {
			return false
		}
		for _, added := range commit.records {
			logBytes += int64(added.entry.getInlineLength())
			totalBytes += int64(added.entry.getInlineLength())
		}
		for _, staged := range commit.files {
			totalBytes += staged.Length - staged.File.WritebackOffset
		}
		group = append(group, commit)
		return true
	})
	return group
}

// commitRepaired makes the shares of own durable. The first caller to get the queue's turn does so for those that wait, too.
func (s *Store) commitRepaired(own *repairCommit) error {
	ctx, finish := context.WithCancel(context.Background())
	defer finish()
	own.finish = finish
	s.repairCommits.mutex.Lock()
	s.repairCommits.pending = append(s.repairCommits.pending, own)
	s.repairCommits.mutex.Unlock()
	order := own.order
	if len(own.files) > 0 {
		order += fileCommitDelay.Nanoseconds()
	}
	releaseTurn, err := s.queue.AcquireTurn(ctx, order)
	if err != nil {
		return own.err
	}
	defer releaseTurn()
	if group := s.repairCommits.takeGroup(own, s.getMaxRepairLogBytes()); group != nil {
		err := s.executeRepairCommits(group)
		for _, commit := range group {
			commit.err = err
			commit.finish()
		}
	}
	return own.err
}

// getMaxRepairLogBytes shrinks on a disk that is almost full, because a commit is refused as a whole.
func (s *Store) getMaxRepairLogBytes() int64 {
	byteCount := int64(maxRepairCommitBytes / 2)
	if s.queue.HasClients() {
		byteCount = maxSharedLogBytes
	}
	if space := s.monitor.GetSpace(); space.TotalBytes > 0 {
		byteCount = min(byteCount, (space.FreeBytes-space.ReservedBytes)/4)
	}
	return byteCount
}

func (s *Store) executeRepairCommits(group []*repairCommit) error {
	var files []*staging.Share
	records := batch{writeBack: s.writeBackLog}
	for _, commit := range group {
		files = append(files, commit.files...)
		for _, added := range commit.records {
			records.add(added)
		}
	}
	for _, staged := range files {
		if err := s.writeBackStaging(staged, staged.Length); err != nil {
			return err
		}
	}
	if err := s.completeFiles(files); err != nil {
		return err
	}
	// The clients' writes wait for appendMutex, so the log's steps wait for their time before it is locked.
	for range records.length / diskqueue.StepSize {
		s.queue.Yield()
	}
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	return s.writeBatch(&records, disk.ForShares)
}

func (s *Store) writeBackStaging(staged *staging.Share, end int64) error {
	file := &staged.File
	dirty := byterange.New(file.ShareOffset+file.WritebackOffset, file.ShareOffset+end)
	file.WritebackOffset = end
	return s.writeBack(file.Handle, dirty)
}

// writeBack starts to write a range of file to the disk, as background work. The caller has the queue's turn.
func (s *Store) writeBack(file vfs.File, dirty byterange.Range) error {
	return s.writeBackSteps(file, dirty, s.queue.YieldForBytes)
}

// writeBackLog is writeBack under appendMutex.
func (s *Store) writeBackLog(file vfs.File, dirty byterange.Range) error {
	return s.writeBackSteps(file, dirty, func(int64) { s.queue.YieldBriefly() })
}

func (s *Store) writeBackSteps(file vfs.File, dirty byterange.Range, yieldToClients func(byteCount int64)) error {
	for end := dirty.Start; end < dirty.End; {
		// SyncTo first waits for the writeback that an earlier call has started.
		if s.queue.HasClients() {
			if _, err := file.SyncTo(max(1, end)); err != nil {
				return err
			}
			yieldToClients(dirty.End - end)
			end = min(byterange.AlignToBlock(end+diskqueue.StepSize), dirty.End)
		} else {
			end = min(byterange.AlignToBlock(end+maxSharedLogBytes), dirty.End)
		}
		if _, err := file.SyncTo(end); err != nil {
			return err
		}
	}
	return nil
}
