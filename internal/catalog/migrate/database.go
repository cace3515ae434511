package migrate

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/consensus/pending"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/topology"
)

// member describes the catalog database of a stopped server.
type member struct {
	Identity storage.Identity
	Applied  storage.Applied
	// CatalogFormat is that of the applied state.
	CatalogFormat int
	// Last is the end of the log. LastChange is its last unapplied entry that the migration must not drop, or zero.
	Last, LastChange quorum.LogPosition
}

func (m *member) isLegacy() bool { return m.CatalogFormat < topology.PreviousCatalogFormat }

func (m *member) countRecoveries() uint64 { return topology.CountRecoveries(m.Applied.Position.Index) }

func newPebbleOptions(files vfs.FS) *pebble.Options {
	// The calls that read or write return the errors that matter.
	return storage.NewPebbleOptions(files, slog.New(slog.DiscardHandler), func(error) {})
}

// readDatabase opens the database in directory read-only, and calls visit unless it holds no member.
func readDatabase(files vfs.FS, directory string, visit func(*pebble.DB, *member) error) error {
	options := newPebbleOptions(files)
	options.ReadOnly = true
	database, err := pebble.Open(directory, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil
	} else if err != nil {
		return newDatabaseError(directory, err)
	}
	described, err := describeMember(database)
	if err != nil {
		err = newDatabaseError(directory, err)
	} else if described != nil {
		err = visit(database, described)
	}
	return errors.Join(err, database.Close())
}

func newDatabaseError(directory string, cause error) error {
	return fmt.Errorf("read %s; if it is damaged, move it away and repeat the command: %w", directory, cause)
}

func describeMember(database *pebble.DB) (*member, error) {
	log, err := storage.OpenLog(database)
	if err != nil || log.Identity.Member == 0 {
		return nil, err
	}
	m := &member{Identity: log.Identity, Applied: log.Applied, Last: log.Last}
	m.CatalogFormat, err = state.ReadFormatVersion(database)
	var membershipChange quorum.LogPosition
	return m, errors.Join(err, storage.CheckContinuity(database, log.Applied.Position.Index),
		log.ScanEntries(log.Applied.Position.Index+1, log.Last.Index+1, func(entry *raftpb.Entry) bool {
			switch position := storage.GetEntryPosition(entry); {
			case entry.GetType() != raftpb.EntryNormal:
				// The leader changes the voters without a request, also while the servers stop. The last change may be dropped,
				// because the quorums before and after one change intersect. After two, selectSource may have seen no log of a quorum.
				if m.LastChange.IsBefore(membershipChange) {
					m.LastChange = membershipChange
				}
				membershipChange = position
			case mayBeAcknowledged(entry):
				m.LastChange = position
			}
			return true
		}))
}

// mayBeAcknowledged is false for a normal entry that no client waits for: one that the next leader or its sender issues again, or a voter's
// report of reads.
func mayBeAcknowledged(entry *raftpb.Entry) bool {
	_, encoded, hasCommand := pending.DecodeProposal(entry)
	if !hasCommand {
		return false
	}
	var command commands.Command
	if codec.Unmarshal(encoded, &command) != nil {
		return true
	}
	if command.Request != nil {
		return command.Request.Mutation.RecordReads == nil && command.Request.Mutation.ConfirmCertificate == nil
	}
	return command.Tick == nil && command.UpdateServers == nil && command.InitializeLegacy == nil && command.InitializeFormat4 == nil && command.InitializeFormat5 == nil
}

// convertState loads the backup stream source into a temporary database beside outputPath, converts it, and calls write.
func convertState(source io.Reader, outputPath string, conversion state.Conversion, write func(pebble.Reader, quorum.LogPosition) error) (err error) {
	directory, options := outputPath+".database", newPebbleOptions(vfs.Default)
	if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	database, err := pebble.Open(directory, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	builder, err := storage.NewTableBuilder(options, filepath.Join(directory, "staging"))
	if err != nil {
		return err
	}
	defer builder.Discard()
	position, err := backupfile.ReadState(source, builder.AddChunk)
	if err == nil {
		err = builder.Ingest(database, storage.State{})
	}
	if err != nil {
		return err
	}
	batch := database.NewIndexedBatch()
	defer batch.Close()
	if err := state.ConvertLegacyState(batch, conversion); err != nil {
		return err
	}
	return write(batch, position)
}
