package migrate

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RunAllSteps migrates a cluster whose CA and servers are all on this machine. It keeps its files in workDirectory until the
// end, so that a repetition after a crash installs the same catalog.
func RunAllSteps(files vfs.FS, authorityDirectory, workDirectory string, configPaths []string) error {
	options := ConvertOptions{AuthorityDirectory: authorityDirectory, ExportDirectory: workDirectory, OutputPath: filepath.Join(workDirectory, "catalog.migration")}
	if _, err := os.Stat(options.OutputPath); errors.Is(err, fs.ErrNotExist) {
		for _, path := range configPaths {
			if err := Export(files, path, workDirectory); err != nil {
				return errors.Join(err, os.RemoveAll(workDirectory))
			}
		}
		if _, err := Convert(options); err != nil {
			return errors.Join(err, os.RemoveAll(workDirectory))
		}
	}
	for _, path := range configPaths {
		if err := Install(files, path, options.OutputPath); err != nil {
			return err
		}
	}
	return os.RemoveAll(workDirectory)
}
