// Package mutation lists the safeguards whose removal both the fault campaign and the simulation must notice.
package mutation

import "github.com/tinmoor/coset/test/faults/overlay"

// NewEdit returns an edit of the file at path under internal, for a test that runs in a directory under test.
func NewEdit(path, oldText, newText string) overlay.Edit {
	return overlay.NewEdit("../../internal/"+path, oldText, newText)
}

// Each of these removes one safeguard.
var (
	ShareFsync         = NewEdit("share/store/append.go", "return l.file.SyncData()", "return nil")
	CatalogFsync       = NewEdit("consensus/storage/write.go", "pebble.Sync", "pebble.NoSync")
	LinearizableLookup = NewEdit("consensus/quorum/read.go", "quorumSize := GetSize(len(stamp.Voters))", "quorumSize := 2")
	RestartGate        = NewEdit("consensus/monitor.go", "err = n.passGate()",
		"err = n.withLock(func() error { n.gate.RequirePosition(n.log.Last); n.updateGateLocked(); return nil })")
)
