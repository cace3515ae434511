package mount

import (
	"io"
	"os"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
)

func testDirectoryRename(f fixture) {
	f.putLabelledText("run/lane/a", "text")
	f.putText("run/b", "b")
	f.putText("full/c", "c")
	unfinished := f.openFile("run/lane/log", os.O_WRONLY|os.O_CREATE)
	fileTime, directoryTime := f.getTime("run/lane/a"), f.getTime("run/lane")
	require.ErrorIs(f, syscall.Rename(f.getPath("run"), f.getPath("full")), syscall.ENOTEMPTY)
	require.Equal(f, "text", f.runScript(`cd run/lane; mv "$0/run" "$0/done"; cat a`))
	f.writeText(unfinished, "line")
	require.NoError(f, unfinished.Sync())
	require.Equal(f, "line", f.getStoredText("done/lane/log"))
	require.NoDirExists(f, f.getPath("run"))

	entries, tags := f.readLabels("done/lane/a")
	require.Equal(f, "17", entries["patient"])
	require.Equal(f, coset.Tags{"stage": "raw"}, tags)
	formerKeys, err := f.other.ListFormerKeys(f.Context(), f.bucket, f.getKey("run/lane/a"), coset.PurgeOptions{})
	require.NoError(f, err)
	require.Equal(f, []string{f.getKey("run/lane/a")}, formerKeys)
	require.Equal(f, fileTime, f.getTime("done/lane/a"))
	require.False(f, f.getTime("done/lane").Before(directoryTime))
	require.NoError(f, unfinished.Close())
}

func testDirectoryExistence(f fixture) {
	second := f.addSecondMount()
	f.putText("results/sample/a", "text")
	require.NoError(f, os.Remove(f.getPath("results/sample/a")))
	require.DirExists(f, second.getPath("results/sample"))
	require.NoError(f, os.Remove(second.getPath("results/sample")))
	require.ErrorIs(f, os.WriteFile(f.getPath("results/sample/b"), nil, 0o644), syscall.ENOENT)
	require.NoDirExists(f, f.getPath("results/sample"))
	require.DirExists(f, f.getPath("results"))

	f.putText("contents/", "the only copy")
	require.ErrorIs(f, syscall.Rmdir(f.getPath("contents")), syscall.ENOTEMPTY)

	// Only the request itself can follow another client's mkdir without a lookup.
	system, err := newFileSystem(f.Context(), Options{Client: f.other, Bucket: f.bucket, Prefix: f.getKey("")})
	require.NoError(f, err)
	require.NoError(f, os.Mkdir(f.getPath("lock"), 0o755))
	status := system.Mkdir(nil, &fuse.MkdirIn{InHeader: fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}}, "lock", &fuse.EntryOut{})
	require.Equal(f, fuse.Status(syscall.EEXIST), status)
}

func testDirectoryTimes(f fixture) {
	second := f.addSecondMount()
	f.putText("job/lane/a", "text")
	f.putText("job/b", "text")
	createdAt := f.getTime("job")
	require.Equal(f, f.getTime("job/b"), createdAt)
	require.NoError(f, f.other.Delete(f.Context(), f.bucket, f.getKey("job/b")))
	changedAt := f.getTime("job")
	require.True(f, changedAt.After(createdAt))
	f.runScript("mv job done")
	require.Equal(f, changedAt, f.getTime("done"))
	require.Equal(f, changedAt, second.getTime("done"))

	f.runScript("mkdir empty; touch -d @1000000000 empty")
	require.EqualValues(f, 1_000_000_000, second.getTime("empty").Unix())
	f.runScript("touch -d @1000000000 empty/a")
	require.True(f, second.getTime("empty").After(changedAt))

	f.runScript("mkdir -p outer/inner; touch -d @1000000000 outer; stat outer; touch outer/inner/a; touch -d @1100000000 outer/inner")
	for _, mounted := range []fixture{f, second} {
		require.EqualValues(f, 1_000_000_000, mounted.getTime("outer").Unix())
	}
	f.runScript("mkdir outer/later; touch -d @1100000000 outer/later")
	require.True(f, second.getTime("outer").After(changedAt))

	// A first page that ends in done/ has no key of empty/ and outer/.
	system, err := newFileSystem(f.Context(), Options{Client: f.other, Bucket: f.bucket, Prefix: f.getKey("")})
	require.NoError(f, err)
	f.putText("outer/new", "text")
	var estimate timeEstimate
	require.NoError(f, system.addLaterEntries(&estimate, f.getKey(""), f.getKey("done/")))
	require.Equal(f, f.getTime("outer/new"), estimate.time)
}

func testRenameBesideNewEntries(f fixture) {
	output := f.runScript(`mkdir -p old/sample; cd old/sample
		for index in 1 2 3 4 5 6; do mkdir $index; done & until test -d 1; do :; done
		mv "$0/old" "$0/new"; wait $!; ls "$0"; ls`)
	require.Equal(f, "new\n1\n2\n3\n4\n5\n6\n", output)
}

func testListingIsTrueOrFails(f fixture) {
	f.putText("d/first", "text")
	opened := f.openFile("d", os.O_RDONLY)
	listAgain := func() ([]string, error) {
		_, err := opened.Seek(0, io.SeekStart)
		require.NoError(f, err)
		return opened.Readdirnames(-1)
	}
	for _, name := range []string{"d/first/hidden", "d/../outside", "d//a", "d/", "d/" + strings.Repeat("n", 256)} {
		f.putText(name, "text")
		names, err := listAgain()
		require.ErrorIs(f, err, syscall.EIO, name)
		require.Equal(f, []string{"first"}, names)
		require.NoError(f, f.other.Delete(f.Context(), f.bucket, f.getKey(name)))
	}
	require.NoError(f, f.other.Delete(f.Context(), f.bucket, f.getKey("d/first")))
	for range 2 {
		_, err := listAgain()
		require.ErrorIs(f, err, syscall.ESTALE)
	}
	f.putText("d/second", "text")
	names, err := listAgain()
	require.NoError(f, err)
	require.Equal(f, []string{"second"}, names)
	require.NoError(f, opened.Close())
}
