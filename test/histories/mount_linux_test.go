package histories

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/mount"
	"github.com/tinmoor/coset/internal/mount/mounttest"
)

// mountClientCount is the number of mounts of each bucket.
const mountClientCount = 2

var requiredMountCounts = []string{"put mount succeeded", "read mount succeeded", "move mount succeeded", "delete mount succeeded"}

// The kernel needs real time, so this test has each fault once, and one seed.
func TestMountHistoriesUnderFaults(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
	mounttest.SkipWithoutFUSE(t)
	cluster := clustertest.Start(t, makeClusterOptions(*firstSeed))
	recorded := recordRun(t, cluster, *firstSeed, 1, func(r *record) (clients []func(context.Context)) {
		for index := range uint64(mountClientCount) {
			client := &mountClient{record: r, random: rand.New(rand.NewPCG(index, *firstSeed)), directories: map[string]string{}}
			for _, bucket := range buckets {
				client.directories[bucket] = startMount(t, cluster, bucket)
			}
			clients = append(clients, client.runRandomOperation)
		}
		return clients
	})
	checkRecord(t, recorded, requiredMountCounts)
}

// startMount returns a directory that has bucket until the test ends.
func startMount(t *testing.T, cluster *clustertest.Cluster, bucket string) string {
	mounted := make(chan struct{})
	result := make(chan error, 1)
	options := mount.Options{
		Client: clienttest.Open(t, cluster, coset.Options{Timeout: clientTimeout}), Bucket: bucket, Directory: t.TempDir(),
		Logger: slog.New(slog.DiscardHandler), OnMounted: func() { close(mounted) },
	}
	go func() { result <- mount.Serve(t.Context(), options) }()
	select {
	case <-mounted:
	case err := <-result:
		require.NoError(t, err)
	}
	t.Cleanup(func() {
		// A close that has failed in a fault counts as a loss.
		if err := <-result; err != nil {
			assert.ErrorContains(t, err, "were not stored")
		}
	})
	return options.Directory
}

// mountClient is one sequential program with a mount of each bucket. It sees no version IDs.
type mountClient struct {
	*record
	random      *rand.Rand
	directories map[string]string
}

func (c *mountClient) runRandomOperation(context.Context) {
	percent := c.random.IntN(100)
	p := c.selectPair(c.random, percent < 40)
	o := &operation{keyIndex: c.random.IntN(2), variant: "mount", isByName: true}
	path := filepath.Join(c.directories[p.bucket], p.getKey(o.keyIndex))
	var send func() outcome
	switch {
	case percent < 40:
		o.action = readObject
		send = func() outcome { return c.readFile(p, o, path) }
	case percent < 70:
		o.action = putObject
		o.entry.size = c.selectSize(p, c.random.IntN(maxSmallSize))
		send = func() outcome { return c.writeFile(path, p.makeContents(o.entry.size)) }
	case percent < 90:
		o.action = moveObject
		source := filepath.Join(c.directories[p.bucket], p.getKey(1-o.keyIndex))
		send = func() outcome { return c.classifySystemError(syscall.Rename(source, path)) }
	default:
		o.action = deleteKey
		send = func() outcome { return c.classifySystemError(syscall.Unlink(path)) }
	}
	c.runOperation(p, o, send)
}

func (c *mountClient) readFile(p *pair, o *operation, path string) outcome {
	data, err := os.ReadFile(path)
	if err == nil {
		o.entry.size = int64(len(data))
		c.checkBytes(p, o.entry.size, 0, data)
	}
	return c.classifySystemError(err)
}

// writeFile requires that only the close can change the key.
func (c *mountClient) writeFile(path string, data []byte) outcome {
	output, err := os.Create(path)
	if err != nil {
		c.classifySystemError(err)
		return refused
	}
	if _, err := output.Write(data); err != nil {
		assert.Error(c.t, output.Close())
		return refused
	}
	return c.classifySystemError(output.Close())
}

// classifySystemError is classifyError for a system call. EIO does not tell a refusal from an unknown outcome.
func (c *mountClient) classifySystemError(err error) outcome {
	switch {
	case err == nil:
		return succeeded
	case errors.Is(err, syscall.ENOENT):
		return notFound
	case errors.Is(err, syscall.EIO):
		return unknown
	case !errors.Is(err, syscall.ESTALE):
		c.t.Errorf("a system call failed with the wrong kind of error: %v", err)
	}
	return refused
}
