package grants

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
)

func TestRecipientReadsOnlyItsPrefix(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "bucket versioning genomes on")
		f.owner.runCommand(0, "put - genomes/A/old")
		kept := f.listSegments("A/old")
		f.owner.runCommand(0, "put - genomes/A/old")
		expected := map[string][]byte{"A/large": f.owner.putLarge("A/large"), "A/deep/parts": f.owner.putParts("A/deep/parts")}
		f.owner.putLarge("AB/large")
		f.owner.putParts("B/parts")
		f.visitor.runCommand(5, "get genomes/A/old -")

		id := f.createGrant("A", "read,list", "30d")
		expected["A/later"], expected["A"] = f.owner.putLarge("A/later"), f.owner.putParts("A")
		clienttest.RequireObjects(f, f.visitor.client, expected)
		directory := f.TempDir()
		f.visitor.runCommand(0, "get -r genomes/A/ "+directory+"/tree")
		f.visitor.runCommand(0, "sync genomes/A/ "+directory+"/synced")
		require.Len(f, clitest.ReadTree(f.T, filepath.Join(directory, "tree")), 4)
		require.Len(f, clitest.ReadTree(f.T, filepath.Join(directory, "synced")), 4)
		require.Contains(f, f.visitor.runCommand(0, "ls"), bucket)
		require.Contains(f, f.visitor.runCommand(0, "stat genomes/A/old"), "A/old")
		require.Contains(f, f.visitor.runCommand(0, "grant list genomes"), id+" active visitor read,list")
		require.Contains(f, f.visitor.runCommand(5, "ls genomes/A"), "add a slash")
		for _, command := range []string{
			"get genomes/AB/large -", "get genomes/B/parts -", "get genomes/absent -", "stat genomes/AB/large", "ls genomes", "ls genomes/AB/",
			"ls --versions genomes/A/", "put - genomes/A/new", "rm genomes/A/old", "grant revoke genomes " + id, "admin audit-log genomes",
			"grant create genomes/A/deep --to other --actions read --expires 1h", fmt.Sprintf("get --version %x genomes/A/old -", kept[0][:16]),
		} {
			f.visitor.runCommand(5, command)
		}
		f.addLab("other", "home:read").runCommand(5, "get genomes/A/old -")

		// The retention of a later version opens no earlier one.
		time.Sleep(2 * retention)
		f.owner.runCommand(0, "put - genomes/A/old")
		f.requireServed(75, f.listSegments("A/large")...)
		f.requireServed(0, append(append(f.listSegments("AB/large"), f.listSegments("B/parts")...), kept...)...)
		foreign := f.listSegments("AB/large")
		placements, err := f.visitor.session.Catalog.GetSegments(f.Context(), foreign)
		require.NoError(f, err)
		require.Zero(f, placements[0])
		audit := f.owner.runCommand(0, "admin audit-log genomes")
		require.Contains(f, audit, "owner create-grant id="+id+" to=visitor")
		require.Regexp(f, `visitor read \w+ genomes/A/large`, audit)
		require.Contains(f, audit, "visitor denied read genomes/AB/large")
	})
}

func TestReadInProgressOutlastsAnOverwrite(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		expected := f.owner.putLarge("A/large")
		f.createGrant("A/", "read", "1h")
		version, err := f.visitor.client.PinVersion(f.Context(), bucket, "A/large", coset.PinOptions{})
		require.NoError(f, err)
		defer version.Close()
		f.owner.runCommand(0, "put - genomes/A/large")
		time.Sleep(3 * retention)
		actual := make([]byte, len(expected))
		_, err = version.ReadAt(actual, 0)
		require.NoError(f, err)
		require.True(f, bytes.Equal(expected, actual))
		f.visitor.runCommand(5, "ls genomes/A/")
	})
}

// writeSegment stores ACGT as the head of key without the public package's checks, and lets edit change the commit.
func (l *lab) writeSegment(key string, scope segment.Scope, edit func(*catalog.CommitRequest)) error {
	engine := transfer.NewEngine(transfer.Options{Transport: l.session.Transport, Timeout: 5 * time.Second, MemoryLimit: memoryLimit})
	defer engine.Drain(l.session)
	return upload.NewUploader(engine, l.session, entropy.New(nil)).WriteSegment(l.Context(), upload.WriteRequest{
		Bucket: bucket, Binding: segment.Binding{Key: key}, Scope: scope, Input: strings.NewReader("ACGT"),
		GetTrailer: func() (transfer.Trailer, error) { return transfer.Trailer{}, nil },
		Commit: func(ctx context.Context, written catalog.WrittenSegment) error {
			request := catalog.CommitRequest{Key: key, Head: written}
			edit(&request)
			_, err := l.session.Catalog.Commit(ctx, request)
			return err
		},
	})
}

