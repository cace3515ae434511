package devcluster

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog/migrate"
	"github.com/tinmoor/coset/internal/provision"
)

// Migrate runs the offline migration on the stopped cluster.
func (c *Cluster) Migrate() error {
	config, err := c.ReadConfig()
	if err != nil {
		return err
	}
	var paths []string
	for _, server := range config.ListServers() {
		paths = append(paths, filepath.Join(c.GetServerDirectory(server), provision.ServerConfigFileName))
	}
	return migrate.RunAllSteps(vfs.Default, c.GetAuthorityDirectory(), filepath.Join(c.directory, "migration"), paths)
}
