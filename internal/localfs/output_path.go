package localfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"

	"github.com/tinmoor/coset/internal/errcode"
)

// maxLinkCount is the number of symbolic links that Linux follows in one path.
const maxLinkCount = 40

// descriptorPathPattern matches the path of an open file descriptor, and captures the process ID, if any, and the descriptor.
var descriptorPathPattern = regexp.MustCompile(`^(?:/dev|/proc/(\d+)(?:/task/\d+)?)/fd/(\d{1,9})$`)

// OutputFile is the file that the user named. A device, a pipe or an open descriptor, such as /dev/stdout, is a stream, which is
// written directly. A regular file, or the target of a link to one, is replaced atomically.
type OutputFile struct {
	path string
	// streamInfo is nil unless the file is a stream, and target is zero if it is.
	streamInfo fs.FileInfo
	target     Destination
}

// InspectOutputFile changes nothing. The caller closes the result.
func InspectOutputFile(path string) (output OutputFile, _ error) {
	info, err := os.Stat(path)
	if err == nil {
		path, err = resolveOutputPath(path)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err != nil || info != nil && (!info.Mode().IsRegular() || descriptorPathPattern.MatchString(path)) {
		return OutputFile{path: path, streamInfo: info}, err
	}
	directory, name := filepath.Split(path)
	if name == "" {
		return output, errcode.New(errcode.NotFound, "directory %q does not exist", path)
	}
	root, err := os.OpenRoot(cmp.Or(directory, "."))
	if err == nil {
		output.target, err = inspectDestination(root, name)
	}
	return output, err
}

func (f OutputFile) Close() {
	if f.target.root != nil {
		_ = f.target.root.Close()
	}
}

func (f OutputFile) WriteContents(attributes FileAttributes, write func(io.Writer) error) error {
	if f.streamInfo == nil {
		return ReplaceFile(f.target, attributes, write)
	}
	file, err := openOutputStream(f.path, f.streamInfo)
	if err != nil {
		return err
	}
	EnlargePipe(file)
	return cmp.Or(write(file), file.Close())
}

// resolveOutputPath is filepath.EvalSymlinks that stops at the path of a descriptor, which stands for an open file and not for its name.
func resolveOutputPath(path string) (string, error) {
	for range maxLinkCount {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
		if err != nil {
			return "", err
		}
		path = filepath.Join(directory, name)
		if absolutePath, err := filepath.Abs(path); err == nil && descriptorPathPattern.MatchString(absolutePath) {
			return absolutePath, nil
		}
		if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
			return path, err
		}
		if path, err = os.Readlink(path); err != nil {
			return "", err
		}
		if !filepath.IsAbs(path) {
			// filepath.Join would remove a ".." that follows a link.
			path = directory + string(filepath.Separator) + path
		}
	}
	return "", &fs.PathError{Op: "resolve", Path: path, Err: syscall.ELOOP}
}

// openOutputStream duplicates a descriptor of this process, so that the output shares its offset. It opens any other path.
func openOutputStream(path string, info fs.FileInfo) (*os.File, error) {
	if match := descriptorPathPattern.FindStringSubmatch(path); match != nil && (match[1] == "" || match[1] == strconv.Itoa(os.Getpid())) {
		descriptor, _ := strconv.Atoi(match[2]) // The pattern admits only valid numbers.
		return duplicateDescriptor(descriptor, path)
	}
	if info.Mode().IsRegular() {
		return nil, errcode.New(errcode.Invalid, "%q is a file descriptor of another process; name the file, or - for standard output", path)
	}
	return os.OpenFile(path, os.O_WRONLY, 0)
}