func TestRecipientWritesOnlyItsPrefix(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "bucket versioning genomes on")
		f.owner.runCommand(0, "put - genomes/AB/x")
		f.createGrant("A", "write", "1h")
		f.createGrant("B", "read", "1h")
		f.visitor.runCommand(0, "put - genomes/A/small")
		expected := map[string][]byte{"A/small": []byte("ACGT"), "A/large": f.visitor.putLarge("A/large"), "A/parts": f.visitor.putParts("A/parts")}
		clienttest.RequireObjects(f, f.owner.client, expected)
		f.requireServed(0, f.listSegments("A/small")...)
		version := f.listSegments("A/small")[0]
		for _, command := range []string{
			"put - genomes/AB/x", "put - genomes/B/x", "rm genomes/AB/x", "get genomes/A/small -", "ls genomes/A/", "rm --purge genomes/A/small",
			"undelete genomes/A/small", "bucket delete genomes", fmt.Sprintf("rm --version %x genomes/A/small", version[:16]),
		} {
			f.visitor.runCommand(5, command)
		}
		_, err := f.visitor.client.DeleteObjects(f.Context(), bucket, []coset.Deletion{{Key: "A/small"}, {Key: "AB/x"}})
		require.ErrorIs(f, err, coset.ErrPermission)
		f.visitor.runCommand(0, "rm genomes/A/small")

		// The share servers refuse these before any commit.
		for _, scope := range []segment.Scope{{}, segment.ComputeScope("AB"), segment.ComputeScope("B"), segment.ComputeScope("")} {
			err := f.visitor.writeSegment("AB/x", scope, func(*catalog.CommitRequest) { f.Error("the servers have stored the shares") })
			require.Regexp(f, "may not write|has no grant", err.Error())
		}
		// No honest catalog commits this segment, and no reader accepts it from another.
		var head catalog.SegmentRecord
		require.ErrorIs(f, f.visitor.writeSegment("AB/x", segment.ComputeScope("A"), func(request *catalog.CommitRequest) { head = request.Head.Record }), errcode.ErrInvalid)
		engine := transfer.NewEngine(transfer.Options{Transport: f.owner.session.Transport, Timeout: time.Second, MemoryLimit: memoryLimit})
		_, err = download.NewDownloader(engine, f.owner.session, -1).OpenSegment(bucket, segment.Binding{Key: "AB/x"}, head)
		require.ErrorContains(f, err, "does not cover the key")

		// The bucket heals, and so does a segment with a scope.
		f.Kill("g01s03")
		f.Wipe("g01s03")
		f.Start("g01s03")
		f.WaitUntilHealthy()
		require.Equal(f, 75, f.owner.countServedShares(f.GetConfig().ListServers(), f.listSegments("A/large")[0]))
	})
}

func TestGrantNamesTheSegmentsOfAnEarlierRelease(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		omitName := func(request *catalog.CommitRequest) { request.Head.NameProof = nil }
		require.NoError(f, f.owner.writeSegment("A/old", segment.Scope{}, omitName))
		require.NoError(f, f.owner.writeSegment("AB/old", segment.Scope{}, omitName))
		f.createGrant("A", "read", "1h")
		require.Equal(f, "ACGT", f.visitor.runCommand(0, "get genomes/A/old -"))
		f.requireServed(0, f.listSegments("AB/old")...)

		require.NoError(f, f.owner.writeSegment("A/later", segment.Scope{}, omitName))
		require.Contains(f, f.visitor.runCommand(5, "get genomes/A/later -"), "repeat coset grant create")
		f.createGrant("A", "read", "1h")
		f.visitor.runCommand(0, "get genomes/A/later -")

		// This is what a lying catalog would list to get another key's segment named.
		require.NoError(f, f.owner.writeSegment("B/secret", segment.Scope{}, func(request *catalog.CommitRequest) { request.Key, request.Head.NameProof = "A/planted", nil }))
		require.Contains(f, f.owner.runCommand(1, "grant create genomes/A --to visitor --actions read --expires 1h"), "genomes/A/planted")
		f.requireServed(0, f.listSegments("A/planted")...)
	})
}

