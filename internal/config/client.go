package config

import (
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

// NoZone is the Zone of a client that has not said where it runs.
const NoZone = -1

// Client is the configuration file of the client library and the client commands.
type Client struct {
	Common
	// Zone is where the client runs, or NoZone.
	Zone int `toml:"zone"`
}

// LoadClient reads and validates a client's configuration file. Errors match errcode.ErrConfig.
func LoadClient(path string) (Client, error) {
	client := Client{Zone: NoZone}
	directory, err := decodeFile(path, &client)
	if err != nil {
		return Client{}, err
	}
	client.resolvePaths(directory)
	if client.Zone < NoZone {
		return Client{}, errcode.New(errcode.Config, "configuration file %s: zone is %d; zones count from 0", path, client.Zone)
	}
	return client, nil
}

// LoadCredentials reads the client's credentials. A newer cluster configuration
// replaces SignedConfigFile if its directory is writable.
func (c Client) LoadCredentials() (*identity.Credentials, error) {
	credentials, err := c.loadCredentials(identity.Client, c.SignedConfigFile)
	if err != nil {
		return nil, err
	}
	if zoneCount := credentials.GetConfig().Shape.ZoneCount; c.Zone >= zoneCount {
		return nil, errcode.New(errcode.Config, "zone is %d; this cluster has zones 0 to %d", c.Zone, zoneCount-1)
	}
	return credentials, nil
}
