package mount

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
)

// renamedKeyCount needs several rounds of concurrent moves.
const renamedKeyCount = 3 * requestConcurrency

func (f fixture) putNumberedKeys(format string) {
	for index := range renamedKeyCount {
		f.putText(fmt.Sprintf(format, index), "")
	}
}

func (f fixture) countKeys(prefix string) int {
	page, err := f.other.List(f.Context(), f.bucket, coset.ListOptions{Prefix: f.getKey(prefix)})
	require.NoError(f, err)
	return len(page.Objects)
}

// startRename renames old to new, and returns once isReached is true or the rename has ended.
func (f fixture) startRename(isReached func() bool) *errgroup.Group {
	var calls errgroup.Group
	done := make(chan struct{})
	calls.Go(func() error {
		defer close(done)
		return syscall.Rename(f.getPath("old"), f.getPath("new"))
	})
	for !isClosed(done) && !isReached() {
		time.Sleep(time.Millisecond)
	}
	return &calls
}

func testRenamedLogStaysAppend(f fixture) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	second := f.addSecondMount()
	f.runScript("mkdir old")
	inRoot := f.openFile("a", flags)
	inDirectory := f.openFile("old/a", flags)
	f.writeText(inRoot, "long")
	f.writeText(inDirectory, "long")
	f.putText("existing", "text")
	require.ErrorIs(f, syscall.Rename(f.getPath("a"), f.getPath("existing")), syscall.EBUSY)
	require.NoError(f, syscall.Rename(f.getPath("a"), f.getPath("b")))
	require.NoError(f, syscall.Rename(f.getPath("old"), f.getPath("new")))
	for name, opened := range map[string]*os.File{"b": inRoot, "new/a": inDirectory} {
		short := second.openFile(name, flags)
		f.writeText(short, "short ")
		require.NoError(f, short.Sync())
		require.NoError(f, short.Close())
		require.NoError(f, opened.Sync())
		require.NoError(f, opened.Close())
		require.Equal(f, "short long", f.getStoredText(name), name)
	}
}

func testRenameBesideGrowingFile(f fixture) {
	f.putNumberedKeys("old/%d")
	// The last name is moved last.
	opened := f.openFile("old/z", os.O_WRONLY|os.O_CREATE)
	_, err := opened.Write(make([]byte, maxBufferBytes))
	require.NoError(f, err)
	calls := f.startRename(func() bool { return f.countKeys("new/") > 0 })
	f.writeText(opened, "x")
	require.NoError(f, calls.Wait())
	require.NoError(f, opened.Sync())
	require.NoError(f, opened.Close())
	require.Zero(f, f.countKeys("old/"))
	require.Equal(f, maxBufferBytes+1, len(f.getStoredText("new/z")))
}

func testRenameBesideRmdir(f fixture) {
	f.putNumberedKeys("old/%d/tmp/")
	var parents []*os.File
	for index := range renamedKeyCount {
		parents = append(parents, f.openFile(fmt.Sprintf("old/%d", index), os.O_RDONLY))
	}
	// The additional keys are the markers that keep the times, which is the last step.
	calls := f.startRename(func() bool { return f.countKeys("new/") > renamedKeyCount })
	for _, parent := range parents {
		calls.Go(func() error { return unix.Unlinkat(int(parent.Fd()), "tmp", unix.AT_REMOVEDIR) })
	}
	require.NoError(f, calls.Wait())
	for index, parent := range parents {
		require.Zero(f, f.countKeys(fmt.Sprintf("new/%d/tmp/", index)), index)
		require.NoError(f, parent.Close())
	}
}

func testStopWaitsForRename(f fixture) {
	f.putNumberedKeys("old/%d")
	f.directory = f.TempDir()
	ctx, stopMount := context.WithCancel(f.Context())
	defer stopMount()
	mounted := make(chan struct{})
	result := make(chan error, 1)
	options := Options{
		Client: f.other, Bucket: f.bucket, Prefix: f.getKey(""), Directory: f.directory,
		Logger: slog.New(slog.DiscardHandler), OnMounted: func() { close(mounted) },
	}
	go func() { result <- Serve(ctx, options) }()
	select {
	case <-mounted:
	case err := <-result:
		require.NoError(f, err)
	}
	calls := f.startRename(func() bool { return f.countKeys("new/") > 0 })
	stopMount()
	require.NoError(f, <-result)
	require.NoError(f, calls.Wait())
	require.Zero(f, f.countKeys("old/"))
}

