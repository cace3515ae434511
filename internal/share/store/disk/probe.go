package disk

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/wait"
)

const (
	// ProbeName is the name of the probe file.
	ProbeName = "probe"
	// probeSize is a whole block, whose write needs no read and so repairs an unreadable sector.
	probeSize = 4 << 10
	// probeInterval is the longest time between two probes.
	probeInterval = 2 * time.Second
	// Above suspectServiceTime a disk is probed at each sample, so that one long operation does not make it slow.
	suspectServiceTime = 50 * time.Millisecond
)

func (m *Monitor) runProbes(ctx context.Context, checkDirectory func() error) error {
	var probedAt time.Time
	for {
		if err := checkDirectory(); err != nil {
			return err
		}
		m.MeasureSpace()
		if time.Since(probedAt) >= probeInterval || m.GetHealth().ServiceTime > suspectServiceTime {
			probedAt = time.Now()
			_ = m.Probe() // Probe records its error.
			m.probeInaccessibleFile()
		}
		if wait.Sleep(ctx, sampleInterval) != nil {
			return nil
		}
	}
}

// Probe writes, syncs and reads a small file. A lack of space is no error.
func (m *Monitor) Probe() error {
	m.probeMutex.Lock()
	defer m.probeMutex.Unlock()
	err := m.rewriteProbeFile()
	if IsSpaceError(err) {
		return nil
	}
	if isDeviceError(err) {
		m.RecordFailure(err)
	}
	return err
}

func (m *Monitor) rewriteProbeFile() error {
	fs := m.GetFS()
	file, err := fs.OpenReadWrite(fs.PathJoin(m.options.Directory, ProbeName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	sector := make([]byte, probeSize)
	if _, err = file.WriteAt(sector, 0); err == nil {
		err = m.load.measureProbe(file.SyncData)
	}
	if err == nil {
		_, err = io.ReadFull(io.NewSectionReader(file, 0, int64(len(sector))), sector)
	}
	return errors.Join(err, file.Close())
}

func (m *Monitor) probeInaccessibleFile() {
	path := m.inaccessiblePath.Swap(nil)
	if path == nil {
		return
	}
	file, err := m.GetFS().Open(*path)
	if err == nil {
		_, err = file.ReadAt(make([]byte, 1), 0)
		_ = file.Close() // The file was only read.
	}
	m.recordInaccessibleFile(err)
}
