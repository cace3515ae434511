package provision

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/BurntSushi/toml"
)

// localAddresses are the settings of a server that the signed configuration lacks, and the address to which they belong.
type localAddresses struct {
	Address        string `toml:"address"`
	ListenAddress  string `toml:"listen_address"`
	MetricsAddress string `toml:"metrics_address"`
}

// keepLocalAddresses completes entry from the server's previous one, if that has the same address, and records the result.
func (i *Issuer) keepLocalAddresses(entry *ServerEntry) error {
	name := filepath.Join("local-addresses", entry.ID.String()+".toml")
	var previous localAddresses
	_, err := toml.DecodeFile(filepath.Join(i.directory, name), &previous)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if previous.Address == entry.Address {
		entry.ListenAddress, entry.MetricsAddress = cmp.Or(entry.ListenAddress, previous.ListenAddress), cmp.Or(entry.MetricsAddress, previous.MetricsAddress)
	}
	if entry.ListenAddress == "" && entry.MetricsAddress == "" {
		return nil
	}
	i.pendingFiles[name], err = toml.Marshal(localAddresses{entry.Address, entry.ListenAddress, entry.MetricsAddress})
	return err
}
