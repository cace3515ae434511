package mount

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var (
	randomSeed         = flag.Uint64("seed", 1, "the seed of the random programs")
	randomProgramCount = flag.Int("programs", 40, "the number of random programs")
)

// program is a shell script that runs in the root of a file system.
type program struct {
	script string
	// isKilled means that the script must change nothing on a mount, so it does not run on the disk.
	isKilled bool
}

type programGenerator struct {
	*rand.Rand
	isRoot    bool
	lineCount int
}

func (g *programGenerator) choose(choices ...string) string { return choices[g.IntN(len(choices))] }
func (g *programGenerator) chooseDirectory() string         { return g.choose("d", "e", "d/f") }
func (g *programGenerator) chooseFile() string {
	return g.choose("", "", "", g.chooseDirectory()+"/") + g.choose("a", "b", "c")
}

// generateOutput returns commands that write to their standard output, in a fixed order.
func (g *programGenerator) generateOutput(depth int) string {
	if depth == 0 {
		g.lineCount++
		writers := []string{"echo %d", "/bin/echo %d", "echo %d | cat", "seq %d"}
		if g.isRoot {
			writers = append(writers, "setpriv --reuid 65534 /bin/echo %d", "unshare --pid --fork /bin/echo %d")
		}
		return fmt.Sprintf(g.choose(writers...), g.lineCount)
	}
	form := g.choose("%s; %s", "(%s); %s", "{ %s; } & wait; %s", "{ { %s; } >&4; } 4>&1 >/dev/null; %s", "%s; exec 5>&1; exec 5>&-; %s",
		"%s; (sleep 9 & kill -KILL $!; wait); %s", "%s; yes 2>&1 | true; %s")
	return fmt.Sprintf(form, g.generateOutput(g.IntN(depth)), g.generateOutput(g.IntN(depth)))
}

func (g *programGenerator) generateProgram() program {
	file, redirection := g.chooseFile(), g.choose(">", ">", ">>")
	switch kind := g.IntN(10); {
	case kind < 4:
		form := g.choose("{ %s; } %s%s", "(%s) %s%s", "{ { %s; } & } %s%s; wait", "exec %[2]s%[3]s || exit; %[1]s")
		return program{script: fmt.Sprintf(form, g.generateOutput(3), redirection, file)}
	case kind < 6:
		form := g.choose("{ %s; kill -%s $$; } %s%s", "exec %[3]s%[4]s || exit; %[1]s; kill -%[2]s $$", "test -e %[4]s && exec 3>>%[4]s; { %[1]s; kill -%[2]s $$; } %[3]s%[4]s")
		return program{script: fmt.Sprintf(form, g.generateOutput(2), g.choose("KILL", "TERM"), redirection, file), isKilled: true}
	}
	return program{script: g.choose(
		"mv "+file+" "+g.chooseFile(), "cp "+file+" "+g.chooseFile(), "rm "+file, "mkdir -p "+g.chooseDirectory(), "mkdir "+g.chooseDirectory(),
		"rmdir "+g.chooseDirectory(), "mv -T "+g.chooseDirectory()+" "+g.chooseDirectory(), "test -e "+file+" && sort -o "+file+" "+file,
		fmt.Sprintf("touch -c -d @%d %s", 1+g.IntN(1e9), file), fmt.Sprintf("echo %d >new; mv new %s", g.Int(), file),
	)}
}

// readTree returns the contents of each file, the times that touch has set, and the directories.
func readTree(f fixture, root string) (contents map[string]string, times map[string]int64) {
	contents, times = map[string]string{}, map[string]int64{}
	require.NoError(f, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			contents[path+"/"] = ""
			return err
		}
		data, readErr := os.ReadFile(filepath.Join(root, path))
		contents[path] = string(data)
		info, err := entry.Info()
		if err == nil && info.ModTime().Unix() <= 1e9 {
			times[path] = info.ModTime().Unix()
		}
		return errors.Join(readErr, err)
	}))
	return contents, times
}