func TestGrantCoversFilesFromBeforeTheEndOfTheUpgrade(t *testing.T) {
	runWithOptions(t, clustertest.Options{ConfigureCluster: clustertest.UsePreviousFormat}, func(f *fixture) {
		expected := map[string][]byte{"A/parts": f.owner.putParts("A/parts"), "A/large": f.owner.putLarge("A/large")}
		f.visitor.runCommand(5, "put - genomes/A/new")
		f.requireServed(0, f.listSegments("A/parts")...)
		f.EndUpgrade()
		f.createGrant("A", "read", "1h")
		clienttest.RequireObjects(f, f.visitor.client, expected)
	})
}

func TestRecipientReadsCORSRulesAndAStrangerLeavesNoDenial(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		rules := []coset.CORSRule{{AllowedOrigins: []string{"https://viewer.example"}, AllowedMethods: []string{"GET"}}}
		require.NoError(f, f.owner.client.ConfigureBucket(f.Context(), bucket, coset.BucketSettings{CORS: &rules}))
		_, err := f.visitor.client.GetBucketCORS(f.Context(), bucket)
		require.ErrorIs(f, err, coset.ErrPermission)
		time.Sleep(10 * time.Second) // A voter commits its records of denials within this time.
		require.NotContains(f, f.owner.runCommand(0, "admin audit-log genomes"), "visitor")
		f.createGrant("A", "read", "1h")
		received, err := f.visitor.client.GetBucketCORS(f.Context(), bucket)
		require.NoError(f, err)
		require.Equal(f, rules, received)
	})
}

func TestInvalidGrantsAreRefused(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for arguments, expected := range map[string]string{
			"genomes/A --to visitor --actions admin --expires 1h": "read,list,write", "genomes/A --to visitor --actions read --expires 4000d": "10 years",
			"genomes/A/* --to visitor --actions read --expires 1h": "plain text", "genomes/A --to a/b --actions read --expires 1h": "client name",
			"genomes/A --to visitor --actions read": "expires", "genomes/A --to visitor --actions read --expires 0s": "positive",
		} {
			require.Contains(f, f.owner.runCommand(2, "grant create "+arguments), expected)
		}
		f.visitor.runCommand(3, "grant create home/A --to owner --actions write --expires 1h")
		f.owner.runCommand(3, "grant revoke genomes "+strings.Repeat("0", 32))
		f.owner.runCommand(2, "grant revoke genomes 12")
		f.addLab("writer", "genomes:read+write").runCommand(5, "grant create genomes/A --to visitor --actions read --expires 1h")

		unsigned := grant.Grant{Bucket: bucket, Prefix: "A", Recipient: "visitor", Actions: grant.Read, ExpiresAt: time.Now().Add(time.Hour).Unix()}
		widened := grant.Sign(f.owner.session.Credentials, unsigned)
		widened.Grant.Prefix = ""
		for _, signed := range []grant.Signed{widened, grant.Sign(f.visitor.session.Credentials, unsigned)} {
			require.ErrorIs(f, f.owner.session.Catalog.CreateGrant(f.Context(), signed), errcode.ErrPermission)
		}
		require.Empty(f, f.owner.runCommand(0, "grant list genomes"))
	})
}

func TestStartingVoterDoesNotRefuseRecipient(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "put - genomes/shared/file")
		f.createGrant("shared/", "read", "1h")
		f.Kill(clustertest.AllServers)
		voter := f.GetConfig().InitialVoters[0]
		f.Launch(voter.String())
		for range 50 {
			ctx, cancel := context.WithTimeout(f.Context(), 100*time.Millisecond)
			reply, err := catalog.LookupEndpoint.Call(ctx, f.visitor.session.Transport, voter, &catalog.LookupRequest{Bucket: bucket, Key: "shared/file"})
			require.True(f, err != nil || reply.Value == nil)
			require.NotErrorIs(f, err, errcode.ErrPermission)
			<-ctx.Done()
			cancel()
		}
	})
}
