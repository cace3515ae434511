package grants

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestGrantsFollowTheKeysOfCopies(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		shareCount := f.GetConfig().CountShares()
		contents := map[string][]byte{"stream": f.owner.putLarge("private/stream"), "parts": f.owner.putParts("private/parts"), "plain": []byte("ACGT")}
		f.owner.runCommand(0, "put - genomes/private/plain")
		sources := []string{"private/stream", "private/parts"}
		// grant create names the sources of the earlier copies, and the copier those of the later ones.
		f.owner.runCommand(0, "cp -r genomes/private genomes/shared/earlier")
		f.createGrant("shared/", "read,write,list", "1h")
		f.owner.runCommand(0, "cp -r genomes/private/ genomes/shared/later/")
		for _, key := range sources {
			f.requireServed(0, f.listSegments(key)[0])
		}
		f.owner.runCommand(0, "rm -r genomes/private")
		time.Sleep(2 * retention)
		for name, data := range contents {
			clienttest.RequireData(f, f.visitor.client, "shared/earlier/"+name, data)
			require.Equal(f, f.listSegments("shared/earlier/" + name)[1:], f.listSegments("shared/later/" + name)[1:])
		}
		f.owner.runCommand(0, "rm -r genomes/shared/earlier")
		time.Sleep(2 * retention)
		segments := f.listSegments("shared/later/stream")
		f.requireServed(shareCount, segments...)

		// A recipient's move encodes the file again, and cannot leave the prefix.
		f.visitor.runCommand(5, "mv genomes/shared/later/parts genomes/private/")
		f.visitor.runCommand(0, "mv genomes/shared/later/parts genomes/shared/")
		clienttest.RequireData(f, f.owner.client, "shared/parts", contents["parts"])
		// The owner shares what the recipient wrote under its scope.
		f.owner.runCommand(0, "mv genomes/shared/parts genomes/private/")
		clienttest.RequireData(f, f.owner.client, "private/parts", contents["parts"])

		f.owner.runCommand(0, "mv genomes/shared/later/stream genomes/private/")
		time.Sleep(2 * retention)
		f.requireServed(0, segments[1])
		clienttest.RequireData(f, f.owner.client, "private/stream", contents["stream"])
	})
}

func TestMoveOutOfThePrefixEndsAccessOfOpenReaders(t *testing.T) {
	for _, versioning := range []string{"off", "on"} {
		t.Run("versioning "+versioning, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				if versioning == "on" {
					f.owner.runCommand(0, "bucket versioning genomes on")
				}
				f.createGrant("shared/", "read", "1h")
				f.owner.putLarge("shared/first/stream")
				f.owner.runCommand(0, "put - genomes/shared/first/plain")
				var versions []*catalog.Version
				segments := slices.Concat(f.listSegments("shared/first/stream"), f.listSegments("shared/first/plain"))
				for _, key := range []string{"shared/first/stream", "shared/first/plain"} {
					version, err := f.visitor.session.Catalog.Lookup(f.Context(), bucket, key)
					require.NoError(f, err)
					versions = append(versions, version)
				}
				requireAccess := func(expectedCount int, expectedErr error) {
					time.Sleep(5 * time.Second)
					f.requireServed(expectedCount, segments...)
					for _, version := range versions {
						require.ErrorIs(f, f.visitor.session.Catalog.ExtendRetention(f.Context(), version), expectedErr)
					}
				}
				f.owner.runCommand(0, "mv -r genomes/shared/first/ genomes/shared/second/")
				requireAccess(f.GetConfig().CountShares(), nil)
				f.owner.runCommand(0, "mv -r genomes/shared/second/ genomes/private/")
				requireAccess(0, errcode.ErrPermission)
			})
		})
	}
}