// readBySendfile takes the size and the bytes from the kernel's inode.
func readBySendfile(path string, output *os.File) (string, error) {
	input, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer input.Close()
	if err := output.Truncate(0); err != nil {
		return "", err
	}
	for {
		count, err := unix.Sendfile(int(output.Fd()), int(input.Fd()), nil, 1<<20)
		if err != nil && !errors.Is(err, syscall.EINTR) {
			return "", err
		} else if count == 0 {
			break
		}
	}
	_, seekErr := output.Seek(0, 0)
	data, err := os.ReadFile(output.Name())
	return string(data), errors.Join(seekErr, err)
}

// observeFiles stats and reads the files in root until done is closed, and returns the contents that it has seen.
func observeFiles(f fixture, root string, output *os.File, done chan struct{}) (contents []string) {
	for index := 0; !isClosed(done); index++ {
		path := filepath.Join(root, string(rune('a'+index%3)))
		_, _ = os.Stat(path)
		text, err := readBySendfile(path, output)
		if err == nil {
			contents = append(contents, text)
		} else if !errors.Is(err, syscall.ENOENT) {
			assert.ErrorIs(f, err, syscall.EBUSY)
		}
		time.Sleep(time.Millisecond)
	}
	return contents
}

// testRandomPrograms runs each program on one of two mounts and on a disk. As soon as it has ended, the other mount must equal the disk.
func testRandomPrograms(f fixture) {
	mounts, disk := []fixture{f, f.addSecondMount()}, f.TempDir()
	generator := &programGenerator{Rand: rand.New(rand.NewPCG(*randomSeed, 0))}
	generator.isRoot = exec.CommandContext(f.Context(), "unshare", "--mount", "--pid", "--fork", "setpriv", "--reuid", "65534", "true").Run() == nil
	// The shell that runs a program is a child, because the first process of a PID namespace ignores its own signals.
	wrappers := []string{`cd "$0"; bash -c "$1"; exit`}
	if generator.isRoot {
		wrappers = append(wrappers, `exec unshare --mount --pid --fork bash -c 'mount --bind "$0" "$2" && cd "$2"; bash -c "$1"; exit' "$0" "$@"`)
	}
	bindPath := f.TempDir()
	runProgram := func(wrapper, root, script string) (isSuccess bool, output []byte) {
		output, err := exec.CommandContext(f.Context(), "bash", "-c", wrapper, root, script, bindPath).CombinedOutput()
		return err == nil, output
	}

	done, observed := make(chan struct{}), make([][]string, len(mounts))
	var observers sync.WaitGroup
	for index, mounted := range mounts {
		output, err := os.Create(filepath.Join(f.TempDir(), "output"))
		require.NoError(f, err)
		defer output.Close()
		observers.Go(func() { observed[index] = observeFiles(f, mounted.directory, output, done) })
	}
	stopObservers := sync.OnceFunc(func() {
		close(done)
		observers.Wait()
	})
	defer stopObservers()

	versions := map[string]bool{}
	for range *randomProgramCount {
		next, index, wrapper := generator.generateProgram(), generator.IntN(len(mounts)), generator.choose(wrappers...)
		description := fmt.Sprintf("seed %d: %s: %s", *randomSeed, wrapper, next.script)
		isExpectedSuccess := false
		if !next.isKilled {
			isExpectedSuccess, _ = runProgram(wrappers[0], disk, next.script)
		}
		isSuccess, output := runProgram(wrapper, mounts[index].directory, next.script)
		expectedContents, expectedTimes := readTree(f, disk)
		contents, times := readTree(f, mounts[1-index].directory)
		require.Equal(f, expectedContents, contents, "%s: %s", description, output)
		require.Equal(f, expectedTimes, times, description)
		require.Equal(f, isExpectedSuccess, isSuccess, "%s: %s", description, output)
		for path, text := range expectedContents {
			versions[text] = versions[text] || !strings.HasSuffix(path, "/")
		}
	}
	stopObservers()
	for _, contents := range observed {
		for _, text := range contents {
			require.True(f, versions[text], "a reader got %q, which is no version", text)
		}
	}
}
