package compatibility

import (
	"flag"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
)

var firstReleasePath = flag.String("first-release", "", "the binary of the first release, from which TestUpgradeFromTheFirstRelease starts")

// TestUpgradeFromTheFirstRelease follows the steps of docs/upgrading.md. The load pauses only while all servers are stopped.
func TestUpgradeFromTheFirstRelease(t *testing.T) {
	if *firstReleasePath == "" {
		t.Skip("needs -first-release")
	}
	t.Parallel()
	first := release{t, *firstReleasePath, t.TempDir()}
	current := release{t, devclustertest.BuildExecutable(t), first.directory}
	t.Cleanup(func() { current.requireSuccess("dev kill --dir DIR all") })
	first.requireSuccess(fmt.Sprint("dev start --dir DIR --base-port ", devclustertest.ReservePorts(t, 75)))
	files := map[string][]byte{}
	for path, size := range map[string]int64{"genomes/empty": 0, "genomes/small": 5000, "genomes/large": 100_000_000} {
		files[path] = generateContents(uint64(size), size)
		first.requireSuccessWithInput(files[path], "put - "+path)
	}

	// A group restarts by accident after the package was installed, and returns to the first release with its shares.
	stopLoad := first.startLoad(0)
	first.requireSuccess("admin wait-healthy --timeout 5m", "dev stop --dir DIR g01")
	current.requireFailure("server --config DIR/servers/g01s14/server.toml", "coset convert-store")
	current.requireFailure("dev start --dir DIR g01", "coset convert-store")
	current.requireFailure("convert-store DIR/servers/g00s00/server.toml", "is another server using it")
	first.requireSuccess("dev start --dir DIR", "admin wait-healthy --timeout 5m")
	maps.Copy(files, stopLoad())

	first.requireSuccess("dev stop --dir DIR")
	require.Equal(t, 75, strings.Count(current.convertStores(), ": converted"))
	current.requireSuccess("dev start --dir DIR")
	current.requireFiles(files)
	first.requireFailure("get --timeout 5s genomes/small -", "docs/upgrading.md")
	stopLoad = current.startLoad(0)
	endUpgrade(current)
	current.requireSuccess("rewrite genomes/small", "admin wait-healthy --timeout 5m", "dev kill --dir DIR g02 g03s01 g04s05")
	maps.Copy(files, stopLoad())
	current.requireFiles(files)
	current.requireEqualReplicas()
}
