package holders

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Job tracks the processes that share one open of a file for writing. It is not safe for concurrent use.
type Job struct {
	file Identity
	// earlierProcesses cannot have inherited the descriptor.
	earlierProcesses map[processKey]bool
	// groupID and sessionID are those of the opener.
	groupID, sessionID int

	opener *process
	// processes has the opener, the writers, and their ancestors with a descriptor, each until it has closed its last one.
	processes map[int]*process
	// threads saves a write the reads of /proc.
	threads map[uint32]*process
	// writerCount counts the processes that have written.
	writerCount int
	// isHidden means that the opener or a writer is not in /proc.
	isHidden bool

	isOpenerKilled bool
	// killedWriter, unless nil, has left the file incomplete, and no other process has continued it.
	killedWriter *process
	// stoppedCommand, unless nil, was killed in a way that counts only if one of its ancestors fails too. No write has followed.
	stoppedCommand *process
	// workerParentID is the opener's parent if the opener writes through a descriptor of its own, not a shell's redirection. Otherwise it is 0.
	workerParentID int
	// isAppend means that this descriptor has O_APPEND.
	isAppend        bool
	isStoppedWorker bool
}

type process struct {
	id int
	// parent is nil unless it had the descriptor at the first write of this process.
	parent     *process
	hasWritten bool
	// writerCount counts the writers among the process and its descendants.
	writerCount int
	hasClosed   bool
}

// NewJob must be called before the open returns.
func NewJob(file Identity, openerThreadID uint32) *Job {
	job := &Job{file: file, earlierProcesses: map[processKey]bool{}, processes: map[int]*process{}, threads: map[uint32]*process{}}
	// After an error, a search examines more processes.
	earlierProcesses, _ := listProcesses()
	for _, key := range earlierProcesses {
		job.earlierProcesses[key] = true
	}
	job.opener = &process{id: getProcessID(openerThreadID)}
	job.processes[job.opener.id] = job.opener
	job.threads[openerThreadID] = job.opener
	job.isHidden = job.opener.id == 0
	job.groupID, _ = unix.Getpgid(job.opener.id)
	job.sessionID, _ = unix.Getsid(job.opener.id)
	return job
}

// IsOpenerHolding reports, before the open returns, whether the opener can already write to the file through another open.
func (j *Job) IsOpenerHolding() bool {
	flags, _ := listDescriptorFlags(j.opener.id, j.file)
	return len(flags) > 0
}

// RecordWrite must be called before the write returns, because the thread may end before the file is closed.
func (j *Job) RecordWrite(threadID uint32) {
	writer := j.threads[threadID]
	if writer == nil || writer.hasClosed {
		writer = j.trackProcess(getProcessID(threadID))
		j.threads[threadID] = writer
	}
	j.isHidden = j.isHidden || writer.id == 0
	isFirstWrite := !writer.hasWritten
	writer.hasWritten = true
	if isFirstWrite {
		j.writerCount++
	}
	if isFirstWrite && writer == j.opener {
		if flags, _ := listDescriptorFlags(writer.id, j.file); len(flags) == 1 && flags[0]&syscall.O_CLOEXEC != 0 {
			j.workerParentID = readStatus(writer.id, "PPid")
			j.isAppend = flags[0]&syscall.O_APPEND != 0
		}
	}
	j.stoppedCommand = nil
	isContinuation := true
	for ancestor := writer; ancestor != nil; ancestor = ancestor.parent {
		isContinuation = isContinuation && ancestor != j.killedWriter
		if isFirstWrite {
			ancestor.writerCount++
		}
	}
	if isContinuation {
		j.killedWriter = nil
	}
}

// trackProcess also tracks the ancestors that have the descriptor.
func (j *Job) trackProcess(id int) *process {
	if tracked := j.processes[id]; tracked != nil {
		return tracked
	}
	tracked := &process{id: id}
	j.processes[id] = tracked
	parentID := readStatus(id, "PPid")
	if parentID != 0 && (j.processes[parentID] != nil || j.mayHaveDescriptor(parentID)) {
		tracked.parent = j.trackProcess(parentID)
	}
	return tracked
}

func (j *Job) mayHaveDescriptor(processID int) bool {
	flags, err := listDescriptorFlags(processID, j.file)
	return len(flags) > 0 || err != nil && j.processes[processID] != nil
}

