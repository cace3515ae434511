package disk

import "github.com/cockroachdb/pebble/v2/vfs"

type operationKind uint8

const (
	// The error of a readOperation, which includes lookups and removals, may concern one file only. See IsLocalDamage.
	readOperation operationKind = iota
	// The error of a writeOperation or a syncOperation is a failure of the disk.
	writeOperation
	syncOperation
)

// observeOperation runs one operation that transfers byteCount bytes.
func observeOperation[Result any](m *Monitor, kind operationKind, byteCount int, run func() (Result, error)) (Result, error) {
	started := m.load.beginOperation()
	result, err := run()
	if kind == readOperation && isDeviceError(err) {
		result, err = run() // A share is erased for a read error, so a transient one must not count.
	}
	m.load.endOperation(started, kind, byteCount)
	switch {
	case err == nil:
	case IsSpaceError(err):
		m.space.recordExhaustion()
	case kind != readOperation && isDeviceError(err):
		m.RecordFailure(err)
	}
	return result, err
}

func (m *Monitor) observeCall(kind operationKind, run func() error) error {
	_, err := observeOperation(m, kind, 0, func() (struct{}, error) { return struct{}{}, run() })
	return err
}

// observedFS reports the operations that a running store uses to its monitor.
type observedFS struct {
	vfs.FS
	monitor *Monitor
}

func (o observedFS) observeOpen(kind operationKind, open func() (vfs.File, error)) (vfs.File, error) {
	file, err := observeOperation(o.monitor, kind, 0, open)
	if err != nil {
		return nil, err
	}
	return &observedFile{file, o.monitor}, nil
}

func (o observedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return o.observeOpen(writeOperation, func() (vfs.File, error) { return o.FS.Create(name, category) })
}

func (o observedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return o.observeOpen(readOperation, func() (vfs.File, error) { return o.FS.Open(name, options...) })
}

func (o observedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return o.observeOpen(readOperation, func() (vfs.File, error) { return o.FS.OpenReadWrite(name, category, options...) })
}

func (o observedFS) OpenDir(name string) (vfs.File, error) {
	return o.observeOpen(readOperation, func() (vfs.File, error) { return o.FS.OpenDir(name) })
}

func (o observedFS) Remove(name string) error {
	return o.monitor.observeCall(readOperation, func() error { return o.FS.Remove(name) })
}

func (o observedFS) Stat(name string) (vfs.FileInfo, error) {
	return observeOperation(o.monitor, readOperation, 0, func() (vfs.FileInfo, error) { return o.FS.Stat(name) })
}

func (o observedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return observeOperation(o.monitor, readOperation, 0, func() (vfs.DiskUsage, error) { return o.FS.GetDiskUsage(path) })
}

func (o observedFS) Unwrap() vfs.FS { return o.FS }

type observedFile struct {
	vfs.File
	monitor *Monitor
}

func (o *observedFile) ReadAt(destination []byte, offset int64) (int, error) {
	return observeOperation(o.monitor, readOperation, len(destination), func() (int, error) { return o.File.ReadAt(destination, offset) })
}

func (o *observedFile) Write(data []byte) (int, error) {
	return observeOperation(o.monitor, writeOperation, len(data), func() (int, error) { return o.File.Write(data) })
}

func (o *observedFile) WriteAt(data []byte, offset int64) (int, error) {
	return observeOperation(o.monitor, writeOperation, len(data), func() (int, error) { return o.File.WriteAt(data, offset) })
}

func (o *observedFile) Sync() error { return o.monitor.observeCall(syncOperation, o.File.Sync) }

func (o *observedFile) SyncData() error { return o.monitor.observeCall(syncOperation, o.File.SyncData) }

func (o *observedFile) SyncTo(length int64) (isFullSync bool, err error) {
	return observeOperation(o.monitor, writeOperation, 0, func() (bool, error) { return startWriteback(o.File, length) })
}
