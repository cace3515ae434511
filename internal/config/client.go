package config

import (
	"context"
	"net"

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
	// PlacesByDirectory puts the files of one directory on one placement, so a reader of many of them opens 75 connections instead of
	// up to 600. It is off because an eighth of the disks then stores and serves each directory. Turn it on for the writers and
	// readers of many small directories, or of small files. See journal/decisions/many-clients.md.
	PlacesByDirectory bool    `toml:"place_by_directory"`
	Gateway           Gateway `toml:"gateway"`

	// DialContext, if not nil, replaces the TCP dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error) `toml:"-"`
}

// Gateway holds the settings that only the S3 gateway reads.
type Gateway struct {
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
	// KeysFile lists further key pairs, each with its limits.
	KeysFile string `toml:"keys_file"`
	// TLSCertificateFile and TLSKeyFile are what S3 clients see. They are unrelated to the cluster's CA.
	TLSCertificateFile string `toml:"tls_certificate_file"`
	TLSKeyFile         string `toml:"tls_key_file"`
}

// LoadClient reads and validates a client's configuration file. Errors match errcode.ErrConfig.
func LoadClient(path string) (Client, error) {
	client := Client{Zone: NoZone}
	directory, err := decodeFile(path, &client)
	if err != nil {
		return Client{}, err
	}
	client.resolvePaths(directory)
	resolvePaths(directory, &client.Gateway.TLSCertificateFile, &client.Gateway.TLSKeyFile, &client.Gateway.KeysFile)
	if client.Zone < NoZone {
		return Client{}, errcode.New(errcode.Config, "configuration file %s: zone is %d; zones count from 0", path, client.Zone)
	}
	return client, nil
}

// LoadCredentials reads the client's credentials. A newer cluster configuration
// replaces SignedConfigFile, and a renewed certificate CertificateFile, if its directory is writable.
func (c Client) LoadCredentials() (*identity.Credentials, error) {
	credentials, err := c.loadCredentials(identity.Client, c.SignedConfigFile, c.CertificateFile)
	if err != nil {
		return nil, err
	}
	if zoneCount := credentials.GetConfig().Shape.ZoneCount; c.Zone >= zoneCount {
		return nil, errcode.New(errcode.Config, "zone is %d; this cluster has zones 0 to %d", c.Zone, zoneCount-1)
	}
	return credentials, nil
}
