package mount

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/metadata"
)

func (f fixture) putLabelledText(name, text string) {
	options := coset.PutOptions{Metadata: coset.Metadata{"patient": "17", metadata.ContentMD5Name: "AAAA"}, Tags: coset.Tags{"stage": "raw"}}
	_, err := f.other.Put(f.Context(), f.bucket, f.getKey(name), strings.NewReader(text), options)
	require.NoError(f, err)
}

func (f fixture) readLabels(name string) (coset.Metadata, coset.Tags) {
	object, err := f.other.OpenObject(f.Context(), f.bucket, f.getKey(name))
	require.NoError(f, err)
	defer object.Close()
	entries, err := object.ReadMetadata(f.Context())
	require.NoError(f, err)
	tags, err := object.ReadTags(f.Context())
	require.NoError(f, err)
	return entries, tags
}

func (f fixture) getTime(name string) time.Time {
	info, err := os.Stat(f.getPath(name))
	require.NoError(f, err)
	return info.ModTime().UTC()
}

func (f fixture) createBucket(name string, options coset.BucketOptions) {
	require.NoError(f, f.other.CreateBucket(f.Context(), name, options))
}

func testSynchronousWriteCommits(f fixture) {
	for name, flag := range map[string]int{"sync": syscall.O_SYNC, "dsync": syscall.O_DSYNC} {
		opened := f.openFile(name, os.O_WRONLY|os.O_CREATE|flag)
		for _, expected := range []string{"x", "xx"} {
			f.writeText(opened, "x")
			require.Equal(f, expected, f.getStoredText(name))
		}
		require.NoError(f, opened.Close())
	}
}

// R's pdf() rewrites its header at the end.
func testSmallFileIsWrittenAtAnyOffset(f fixture) {
	opened := f.openFile("a", os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	f.writeText(opened, "???? body and more")
	_, err := opened.WriteAt([]byte("head"), 0)
	require.NoError(f, err)
	require.NoError(f, opened.Truncate(9))
	require.NoError(f, opened.Truncate(10))
	require.NoError(f, opened.Close())
	require.Equal(f, "head body\x00", f.getStoredText("a"))
}

func testDraftFollowsRenameAndDeletion(f fixture) {
	f.putText("b", "old")
	renamed, deleted := f.openFile("a", os.O_WRONLY|os.O_CREATE|os.O_EXCL), f.openFile("c", os.O_WRONLY|os.O_CREATE)
	f.writeText(renamed, "one")
	require.NoError(f, os.Rename(f.getPath("a"), f.getPath("b")))
	require.NoError(f, os.Remove(f.getPath("c")))
	require.Equal(f, "old", f.getStoredText("b"))
	for _, opened := range []*os.File{renamed, deleted} {
		f.writeText(opened, "two")
		require.NoError(f, opened.Close())
	}
	require.Equal(f, "b\nonetwo", f.runScript("ls; cat b"))
}

func testKnownRefusalsComeEarly(f fixture) {
	requireOpenError := func(mounted fixture, name string, expected error) {
		_, err := os.OpenFile(mounted.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
		require.ErrorIs(f, err, expected, name)
	}
	f.putText("a", "old")
	requireOpenError(f, strings.Repeat("n", 256), syscall.ENAMETOOLONG)
	readOnly := f.addMount(f.cluster.NewLab(clustertest.LabOptions{Grants: bucket + ":read"}), bucket)
	requireOpenError(readOnly, "a", syscall.EACCES)
	requireOpenError(readOnly, "new", syscall.EACCES)

	f.createBucket("once", coset.BucketOptions{WriteOnce: true})
	writeOnce := f.addMount(f.cluster.Administrator, "once")
	writeOnce.runScript("echo first >a")
	requireOpenError(writeOnce, "a", syscall.EPERM)

	limited := f.addMount(f.cluster.NewLab(clustertest.LabOptions{Name: "limited", Grants: bucket + ":read+write"}), bucket)
	require.NoError(f, f.cluster.Administrator.OpenSession().Catalog.SetQuota(f.Context(), "limited", 10))
	limited.runScript("printf 12345678 >b; printf 123456789 >b; printf 0 >>b")
	_, err := limited.openFile("b", os.O_WRONLY|os.O_APPEND).WriteString("x")
	require.ErrorIs(f, err, syscall.EDQUOT)
	require.Equal(f, "1234567890", limited.runScript("cat b"))
}

func testAppendChangesNothingElse(f fixture) {
	for name, text := range map[string]string{"buffered": "two", "streamed": strings.Repeat("x", maxBufferBytes+1)} {
		f.putLabelledText(name, "one")
		opened := f.openFile(name, os.O_WRONLY|os.O_APPEND)
		f.writeText(opened, text)
		_, err := f.other.PutTags(f.Context(), f.bucket, f.getKey(name), coset.VersionID{}, coset.Tags{"stage": "final"})
		require.NoError(f, err)
		_, _, err = f.other.Rewrite(f.Context(), f.bucket, f.getKey(name), coset.RewriteOptions{})
		require.NoError(f, err)
		require.NoError(f, opened.Close(), name)
		require.True(f, f.getStoredText(name) == "one"+text, name)
		entries, tags := f.readLabels(name)
		require.Equal(f, coset.Metadata{"patient": "17"}, entries, name)
		require.Equal(f, coset.Tags{"stage": "final"}, tags, name)
	}

	f.runScript("echo one >former; mv former present; echo two >>present")
	record, err := f.other.Purge(f.Context(), f.bucket, f.getKey("former"), coset.PurgeOptions{})
	require.ErrorIs(f, err, coset.ErrPrecondition)
	require.Contains(f, fmt.Sprint(record.Holders), f.getKey("present"))
}

func testConcurrentAppendsAreKept(f fixture) {
	first, second := f.openFile("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND), f.addSecondMount().openFile("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	f.writeText(first, "1")
	f.writeText(second, "2")
	require.NoError(f, first.Sync())
	require.NoError(f, second.Close())
	f.writeText(first, "3")
	require.NoError(f, first.Close())
	require.Equal(f, "123", f.getStoredText("log"))
}

func testAppendRefusesWithdrawnVersion(f fixture) {
	f.createBucket("locked", coset.BucketOptions{HasLocks: true})
	f = f.addMount(f.cluster.Administrator, "locked")
	f.expectLoss()
	options := coset.PutOptions{Conditions: coset.Conditions{Lock: coset.Lock{HasLegalHold: true}}}
	_, err := f.other.Put(f.Context(), f.bucket, f.getKey("a"), strings.NewReader("withdrawn"), options)
	require.NoError(f, err)
	opened := f.openFile("a", os.O_WRONLY|os.O_APPEND)
	f.writeText(opened, "one")
	_, err = f.other.Purge(f.Context(), f.bucket, f.getKey("a"), coset.PurgeOptions{})
	require.ErrorIs(f, err, coset.ErrLocked)
	require.ErrorIs(f, opened.Close(), syscall.ESTALE)
	require.NoFileExists(f, f.getPath("a"))
	require.Equal(f, "two", f.runScript("printf two >>a; cat a"))
}

// The test sends the kernel's requests itself, because a program cannot overwrite a key between the lookup and the open.
func testOpenAfterOverwriteReadsWholeVersion(f fixture) {
	system, err := newFileSystem(f.Context(), Options{Client: f.other, Bucket: f.bucket, Prefix: f.getKey("")})
	require.NoError(f, err)
	caller := fuse.Caller{Pid: uint32(os.Getpid())}
	lookUp := func() (entry fuse.EntryOut) {
		require.Equal(f, fuse.OK, system.Lookup(nil, &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID, Caller: caller}, "a", &entry))
		return entry
	}
	var opened fuse.OpenOut
	open := func(entry fuse.EntryOut) fuse.Status {
		return system.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: entry.NodeId, Caller: caller}}, &opened)
	}
	f.putText("a", "short")
	first := lookUp()
	f.putText("a", "much longer")
	require.Equal(f, fuse.Status(syscall.ESTALE), open(first))
	system.Forget(first.NodeId, 1)
	second := lookUp()
	f.putText("a", "overwritten during the only repetition")
	require.Equal(f, fuse.OK, open(second))
	defer system.Release(nil, &fuse.ReleaseIn{Fh: opened.Fh})
	data, err := getHandle[fileHandle](system, opened.Fh).readAt(make([]byte, 100), 0)
	require.NoError(f, err)
	require.Equal(f, "much longer", string(data))
	require.EqualValues(f, len(data), second.Size)
	require.Equal(f, first.Ino, second.Ino)
}

