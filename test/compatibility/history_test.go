package compatibility

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/topology"
)

// createHistory stores the formats that came with the lineage: an alias, a purged key and its tombstones, a retired disk, a
// scrub ledger, and a chain with a recovery and a change of the voters.
func createHistory(current release) {
	current.requireSuccess("bucket create kept", "bucket versioning kept on")
	current.requireSuccessWithInput([]byte("undeleted"), "put - kept/file")
	current.requireSuccess("rm kept/file", "undelete kept/file", "put - kept/withdrawn", "rm --purge --timeout 5m kept/withdrawn",
		"dev kill --dir DIR g00s05 g00s13 g00s14 g01s13 g01s14 g02s13", "dev wipe --dir DIR g00s05", "admin recover-catalog --timeout 2m",
		"dev start --dir DIR", "admin wait-healthy --timeout 5m", "admin scrub")
	waitForScrubTime(current)
}

// waitForScrubTime waits until the status has the time of a complete scrub.
func waitForScrubTime(current release) {
	for deadline := time.Now().Add(2 * time.Minute); !strings.Contains(current.requireSuccess("status --json"), `"checked_at"`); {
		require.True(current, time.Now().Before(deadline), "the status has no complete scrub")
		time.Sleep(200 * time.Millisecond)
	}
}

func checkHistory(current release, isConverted bool) {
	client, err := coset.Open(current.Context(), current.getConfigPath(), coset.Options{Timeout: 2 * time.Minute})
	require.NoError(current, err)
	defer client.Close()
	current.requireFiles(map[string][]byte{"kept/file": []byte("undeleted")})
	page, err := client.ListVersions(current.Context(), "kept", coset.ListVersionsOptions{})
	require.NoError(current, err)
	require.Len(current, page.Versions, 3)
	require.True(current, page.Versions[2].IsAliasOf(page.Versions[0].Version))
	purgeTime, err := client.GetPurgeTime(current.Context(), "kept", "withdrawn")
	require.NoError(current, err)
	require.NotZero(current, purgeTime)
	require.Contains(current, current.requireSuccess("admin retired-disks"), "g00s05")
	// A server starts no pass in its first 10 minutes, so this time is from the ledger.
	waitForScrubTime(current)

	var lineage topology.Lineage
	current.requireSuccess("admin fetch-lineage --timeout 2m DIR/lineage.json")
	encoded, err := os.ReadFile(filepath.Join(current.directory, "lineage.json"))
	require.NoError(current, errors.Join(err, json.Unmarshal(encoded, &lineage)))
	// A conversion starts a new catalog, and so may each one that has crashed.
	require.Equal(current, isConverted, topology.CountRecoveries(lineage.Index) > 1)
	require.NotZero(current, topology.CountRecoveries(lineage.Index))
}

// checkDestroyedVersion reads two times from before format 4: one of a version that is kept, and one of a destroyed version.
func checkDestroyedVersion(current release) {
	times := strings.Fields(current.requireSuccess("get destroyed/times -"))
	for _, target := range []string{"destroyed/run/key", "-r destroyed/run"} {
		current.requireSuccess("undelete --dry-run --as-of " + times[0] + " " + target)
		current.requireFailure("undelete --dry-run --as-of "+times[1]+" "+target, "destroyed")
	}
}
