package catalog

import (
	"context"
	"io"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// BackupSession is a backup that one voter has agreed to stream.
type BackupSession struct {
	Voter topology.ServerID
	ID    uint64
	// StartedAt is the voter's wall clock. The backup has every commit that was acknowledged before.
	StartedAt Timestamp
	// Totals counts the catalog's contents at StartedAt.
	Totals Totals
}

// BackupChunk is the next part of a backup's stream.
type BackupChunk struct {
	Data   []byte
	IsLast bool
}

// StartBackup opens a backup session on any voter. The caller must be an administrator.
func (c *Client) StartBackup(ctx context.Context) (*BackupSession, error) {
	return queryVoter(ctx, c, StartBackupEndpoint, &Empty{})
}

// CopyBackup writes the stream of a session to destination. It fails if the voter fails or takes longer
// than chunkTimeout for one chunk; a session cannot be resumed.
func (c *Client) CopyBackup(ctx context.Context, session *BackupSession, destination io.Writer, chunkTimeout time.Duration) error {
	for {
		chunkContext, cancel := context.WithTimeout(ctx, chunkTimeout)
		reply, err := BackupChunkEndpoint.Call(chunkContext, c.transport, session.Voter, &session.ID)
		cancel()
		if err == nil && reply.Value == nil {
			err = errcode.ErrNotLeader
		}
		if err != nil {
			return errcode.New(errcode.Unavailable, "the backup from %s was interrupted; run it again: %w", session.Voter, err)
		}
		if _, err := destination.Write(reply.Value.Data); err != nil || reply.Value.IsLast {
			return err
		}
	}
}
