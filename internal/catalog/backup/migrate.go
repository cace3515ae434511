package backup

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// Migrate copies the backup in source to destination, with the state that convert makes of it.
func Migrate(destination io.Writer, source io.Reader, convert func(output io.Writer, input io.Reader) error) error {
	decompressor, err := zstd.NewReader(source, zstd.WithDecoderMaxWindow(maxWindowSize))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	contents, header := bufio.NewReaderSize(decompressor, maxHeaderSize), new(Header)
	if err := readHeader(contents, header); err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(destination, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	header.MigratedFormat = topology.PreviousCatalogFormat
	if err = json.NewEncoder(compressor).Encode(header); err == nil {
		err = convert(compressor, contents)
	}
	if _, endErr := io.Copy(io.Discard, contents); err == nil && endErr != nil {
		err = errcode.New(errcode.Invalid, "the backup is damaged: %v", endErr)
	}
	return cmp.Or(err, compressor.Close())
}

// checkRestorable refuses the backup of another cluster than clusterID, and one that needs Migrate.
func (h *Header) checkRestorable(clusterID string) error {
	if h.ClusterID != clusterID {
		return errcode.New(errcode.Invalid, "the backup is of cluster %q, but the configuration is for cluster %q", h.ClusterID, clusterID)
	}
	if config, err := identity.ParseSignedConfig(h.SignedConfig); h.MigratedFormat < topology.PreviousCatalogFormat && (err != nil || config.CatalogFormat < topology.PreviousCatalogFormat) {
		return topology.NewLegacyFormatError("the backup")
	}
	return nil
}
