package localfs

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/tinmoor/coset/internal/errcode"
)

// temporaryNamePattern matches the names of newTemporaryName, with or without the suffix of a checkpoint. Those of the second
// release start with hexadecimal digits.
var temporaryNamePattern = regexp.MustCompile(`^\.coset-([A-Z2-7]{26}(-[0-9a-f]{32}-\d+-[0-9a-f]+)?|[0-9a-f]{24}-[0-9a-f]{32}-\d+)$`)

// newTemporaryName returns a name beside name that no other process uses.
func newTemporaryName(name string) string {
	return filepath.Join(filepath.Dir(name), ".coset-"+rand.Text()[:26])
}

func IsTemporaryName(name string) bool { return temporaryNamePattern.MatchString(filepath.Base(name)) }

// IsInterruption reports whether a download that ended with err can be continued later.
func IsInterruption(ctx context.Context, err error) bool {
	return ctx.Err() != nil || errcode.IsRetryable(err)
}

// OutputDirectory is the destination of a tree of objects.
type OutputDirectory struct {
	Path string
	// IsDryRun prevents every change, and IsOptional the creation of path.
	IsDryRun, IsOptional bool

	// root keeps a symbolic link below path from redirecting a write. It is nil if path does not exist.
	root *os.Root
	// temporaryNames holds the temporary files that open has found.
	temporaryNames []string
	claims         fileClaims
}

func (d *OutputDirectory) Open() (err error) {
	isCreated := !d.IsDryRun && !d.IsOptional
	if isCreated {
		if err := os.MkdirAll(d.Path, 0o777); err != nil {
			return err
		}
	}
	if d.root, err = os.OpenRoot(d.Path); errors.Is(err, fs.ErrNotExist) && !isCreated {
		return nil
	} else if err != nil || d.IsDryRun {
		return err
	}
	return fs.WalkDir(d.root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		// No download has written to a directory that cannot be read.
		if err == nil && entry.Type().IsRegular() && IsTemporaryName(name) {
			d.temporaryNames = append(d.temporaryNames, filepath.FromSlash(name))
		}
		return nil
	})
}

func (d *OutputDirectory) Close() {
	if d.root != nil {
		_ = d.root.Close()
	}
}

func (d *OutputDirectory) CreateDirectory(name string) error {
	if d.IsDryRun {
		return nil
	}
	return d.root.MkdirAll(name, 0o777)
}

func (d *OutputDirectory) InspectFile(name string) (target Destination, err error) {
	if d.root != nil {
		target, err = inspectDestination(d.root, name)
	}
	target.tree = d
	return target, err
}

// openUnusedFile opens and locks a temporary file. It returns nil if the file is gone, or a running download holds it.
func (d *OutputDirectory) openUnusedFile(name string, accessMode int) (*os.File, error) {
	file, err := d.root.OpenFile(name, accessMode, 0)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil || tryLockFile(file, accessMode):
		return file, err
	}
	return nil, file.Close()
}

// RemoveStaleFiles removes those of temporaryNames that no download has continued or still holds. Their keys may have been purged.
func (d *OutputDirectory) RemoveStaleFiles(errorOutput io.Writer) error {
	var errs []error
	for _, name := range d.temporaryNames {
		path := filepath.Join(d.Path, name)
		file, err := d.openUnusedFile(name, os.O_RDONLY)
		if file != nil {
			if err = errors.Join(d.root.Remove(name), file.Close()); err == nil {
				fmt.Fprintf(errorOutput, "coset: removed the unfinished download %q\n", path)
			}
		}
		if errors.Is(err, fs.ErrPermission) {
			fmt.Fprintf(errorOutput, "coset: %q is another user's unfinished download; that user's next sync or get -r removes it\n", path)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, fmt.Errorf("remove the unfinished download %q: %w", path, err))
		}
	}
	return errors.Join(errs...)
}
