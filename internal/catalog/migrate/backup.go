package migrate

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// ConvertBackup writes the backup at sourcePath, of any release, to outputPath in a format that this release restores.
func ConvertBackup(sourcePath, outputPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	return atomicfile.WriteFrom(outputPath, 0o600, func(destination io.Writer) error {
		return backup.Migrate(destination, source, func(output io.Writer, input io.Reader) error {
			return convertState(input, outputPath, state.Conversion{}, func(reader pebble.Reader, position quorum.LogPosition) error {
				return backupfile.WriteState(output, reader, position)
			})
		})
	})
}
