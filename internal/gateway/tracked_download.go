package gateway

import (
	"net"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset"
)

const (
	// concurrentDownloadTimeout is how long after its HEAD a download without a range is taken to run beside a new one.
	concurrentDownloadTimeout = 5 * time.Second
	maxRangeCountInDownload   = 64
	// maxPauseDuration is how long an unfinished download is remembered if its program opens no other version.
	maxPauseDuration = 24 * time.Hour

	// htslib and Arrow read only some ranges of a file, so only their connections show whether they have finished.
	htslibProgram = "htslib"
	arrowProgram  = "aws-sdk-cpp"
)

func isRandomAccessProgram(program string) bool {
	return program == htslibProgram || program == arrowProgram
}

// mayShareDownload reports whether one program may resume the paused download of another.
func mayShareDownload(first, second string) bool {
	resumingPrograms := []string{"curl", "Wget", "aria2"}
	return first == second || slices.Contains(resumingPrograms, first) && slices.Contains(resumingPrograms, second)
}

// trackedDownload is one program's read of one version. The mutex of its downloadGuard protects it.
type trackedDownload struct {
	program string
	version coset.VersionID
	size    int64
	// missing holds the ranges that have been neither sent nor requested by a request in progress.
	missing     []byteRange
	connections []net.Conn
	// sockets holds the values of downloadClient.socket.
	sockets      []net.Conn
	requestCount int // in progress
	activeAt     time.Time
	// hasUnvalidatedBytes is set once bytes were requested without a validator.
	hasUnvalidatedBytes bool
	// isRefused is set once the download has got errVersionChanged.
	isRefused bool
	// isOverwrittenByReader is set once the download's process has started to write the key.
	isOverwrittenByReader bool
	// isReopened is set once the program has opened the key again, and isAbandoned if it had given up this download by then.
	isReopened, isAbandoned bool
	// isOtherVersionOpened is set once such an opening was of another version.
	isOtherVersionOpened bool
	// isRestartPossible is set once Arrow has opened the key again on one of connections, or after a full scan. The next range clears it.
	isRestartPossible bool
	// hasOpeningRead is false if the first request was a range, which may repeat bytes of another download.
	hasOpeningRead bool
}

func newTrackedDownload(program string, read objectRead) *trackedDownload {
	return &trackedDownload{
		program: strings.Clone(program), version: read.info.Version, size: read.info.Size,
		missing: []byteRange{{0, read.info.Size}}, hasOpeningRead: read.kind == openingRead,
	}
}

// findContinuedDownload returns a download that misses bytes of read: that of the client's connection, or else the newest, or nil.
func findContinuedDownload(downloads []*trackedDownload, client downloadClient, read objectRead) (found *trackedDownload) {
	if read.kind == openingRead {
		return nil
	}
	for _, d := range downloads {
		if d.program == client.program && d.version == read.info.Version && slices.ContainsFunc(d.missing, read.bytes.overlapsRange) {
			if found = d; slices.Contains(d.connections, client.connection) {
				break
			}
		}
	}
	return found
}

// addConnection also removes the closed connections if added is new.
func addConnection(connections []net.Conn, added net.Conn) []net.Conn {
	if slices.Contains(connections, added) {
		return connections
	}
	return append(slices.DeleteFunc(connections, func(c net.Conn) bool { return !isConnectionOpen(c) }), added)
}

func (d *trackedDownload) recordRequest(client downloadClient, read objectRead) {
	d.connections, d.sockets = addConnection(d.connections, client.connection), addConnection(d.sockets, client.socket)
	d.activeAt, d.isRestartPossible = time.Now(), false
	d.hasUnvalidatedBytes = d.hasUnvalidatedBytes || read.bytes.length > 0 && read.kind != validatedRange
	// htslib discards most of each response, and requests the same bytes again.
	if remainder := subtractRange(d.missing, read.bytes); d.program != htslibProgram && len(remainder) <= maxRangeCountInDownload {
		d.missing = remainder
	}
}

func (d *trackedDownload) finishRequest(unsent byteRange) {
	d.requestCount, d.activeAt = d.requestCount-1, time.Now()
	if unsent.length > 0 && len(d.missing) <= maxRangeCountInDownload {
		d.missing = append(subtractRange(d.missing, unsent), unsent)
	}
}

func (d *trackedDownload) isUnfinished() bool { return d.hasUnvalidatedBytes && len(d.missing) > 0 }

