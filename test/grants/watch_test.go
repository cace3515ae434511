package grants

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
)

// readCursor returns the end of the bucket's change log.
func (l *lab) readCursor(path string) string {
	words := strings.Fields(l.runCommand(0, "watch --no-follow "+path))
	return words[len(words)-1]
}

func TestWatchObeysGrants(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		beforeGrant := f.owner.readCursor("genomes")
		f.owner.runCommand(0, "put - genomes/shared/withdrawn")
		f.owner.runCommand(0, "rm genomes/shared/withdrawn")
		f.visitor.runCommand(5, "watch --no-follow genomes/shared/")
		f.addLab("writer", bucket+":write").runCommand(5, "watch --no-follow genomes")
		id := f.createGrant("shared", "list", "1h")
		for _, path := range []string{"genomes", "genomes/shared", "genomes/private/"} {
			f.visitor.runCommand(5, "watch --no-follow "+path)
		}
		output := f.visitor.runCommand(1, "watch genomes/shared/ --after "+beforeGrant)
		require.Contains(f, output, "gap")
		require.NotContains(f, output, "withdrawn")

		cursor := f.visitor.readCursor("genomes/shared/")
		f.owner.runCommand(0, "put - genomes/private/key")
		f.owner.runCommand(0, "mv genomes/private/key genomes/shared/key")
		f.owner.runCommand(0, "tag set genomes/shared/key a=b")
		f.owner.runCommand(0, "rm genomes/shared/key")
		listEvents := func(l *lab, arguments string) []string {
			return regexp.MustCompile(`(write|delete|tags) | \w+/key\n`).FindAllString(l.runCommand(0, "watch --no-follow --after "+cursor+" "+arguments), -1)
		}
		require.Equal(f, []string{"write ", " shared/key\n", "delete ", " shared/key\n"}, listEvents(f.visitor, "genomes/shared/"))
		require.Len(f, listEvents(f.addLab("lister", bucket+":list"), "--all genomes"), 10)
		require.Contains(f, f.visitor.runCommand(0, "watch --json --no-follow genomes/shared/ --after "+cursor), `"event":"delete"`)
		f.owner.runCommand(2, "watch genomes --after 17")

		// A request that waits at the voters gets nothing after the revocation.
		cursor = f.visitor.readCursor("genomes/shared/")
		result := make(chan error)
		go func() {
			_, err := f.visitor.client.AwaitChanges(f.Context(), bucket, "shared/", coset.Cursor(cursor))
			result <- err
		}()
		time.Sleep(time.Second)
		f.owner.runCommand(0, "grant revoke genomes "+id)
		f.owner.runCommand(0, "put - genomes/shared/later")
		require.ErrorIs(f, <-result, coset.ErrPermission)
	})
}

func TestWatchHidesKeysBetweenAnExpiredGrantAndANewOne(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.createGrant("shared", "list", "10s")
		cursor := f.visitor.readCursor("genomes/shared/")
		time.Sleep(15 * time.Second)
		f.owner.runCommand(0, "put - genomes/shared/patient")
		f.owner.runCommand(0, "rm genomes/shared/patient")
		time.Sleep(time.Second)
		f.createGrant("shared", "list", "1h")
		output := f.visitor.runCommand(1, "watch --no-follow genomes/shared/ --after "+cursor)
		require.Contains(f, output, "gap")
		require.NotContains(f, output, "patient")
	})
}

func TestRenewalOfAGrantLeavesNoGap(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		beforeGrant := f.owner.readCursor("genomes")
		f.owner.runCommand(0, "put - genomes/shared/run/withdrawn")
		f.owner.runCommand(0, "rm genomes/shared/run/withdrawn")
		revokedID := f.createGrant("shared/run", "list", "1h")
		cursor := f.visitor.readCursor("genomes/shared/run/")
		f.owner.runCommand(0, "put - genomes/shared/run/new")
		f.owner.runCommand(0, "put - genomes/shared/other/withdrawn")
		f.owner.runCommand(0, "rm genomes/shared/other/withdrawn")
		requireContinuousLog := func() {
			require.Contains(f, f.visitor.runCommand(0, "watch --no-follow genomes/shared/run/ --after "+cursor), "shared/run/new")
			f.visitor.requireGap("genomes/shared/run/", beforeGrant)
		}

		// A wider grant continues the access to the directory of its predecessor, and to no other.
		f.createGrant("shared/", "read", "20s")
		f.owner.runCommand(0, "grant revoke genomes "+revokedID)
		requireContinuousLog()
		f.visitor.requireGap("genomes/shared/", cursor)
		f.visitor.requireGap("genomes/shared/other/", cursor)

		f.createGrant("shared/run/", "list", "1h")
		time.Sleep(25 * time.Second)
		requireContinuousLog()
	})
}

// requireGap requires that the changes of path after cursor are unknown to l, and that it learns no key with "withdrawn".
func (l *lab) requireGap(path, cursor string) {
	l.Helper()
	output := l.runCommand(1, "watch --no-follow "+path+" --after "+cursor)
	require.Contains(l, output, "gap")
	require.NotContains(l, output, "withdrawn")
}

func TestGrantInheritsNoChangesFromOneThatDidNotShowThem(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.createGrant("written/", "write", "1h")
		f.createGrant("sibling", "list", "1h")
		f.owner.runCommand(0, "grant revoke genomes "+f.createGrant("revoked/", "list", "1h"))
		signer := f.addLab("signer", bucket+":admin")
		signer.runCommand(0, "grant create genomes/ended/ --to visitor --actions list --expires 1h")
		f.applyConfig(f.Identity.RevokePeer(signer.session.Credentials.GetSelf()))
		for _, prefix := range []string{"written/", "sibling2/", "revoked/", "ended/"} {
			cursor := f.owner.readCursor("genomes")
			f.owner.runCommand(0, "put - genomes/"+prefix+"withdrawn")
			f.owner.runCommand(0, "rm genomes/"+prefix+"withdrawn")
			f.createGrant(prefix, "list", "1h")
			f.visitor.requireGap("genomes/"+prefix, cursor)
		}
	})
}

func TestFindAndExpireUnderAGrant(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "put - genomes/shared/old --tag temporary=yes --metadata sample=P17")
		f.owner.runCommand(0, "put - genomes/shared/kept --tag temporary=no")
		f.owner.runCommand(0, "put - genomes/shared2/old --tag temporary=yes")
		time.Sleep(time.Minute)
		f.owner.runCommand(0, "put - genomes/shared/new --tag temporary=yes")
		index := " --index " + f.TempDir()
		f.createGrant("shared/", "list", "1h")
		require.Contains(f, f.visitor.runCommand(5, "find genomes/shared/ --tag temporary"+index), "incomplete")
		f.createGrant("shared/", "read,write", "1h")
		f.visitor.runCommand(5, "find genomes --tag temporary"+index)
		require.Equal(f, "genomes/shared/old\n", f.visitor.runCommand(0, "find genomes/shared/ --tag temporary --metadata X-Amz-Meta-Sample=P17"+index))

		const expire = "expire genomes/shared --tag temporary=yes --older-than 30s"
		require.Equal(f, "would delete: genomes/shared/old\n", f.visitor.runCommand(0, expire+index+" --dry-run"))
		require.Equal(f, "deleted: genomes/shared/old\n", f.visitor.runCommand(0, expire+index))
		require.Equal(f, "genomes/shared/new\ngenomes/shared2/old\n", f.owner.runCommand(0, "find genomes --tag temporary=yes --no-index"))
		f.owner.runCommand(2, "expire genomes --older-than 30s")
	})
}