func TestPurgeDoesNotAdviseToPurgeOtherContents(t *testing.T) {
	for _, versioning := range []string{"off", "on"} {
		t.Run("versioning "+versioning, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				if versioning == "on" {
					f.owner.runCommand(0, "bucket versioning genomes on")
				}
				f.owner.runCommand(0, "put - genomes/patient-17")
				f.owner.runCommand(0, "cp genomes/patient-17 genomes/latest")
				version := strings.Fields(strings.SplitAfter(f.owner.runCommand(0, "stat genomes/latest"), "version:")[1])[0]
				otherData := f.owner.putParts("latest")
				output := f.owner.runCommand(1, "rm --purge genomes/patient-17")
				require.Contains(f, output, "version "+version+" of genomes/latest")
				require.NotContains(f, output, "purge that too")
				if versioning == "on" {
					f.owner.runCommand(0, "rm --version "+version+" genomes/latest")
				}
				time.Sleep(2 * retention)
				f.owner.runCommand(0, "rm --purge genomes/patient-17")
				clienttest.RequireData(f, f.owner.client, "latest", otherData)
			})
		})
	}
}

func TestDryRunOfPurgeListsRenamedKeys(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "put - genomes/old/plain")
		f.owner.putParts("old/parts")
		f.owner.runCommand(0, "mv -r genomes/old/ genomes/new/")
		f.owner.runCommand(0, "put - genomes/old/deleted")
		f.owner.runCommand(0, "rm genomes/old/deleted")
		const action = "would name the copy or new name of a former key: "
		for range 2 {
			require.Equal(f, action+"genomes/old/parts\n"+action+"genomes/old/plain\n", f.owner.runCommand(0, "rm -r --purge --dry-run genomes/old"))
			require.Equal(f, action+"genomes/old/plain\n", f.owner.runCommand(0, "rm --purge --dry-run genomes/old/plain"))
			time.Sleep(2 * retention)
		}
		f.owner.runCommand(0, "rm -r --purge genomes/new")
		f.owner.runCommand(3, "rm -r --purge --dry-run genomes/old")
	})
}

func TestPurgeNamesTheCopiesOfRecipients(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "put - genomes/shared/patient")
		f.owner.runCommand(0, "put - genomes/private/patient")
		f.createGrant("shared/", "read,write,list", "1h")
		f.visitor.runCommand(0, "cp genomes/shared/patient genomes/shared/copy")
		f.visitor.runCommand(0, "mv genomes/shared/copy genomes/shared/moved")
		record, err := f.owner.client.Purge(f.Context(), "genomes", "shared/patient", coset.PurgeOptions{})
		require.ErrorIs(f, err, coset.ErrPrecondition)
		require.Contains(f, record.Holders["shared/patient"], "shared/moved")

		// A lab cannot keep the purge of a file unconfirmed that it may not read.
		private, err := f.owner.client.Stat(f.Context(), "genomes", "private/patient")
		require.NoError(f, err)
		options := coset.PutOptions{Conditions: coset.Conditions{CopiedFrom: &private}}
		_, err = f.visitor.client.Put(f.Context(), "genomes", "shared/claimed", strings.NewReader(""), options)
		require.ErrorIs(f, err, coset.ErrPermission)
	})
}

func TestRecipientReadsARenamedFileThatWasKeptAtItsGrant(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "bucket versioning genomes on")
		f.owner.putLarge("private/sample")
		f.owner.runCommand(0, "mv genomes/private/sample genomes/shared/sample")
		segments := f.listSegments("shared/sample")
		f.owner.runCommand(0, "rm genomes/shared/sample")
		f.createGrant("shared/", "read,list", "1h")
		// The statements of a kept version give no access to it.
		time.Sleep(2 * f.GetConfig().Timing.Retention)
		f.requireServed(0, segments...)

		f.owner.runCommand(0, "undelete genomes/shared/sample")
		time.Sleep(5 * time.Second)
		f.requireServed(f.GetConfig().CountShares(), segments...)
	})
}

func TestRecipientOfAGrantInForceIsNotDeniedAVersionThatIsGone(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "bucket versioning genomes on")
		f.createGrant("shared/", "read", "1h")
		f.owner.runCommand(0, "put - genomes/shared/purged")
		object, err := f.visitor.client.OpenObject(f.Context(), bucket, "shared/purged")
		require.NoError(f, err)
		defer object.Close()
		f.owner.runCommand(0, "rm --purge --force genomes/shared/purged")
		_, err = object.ReadAt(make([]byte, 1), 0)
		require.ErrorIs(f, err, coset.ErrVersionExpired)
		require.NotErrorIs(f, err, coset.ErrPermission)
	})
}
