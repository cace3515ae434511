//go:build unix

package faults

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/test/faults/hook"
)

// TestLies covers the lies that no checksum on a server can detect, and after which service is not promised.
// Every read must return the written bytes or refuse, and no server may receive the share of another index.
func TestLies(t *testing.T) {
	skipIfShort(t)
	c := startCluster(t, buildExecutables(t, false), variant{GroupCount: 5, HasHooks: true}, 1)
	ctx, writer := t.Context(), c.openClient(0, 0)
	objects := map[string][]byte{}
	for key, size := range map[string]int64{"plain-0": 5000, "plain-1": 5000, "large-0": 900_000, "large-1": 900_000, "parts-0": 90_000, "parts-1": 90_000} {
		data := makeBytes(key, size)
		var err error
		if objects[key] = data; key[:5] == "parts" {
			_, err = writer.putParts(ctx, key, [][]byte{data[:size/2], data[size/2:]})
		} else {
			_, err = writer.putObject(ctx, key, data, coset.Conditions{})
		}
		require.NoError(t, err)
	}
	c.waitForFullRedundancy()
	countRefusals := func(client libraryClient) (refusalCount int) {
		results := make(chan bool, len(objects))
		for key, expected := range objects {
			go func() {
				_, data, err := client.readObject(ctx, key, 0, -1)
				if !bytes.HasPrefix(expected, data) || err == nil && len(data) != len(expected) {
					t.Errorf("the read of %s returned %d wrong bytes, with the error %v", key, len(data), err)
				}
				results <- err != nil
			}()
		}
		for range objects {
			if <-results {
				refusalCount++
			}
		}
		return refusalCount
	}

	all := c.config.ListServers()
	for _, lie := range []hook.CatalogLie{hook.OtherKey, hook.ShortData, hook.ShortSegment, hook.LowerDimension, hook.OneGroupPlacement} {
		c.setHooks(all, hook.Settings{CatalogLie: lie})
		client := c.openClient(0, time.Second)
		require.Positive(t, countRefusals(client), "the lie %s had no effect", lie)
		_, err := client.putObject(ctx, "new", objects["plain-0"], coset.Conditions{})
		require.True(t, err != nil || lie != hook.OneGroupPlacement, "a write to a false placement succeeded")
	}
	// The manifest is sealed, so a reader does without the catalog's description of the parts.
	c.setHooks(all, hook.Settings{CatalogLie: hook.SwappedParts})
	require.Zero(t, countRefusals(c.openClient(0, 0)))
	c.setHooks(all, hook.Settings{})
	require.Zero(t, countRefusals(writer))

	// Two liars in the zone that the reader prefers cannot stop a read.
	c.setHooks(c.resolveTargets([]string{"g00s00", "g00s01"}), hook.Settings{ForgesShares: true})
	// The writer may have learned to avoid those two, so a new client reads too.
	reader := c.openClient(0, 0)
	require.Zero(t, countRefusals(writer)+countRefusals(reader))
	require.Positive(t, reader.GetStatistics().RecoveryCount+writer.GetStatistics().RecoveryCount)

	// Repair finds those two, and rebuilds a group without them.
	wiped := c.resolveTargets([]string{"g04"})
	wipeGroup := func() {
		c.crashServers(wiped)
		require.NoError(t, c.Wipe("g04"))
		c.startServers(wiped)
	}
	wipeGroup()
	// Once the scrub has found a forged share, the cluster is not healthy until an administrator acts. So only the shares are counted.
	c.waitUntil("the group has a share of every segment", func(ctx context.Context) error {
		report, err := health.FetchReport(ctx, c.session)
		if err != nil {
			return err
		}
		for _, server := range wiped {
			if shareCount := report.FindServer(server).ShareCount; shareCount < report.SegmentCount || report.DegradedSegmentCount > 0 || report.SegmentCount == 0 {
				return fmt.Errorf("%s has %d shares of %d segments, and %d are degraded", server, shareCount, report.SegmentCount, report.DegradedSegmentCount)
			}
		}
		return nil
	})
	c.waitForVoters()
	require.Zero(t, countRefusals(c.openClient(4, 0)))

	// With 8 more forged shares in the other groups, the right ones are below rank k. Repair must then stall, and store nothing.
	liars := []string{"g01s02", "g01s03", "g01s04", "g02s04", "g02s05", "g02s06", "g03s06", "g03s07"}
	c.setHooks(c.resolveTargets(liars), hook.Settings{ForgesShares: true})
	wipeGroup()
	var report *health.Report
	require.Eventually(t, func() bool {
		var err error
		report, err = health.FetchReport(ctx, c.session)
		return err == nil && strings.Contains(strings.Join(report.Repair.Stalls, " "), repair.ErrMismatch.Error())
	}, recoveryTimeout, time.Second)
	for _, server := range wiped {
		require.Zero(t, report.FindServer(server).ShareCount)
	}
	require.Equal(t, len(objects), countRefusals(c.openClient(4, time.Second)))
}
