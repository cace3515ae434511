package locks

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// A keeper is a server that stores a copy of the lock log. A change is acknowledged once two thirds of the keepers have it, and a restored
// catalog asks three fifths. So of 75 keepers, at least 20 are in both sets, and an entry counts if minCopyCount servers have it.
//
// Each set of the arbiter record has its keepers, and both rules hold for each set. The record drops its outgoing set only once the
// keepers of the other have the log. So the record that a restored catalog takes from the servers names a set that has every change.

// minCopyCount keeps 6 lying servers from forging a lock, and leaves room for 13 keepers that lie or have lost their disks.
const minCopyCount = 7

func countSurveyQuorum(keeperCount int) int { return max(minCopyCount, (3*keeperCount+4)/5) }

// listKeeperSets returns the keepers of each set of arbiters.
func listKeeperSets(config *topology.Config, arbiters *topology.Arbiters) (sets [][]topology.ServerID) {
	for _, groups := range arbiters.ListSets() {
		sets = append(sets, config.ListLockKeepers(groups))
	}
	return sets
}

// Only servers may call these.
var (
	// copyLog returns once the server has synced the lock log through a sequence. It takes the entries from two voters, and not from the caller.
	copyLog = transport.Endpoint[uint64, struct{}]{Method: 0x2b2, Priority: transport.Interactive}
	// readLogCopy returns the first page of the server's copy after a sequence.
	readLogCopy = transport.Endpoint[uint64, copiedPage]{Method: 0x2b3, Priority: transport.Bulk}
)

type copiedPage struct {
	Page objectlock.LogPage
	// LastSequence is the end of the server's copy.
	LastSequence uint64
}

// LogSource is the part of catalogclient.Client from which a keeper copies.
type LogSource interface {
	ListLockLog(context.Context, objectlock.LogRange) (*objectlock.LogPage, error)
}

type keeper struct {
	source LogSource
	mutex  wait.Mutex
	file   logFile
}

// RegisterKeeper lets the server keep a copy of the lock log in directory. It uses the disk only once a leader asks it to.
func RegisterKeeper(server *transport.Server, source LogSource, files vfs.FS, directory string) {
	k := &keeper{source: source, file: logFile{files: files, path: files.PathJoin(directory, LogFileName)}}
	copyLog.Handle(server, k.handleCopyLog)
	readLogCopy.Handle(server, k.handleReadLogCopy)
}

func (k *keeper) handleCopyLog(ctx context.Context, peer *identity.Peer, through *uint64) (*struct{}, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	for {
		var after uint64
		err := k.useFile(func(file *logFile) error {
			if after = file.end.sequence; after >= *through {
				return file.appendPage(nil)
			}
			return nil
		})
		if err != nil || after >= *through {
			return &struct{}{}, err
		}
		page, err := k.source.ListLockLog(ctx, objectlock.LogRange{After: after, Through: *through})
		if err == nil {
			err = k.useFile(func(file *logFile) error {
				if page.After != file.end.sequence {
					return nil // Another call has appended meanwhile.
				}
				return file.appendPage(page)
			})
		}
		if err != nil {
			return nil, err
		}
	}
}

func (k *keeper) handleReadLogCopy(_ context.Context, peer *identity.Peer, after *uint64) (*copiedPage, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	copied := new(copiedPage)
	return copied, k.useFile(func(file *logFile) (err error) {
		copied.LastSequence = file.end.sequence
		copied.Page, err = file.readPage(*after)
		return err
	})
}

func (k *keeper) useFile(use func(*logFile) error) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if err := k.file.loadIndex(); err != nil {
		return err
	}
	return use(&k.file)
}
