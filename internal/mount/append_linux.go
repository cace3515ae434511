package mount

import (
	"slices"

	"github.com/tinmoor/coset"
)

// The jobs that append to one file share its draft, and end independently. The close of one publishes only the bytes of the jobs that
// have finished. Those stay in the buffer, so that the close of an earlier job can put its bytes before them, as a disk would have them.

// appender is one job's part in a draft. A job is an open, together with those that are nested in it.
type appender struct {
	// hasCompleteOpen and hasKilledOpen are those of draft, for this job.
	hasCompleteOpen, hasKilledOpen bool
	// isFinished means that the job has closed the file. isPublished means that its bytes are at the end of the base.
	isFinished, isPublished bool
}

// appendedRange is the next length bytes of a draft's buffer.
type appendedRange struct {
	appender *appender
	length   int64
}

// canSeparateJobs reports whether ranges describes the whole draft, and the bytes of any job can be left out.
func (d *draft) canSeparateJobs() bool { return d.isAppendOnly && d.isContinued && d.upload == nil }

func (d *draft) getAppender(w *writer) *appender {
	if d.appenders[w.outermost] == nil {
		d.appenders[w.outermost] = &appender{}
	}
	return d.appenders[w.outermost]
}

func (d *draft) recordAppend(w *writer, length int64) {
	if !d.canSeparateJobs() {
		return
	}
	job := d.getAppender(w)
	if last := len(d.ranges) - 1; last >= 0 && d.ranges[last].appender == job {
		d.ranges[last].length += length
	} else {
		d.ranges = append(d.ranges, appendedRange{job, length})
	}
}

func (d *draft) hasRange(isSelected func(*appender) bool) bool {
	return slices.ContainsFunc(d.ranges, func(appended appendedRange) bool { return isSelected(appended.appender) })
}

// selectRanges returns the ranges of the selected jobs, and their bytes.
func (d *draft) selectRanges(isSelected func(*appender) bool) (ranges []appendedRange, data []byte) {
	remaining := d.buffer
	for _, appended := range d.ranges {
		if isSelected(appended.appender) {
			ranges = append(ranges, appended)
			data = append(data, remaining[:appended.length]...)
		}
		remaining = remaining[appended.length:]
	}
	return ranges, data
}

// keepRanges removes the bytes of the other jobs from the draft.
func (f *file) keepRanges(isKept func(*appender) bool) {
	d := f.draft
	ranges, data := d.selectRanges(isKept)
	d.ranges = ranges
	copy(d.buffer, data)
	f.resizeBuffer(int64(len(data)))
}

// continueVersion makes stored the base. Unless isSameContents, the bytes that the draft has published are no longer its end, and stay in their position.
func (f *file) continueVersion(stored *coset.ObjectInfo, isSameContents bool) {
	f.base = stored
	if d := f.draft; d != nil && d.publishedBytes > 0 && !isSameContents {
		f.keepRanges(func(job *appender) bool { return !job.isPublished })
		d.publishedBytes = 0
	}
}

// leaveAppend is leaveDraft for a draft whose jobs can be separated. isComplete means that w has written and was not killed.
func (w *writer) leaveAppend(isComplete bool) {
	f := w.getFile()
	d := f.draft
	job := d.getAppender(w)
	job.hasCompleteOpen = job.hasCompleteOpen || isComplete
	job.hasKilledOpen = job.hasKilledOpen || w.job.IsKilled()
	if slices.ContainsFunc(d.authors, func(author *writer) bool { return author.outermost == w.outermost }) {
		// These decide if the jobs can no longer be separated when the job's last open is closed.
		d.hasCompleteOpen = d.hasCompleteOpen || job.hasCompleteOpen
		d.hasKilledOpen = d.hasKilledOpen || job.hasKilledOpen
		return
	}
	delete(d.appenders, w.outermost)
	isKilled := job.hasKilledOpen && !job.hasCompleteOpen
	if isKilled {
		w.err = errKilled
		f.keepRanges(func(other *appender) bool { return other != job })
	}
	job.isFinished = true
	isUnpublished := func(other *appender) bool { return other.isFinished && !other.isPublished }
	// From here on, a failure of the draft loses the bytes of a job that has succeeded.
	d.hasCompleteOpen = d.hasRange(isUnpublished)
	switch {
	case len(d.authors) == 0 && !d.hasCompleteOpen && (isKilled || f.base != nil):
		f.endDraft(nil)
	case len(d.authors) > 0 && (!d.hasCompleteOpen || f.system.isWriteOnce):
	case d.hasRange(func(other *appender) bool { return !other.isFinished }):
		w.reportPublication(f.publishFinishedJobs())
	default:
		w.reportPublication(f.publishDraft())
	}
}

// publishFinishedJobs leaves the draft to the jobs that run on, unless it fails.
func (f *file) publishFinishedJobs() error {
	d := f.draft
	var data []byte
	info, err := f.putBuffer(func() []byte {
		_, data = d.selectRanges(func(job *appender) bool { return job.isFinished })
		return data
	})
	if err != nil {
		f.endDraft(err)
		return err
	}
	for _, appended := range d.ranges {
		appended.appender.isPublished = appended.appender.isFinished
	}
	f.base = &info
	d.publishedBytes = int64(len(data))
	d.hasCompleteOpen = false
	return nil
}

// findOutermostOpen returns the open whose job the new open w belongs to. The caller holds mutex.
func (f *file) findOutermostOpen(w *writer) *writer {
	if !w.isNested {
		return w
	}
	for _, other := range slices.Backward(f.writers) {
		if w.job.IsStartedBy(other.job) {
			return other.outermost
		}
	}
	// The opener of the inherited descriptor has ended.
	return f.writers[len(f.writers)-1].outermost
}
