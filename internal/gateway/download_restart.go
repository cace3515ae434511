package gateway

import (
	"net"
	"slices"
)

// Arrow never reads every byte of a Parquet or Feather file, and inspects a file before it scans it, on any connection of its pool.

// arrowFooterSize is the number of bytes at the end of a Parquet file that Arrow requests first.
const arrowFooterSize = 64 << 10

// abandonRestartedDownloads sets isAbandoned in Arrow's downloads of earlier versions that the range read, also Arrow's, supersedes.
func abandonRestartedDownloads(downloads []*trackedDownload, read objectRead) {
	var outdatedDownloads []*trackedDownload
	isRestart := false
	for _, d := range downloads {
		if d.program == arrowProgram && d.version != read.info.Version && d.isReopened {
			outdatedDownloads, isRestart = append(outdatedDownloads, d), isRestart || d.isRestartedBy(read)
		}
	}
	for _, d := range outdatedDownloads {
		d.isAbandoned = d.isAbandoned || isRestart && (d.isRestartPossible || d.isPartOfFullScan(outdatedDownloads))
	}
}

// recordFullScans saves the results of isPartOfFullScan before Arrow's opening removes its complete downloads.
func recordFullScans(downloads []*trackedDownload) {
	downloads = slices.DeleteFunc(slices.Clone(downloads), func(d *trackedDownload) bool { return d.program != arrowProgram })
	if slices.ContainsFunc(downloads, func(d *trackedDownload) bool { return len(d.missing) == 0 }) {
		for _, d := range downloads {
			d.isRestartPossible = d.isRestartPossible || d.isUnfinished() && d.isPartOfFullScan(downloads)
		}
	}
}

// isRestartedBy reports whether read requests the first or the last byte of another version, and d has already got that byte
// of its own. A new reader starts with the header or the footer.
func (d *trackedDownload) isRestartedBy(read objectRead) bool {
	hasByte := func(offset int64) bool { return !slices.ContainsFunc(d.missing, byteRange{offset, 1}.overlapsRange) }
	// The footer of a small file is all of it, so its other ranges form a download that has neither byte.
	followsWholeFooter := d.size <= arrowFooterSize && read.bytes.length == min(read.info.Size, arrowFooterSize)
	return read.bytes.length > 0 &&
		(read.bytes.offset == 0 && hasByte(0) || read.bytes.offset+read.bytes.length == read.info.Size && (followsWholeFooter || hasByte(d.size-1)))
}

// isPartOfFullScan reports whether d and those of downloads that share a connection with it have got the whole version,
// except for a header and padding. A download of only the footer needs no shared connection.
func (d *trackedDownload) isPartOfFullScan(downloads []*trackedDownload) bool {
	missing, hasOnlyFooter := d.missing, len(subtractRanges([]byteRange{{0, max(1, d.size-arrowFooterSize)}}, d.missing)) == 0
	for _, other := range downloads {
		if other.version == d.version &&
			(hasOnlyFooter || slices.ContainsFunc(other.connections, func(c net.Conn) bool { return slices.Contains(d.connections, c) })) {
			missing = subtractRanges(missing, subtractRanges([]byteRange{{0, d.size}}, other.missing))
		}
	}
	var missingBytes int64
	for _, gap := range missing {
		missingBytes += gap.length
	}
	return missingBytes <= min(arrowFooterSize, d.size/100)
}

func subtractRanges(ranges, removedRanges []byteRange) []byteRange {
	for _, removed := range removedRanges {
		ranges = subtractRange(ranges, removed)
	}
	return ranges
}
