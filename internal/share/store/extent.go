package store

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/attributes"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/diskqueue"
	"github.com/tinmoor/coset/internal/share/store/staging"
)

const (
	// maxUnsyncedLength bounds the bytes after the durable length in an open extent's file, which Open must check. It is part of the format.
	maxUnsyncedLength = 4 << 20
	// gapTimeout is how long a sync waits for an earlier range.
	gapTimeout = 30 * time.Second
	// firstGapTimeout applies while the share has no range. A writer sends them in order, so the first was probably lost in a restart.
	firstGapTimeout = 2 * time.Second

	// unrecordedLogNumber gives the newest shares the highest positions.
	unrecordedLogNumber = math.MaxUint32
	// Closed extents get their records together, once there are maxUnrecordedCount or one has waited for maxUnrecordedAge.
	maxUnrecordedCount = 32
	maxUnrecordedAge   = time.Minute
)

// AppendRequest is the argument of Append.
type AppendRequest struct {
	Descriptor *segment.Descriptor
	// Data, which may be empty, is whole blocks at Offset of the share.
	Offset int64
	Data   []byte
	// NeedsSync makes Append wait until the share is durable up to the end of Data. IsLast, which needs it, then closes the share.
	NeedsSync, IsLast bool
	// TakeData is that of RangeWrite. Only TryAppend uses it.
	TakeData func() *buffer.Buffer
	// CreationError, if it is set, refuses a share that does not exist yet.
	CreationError error
}

func (r *AppendRequest) getEnd() int64 { return r.Offset + int64(len(r.Data)) }

// Append adds a range to the open share of an extent, or creates that, and returns the durable length. A sync waits for all earlier
// ranges, and concurrent ones are combined. Bytes that the share has already are never overwritten.
//
// It returns errcode.ErrStale for rows beyond the end of a closed share. Any failure of the disk closes the share at its durable length.
func (s *Store) Append(ctx context.Context, request AppendRequest) (durableLength int64, err error) {
	id := request.Descriptor.ComputeID()
	if err := s.checkAppend(id, &request); err != nil {
		return 0, err
	}
	staged, err := s.stagings.LockShare(makeStagingKey(id, fromAppend), true)
	if err != nil {
		return 0, err
	}
	defer staged.Unlock()
	if staged.GetDescriptor() == nil {
		if err := s.checkCreation(id, &request); err != nil {
			s.finishStaging(staged)
			return s.answerClosedAppend(id, &request, err)
		}
		staged.SetDescriptor(request.Descriptor)
	}
	if err := s.completeAppend(ctx, staged, &request); err != nil {
		return s.answerClosedAppend(id, &request, classifyDiskError(err))
	}
	if s.renewExtent(staged); request.IsLast {
		s.finishStaging(staged)
	}
	return staged.Append.DurableLength, nil
}

// TryAppend is Append for a new range of an open share that needs no sync and can stay in memory. It never waits, and returns false
// in every other case, errors included.
func (s *Store) TryAppend(request AppendRequest) (durableLength int64, isExecuted bool) {
	id, added := request.Descriptor.ComputeID(), byterange.New(request.Offset, request.getEnd())
	staged := s.stagings.FindShare(makeStagingKey(id, fromAppend))
	if staged == nil || request.NeedsSync || added.IsEmpty() || s.checkAppend(id, &request) != nil || !staged.TryLock() {
		return 0, false
	}
	defer staged.Unlock()
	if staged.IsFinished() || staged.GetDescriptor() == nil || getWritableRange(&staged.Append, added) != added || !staged.CanDefer(len(request.Data)) {
		return 0, false
	}
	staged.RecordWrite()
	staged.DeferRange(staging.Range{Offset: request.Offset, Data: request.TakeData()})
	staged.Append.AddRange(added)
	s.renewExtent(staged)
	return staged.Append.DurableLength, true
}

// getWritableRange returns the first part of requested that the share lacks, and that is near enough to its durable length.
func getWritableRange(state *staging.AppendState, requested byterange.Range) byterange.Range {
	missing := byterange.FindFirstGap(state.Received, requested)
	return byterange.New(missing.Start, min(missing.End, alignToRow(state.DurableLength+maxUnsyncedLength)))
}

// renewExtent keeps the collector from abandoning a stored share whose extent is not registered yet.
func (s *Store) renewExtent(staged *staging.Share) {
	if staged.Append.DurableLength > 0 {
		s.markNew(staged.Key.ID)
	}
}

// CloseExtent ends the appends to a share. It keeps its durable length, or is discarded if it has none.
func (s *Store) CloseExtent(id segment.ID) { s.Abort(id, fromAppend) }

func (s *Store) checkAppend(id segment.ID, request *AppendRequest) error {
	if !request.Descriptor.IsExtent {
		return errcode.New(errcode.Invalid, "segment %s is no extent", id)
	}
	err := cmp.Or(s.CheckHealth(), s.checkNotDead(id), checkRange(request.Offset, int64(len(request.Data)), alignToRow(MaxShareLength)))
	if err != nil {
		return err
	}
	return s.options.VerifyBlocks(id, request.Descriptor.Dimension, request.Offset, request.Data)
}

