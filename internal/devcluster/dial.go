package devcluster

import (
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/devcluster/netfault"
	"github.com/tinmoor/coset/internal/transport"
)

// The clients of every program that links this package obey network_fault_file.
func init() {
	session.NewDefaultDial = func(client config.Client) (transport.DialFunc, error) {
		return netfault.NewDial(client.NetworkFaultFile, netfault.NewClientEndpoint(client.Zone))
	}
}
