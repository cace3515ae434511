package scrub

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// progressFileName names a file that holds the CRC-32 of the rest, and then a progressContents in CBOR.
	progressFileName = "scrub-ledger"
	// maxFindingCount limits a server's own findings, and separately those of others, so that false reports displace none.
	// At the first limit, a pass waits at the next inconsistent segment.
	maxFindingCount = 1024
	maxSuspectCount = 64
	// maxWriterLength exceeds the length of a name in a certificate.
	maxWriterLength = 255
	// maxPassCount is far above the placements of a group. Those with the lowest IDs, which have moved away, are dropped.
	maxPassCount = 128
)

// Finding is a segment whose shares do not form a codeword. Only a client can tell which of them are right.
type Finding struct {
	Segment segment.ID
	// Descriptor hashes to Segment, so no server can report a false bucket.
	Descriptor  segment.Descriptor
	ShareLength int64
	// Suspects contradict the other holders, so either may be wrong. The list is empty if no large set of holders agrees.
	Suspects []topology.ServerID `cbor:",omitempty"`
	// IsOwn means that a check of this progress store's server has failed, and IsOfMovedShare that it was CompareShares. No other
	// server can clear such a finding.
	IsOwn, IsOfMovedShare bool `cbor:",omitempty"`
}

// selectValidFindings returns those of another server's findings that have the right descriptor, as reports.
func selectValidFindings(findings []Finding) (valid []Finding) {
	for _, finding := range findings[:min(len(findings), 2*maxFindingCount)] {
		if finding.Descriptor.ComputeID() == finding.Segment && catalog.ValidateBucketName(finding.Descriptor.Bucket) == nil &&
			len(finding.Descriptor.Writer) <= maxWriterLength {
			finding.Suspects = finding.Suspects[:min(len(finding.Suspects), maxSuspectCount)]
			finding.IsOwn, finding.IsOfMovedShare = false, false
			valid = append(valid, finding)
		}
	}
	return valid
}

// progressContents is what the scrub must remember. Every server of a group stores a copy, because any may become its coordinator.
// It is also the form of an update, in which Findings are added and Passes replace those of the same placement.
type progressContents struct {
	// Findings is in ascending order of segment, and Passes of placement.
	Findings []Finding `cbor:",omitempty"`
	Passes   []pass    `cbor:",omitempty"`
}

func (p *progressContents) findFinding(id segment.ID) (position int, exists bool) {
	return slices.BinarySearchFunc(p.Findings, id, func(finding Finding, id segment.ID) int { return bytes.Compare(finding.Segment[:], id[:]) })
}

func (p *progressContents) findPass(id topology.PlacementID) (position int, exists bool) {
	return slices.BinarySearchFunc(p.Passes, id, func(stored pass, id topology.PlacementID) int { return cmp.Compare(stored.Placement, id) })
}

// getPass returns a pass that has not started if there is none.
func (p *progressContents) getPass(placement topology.PlacementID) pass {
	if position, exists := p.findPass(placement); exists {
		return p.Passes[position]
	}
	return pass{Placement: placement}
}

func (p *progressContents) setPass(added pass) {
	if position, exists := p.findPass(added.Placement); exists {
		p.Passes[position] = added
	} else {
		p.Passes = slices.Insert(p.Passes, position, added)
	}
	p.Passes = p.Passes[max(0, len(p.Passes)-maxPassCount):]
}

// hasRoom reports whether addFinding would store a finding for id with the given IsOwn.
func (p *progressContents) hasRoom(id segment.ID, isOwn bool) bool {
	if position, exists := p.findFinding(id); exists && (p.Findings[position].IsOwn || !isOwn) {
		return true
	}
	count := 0
	for position := range p.Findings {
		if p.Findings[position].IsOwn == isOwn {
			count++
		}
	}
	return count < maxFindingCount
}

// addFinding keeps the earlier suspects of the segment, which a later check may have missed. An own finding takes precedence.
// It reports whether the segment had none.
func (p *progressContents) addFinding(added Finding) (isNew bool) {
	if !p.hasRoom(added.Segment, added.IsOwn) {
		return false
	}
	position, exists := p.findFinding(added.Segment)
	if !exists {
		p.Findings = slices.Insert(p.Findings, position, added)
	}
	first, second := p.Findings[position], added
	if added.IsOwn {
		first, second = second, first
	}
	suspects := slices.Concat(first.Suspects, planner.RemoveServers(second.Suspects, first.Suspects))
	first.Suspects, first.IsOfMovedShare = suspects[:min(len(suspects), maxSuspectCount)], first.IsOfMovedShare || second.IsOfMovedShare
	p.Findings[position] = first
	return !exists
}

// progressStore is one server's copy. Readers never wait for the disk.
type progressStore struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger
	// contents is replaced, never modified. writeMutex, which is held while the disk works, orders the changes.
	contents   atomic.Pointer[progressContents]
	writeMutex wait.Mutex
	// written is the encoding that the file holds.
	written []byte
}

// loadProgressStore returns an empty progress store if the file is damaged. The group's coordinator then sends its own.
func loadProgressStore(fileSystem vfs.FS, directory string, logger *slog.Logger) *progressStore {
	p, contents := &progressStore{fs: fileSystem, path: fileSystem.PathJoin(directory, progressFileName), logger: logger}, &progressContents{}
	if err := p.readFile(contents); err != nil {
		if contents = (&progressContents{}); !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("read the scrub's ledger", "error", err)
		}
	}
	p.contents.Store(contents)
	p.written = codec.Marshal(contents)
	return p
}

func (p *progressStore) readFile(contents *progressContents) error {
	data, err := vfsfile.Read(p.fs, p.path)
	if err != nil {
		return err
	}
	if len(data) < crc32.Size || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		return errors.New("wrong checksum")
	}
	return codec.Unmarshal(data[crc32.Size:], contents)
}

// getContents returns a value that the caller must not modify.
func (p *progressStore) getContents() *progressContents { return p.contents.Load() }

// updateContents applies change and makes the result durable. If the disk refuses that, the change holds in memory, and
// the group's other copies remain.
func (p *progressStore) updateContents(change func(*progressContents)) {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	previous := p.getContents()
	contents := &progressContents{Findings: slices.Clone(previous.Findings), Passes: slices.Clone(previous.Passes)}
	change(contents)
	p.contents.Store(contents)
	if encoded := codec.Marshal(contents); !bytes.Equal(encoded, p.written) {
		if err := vfsfile.Replace(p.fs, p.path, append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded...)); err != nil {
			p.logger.Warn("write the scrub's ledger", "error", err)
		} else {
			p.written = encoded
		}
	}
}
