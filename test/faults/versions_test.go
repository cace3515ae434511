//go:build unix

package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/faults/versions"
)

// versionOperationInterval bounds the data that the versioned bucket accumulates, and the delay after a refusal.
const versionOperationInterval = 20 * time.Millisecond

func (c *campaign) createVersionedBucket(seed uint64) {
	c.versioned = &versions.Workload{Client: c.openClient(0, clientTimeout).Client, Random: rand.New(rand.NewPCG(seed, 1000))}
	c.waitUntil("the versioned bucket exists", c.versioned.CreateBucket)
}

func (c *campaign) runVersionWorker(ctx context.Context) {
	for wait.Sleep(ctx, versionOperationInterval) == nil {
		limit := c.putSuspensionTime.Load()
		err := c.versioned.RunOperation(ctx, limit == nil || time.Now().Before(*limit))
		if errors.Is(err, versions.ErrViolation) || errors.Is(err, coset.ErrCorrupt) {
			c.reportViolation("%v", err)
		}
	}
}

// checkKeptVersions must follow stopWorkers.
func (c *campaign) checkKeptVersions() {
	c.logEvent("read every kept version, after %d undeletes, %d confirmed purges and %d locks",
		c.versioned.UndeleteCount, c.versioned.PurgeCount, c.versioned.CountLocks())
	c.versioned.Client = c.inspector.client.(libraryClient).Client
	require.NoError(c.test, c.versioned.ReadAll(c.test.Context()))
}

func (c *campaign) purgeVersionedBucket() {
	c.waitUntil("the legal holds are released", c.versioned.ReleaseLocks)
	purge := func() error {
		_, err := c.versioned.Client.Purge(c.test.Context(), versions.Bucket, "", coset.PurgeOptions{Recursive: true})
		return err
	}
	err := purge()
	// The operator follows the error's instruction, which names the quarantined shares of failed uploads.
	if err != nil && strings.Contains(err.Error(), "release-lost-shares") {
		c.waitUntil("the operator has released the quarantined shares", c.session.Catalog.ReleaseLostShares)
		err = purge()
	}
	if !errors.Is(err, coset.ErrNotFound) {
		require.NoError(c.test, err)
	}
}
