package object

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
)

// callbackWriter calls a function before it discards each write.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

// assertUndeleteExitCode runs undelete, calls onOutput at its first line of output, and returns its standard error.
func assertUndeleteExitCode(t *testing.T, expected int, onOutput func(), arguments ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	ctx := base.WithDialContext(t.Context(), clitest.ClusterDialContext)
	actual := clitest.RunCommand(ctx, append([]string{"undelete"}, arguments...), nil, callbackWriter(sync.OnceFunc(onOutput)), &stderr)
	assert.Equal(t, expected, actual, "undelete %q: %s", arguments, &stderr)
	return stderr.String()
}

func TestUndeleteRestoresTheRightVersionOrRefuses(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, _ *clustertest.Cluster) {
		assertExitCode := func(expected int, arguments ...string) { assertUndeleteExitCode(t, expected, func() {}, arguments...) }
		putVersions := func(directory string, contents ...string) (times []string) {
			clitest.PutText(t, "intact", directory+"/intact")
			for _, text := range contents {
				clitest.PutText(t, text, directory+"/key")
				times = append(times, markTime())
			}
			return times
		}
		destroyEntry := func(path string, index int) {
			clitest.RunSuccessfully(t, "rm", path, "--version", listVersions(t, path)[index].Version)
		}

		assertExitCode(base.ExitNotFound, "-r", "--as-of", putVersions("genomes/unversioned", "first", "second")[0], "genomes/unversioned")
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
		unrelatedTime := putVersions("genomes/unrelated", "first")[0]

		times := putVersions("genomes/promoted", "first", "second")
		destroyEntry("genomes/promoted/key", 0)
		clitest.PutText(t, "third", "genomes/promoted/key")
		assertExitCode(base.ExitNotFound, "--as-of", times[1], "genomes/promoted/key")
		assertExitCode(0, "--as-of", times[0], "genomes/promoted/key")

		times = putVersions("genomes/only", "first")
		destroyEntry("genomes/only/key", 0)
		clitest.PutText(t, "created later", "genomes/unrelated/later")
		assertExitCode(base.ExitNotFound, "-r", "--as-of", times[0], "genomes/only")
		assertExitCode(0, "-r", "--as-of", times[0], "genomes/unrelated")
		assertExitCode(0, "-r", "--dry-run", "--as-of", unrelatedTime, "genomes")

		putVersions("genomes/deleted", "draft", "final")
		clitest.RunSuccessfully(t, "rm", "genomes/deleted/key")
		for range 2 {
			destroyEntry("genomes/deleted/key", 1)
			assertExitCode(base.ExitNotFound, "-r", "--dry-run", "genomes/deleted")
		}

		putVersions("genomes/listed", "draft", "right", "mistake")
		listedLine := strings.Split(clitest.RunSuccessfully(t, "ls", "--versions", "genomes/listed/key"), "\n")[1]
		assertExitCode(0, "--as-of", strings.Fields(listedLine)[2], "genomes/listed/key")
		assert.Equal(t, "right", clitest.RunSuccessfully(t, "get", "genomes/listed/key", "-"))

		checkUndeleteOfChangingTree(t)

		times = putVersions("genomes/expired", "first", "second")
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "--expire-after", "1s")
		time.Sleep(4 * time.Second)
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "--expire-after", "90d")
		assertExitCode(base.ExitNotFound, "-r", "--as-of", times[0], "genomes/expired")
	})
}

func TestUndeleteAfterSeveralDeletes(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		// Each entry of contents is written and then deleted twice.
		putAndDelete := func(key string, contents ...string) {
			for _, text := range contents {
				clitest.PutText(t, text, "genomes/"+key)
				if key != "destroyed" {
					clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "off")
				}
				for range 2 {
					time.Sleep(time.Second)
					_, err := cluster.Session.Catalog.Delete(t.Context(),
						catalog.DeleteRequest{Bucket: "genomes", Targets: []catalog.DeleteTarget{{Key: key, MarksAbsentKey: true}}})
					require.NoError(t, err)
				}
			}
			clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
		}
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
		putAndDelete("destroyed", "draft", "final")
		clitest.RunSuccessfully(t, "rm", "genomes/destroyed", "--version", listVersions(t, "genomes/destroyed")[2].Version)
		assertUndeleteExitCode(t, base.ExitNotFound, func() {}, "genomes/destroyed")
		putAndDelete("suspended", "draft", "final")
		assertUndeleteExitCode(t, base.ExitNotFound, func() {}, "genomes/suspended")
		putAndDelete("kept", "final")
		assertUndeleteExitCode(t, 0, func() {}, "genomes/kept")
		assert.Equal(t, "final", clitest.RunSuccessfully(t, "get", "genomes/kept", "-"))
	})
}

// checkUndeleteOfChangingTree writes and deletes a key after the listing, while the blocked output holds the command up.
func checkUndeleteOfChangingTree(t *testing.T) {
	const keyCount = 3 * undeleteConcurrency
	directory := t.TempDir()
	for index := range keyCount {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%03d", index)), nil, 0o600))
	}
	clitest.RunSuccessfully(t, "put", "-r", directory, "genomes/changing")
	clitest.RunSuccessfully(t, "rm", "-r", "genomes/changing")
	changedPath := fmt.Sprintf("genomes/changing/%03d", undeleteConcurrency)
	stderr := assertUndeleteExitCode(t, 1, func() {
		clitest.PutText(t, "final", changedPath)
		clitest.RunSuccessfully(t, "rm", changedPath)
	}, "-r", "genomes/changing")
	assert.Contains(t, stderr, changedPath)
	assert.Equal(t, keyCount-1, strings.Count(clitest.RunSuccessfully(t, "ls", "genomes/changing/"), "\n"))
}