func newClosedShareError(id segment.ID) error {
	return errcode.New(errcode.Stale, "the share of extent %s is closed", id)
}

// checkCreation keeps a share from having two writers. A repair creates its staging before it closes the client's, and stores the
// share before that staging ends, so the order of the two tests matters.
func (s *Store) checkCreation(id segment.ID, request *AppendRequest) error {
	for origin := range fromAppend {
		if s.stagings.FindShare(makeStagingKey(id, origin)) != nil {
			return newClosedShareError(id)
		}
	}
	_, isStored, err := s.findEntry(id)
	if isStored || s.IsQuarantined(id) {
		return newClosedShareError(id)
	}
	return cmp.Or(err, request.CreationError)
}

// answerClosedAppend returns cause, unless the request only repeats what is stored.
func (s *Store) answerClosedAppend(id segment.ID, request *AppendRequest, cause error) (int64, error) {
	if info, isStored := s.Stat(id); isStored && info.VerifiedLength >= max(1, request.getEnd()) && errcode.GetCode(cause) == errcode.Stale {
		s.markNew(id)
		return info.VerifiedLength, nil
	}
	return 0, cause
}

// completeAppend writes and syncs until request is satisfied. The caller holds the staging's lock, which is released during waits.
func (s *Store) completeAppend(ctx context.Context, staged *staging.Share, request *AppendRequest) error {
	state, end := &staged.Append, request.getEnd()
	for requested := byterange.New(request.Offset, end); ; {
		var err error
		missing, writable := byterange.FindFirstGap(state.Received, requested), getWritableRange(state, requested)
		switch receivedLength := state.GetReceivedLength(); {
		case staged.IsFinished():
			return newClosedShareError(staged.Key.ID)
		case state.DurableLength >= end, !request.NeedsSync && missing.IsEmpty():
			return nil
		case !writable.IsEmpty():
			err = s.addRows(staged, writable.Start, request.Data[writable.Start-request.Offset:writable.End-request.Offset], !request.NeedsSync)
		case !state.IsSyncing && receivedLength > state.DurableLength && (receivedLength >= end || !missing.IsEmpty()):
			err = s.syncRows(staged)
		default:
			if err := s.waitForChange(ctx, staged); err != nil {
				return err
			}
		}
		if err != nil {
			// Linux may mark the pages clean after a failed sync, so that the next one would succeed without them.
			s.finishStaging(staged)
			return err
		}
	}
}

// waitForChange closes the share if a gap is not filled.
func (s *Store) waitForChange(ctx context.Context, staged *staging.Share) error {
	timeout := gapTimeout
	if staged.Append.GetReceivedLength() == 0 {
		timeout = firstGapTimeout
	}
	changed, timer := staged.Append.GetChangeChannel(), time.NewTimer(timeout)
	defer timer.Stop()
	staged.Unlock()
	select {
	case <-changed:
		staged.Lock()
	case <-ctx.Done():
		staged.Lock()
		return errcode.New(errcode.Unavailable, "wait for earlier rows of extent %s: %w", staged.Key.ID, ctx.Err())
	case <-timer.C:
		if staged.Lock(); staged.Append.GetChangeChannel() == changed && !staged.Append.IsSyncing {
			s.finishStaging(staged)
		}
	}
	return nil
}

// addRows does not wait for earlier ranges, because waiting requests could take the memory that those need.
func (s *Store) addRows(staged *staging.Share, offset int64, data []byte, mayDefer bool) error {
	staged.Append.AddRange(byterange.New(offset, offset+int64(len(data))))
	if mayDefer && staged.CanDefer(len(data)) {
		staged.DeferRange(new(RangeWrite{Offset: offset, Data: data}).takeRange())
		return nil
	}
	return s.writeRows(staged, staging.Range{Offset: offset, Data: buffer.Wrap(data)})
}

// writeRows writes the deferred ranges and added to the file.
func (s *Store) writeRows(staged *staging.Share, added ...staging.Range) error {
	ranges := slices.Concat(staged.ListDeferred(), added)
	if len(ranges) == 0 {
		return nil
	}
	defer staged.ReleaseDeferred()
	slices.SortFunc(ranges, func(a, b staging.Range) int { return cmp.Compare(a.Offset, b.Offset) })
	reservation, err := s.monitor.Reserve(disk.ForShares, countBytes(ranges))
	if err != nil {
		return err
	}
	defer reservation.Release()
	if err := s.openExtentFile(staged); err != nil {
		return err
	}
	return writeRanges(staged.File.Handle, getFileShareOffset(true), ranges)
}

