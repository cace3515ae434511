package service

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

const (
	backupChunkSize = 4 << 20
	// maxBackupSessionCount bounds the database snapshots that backups hold on one voter.
	maxBackupSessionCount = 4
	// backupIdleTimeout ends a session whose client has stopped reading.
	backupIdleTimeout   = 30 * time.Second
	backupRecordTimeout = 3 * time.Second
)

// backupSessions holds the backups that this voter is streaming.
type backupSessions struct {
	mutex    sync.Mutex
	sessions map[uint64]*backupSession
}

type backupSession struct {
	stream    *io.PipeReader
	idleTimer *time.Timer
	// cancel ends the session and releases its snapshot.
	cancel context.CancelFunc
}

func (s *Service) handleStartBackup(ctx context.Context, peer *identity.Peer, request *catalog.BackupRequest) (*catalog.BackupSession, error) {
	if err := peer.RequireOperator(); err != nil {
		return nil, err
	}
	description := &catalog.BackupSession{Voter: s.getSelf(), ID: rand.Uint64(), StartedAt: getWallTime()}
	status, err := readLinearizable(ctx, s, func(view *queries.View) (*catalog.Status, error) { return view.GetStatus(), nil })
	if err != nil {
		return nil, err
	}
	description.Totals = status.Totals
	if request.Marker != nil {
		return description, s.openMarkedSession(description.ID, request.Marker)
	}
	record := catalog.AuditRecord{Time: description.StartedAt, Caller: peer.Name, Action: catalog.AuditBackup}
	// The two records make the deletes that the snapshot lacks leave marks. A catalog that takes no write must still give a backup.
	isRecorded := s.commitBackupRecords(record)
	if !isRecorded {
		if err := s.addReadRecord(ctx, record, localRead); err != nil {
			return nil, err
		}
	}
	stream, err := s.openBackupSession(description.ID, s.host.Backup)
	if err != nil {
		return nil, err
	}
	// An empty read waits for the first write, which follows the snapshot.
	if _, err = stream.Read(nil); err == nil && isRecorded {
		record.Action = catalog.AuditBackupSnapshot
		s.commitBackupRecords(record)
	}
	return description, err
}

// openMarkedSession returns once the session waits for marker.
func (s *Service) openMarkedSession(id uint64, marker *catalog.Tag) error {
	results := make(chan error, 2)
	if _, err := s.openBackupSession(id, func(ctx context.Context, destination io.Writer) error {
		err := s.host.BackupAtMarker(ctx, hex.AppendEncode(nil, marker[:]), func() { results <- nil }, destination)
		results <- err
		return err
	}); err != nil {
		return err
	}
	return <-results
}

func (s *Service) handleMarkBackup(_ context.Context, peer *identity.Peer, request *catalog.BackupRequest) (*catalog.Empty, error) {
	if err := cmp.Or(peer.RequireOperator(), s.checkServing()); err != nil {
		return nil, err
	}
	if request.Marker == nil {
		return nil, errcode.New(errcode.Invalid, "the backup request has no marker")
	}
	now := getWallTime()
	if !s.commitBackupRecords(catalog.AuditRecord{Time: now, Caller: peer.Name, Action: catalog.AuditBackup},
		catalog.AuditRecord{Time: now, Action: catalog.AuditBackupSnapshot, Detail: hex.EncodeToString(request.Marker[:])}) {
		return nil, errNotServing
	}
	return new(catalog.Empty), nil
}

// commitBackupRecords outlasts the request, which a client cancels once another voter has answered.
func (s *Service) commitBackupRecords(records ...catalog.AuditRecord) (isCommitted bool) {
	ctx, cancel := context.WithTimeout(s.ctx, backupRecordTimeout)
	defer cancel()
	return s.options.Catalog.RecordReads(ctx, records) == nil
}

func (s *Service) openBackupSession(id uint64, writeBackup func(context.Context, io.Writer) error) (*io.PipeReader, error) {
	table := &s.backups
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.sessions) >= maxBackupSessionCount {
		return nil, errcode.New(errcode.Overloaded, "%s is already streaming %d backups", s.getSelf(), len(table.sessions))
	}
	ctx, cancel := context.WithCancel(s.ctx)
	reader, writer := io.Pipe()
	table.sessions[id] = &backupSession{stream: reader, idleTimer: time.AfterFunc(backupIdleTimeout, cancel), cancel: cancel}
	go func() { writer.CloseWithError(writeBackup(ctx, writer)) }()
	context.AfterFunc(ctx, func() {
		reader.Close()
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(table.sessions, id)
	})
	return reader, nil
}

func (s *Service) handleBackupChunk(_ context.Context, peer *identity.Peer, id *uint64) (*catalog.BackupChunk, error) {
	if err := peer.RequireOperator(); err != nil {
		return nil, err
	}
	s.backups.mutex.Lock()
	session := s.backups.sessions[*id]
	s.backups.mutex.Unlock()
	if session == nil {
		return nil, errcode.New(errcode.NotFound, "backup session %x has ended", *id)
	}
	session.idleTimer.Reset(backupIdleTimeout)
	data := make([]byte, backupChunkSize)
	length, err := io.ReadFull(session.stream, data)
	if err == nil {
		return &catalog.BackupChunk{Data: data}, nil
	}
	session.cancel()
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	return &catalog.BackupChunk{Data: data[:length], IsLast: true}, nil
}
