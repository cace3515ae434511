package grants

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func TestListAndAuditGrantsReadNoFile(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.owner.runCommand(0, "put - genomes/x")
		lister, auditor := f.addLab("lister", "genomes:list"), f.addLab("auditor", "audit")
		require.Contains(f, lister.runCommand(0, "ls genomes"), "x")
		require.Contains(f, lister.runCommand(0, "ls --versions genomes"), "x")
		require.Contains(f, auditor.runCommand(0, "admin audit-log"), "owner write")
		lister.runCommand(5, "admin audit-log genomes")
		auditor.runCommand(5, "ls genomes")
		for _, narrow := range []*lab{lister, auditor} {
			for _, command := range []string{"get genomes/x -", "stat genomes/x", "put - genomes/y", "rm genomes/x", "admin quota owner 1GB"} {
				narrow.runCommand(5, command)
			}
			require.Zero(f, narrow.countServedShares(f.GetConfig().ListServers(), f.listSegments("x")[0]))
		}
	})
}

func TestKeyThatSyncCannotReadLeavesTheOtherFilesAlone(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const fileCount = 40
		directory := f.TempDir()
		writeFile := func(name string) {
			clitest.WriteFile(f.T, filepath.Join(directory, name), "ACGT", time.Now().Add(-time.Hour))
		}
		for index := range fileCount {
			writeFile(fmt.Sprint("readable/", index))
		}
		writeFile("a-unreadable")
		writeFile("readable/0-withdrawn")
		command := "sync --journal " + f.TempDir() + " " + directory + " genomes/runs"
		f.owner.runCommand(0, "bucket versioning genomes on")
		f.owner.runCommand(0, command)
		f.owner.runCommand(0, "rm genomes/runs/a-unreadable")
		f.owner.runCommand(0, "legal-hold on genomes/runs/readable/0-withdrawn")
		_, err := f.owner.client.Purge(f.Context(), bucket, "runs/readable/0-withdrawn", coset.PurgeOptions{})
		require.ErrorIs(f, err, coset.ErrLocked)
		f.createGrant("runs", "write,list", "1h")
		f.createGrant("runs/readable", "read", "1h")
		output := f.visitor.runCommand(1, command)
		require.Contains(f, output, "was purged")
		versions := f.owner.runCommand(0, "ls --versions genomes/runs/readable/")
		require.Len(f, strings.Split(strings.TrimSpace(versions), "\n"), fileCount+1, versions)

		writeFile("z-new")
		require.Contains(f, f.addLab("writer", "genomes:read+write").runCommand(1, command), "was purged")
		require.Equal(f, "ACGT", f.owner.runCommand(0, "get genomes/runs/z-new -"))
	})
}

func TestSyncWithoutTheReadGrant(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.createGrant("runs", "write", "1h")
		for _, writer := range []*lab{f.visitor, f.addLab("sequencer", "genomes:write")} {
			directory, prefix := f.TempDir(), "genomes/runs/"+writer.Lab.Name
			command := "sync --journal " + f.TempDir() + " " + directory + " " + prefix
			for _, name := range []string{"a", "b"} {
				clitest.WriteFile(f.T, filepath.Join(directory, name), "ACGT", time.Now().Add(-time.Hour))
			}
			require.Contains(f, writer.runCommand(0, command), "2 copied, 0 unchanged")
			require.Contains(f, writer.runCommand(0, command), "0 copied, 2 unchanged")
			clitest.WriteFile(f.T, filepath.Join(directory, "a"), "TTTT", time.Now().Add(-time.Hour))
			require.Contains(f, writer.runCommand(0, command+" --checksum"), "1 copied, 1 unchanged")
			require.Equal(f, "TTTT", f.owner.runCommand(0, "get "+prefix+"/a -"))

			// The journal does not hide what has happened to a key since.
			writer.runCommand(0, "put - "+prefix+"/a")
			f.owner.runCommand(0, "rm "+prefix+"/b")
			require.Contains(f, writer.runCommand(0, command), "2 copied, 0 unchanged")
			f.owner.runCommand(0, "put - "+prefix+"/a")
			require.Contains(f, writer.runCommand(5, command), "own uploads")
			f.owner.runCommand(0, "rm --purge "+prefix+"/a")
			require.Contains(f, writer.runCommand(1, command), "was purged")
			writer.runCommand(5, "get "+prefix+"/b -")
		}
	})
}
