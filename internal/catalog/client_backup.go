package catalog

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// BackupRequest starts a session, or commits its Marker.
type BackupRequest struct {
	// Marker is random. The snapshot is taken at the first command that contains it, or at once if it is nil.
	Marker *Tag `cbor:",omitempty"`
}

// BackupSession is a backup that one voter has agreed to stream.
type BackupSession struct {
	Voter topology.ServerID
	ID    uint64
	// StartedAt is the voter's wall clock. The backup has every commit that was acknowledged before.
	StartedAt Timestamp
	// Totals counts the catalog's contents at StartedAt.
	Totals Totals

	// witness is the session of a second voter with the same marker. It is nil before format 4.
	witness *BackupSession
}

// BackupChunk is the next part of a backup's stream.
type BackupChunk struct {
	Data   []byte
	IsLast bool
}

// StartBackup opens a backup session on two voters, or on one before format 4. The caller must be an operator.
func (c *Client) StartBackup(ctx context.Context) (*BackupSession, error) {
	if !c.credentials.GetConfig().HasCatalogFormat4() {
		return queryVoter(ctx, c, StartBackupEndpoint, &BackupRequest{})
	}
	request := &BackupRequest{Marker: new(Tag)}
	_, _ = rand.Read(request.Marker[:]) // Read never returns an error.
	call := newCall(c, StartBackupEndpoint, request, toAnyVoter)
	var session *BackupSession
	for index := range 2 {
		reply, err := call.run(ctx)
		if err != nil {
			return nil, err
		}
		reply.Value.Voter, reply.Value.witness = call.executors[index], session
		session = reply.Value
	}
	session.StartedAt = min(session.StartedAt, session.witness.StartedAt)
	_, err := queryVoter(ctx, c, MarkBackupEndpoint, request)
	return session, err
}

// CopyBackup writes the stream of a session to destination, and compares it with the second voter's. It fails if a voter fails or
// takes longer than chunkTimeout for one chunk; a session cannot be resumed.
func (c *Client) CopyBackup(ctx context.Context, session *BackupSession, destination io.Writer, chunkTimeout time.Duration) error {
	if session.witness == nil {
		return c.copyBackupStream(ctx, session, destination, chunkTimeout)
	}
	digest, witnessDigest := sha256.New(), sha256.New()
	copies, ctx := errgroup.WithContext(ctx)
	copies.Go(func() error {
		return c.copyBackupStream(ctx, session, io.MultiWriter(destination, digest), chunkTimeout)
	})
	copies.Go(func() error { return c.copyBackupStream(ctx, session.witness, witnessDigest, chunkTimeout) })
	if err := copies.Wait(); err != nil || bytes.Equal(digest.Sum(nil), witnessDigest.Sum(nil)) {
		return err
	}
	return errcode.New(errcode.Corrupt, "the voters %s and %s sent different backups; inspect both, and run it again", session.Voter, session.witness.Voter)
}

func (c *Client) copyBackupStream(ctx context.Context, session *BackupSession, destination io.Writer, chunkTimeout time.Duration) error {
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
