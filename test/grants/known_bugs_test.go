package grants

import (
	"bytes"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

// expectServedShares records that servers should refuse reader the segment of key once endAccess has run, and do not.
func (f *fixture) expectServedShares(reader *lab, key string, endAccess func()) {
	f.owner.runCommand(0, "put - genomes/"+key)
	segments := f.listSegments(key)
	require.Len(f, segments, 1)
	_, err := reader.session.Catalog.Lookup(f.Context(), bucket, key)
	require.NoError(f, err)
	endAccess()
	time.Sleep(5 * time.Second)
	servedCount := reader.countServedShares(f.GetConfig().ListServers(), segments[0])
	knownbug.ExpectFailure(f.T, func(t assert.TestingT) { assert.Zero(t, servedCount, key) })
}

func TestKnownBugLabFetchesVersionThatItLookedUpBeforeItsAccessEnded(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.createGrant("shared/", "read", "1h")
		// An S3 client moves a file by a copy and a delete.
		f.expectServedShares(f.visitor, "shared/moved", func() {
			f.owner.runCommand(0, "cp genomes/shared/moved genomes/private/moved")
			f.owner.runCommand(0, "rm genomes/shared/moved")
		})

		f.owner.runCommand(0, "bucket versioning genomes on")
		f.expectServedShares(f.addLab("reader", "genomes:read"), "withdrawn", func() {
			f.owner.runCommand(0, "legal-hold on genomes/withdrawn")
			f.owner.runCommand(5, "rm --purge genomes/withdrawn")
		})
	})
}

func TestKnownBugChangeLogKeepsTheNameOfAPurgedKey(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		cursor := f.owner.readCursor("genomes")
		f.owner.runCommand(0, "put - genomes/patient-17")
		f.owner.runCommand(0, "rm --purge genomes/patient-17")
		output := f.owner.runCommand(0, "watch --no-follow genomes --after "+cursor)
		knownbug.ExpectFailure(f.T, func(t assert.TestingT) { assert.NotContains(t, output, "patient-17") })
	})
}

func TestKnownBugPurgeMissesCopyFromBeforeTheUpgrade(t *testing.T) {
	runWithOptions(t, clustertest.Options{ConfigureCluster: clustertest.UsePreviousFormat}, func(f *fixture) {
		owner := f.addLab("two-buckets", "genomes:admin,archive:admin")
		owner.runCommand(0, "bucket create archive")
		owner.runCommand(0, "put - genomes/patient-17")
		owner.runCommand(0, "cp genomes/patient-17 archive/copy")
		f.EndUpgrade()
		record, err := owner.client.Purge(f.Context(), bucket, "patient-17", coset.PurgeOptions{})
		require.Equal(f, 1, record.VersionCount, "%v", err)
		require.Contains(f, owner.runCommand(0, "get archive/copy -"), "ACGT")
		knownbug.ExpectFailure(f.T, func(t assert.TestingT) { assert.NotEmpty(t, record.Copies) })
	})
}

func TestKnownBugRecipientIsRefusedARenamedFile(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.createGrant("shared/", "read,list", "1h")
		sequencer := f.addLab("sequencer", "genomes:read+write")
		data := sequencer.putLarge("private/sample")
		sequencer.runCommand(0, "mv genomes/private/sample genomes/shared/sample")
		segments := f.listSegments("shared/sample")
		requireReadable := func() {
			f.requireServed(f.GetConfig().CountShares(), segments...)
			require.True(f, f.visitor.runCommand(0, "get genomes/shared/sample -") == string(data), "the contents differ")
		}
		requireReadable()

		f.applyConfig(f.Identity.RevokePeer(sequencer.session.Credentials.GetSelf()))
		time.Sleep(5 * time.Second) // The servers' cached decisions expire.
		require.Contains(f, f.visitor.runCommand(0, "ls genomes/shared/"), "shared/sample")
		// Only a denial is the bug, and only the right contents are its fix.
		contents, readErr := f.visitor.readObject("shared/sample")
		if readErr == nil {
			require.True(f, bytes.Equal(data, contents), "the contents differ")
		} else {
			require.ErrorIs(f, readErr, coset.ErrPermission)
			require.NotErrorIs(f, readErr, coset.ErrUnavailable)
		}
		knownbug.ExpectFailure(f.T, func(t assert.TestingT) { assert.NoError(t, readErr) })

		// A repetition of the grant is the remedy.
		f.createGrant("shared/", "read,list", "1h")
		time.Sleep(5 * time.Second)
		requireReadable()
	})
}

// readObject returns the contents of the current version of key.
func (l *lab) readObject(key string) ([]byte, error) {
	object, err := l.client.OpenObject(l.Context(), bucket, key)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(io.NewSectionReader(object, 0, math.MaxInt64))
}