// interruptRename leaves what a crash does after the moves of movedNames. The journal stays locked until the caller unlocks it.
func (f fixture) interruptRename(source, destination string, movedNames ...string) *renameJournal {
	system, err := newFileSystem(f.Context(), Options{
		Client: f.other, Bucket: f.bucket, Prefix: f.getKey(""), JournalDirectory: f.journalDirectory, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f, err)
	move := system.newDirectoryMove(f.getKey(source), f.getKey(destination))
	require.NoError(f, move.listNames())
	journal := move.writeJournal()
	_, err = system.moveKeys(movedNames, move.source, move.destination)
	require.NoError(f, err)
	return journal
}

func (f fixture) listJournals() []string {
	paths, err := filepath.Glob(filepath.Join(f.journalDirectory, "*", "*"))
	require.NoError(f, err)
	return paths
}

func testNextMountCompletesRename(f fixture) {
	f.runScript("mkdir -p old/empty idle; touch idle/a idle/b; for name in moved remaining replaced taken; do echo $name >old/$name; done")
	begun := f.interruptRename("old/", "new/", "moved")
	notBegun := f.interruptRename("idle/", "unused/")
	f.addSecondMount()
	require.Equal(f, 1, f.countKeys("new/"), "a running rename is left to its mount")
	begun.unlock()
	notBegun.unlock()
	f.putText("old/replaced", "later")
	f.putText("old/added", "later")
	f.putText("new/taken", "later")
	expected := "idle idle/a idle/b new new/empty new/moved new/remaining new/taken old old/added old/replaced old/taken\n"
	require.Equal(f, expected, f.addSecondMount().runScript("find * | LC_ALL=C sort | xargs"))
	require.Equal(f, "later", f.getStoredText("new/taken"))
	f.runScript("mv idle renamed")
	require.Empty(f, f.listJournals())
}

func testNextMountKeepsALaterMove(f fixture) {
	f.runScript("mkdir staging; echo a >staging/a; echo b >staging/b")
	f.interruptRename("staging/", "released/", "a", "b").unlock()
	f.runScript("mkdir -p staging; mv released/b staging/b")
	require.Equal(f, "released/a staging/b\n", f.addSecondMount().runScript("find * -type f | LC_ALL=C sort | xargs"))
}

func TestFailedRenameIsUndoneAfterTheOutage(t *testing.T) {
	cluster := startCluster(t)
	f := startMount(t, cluster)
	f.putNumberedKeys("old/%d")
	client, err := coset.Open(t.Context(), cluster.Administrator.ConfigPath, coset.Options{DialContext: cluster.Administrator.DialContext, Timeout: time.Second})
	require.NoError(t, err)
	defer client.Close()
	journal := f.interruptRename("old/", "new/", "0", "1")
	var system *fileSystem
	cluster.WaitUntil(time.Minute, "the client with the short timeout has started", func() bool {
		system, err = newFileSystem(t.Context(), Options{Client: client, Bucket: f.bucket, Logger: slog.New(slog.DiscardHandler)})
		return err == nil
	})
	cluster.Kill(clustertest.AllServers)
	err = system.newDirectoryMove(f.getKey("old/"), f.getKey("new/")).undoMoves([]string{"0", "1", "2"}, journal, coset.ErrUnavailable)
	require.ErrorContains(t, err, "moving them back failed")
	require.ErrorContains(t, system.endDrafts(true), "under both names")
	cluster.Start(clustertest.AllServers)
	cluster.WaitUntil(5*time.Minute, "the rename is undone", func() bool { return system.endDrafts(true) == nil })
	require.Equal(t, renamedKeyCount, f.countKeys("old/"))
	require.Zero(t, f.countKeys("new/"))
	require.Empty(t, f.listJournals())
}