// RecordClose must be called before a close returns, and after the search for holders: a process that is killed in between
// loses its descriptors. It examines every tracked process, because the closes of a killed job arrive in any order.
// It reports whether the closer is the opener.
func (j *Job) RecordClose(threadID uint32) (isOpener bool) {
	closerID := getProcessID(threadID)
	// A command can be killed before its first output, as a sort that runs out of memory is.
	if j.processes[closerID] == nil && findExit(closerID).isKill() {
		j.trackProcess(closerID)
	}
	// The order matters, because the exit of the opener overrules that of a writer.
	for _, tracked := range j.processes {
		if tracked != j.opener {
			j.checkExit(tracked)
		}
	}
	j.checkExit(j.opener)
	closer := j.processes[closerID]
	if closer != nil && !j.mayHaveDescriptor(closer.id) {
		// The closer is blocked in this request, so it was not ending above unless it is now.
		j.forgetProcess(closer)
	}
	return closer == j.opener
}

func (j *Job) forgetProcess(tracked *process) {
	tracked.hasClosed = true
	delete(j.processes, tracked.id)
}

// checkExit applies the rule for killed jobs, if tracked is ending while it has the file.
func (j *Job) checkExit(tracked *process) {
	if tracked.hasClosed {
		return
	}
	ending := findExit(tracked.id)
	if ending == nil {
		return
	}
	// SIGTERM is how a program stops its workers.
	isStopped := ending.getSignal() == syscall.SIGTERM
	hasOtherWriter := j.writerCount > tracked.writerCount
	switch {
	case ending.status == 0 && (tracked == j.opener || tracked.isAncestorOf(j.killedWriter)):
		j.killedWriter = nil
	case !ending.isKill():
		// timeout(1) fails like this after it has stopped its command.
		if ending.status.ExitStatus() > 0 && tracked.isAncestorOf(j.stoppedCommand) {
			j.killedWriter = tracked
		}
	case tracked == j.opener:
		isWorker := ending.isFork && isStopped && j.workerParentID != 0 && isRunning(j.workerParentID)
		j.isOpenerKilled = !isWorker || !j.isAppend
		j.isStoppedWorker = isWorker && !j.isAppend
	case ending.isFork && (isStopped || !j.opener.hasClosed):
	case hasOtherWriter && (isStopped || tracked.writerCount == 0 && j.isInBackground(tracked)):
		j.stoppedCommand = tracked
	default:
		j.killedWriter = tracked
	}
	// An exit status of 0 can also be that of a first thread whose process runs on.
	if ending.status != 0 {
		j.forgetProcess(tracked)
	}
}

// isInBackground reports whether the opener does not wait for tracked. POSIX requires a command that a script starts with & to ignore SIGINT.
func (j *Job) isInBackground(tracked *process) bool {
	return j.opener.hasClosed || ignoresInterrupt(tracked.id) && !ignoresInterrupt(j.opener.id)
}

// IsStartedBy reports, before the open returns, whether the opener is that of other, or one of its descendants.
func (j *Job) IsStartedBy(other *Job) bool {
	for id := j.opener.id; id != 0; id = readStatus(id, "PPid") {
		if id == other.opener.id {
			return true
		}
	}
	return false
}

// isAncestorOf is false for nil.
func (p *process) isAncestorOf(descendant *process) bool {
	for ; descendant != nil; descendant = descendant.parent {
		if descendant.parent == p {
			return true
		}
	}
	return false
}

// IsOpenerKilled reports whether the job is killed, whatever its other processes do.
func (j *Job) IsOpenerKilled() bool { return j.isOpenerKilled }

// IsStoppedWorker reports whether the opener is a fork that SIGTERM has ended while its parent runs on. Its file may be complete or not.
func (j *Job) IsStoppedWorker() bool { return j.isStoppedWorker }

// IsKilled reports whether the job counts as killed if its file is closed now.
func (j *Job) IsKilled() bool { return j.isOpenerKilled || j.killedWriter != nil }

// RecordSync states that everything written so far is stored.
func (j *Job) RecordSync() {
	j.killedWriter = nil
	j.stoppedCommand = nil
}
