package filesync

import (
	"context"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/wait"
)

func TestOverlappingWriteOnlySyncsLeaveAUsableJournal(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Chdir(t.TempDir())
		clitest.RunSuccessfully(t, "bucket", "create", "--write-once", "runs")
		clitest.WriteFile(t, "input/reads", strings.Repeat("ACGT", 250_000), time.Now().Add(-time.Hour))
		sequencer := cluster.NewLab(clustertest.LabOptions{Grants: "runs:write", Link: memnet.Link{BitsPerSecond: 8_000_000, QueueDelay: 100 * time.Millisecond}})
		command := strings.Fields("sync ./input runs/1 --journal journal --config " + sequencer.ConfigPath)
		countAttempts := func() int {
			paths, err := filepath.Glob("journal/*/*")
			assert.NoError(t, err)
			return len(paths)
		}
		var runs sync.WaitGroup
		runs.Go(func() {
			assert.Zero(t, clitest.RunCommand(base.WithDialContext(t.Context(), sequencer.DialContext), command, nil, io.Discard, io.Discard))
		})
		cluster.WaitUntil(time.Minute, "the first run has started its attempt", func() bool { return countAttempts() > 0 })
		// The second run records its attempt later, and is interrupted before its commit.
		ctx, cancel := context.WithCancel(base.WithDialContext(t.Context(), sequencer.DialContext))
		secondRun := make(chan int)
		go func() { secondRun <- clitest.RunCommand(ctx, command, nil, io.Discard, io.Discard) }()
		runs.Wait()
		cancel()
		<-secondRun
		require.Contains(t, clitest.RunSuccessfully(t, command...), "0 copied, 1 unchanged")
	})
}

func TestWriteOnlySyncContinuesAnUpload(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Chdir(t.TempDir())
		previousSize := localfs.ResumeSize
		t.Cleanup(func() { localfs.ResumeSize = previousSize })
		localfs.ResumeSize = 100_000
		clitest.RunSuccessfully(t, "bucket", "create", "--write-once", "runs")
		clitest.WriteFile(t, "input/large", largeContents, time.Now().Add(-time.Hour))
		sequencer := cluster.NewLab(clustertest.LabOptions{Grants: "runs:write", Link: memnet.Link{BitsPerSecond: 8_000_000, QueueDelay: 100 * time.Millisecond}})
		command := strings.Fields("sync ./input runs/1 --journal journal --config " + sequencer.ConfigPath)

		administrator := clitest.OpenClient(t)
		ctx, cancel := context.WithCancel(base.WithDialContext(t.Context(), sequencer.DialContext))
		var storedParts []coset.PartInfo
		go func() {
			defer cancel()
			for len(storedParts) < 2*partConcurrency && wait.Sleep(ctx, 50*time.Millisecond) == nil {
				if uploads, _ := administrator.ListUploads(ctx, "runs", coset.ListUploadsOptions{}); len(uploads.Uploads) > 0 {
					page, _ := administrator.ListParts(ctx, uploads.Uploads[0].Upload, 0, 0)
					storedParts = page.Parts
				}
			}
		}()
		require.NotZero(t, clitest.RunCommand(ctx, command, nil, io.Discard, io.Discard))
		<-ctx.Done()

		require.Contains(t, clitest.RunSuccessfully(t, command...), "1 copied")
		require.True(t, largeContents == clitest.RunSuccessfully(t, "get", "runs/1/large", "-"))
		object, err := administrator.OpenObject(t.Context(), "runs", "1/large")
		require.NoError(t, err)
		defer object.Close()
		require.Equal(t, storedParts[0].ID, object.ListParts()[0].ID, "the part was sent again")
		require.Contains(t, clitest.RunSuccessfully(t, command...), "0 copied, 1 unchanged")

		clitest.WriteFile(t, "input/large", strings.Replace(largeContents, "A", "T", 1), time.Now().Add(-time.Hour))
		_, message := clitest.RunWithInput(t, base.ExitFailure, "", append(command, "--checksum")...)
		require.Contains(t, message, "write-once")
	})
}
