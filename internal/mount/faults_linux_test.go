package mount

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
)

func makeVersionText(number int64) string {
	return strings.Repeat(strconv.FormatInt(number, 10)+"\n", 1+int(number%7)*500)
}

// One mount overwrites a file with numbered versions. Each read on another mount fails, or returns a whole version that is no older
// than the last one that was acknowledged or read before it began.
func TestReadsAreLinearizableUnderFaults(t *testing.T) {
	cluster := startCluster(t)
	writing := startMount(t, cluster)
	reading := writing.addSecondMount()
	writing.putText("a", makeVersionText(0))
	var started, acknowledged, lastRead atomic.Int64
	done := make(chan struct{})
	var clients sync.WaitGroup
	defer clients.Wait()
	defer close(done)
	clients.Go(func() {
		for !isClosed(done) {
			number := started.Add(1)
			output, err := os.OpenFile(writing.getPath("a"), os.O_WRONLY|os.O_TRUNC, 0)
			if err != nil {
				continue
			}
			_, writeErr := output.WriteString(makeVersionText(number))
			if err := output.Close(); writeErr == nil && err == nil {
				acknowledged.Store(number)
			} else if writeErr == nil {
				writing.expectLoss()
			}
		}
	})
	clients.Go(func() {
		for !isClosed(done) {
			oldest := max(acknowledged.Load(), lastRead.Load())
			data, err := os.ReadFile(reading.getPath("a"))
			if err != nil {
				assert.NotErrorIs(t, err, os.ErrNotExist)
				continue
			}
			firstLine, _, _ := strings.Cut(string(data), "\n")
			number, _ := strconv.ParseInt(firstLine, 10, 64)
			assert.True(t, string(data) == makeVersionText(number), "%d bytes are not the version %d", len(data), number)
			assert.GreaterOrEqual(t, number, oldest)
			lastRead.Store(number)
		}
	})
	waitForVersions := func() {
		expected := started.Load() + 3
		cluster.WaitUntil(5*time.Minute, "further versions are written and read", func() bool { return lastRead.Load() >= expected })
	}
	waitForVersions()
	leader := clustertest.FormatTargets(cluster.WaitForLeader())
	cluster.Kill(leader...)
	cluster.Start(leader...)
	waitForVersions()
	cluster.CutPowerAndDropWrites(clustertest.AllServers)
	cluster.Start(clustertest.AllServers)
	waitForVersions()
}

func TestMountWorksBeforeTheUpgradeEnds(t *testing.T) {
	cluster := startClusterWith(t, clustertest.Options{ConfigureCluster: clustertest.UsePreviousFormat})
	f := startMount(t, cluster)
	f.putLabelledText("d/a", "one")
	require.Equal(t, "onetwo", f.runScript("printf two >>d/a; touch d/a; mv d e; cat e/a"))
	entries, tags := f.readLabels("e/a")
	require.Equal(t, []string{"17", "raw"}, []string{entries["patient"], tags["stage"]})

	cluster.EndUpgrade()
	require.Equal(t, "1000000000\n", f.runScript("touch -d @1000000000 e/a; stat -c %Y e/a"))
}