// hasEnded requires isReopened even after the last byte was sent, because the client may not have received it.
func (d *trackedDownload) hasEnded(retention time.Duration) bool {
	// Arrow keeps a file's size and footer, and reads any range again.
	mayResume := d.program == arrowProgram || d.hasUnvalidatedBytes && (d.hasOpeningRead || len(d.missing) > 0)
	return d.requestCount == 0 && (d.isAbandoned || d.isReopened && len(d.missing) == 0 ||
		d.isPaused(retention) && (d.isOtherVersionOpened || !mayResume || time.Since(d.activeAt) > maxPauseDuration))
}

func (d *trackedDownload) isPaused(retention time.Duration) bool {
	return d.requestCount == 0 && time.Since(d.activeAt) > retention
}

// mayBeResumedBy takes a range after a pause. A program that never opens a key could not end d, so only its next bytes count.
func (d *trackedDownload) mayBeResumedBy(client downloadClient, read objectRead, listed listedVersion) bool {
	if client.processID != 0 && d.hasOpeningRead {
		// The process has opened no other version, so its file may still be open.
		return true
	}
	if client.program == arrowProgram && !listed.listedAt.IsZero() && listed.version != read.info.Version {
		// A dataset opens its files with a listing. Another program's listing may be unrelated to its ranges.
		return true
	}
	if len(d.missing) == 0 {
		// The last bytes may have stayed in the buffers of a socket or a proxy.
		return d.hasOpeningRead && !read.isSuffix && read.bytes.offset > 0 && read.bytes.offset <= d.size && read.bytes.offset+read.bytes.length == read.info.Size
	}
	return d.hasOpeningRead || slices.ContainsFunc(d.missing, func(gap byteRange) bool { return gap.offset > 0 && gap.offset == read.bytes.offset })
}

// isOfOtherProcess reports whether d may belong to another running process than connection does.
func (d *trackedDownload) isOfOtherProcess(connection net.Conn) bool {
	return !slices.Contains(d.connections, connection) && d.hasOpenConnection()
}

func (d *trackedDownload) hasOpenConnection() bool {
	return slices.ContainsFunc(d.connections, isConnectionOpen)
}

// recordRefusal takes a program's downloads of earlier versions, and the connection on which it has got errVersionChanged.
// Threads share connections, so at most one unfinished download with its own opening and an open connection has isRefused.
func recordRefusal(downloads []*trackedDownload, connection net.Conn, hasOpenedCurrentVersion bool) {
	var candidates []*trackedDownload
	for _, d := range downloads {
		switch {
		case d.isOfOtherProcess(connection):
		case d.hasOpeningRead && d.isUnfinished() && d.hasOpenConnection() && !d.isAbandoned && !isRandomAccessProgram(d.program):
			candidates = append(candidates, d)
		default:
			d.isRefused = true
		}
	}
	if len(candidates) > 0 && !slices.ContainsFunc(candidates, func(d *trackedDownload) bool { return d.isRefused }) {
		d := slices.MinFunc(candidates, func(a, b *trackedDownload) int { return a.requestCount - b.requestCount })
		// With hasOpenedCurrentVersion, the refused range may belong to a new download that runs beside d.
		d.isRefused = d.requestCount == 0 || !hasOpenedCurrentVersion
	}
}

// recordReopening takes the connection on which the program has opened the version of info.
func (d *trackedDownload) recordReopening(connection net.Conn, info coset.ObjectInfo) {
	d.isReopened, d.isOtherVersionOpened = true, d.isOtherVersionOpened || info.Version != d.version
	switch {
	case d.isOverwrittenByReader && (d.program == arrowProgram || !d.hasUnvalidatedBytes):
		d.isAbandoned = true
	case !d.hasUnvalidatedBytes:
		// Without earlier bytes, only an outdated size can make the result differ from the new version.
		d.isAbandoned = info.Size == d.size || !d.isOfOtherProcess(connection) || time.Since(d.activeAt) > concurrentDownloadTimeout
	case d.program == arrowProgram && !d.isRefused && slices.Contains(d.connections, connection) && slices.ContainsFunc(d.sockets, isConnectionOpen):
		// Arrow also sends a HEAD or a listing while the file stays open. The next range decides; see abandonRestartedDownloads.
		d.isRestartPossible = true
	case d.isRefused || isRandomAccessProgram(d.program):
		d.isAbandoned = !d.isOfOtherProcess(connection)
	}
}