// openExtentFile creates the file under its final name, because a rename would cost a commit of the file system's journal.
func (s *Store) openExtentFile(staged *staging.Share) (err error) {
	file := &staged.File
	if file.Handle != nil {
		return nil
	}
	if file.Number != 0 {
		file.Handle, err = s.reopenForWriting(fileKey{fileNumber: file.Number})
		return err
	}
	if err := s.raiseFormat(); err != nil {
		return err
	}
	staged.SetFileNumber(drawNumber())
	file.IsRenamed = true
	if file.Handle, err = admitFile(s.createFile(s.getFilePath(fileKey{fileNumber: file.Number}))); err != nil {
		return err
	}
	label := newRecord(staged.Key.ID, staged.GetDescriptor(), 0, file.Number)
	label.entry.setAttributes(attributes.Attributes{IsAppended: true})
	return writeLabel(file.Handle, label.entry, file.Number)
}

// syncRows makes the received rows durable, and then visible. It releases the staging's lock meanwhile, so that further rows arrive.
func (s *Store) syncRows(staged *staging.Share) error {
	state, id := &staged.Append, staged.Key.ID
	state.IsSyncing = true
	staged.Unlock()
	// Other appends may wait for this sync, so it does not end with its caller.
	release, err := s.queue.Admit(context.Background(), staged.GetDescriptor().Writer, diskqueue.Sync, nil)
	staged.Lock()
	length, isFirst := state.GetReceivedLength(), state.DurableLength == 0
	if err == nil {
		if err = s.writeRows(staged); err == nil && !staged.IsFinished() {
			file := staged.File
			staged.Unlock()
			err = s.syncExtentFile(file.Handle, file.Number, length, isFirst)
			staged.Lock()
		}
		release()
	}
	state.IsSyncing = false
	state.NotifyChange()
	file := staged.File
	switch {
	case staged.IsFinished():
		if file.Handle != nil {
			_ = file.Handle.Close() // finishStaging has left that to this sync.
		}
		return newClosedShareError(id)
	case err != nil:
		return err
	case isFirst:
		defer s.lockCommit(id)()
		if isStored, err := s.checkCommit(id); err != nil || isStored {
			return cmp.Or(err, newClosedShareError(id))
		}
		s.addUnrecorded(newRecord(id, staged.GetDescriptor(), length, file.Number))
		staged.MarkStored()
	case !s.growUnrecorded(id, file.Number, length):
		return newClosedShareError(id)
	}
	state.DurableLength = length
	return nil
}

func (s *Store) syncExtentFile(file vfs.File, fileNumber uint64, shareLength int64, syncsName bool) error {
	if err := file.SyncData(); err != nil {
		return err
	}
	if syncsName {
		if err := s.directory.Sync(); err != nil {
			return err
		}
	}
	// No restart would find the rows if the file or its directory has been replaced.
	info, err := s.fs.Stat(s.getFilePath(fileKey{fileNumber: fileNumber}))
	if err == nil && info.Size() < getFileShareOffset(true)+shareLength {
		err = io.ErrUnexpectedEOF
	}
	return cmp.Or(err, s.pinnedDirectory.checkFile(0))
}

// expireOpenExtent applies timeouts to an idle extent, whose staging's lock the caller holds.
func (s *Store) expireOpenExtent(staged *staging.Share, timeouts StagingTimeouts) {
	state, timeout := &staged.Append, timeouts.OpenExtent
	if state.DurableLength == 0 {
		timeout = timeouts.Client
	}
	switch {
	case staged.IsFinished() || state.IsSyncing:
	case time.Since(staged.GetRenewalTime()) >= timeout || s.writeRows(staged) != nil:
		s.finishStaging(staged)
	case staged.File.Handle != nil && len(state.Received) == 1 && state.Received[0].End == state.DurableLength:
		// With unsynced rows the descriptor stays, because a later one might not learn of a failed writeback.
		_ = staged.File.Handle.Close()
		staged.File.Handle = nil
	}
}

// requestRecord is called when an extent is closed.
func (s *Store) requestRecord(id segment.ID) {
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	s.closedExtents[id] = time.Now()
}

// recordClosedExtents writes the records of all closed extents that lack one, if there are many or one was closed minAge ago.
// Open recovers a share without a record from its file, so nothing depends on this but the time of a start.
func (s *Store) recordClosedExtents(minAge time.Duration) error {
	s.entryMutex.RLock()
	closingTimes := maps.Clone(s.closedExtents)
	s.entryMutex.RUnlock()
	ids := slices.SortedFunc(maps.Keys(closingTimes), func(a, b segment.ID) int { return closingTimes[a].Compare(closingTimes[b]) })
	if len(ids) == 0 || len(ids) < maxUnrecordedCount && time.Since(closingTimes[ids[0]]) < minAge {
		return nil
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var records []record
	for _, id := range ids {
		// An erased share may have been created again.
		if closed, isStored := s.findCachedEntry(id); isStored && !closed.hasRecord() && !s.describeEntry(id, &closed).IsOpen && s.isCurrent(id, &closed) {
			records = append(records, record{id, closed})
		}
	}
	if len(records) > 0 {
		if err := s.supersedeRecords(records, records); err != nil {
			return err
		}
	}
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	maps.DeleteFunc(s.closedExtents, func(id segment.ID, closedAt time.Time) bool {
		return closedAt.Equal(closingTimes[id]) && s.entries[id].log != s.unrecordedLog
	})
	return nil
}
