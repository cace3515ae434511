package grants

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/clienttest"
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
