package catalogclient

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// BackupSession is a session that StartBackup has opened.
type BackupSession struct {
	catalog.BackupSession
	// digestSource is the session of a second voter with the same marker.
	digestSource *catalog.BackupSession
}

// StartBackup opens a backup session on two voters. The caller must be an operator.
func (c *Client) StartBackup(ctx context.Context) (*BackupSession, error) {
	request := &catalog.BackupRequest{Marker: new(catalog.Tag)}
	_, _ = rand.Read(request.Marker[:]) // Read never returns an error.
	call := newCall(c, catalog.StartBackupEndpoint, request, toAnyVoter)
	var sessions [2]*catalog.BackupSession
	for index := range sessions {
		reply, err := call.run(ctx)
		if err != nil {
			return nil, err
		}
		reply.Value.Voter = call.executors[index]
		sessions[index] = reply.Value
	}
	session := &BackupSession{BackupSession: *sessions[1], digestSource: sessions[0]}
	session.StartedAt = min(session.StartedAt, session.digestSource.StartedAt)
	_, err := queryVoter(ctx, c, catalog.MarkBackupEndpoint, request)
	return session, err
}

// CopyBackup writes the stream of a session to destination, and compares it with the second voter's. It fails if a voter fails or
// takes longer than chunkTimeout for one chunk; a session cannot be resumed.
func (c *Client) CopyBackup(ctx context.Context, session *BackupSession, destination io.Writer, chunkTimeout time.Duration) error {
	digest, secondDigest := sha256.New(), sha256.New()
	copies, ctx := errgroup.WithContext(ctx)
	copies.Go(func() error {
		return c.copyBackupStream(ctx, &session.BackupSession, io.MultiWriter(destination, digest), chunkTimeout)
	})
	copies.Go(func() error { return c.copyBackupStream(ctx, session.digestSource, secondDigest, chunkTimeout) })
	if err := copies.Wait(); err != nil || bytes.Equal(digest.Sum(nil), secondDigest.Sum(nil)) {
		return err
	}
	return errcode.New(errcode.Corrupt, "the voters %s and %s sent different backups; inspect both, and run it again", session.Voter, session.digestSource.Voter)
}

func (c *Client) copyBackupStream(ctx context.Context, session *catalog.BackupSession, destination io.Writer, chunkTimeout time.Duration) error {
	for {
		chunkContext, cancel := context.WithTimeout(ctx, chunkTimeout)
		reply, err := catalog.BackupChunkEndpoint.Call(chunkContext, c.transport, session.Voter, &session.ID)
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
