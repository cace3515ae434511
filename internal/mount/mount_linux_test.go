package mount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/mount/mounttest"
)

const bucket = "mounted"

type fixture struct {
	*testing.T
	cluster *clustertest.Cluster
	// other is not the client of the mount.
	other     *coset.Client
	bucket    string
	directory string
	// journalDirectory is shared by the mounts of a test.
	journalDirectory string
	// isLossExpected means that the mount must end with an error.
	isLossExpected *bool
}

func openClient(t *testing.T, lab *clustertest.Lab) *coset.Client {
	client, err := coset.Open(t.Context(), lab.ConfigPath, coset.Options{DialContext: lab.DialContext})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// startMount mounts the prefix with the test's name until the test ends.
func startMount(t *testing.T, cluster *clustertest.Cluster) fixture {
	return fixture{T: t, cluster: cluster, journalDirectory: t.TempDir(), other: openClient(t, cluster.Administrator)}.addMount(cluster.Administrator, bucket)
}

// addMount mounts the same prefix of the bucket name on another directory.
func (f fixture) addMount(lab *clustertest.Lab, name string) fixture {
	f.bucket, f.directory, f.isLossExpected = name, f.TempDir(), new(bool)
	mounted, result := make(chan struct{}), make(chan error, 1)
	options := Options{
		Client: openClient(f.T, lab), Bucket: name, Prefix: f.getKey(""), Directory: f.directory, JournalDirectory: f.journalDirectory,
		Logger: slog.New(slog.DiscardHandler), OnMounted: func() { close(mounted) },
	}
	go func() { result <- Serve(f.Context(), options) }()
	select {
	case <-mounted:
	case err := <-result:
		require.NoError(f, err)
	}
	f.Cleanup(func() {
		if *f.isLossExpected {
			require.ErrorContains(f, <-result, "not stored")
		} else {
			require.NoError(f, <-result)
		}
		entries, err := os.ReadDir(f.directory)
		require.NoError(f, err)
		require.Empty(f, entries)
	})
	return f
}

func (f fixture) addSecondMount() fixture { return f.addMount(f.cluster.Administrator, f.bucket) }
func (f fixture) expectLoss()             { *f.isLossExpected = true }

func (f fixture) getKey(name string) string  { return f.Name() + "/" + name }
func (f fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f fixture) putText(name, text string) {
	_, err := f.other.Put(f.Context(), f.bucket, f.getKey(name), strings.NewReader(text), coset.PutOptions{})
	require.NoError(f, err)
}

func (f fixture) readAll(input io.Reader) string {
	data, err := io.ReadAll(input)
	require.NoError(f, err)
	return string(data)
}

func (f fixture) getStoredText(name string) string {
	stored, err := f.other.Get(f.Context(), f.bucket, f.getKey(name))
	require.NoError(f, err)
	defer stored.Close()
	return f.readAll(stored)
}

func (f fixture) openFile(name string, flags int) *os.File {
	opened, err := os.OpenFile(f.getPath(name), flags, 0o644)
	require.NoError(f, err)
	f.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (f fixture) writeText(opened *os.File, text string) {
	_, err := opened.WriteString(text)
	require.NoError(f, err)
}

// runScript runs script in the mount, with an empty local directory as $1.
func (f fixture) runScript(script string) string {
	output, err := exec.CommandContext(f.Context(), "bash", "-euc", `cd "$0"; `+script, f.directory, f.TempDir()).CombinedOutput()
	require.NoError(f, err, "%s", output)
	return string(output)
}

func startCluster(t *testing.T) *clustertest.Cluster {
	return startClusterWith(t, clustertest.Options{})
}

func startClusterWith(t *testing.T, options clustertest.Options) *clustertest.Cluster {
	mounttest.SkipWithoutFUSE(t)
	cluster := clustertest.Start(t, options)
	require.NoError(t, openClient(t, cluster.Administrator).CreateBucket(context.Background(), bucket, coset.BucketOptions{}))
	return cluster
}

func TestMount(t *testing.T) {
	cluster := startCluster(t)
	for name, test := range map[string]func(fixture){
		"open file keeps its version":         testOpenFileKeepsVersion,
		"close and fsync commit":              testCloseAndFsyncCommit,
		"failed write keeps the old file":     testFailedWriteKeepsOldFile,
		"close reports a refused commit":      testCloseReportsRefusedCommit,
		"stale descriptor changes no key":     testStaleDescriptorChangesNoKey,
		"descriptor follows its rename":       testDescriptorFollowsRename,
		"append beside a reader":              testAppendBesideReader,
		"killed writer stores nothing":        testKilledWriterStoresNothing,
		"exec commits a closed descriptor":    testExecCommitsClosedDescriptor,
		"redirection commits once":            testRedirectionCommitsOnce,
		"shared descriptor commits once":      testSharedDescriptorCommitsOnce,
		"killed job stores nothing":           testKilledJobStoresNothing,
		"last close reports the failure":      testLastCloseReportsFailure,
		"programs copy, rename and delete":    testProgramsCopyRenameAndDelete,
		"second open keeps the draft":         testSecondOpenPublishesNoFragment,
		"successful job keeps its file":       testSuccessfulJobKeepsFile,
		"unseen failure fails later opens":    testUnseenFailureFailsLaterOpens,
		"append waits for no other job":       testAppendDoesNotWaitForAnotherJob,
		"append omits a killed job":           testAppendOmitsKilledJob,
		"appends keep their order":            testAppendsKeepTheirOrder,
		"stopped worker fails later opens":    testStoppedWorkerFailsLaterOpens,
		"next mount completes a rename":       testNextMountCompletesRename,
		"next mount keeps a later move":       testNextMountKeepsALaterMove,
		"idle open reports the failure":       testCloseOfIdleOpenReportsFailure,
		"rename beside new entries":           testRenameBesideNewEntries,
		"renamed log stays an append":         testRenamedLogStaysAppend,
		"rename beside a growing file":        testRenameBesideGrowingFile,
		"rename beside rmdir":                 testRenameBesideRmdir,
		"stop waits for a rename":             testStopWaitsForRename,
		"sent descriptor is a holder":         testSentDescriptorIsHolder,
		"release follows an undecided close":  testReleasePublishesAfterUndecidedClose,
		"synchronous write commits":           testSynchronousWriteCommits,
		"small file is written at any offset": testSmallFileIsWrittenAtAnyOffset,
		"draft follows rename and deletion":   testDraftFollowsRenameAndDeletion,
		"known refusals come early":           testKnownRefusalsComeEarly,
		"append changes nothing else":         testAppendChangesNothingElse,
		"concurrent appends are kept":         testConcurrentAppendsAreKept,
		"append refuses a withdrawn version":  testAppendRefusesWithdrawnVersion,
		"open after an overwrite":             testOpenAfterOverwriteReadsWholeVersion,
		"overwrite beside readers":            testOverwriteBesideReaders,
		"flock covers all versions":           testFlockCoversAllVersions,
		"file times":                          testFileTimes,
		"directory rename":                    testDirectoryRename,
		"directory existence":                 testDirectoryExistence,
		"directory times":                     testDirectoryTimes,
		"listing is true or fails":            testListingIsTrueOrFails,
		"prefix grant":                        testPrefixGrant,
		"random programs":                     testRandomPrograms,
	} {
		t.Run(name, func(t *testing.T) { test(startMount(t, cluster)) })
	}
}

func testOpenFileKeepsVersion(f fixture) {
	versions := []string{strings.Repeat("first", 1000), strings.Repeat("longer", 300_000), "short", "written through the mount"}
	var files []*os.File
	for index, text := range versions {
		if index == len(versions)-1 {
			require.NoError(f, os.WriteFile(f.getPath("a"), []byte(text), 0o644))
		} else {
			f.putText("a", text)
		}
		files = append(files, f.openFile("a", os.O_RDONLY))
	}
	require.NoError(f, f.other.Delete(f.Context(), f.bucket, f.getKey("a")))
	require.NoFileExists(f, f.getPath("a"))
	for index, opened := range files {
		info, err := opened.Stat()
		require.NoError(f, err)
		require.EqualValues(f, len(versions[index]), info.Size())
		require.Equal(f, versions[index], f.readAll(opened))
		require.Equal(f, versions[index][2:5], f.readAll(io.NewSectionReader(opened, 2, 3)))
		require.NoError(f, opened.Close())
	}
}

func testCloseAndFsyncCommit(f fixture) {
	opened := f.openFile("a", os.O_WRONLY|os.O_CREATE)
	f.writeText(opened, "one")
	_, err := os.ReadFile(f.getPath("a"))
	require.ErrorIs(f, err, syscall.EBUSY)
	require.NoError(f, opened.Sync())
	require.Equal(f, "one", f.getStoredText("a"))
	_, err = f.other.PutTags(f.Context(), f.bucket, f.getKey("a"), coset.VersionID{}, coset.Tags{"patient": "17"})
	require.NoError(f, err)
	f.writeText(opened, "two")
	require.NoError(f, opened.Close())
	tags, _, err := f.other.GetTags(f.Context(), f.bucket, f.getKey("a"), coset.VersionID{})
	require.NoError(f, err)
	require.Equal(f, coset.Tags{"patient": "17"}, tags, "an append keeps the tags")
	require.Equal(f, "onetwo", f.getStoredText("a"))
	require.NoError(f, f.openFile("empty", os.O_WRONLY|os.O_CREATE).Close())
	require.Empty(f, f.getStoredText("empty"))

	idle := f.openFile("a", os.O_WRONLY|os.O_APPEND)
	require.NoError(f, os.WriteFile(f.getPath("a"), []byte("three"), 0o644))
	require.Equal(f, "three", f.getStoredText("a"))
	require.NoError(f, idle.Close())
}

func testFailedWriteKeepsOldFile(f fixture) {
	f.putText("a", "old")
	opened := f.openFile("a", os.O_WRONLY|os.O_TRUNC)
	f.writeText(opened, strings.Repeat("n", maxBufferBytes+1))
	_, err := opened.WriteAt([]byte("x"), 1)
	require.ErrorIs(f, err, syscall.ENOTSUP)
	require.ErrorIs(f, opened.Close(), syscall.ENOTSUP)
	require.Equal(f, "old", f.runScript("cat a"))
}

func testCloseReportsRefusedCommit(f fixture) {
	f.expectLoss()
	opened := f.openFile("a", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	f.writeText(opened, "second")
	f.putText("a", "first")
	require.ErrorIs(f, opened.Close(), syscall.ESTALE)
	require.Equal(f, "first", f.getStoredText("a"))
}

func testStaleDescriptorChangesNoKey(f fixture) {
	for name, modify := range map[string]func(*os.File) error{
		"truncate": func(opened *os.File) error { return opened.Truncate(0) },
		"append": func(opened *os.File) error {
			_, err := opened.WriteString("stale")
			return err
		},
		"reopen": func(opened *os.File) error {
			return os.WriteFile(fmt.Sprintf("/proc/self/fd/%d", opened.Fd()), []byte("stale"), 0o644)
		},
	} {
		f.putText(name, "old")
		f.putText("replacement", "acknowledged")
		opened := f.openFile(name, os.O_WRONLY|os.O_APPEND)
		require.NoError(f, os.Rename(f.getPath("replacement"), f.getPath(name)))
		require.ErrorIs(f, errors.Join(modify(opened), opened.Close()), syscall.ESTALE, name)
		require.Equal(f, "acknowledged", f.getStoredText(name), name)

		opened = f.openFile(name, os.O_WRONLY|os.O_APPEND)
		require.NoError(f, os.Remove(f.getPath(name)))
		err := errors.Join(modify(opened), opened.Close())
		require.Error(f, err, name)
		if name == "append" {
			require.ErrorIs(f, err, syscall.ESTALE)
		}
		require.NoFileExists(f, f.getPath(name))
	}

	f.putText("a", "old")
	opened := f.openFile("a", os.O_WRONLY)
	f.putText("a", "from another client")
	require.ErrorIs(f, opened.Truncate(int64(len("old"))), syscall.ESTALE)
	require.ErrorIs(f, os.WriteFile(fmt.Sprintf("/proc/self/fd/%d", opened.Fd()), []byte("stale"), 0o644), syscall.ESTALE)
	require.ErrorIs(f, errors.Join(opened.Truncate(0), opened.Close()), syscall.ESTALE)
	require.Equal(f, "from another client", f.getStoredText("a"))
}

func testDescriptorFollowsRename(f fixture) {
	f.putText("a", "old")
	opened := f.openFile("a", os.O_WRONLY)
	require.NoError(f, os.Rename(f.getPath("a"), f.getPath("b")))
	require.NoError(f, os.Rename(f.getPath("b"), f.getPath("c")))
	f.putText("a", "unrelated")
	require.NoError(f, opened.Truncate(0))
	f.writeText(opened, "one")
	require.NoError(f, opened.Sync())
	require.NoError(f, os.Rename(f.getPath("c"), f.getPath("d")))
	f.writeText(opened, "two")
	require.NoError(f, opened.Close())
	require.Equal(f, "unrelated", f.getStoredText("a"))
	require.Equal(f, "onetwo", f.getStoredText("d"))
	require.NoFileExists(f, f.getPath("c"))
}

func (f fixture) requireSize(opened *os.File, expected string) {
	info, err := opened.Stat()
	require.NoError(f, err)
	require.EqualValues(f, len(expected), info.Size())
}

func testAppendBesideReader(f fixture) {
	for name, isReaderFirst := range map[string]bool{"reader first": true, "writer first": false} {
		f.putText(name, "old")
		var input *os.File
		if isReaderFirst {
			input = f.openFile(name, os.O_RDONLY)
		}
		output := f.openFile(name, os.O_WRONLY|os.O_APPEND)
		if !isReaderFirst {
			input = f.openFile(name, os.O_RDONLY)
		}
		expected := "old"
		for _, text := range []string{"one", "two"} {
			f.writeText(output, text)
			expected += text
			f.requireSize(output, expected)
			f.requireSize(input, "old")
			require.FileExists(f, f.getPath(name))
		}
		require.NoError(f, output.Sync())
		require.Equal(f, expected, f.readAll(f.openFile(name, os.O_RDONLY)), name)
		require.NoError(f, os.Rename(f.getPath(name), f.getPath("renamed")))
		f.writeText(output, "three")
		require.NoError(f, output.Close())
		require.Equal(f, "oldonetwothree", f.getStoredText("renamed"), name)
		require.NoFileExists(f, f.getPath(name))
		require.Equal(f, "old", f.readAll(input), name)
	}
}

func testKilledWriterStoresNothing(f fixture) {
	for _, name := range []string{"replaced", "appended", "inherited", "failed"} {
		f.putText(name, "old")
	}
	f.runScript(`
		bash -c 'exec >created; printf partial; kill -KILL $$' || true
		bash -c 'exec >replaced; printf partial; kill -TERM $$' || true
		bash -c 'exec >>appended; printf partial; kill -KILL $$' || true
		bash -c 'exec >synced; printf synced | dd conv=fsync status=none; printf partial; kill -KILL $$' || true
		bash -c 'exec >failed; printf complete; exit 1' || true
		{ printf one; bash -c 'kill -KILL $$' || true; printf two; } >bystander`)
	// The descriptor of a parent outlives the killed writer, so its close reports the failure.
	output := f.openFile("inherited", os.O_WRONLY|os.O_TRUNC)
	command := exec.CommandContext(f.Context(), "bash", "-c", "printf partial; kill -KILL $$")
	command.Stdout = output
	require.Error(f, command.Run())
	require.ErrorIs(f, output.Close(), syscall.EIO)

	require.NoFileExists(f, f.getPath("created"))
	for name, expected := range map[string]string{
		"replaced": "old", "appended": "old", "inherited": "old", "synced": "synced", "failed": "complete", "bystander": "onetwo",
	} {
		require.Equal(f, expected, f.getStoredText(name), name)
	}
}

func testExecCommitsClosedDescriptor(f fixture) {
	f.runScript(`perl -e 'open(my $output, ">", "a") or die; syswrite($output, "complete"); exec("true")'`)
	require.Equal(f, "complete", f.getStoredText("a"))
}

func testRedirectionCommitsOnce(f fixture) {
	f.runScript("{ echo one; /bin/true; echo two; } > a; echo one > b; /bin/echo two >> b")
	require.Equal(f, "one\ntwo\n", f.getStoredText("a"))
	require.Equal(f, "one\ntwo\n", f.getStoredText("b"))
	info, err := f.other.Stat(f.Context(), f.bucket, f.getKey("a"))
	require.NoError(f, err)
	require.False(f, info.HasPredecessor)
}

func testProgramsCopyRenameAndDelete(f fixture) {
	for _, name := range []string{"run/lane/é b", "run/a"} {
		f.putText(name, name)
	}
	require.Equal(f, "run\n", f.runScript("ls"))
	f.runScript(`cp -r run copy; diff -r run copy; mv copy/a copy/lane/c; test ! -e copy/a; mv copy moved; mkdir empty`)
	require.Equal(f, "run/a", f.getStoredText("moved/lane/c"))
	require.Equal(f, "empty\nrun\n", f.runScript("rm -r moved; ls"))
	require.ErrorIs(f, syscall.Rmdir(f.getPath("run")), syscall.ENOTEMPTY)
	require.ErrorIs(f, os.Symlink("run", f.getPath("link")), syscall.ENOTSUP)
	if !testing.Short() {
		f.runScript(`rsync -r run "$1"; rsync -a --whole-file "$1/run/" synced; diff -r run synced`)
	}
}
