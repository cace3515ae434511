package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/config"
)

// unmappedPlacement is a placement ID that the cluster map lacks. Repair, moves and the scrub visit only the map's placements,
// so they never probe for the shares of these entries, which do not exist.
const unmappedPlacement = 1 << 30

// seedServer stores the large catalog in the data directory of -seed-server, before that server's first start.
func seedServer(ctx context.Context) error {
	if *seedTime <= 0 {
		return errors.New("-seed-server needs a positive -seed-time")
	}
	settings, err := config.LoadServer(*seedConfig)
	if err != nil {
		return err
	}
	credentials, err := settings.LoadCredentials()
	if err != nil {
		return err
	}
	// The voter's database consists of hard links, so this directory is on its file system.
	temporaryDirectory, err := os.MkdirTemp(settings.DataDirectory, "seed-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	path := filepath.Join(temporaryDirectory, "database")
	database, err := openDatabase(path)
	if err != nil {
		return err
	}
	defer database.Close()
	err = writeEntries(ctx, database, path, catalogSettings{
		config: credentials.GetConfig(), signedConfig: credentials.GetSignedConfig(),
		entryCount: *largeCount, creationTime: catalog.Timestamp(time.Unix(*seedTime, 0).UnixNano()), hasShareStores: true,
	})
	if err := cmp.Or(err, database.Flush()); err != nil {
		return err
	}
	return seedVoter(*seedConfig, settings.DataDirectory, database)
}