func testOverwriteBesideReaders(f fixture) {
	f.putText("a", "old")
	done := make(chan struct{})
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !isClosed(done) {
				if _, err := os.ReadFile(f.getPath("a")); err != nil {
					assert.ErrorIs(f, err, syscall.EBUSY)
				}
			}
		})
	}
	defer readers.Wait()
	defer close(done)
	for index := range 15 {
		require.NoError(f, os.WriteFile(f.getPath("a"), fmt.Append(nil, index), 0o644))
	}
}

func isClosed(done chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

func testFlockCoversAllVersions(f fixture) {
	first := f.openFile("a", os.O_RDONLY|os.O_CREATE)
	require.NoError(f, unix.Flock(int(first.Fd()), unix.LOCK_EX))
	f.putText("a", "another version")
	second := f.openFile("a", os.O_RDONLY)
	require.ErrorIs(f, unix.Flock(int(second.Fd()), unix.LOCK_SH|unix.LOCK_NB), syscall.EAGAIN)
	require.NoError(f, unix.Flock(int(first.Fd()), unix.LOCK_UN))
	require.NoError(f, unix.Flock(int(second.Fd()), unix.LOCK_EX|unix.LOCK_NB))
}

func testFileTimes(f fixture) {
	second := f.addSecondMount()
	f.putText("a", "text")
	storedAt := f.getTime("a")
	f.runScript("mv a b")
	require.Equal(f, storedAt, second.getTime("b"))

	f.runScript("touch -d @1000000000 b; cp -p b c")
	_, _, err := f.other.Rewrite(f.Context(), f.bucket, f.getKey("c"), coset.RewriteOptions{})
	require.NoError(f, err)
	for _, name := range []string{"b", "c"} {
		require.EqualValues(f, 1_000_000_000, second.getTime(name).Unix(), name)
	}
	f.runScript("touch b; echo more >>c")
	for _, name := range []string{"b", "c"} {
		require.True(f, second.getTime(name).After(storedAt), name)
	}
}

func testPrefixGrant(f fixture) {
	f.createBucket("granted", coset.BucketOptions{})
	lab := f.cluster.NewLab(clustertest.LabOptions{Name: "recipient", Grants: "unrelated:read"})
	_, err := f.other.CreateGrant(f.Context(), coset.Grant{
		Bucket: "granted", Prefix: f.getKey(""), Recipient: "recipient", Actions: coset.GrantRead | coset.GrantList | coset.GrantWrite,
		ExpiresAt: time.Now().Add(time.Hour),
	})
	require.NoError(f, err)
	output := f.addMount(lab, "granted").runScript(`mkdir d; echo one >d/a; echo two >>d/a; touch -d @1000000000 d/a; mv d e; ls; cat e/a; stat -c %Y e/a`)
	require.Equal(f, "e\none\ntwo\n1000000000\n", output)
}
